//! Exposes lost state that the devices could not observe.
//!
//! A cluster that has forgotten a device's session ignores its inputs, so the history shows only
//! silence. Restarted devices open new sessions, and the answers state what the cluster remembers.

use std::fs;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use vumara_launcher::Interrupt;
use vumara_load::LoadConfig;

use crate::load::spawn_generator;

const TIMEOUT: Duration = Duration::from_secs(30);
const DEVICES_PER_CONNECTION: u32 = 10_000;

/// Restarts the devices of `config`, and adds what they exchange to `history_directory`.
pub fn restart_devices(
    config: LoadConfig,
    history_directory: &Path,
    interrupt: &Interrupt,
) -> Result<()> {
    let restart_directory = history_directory.with_extension("restart");
    let mut generator = spawn_generator(LoadConfig {
        trains_per_connection: DEVICES_PER_CONNECTION,
        sensors_per_connection: DEVICES_PER_CONNECTION,
        partial_reach: None,
        stop_interval_ms: None,
        stop_alls: Vec::new(),
        history_directory: Some(restart_directory.clone()),
        ..config
    })?;
    let deadline = Instant::now() + TIMEOUT;
    while !generator.get_progress()?.is_ready && Instant::now() < deadline {
        interrupt.check()?;
        thread::sleep(Duration::from_millis(50));
    }
    for path in generator.finish(Duration::ZERO)?.history_files {
        let name = path.file_name().unwrap_or_default().display();
        let destination = history_directory.join(path.strip_prefix(&restart_directory)?);
        fs::rename(&path, destination.with_file_name(format!("restart-{name}")))?;
    }
    Ok(())
}
