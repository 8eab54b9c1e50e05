//! Asks all replicas at once for a later epoch, for readers that have no device's connections.

use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use vumara_config::{ClusterConfig, ConfigError, StatementFile};
use vumara_protocol::SignedStatement;

use crate::fetch_statements;

/// Returns the verified statements after `config` of the first replica that sends any within
/// `timeout`. A faulty replica delays no other.
pub fn fetch_later_statements(config: &ClusterConfig, timeout: Duration) -> Vec<SignedStatement> {
    let Some(mut state) = config.to_recovery_state() else {
        return Vec::new();
    };
    let (deadline, (sender, receiver)) = (Instant::now() + timeout, mpsc::channel());
    for address in config.get_device_addresses() {
        let sender = sender.clone();
        // Without a thread, the replica counts as unreachable.
        _ = thread::Builder::new()
            .spawn(move || sender.send(fetch_statements(address, &mut state)));
    }
    drop(sender);
    let receive = || receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
    (std::iter::from_fn(|| receive().ok()).find(|it| !it.is_empty())).unwrap_or_default()
}

/// Stores `statements` in `directory`, in order.
pub fn store_statements(
    directory: &Path,
    statements: &[SignedStatement],
) -> Result<(), ConfigError> {
    (statements.iter()).try_for_each(|signed| StatementFile::write_statement(directory, signed))
}
