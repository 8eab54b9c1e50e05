//! How the harness controls a faulty replica: JSON lines on its standard input and output.

use std::io::{self, BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{ChildStdin, ChildStdout};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vumara_protocol::{ReplicaId, ReplicaMask};

use super::PowerLossCounts;
use crate::scenario::{Fault, Occurrence, Scenario};

/// The first line: everything that a faulty replica knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaPlan {
    pub config_file: PathBuf,
    /// The configuration files, and through them the keys, of the other Byzantine replicas.
    pub colluder_config_files: Vec<PathBuf>,
    pub seed: u64,
    /// The faults that ever affect this replica, each with its index in the scenario.
    pub faults: Vec<(usize, Fault)>,
    /// The indexes of the faults that are active from the start.
    pub active_faults: Vec<usize>,
    /// The [`ReplicaMask`] of the colluders whose faults are active from the start.
    pub active_colluders: u8,
    /// The name of each release's staged program, and the harness that runs in its place.
    #[serde(default)]
    pub successors: Vec<(String, PathBuf)>,
}

impl ReplicaPlan {
    /// Selects the faults that act inside `replica`. None is active yet.
    pub fn new(
        scenario: &Scenario,
        occurrences: &[Occurrence],
        replica: ReplicaId,
        config_file: PathBuf,
        colluder_config_files: Vec<PathBuf>,
    ) -> Self {
        let mut faults: Vec<_> = scenario.faults.iter().cloned().enumerate().collect();
        faults.retain(|(index, fault)| {
            let mut own = occurrences
                .iter()
                .filter(|occurrence| occurrence.fault_index == *index);
            fault.kind.is_injected() && own.any(|occurrence| occurrence.replicas.contains(replica))
        });
        Self {
            config_file,
            colluder_config_files,
            seed: scenario.seed,
            faults,
            active_faults: Vec::new(),
            active_colluders: ReplicaMask::ALL.0,
            successors: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Control {
    SetActiveFaults(Vec<usize>),
    SetActiveColluders(u8),
    /// Undo the unsynced writes, report, and die.
    CutPower {
        seed: u64,
    },
}

/// What one process has done so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effects {
    /// Pairs of a fault's index and its effect count.
    pub counts: Vec<(usize, u64)>,
    /// Set once the power has been cut.
    pub power_loss: Option<PowerLossCounts>,
    /// The first report of another release's harness, which has replaced the process's program.
    #[serde(default)]
    pub needs_plan: bool,
}

/// The harness's end.
pub struct ControlChannel {
    /// With all that has been written to it.
    input: Arc<Mutex<(ChildStdin, Vec<u8>)>>,
    effects: Arc<Mutex<Effects>>,
    reader: JoinHandle<()>,
}

impl ControlChannel {
    pub fn open((input, output): (ChildStdin, ChildStdout), plan: &ReplicaPlan) -> Self {
        let effects = Arc::<Mutex<Effects>>::default();
        let newest_effects = Arc::clone(&effects);
        let input = Arc::new(Mutex::new((input, Vec::new())));
        let shared_input = Arc::clone(&input);
        let reader = thread::spawn(move || {
            let mut earlier_counts = Vec::new();
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                match serde_json::from_str::<Effects>(&line) {
                    Ok(effects) if effects.needs_plan => {
                        earlier_counts.clone_from(&newest_effects.lock().counts);
                        let (input, lines) = &mut *shared_input.lock();
                        _ = input.write_all(lines);
                    }
                    Ok(mut effects) => {
                        (effects.counts.iter_mut().zip(&earlier_counts))
                            .for_each(|(count, earlier)| count.1 += earlier.1);
                        *newest_effects.lock() = effects;
                    }
                    Err(_) => {}
                }
            }
        });
        let mut channel = Self {
            input,
            effects,
            reader,
        };
        channel.send_line(plan);
        channel
    }

    fn send_line(&mut self, value: &impl Serialize) {
        let (input, lines) = &mut *self.input.lock();
        // A failure means that the process has exited, which its supervisor reports.
        let _ = write_line(lines, value).and_then(|()| write_line(input, value));
    }

    pub fn send_control(&mut self, control: &Control) {
        self.send_line(control);
    }

    /// Returns the effects of a fault in the newest report.
    pub fn count_effects(&self, fault_index: usize) -> u64 {
        let effects = self.effects.lock();
        let entry = effects
            .counts
            .iter()
            .find(|(index, _)| *index == fault_index);
        entry.map_or(0, |(_, count)| *count)
    }

    pub fn has_lost_power(&self) -> bool {
        self.effects.lock().power_loss.is_some()
    }

    /// Returns the last report of a process that has ended.
    pub fn finish(self) -> Effects {
        let _ = self.reader.join();
        self.effects.lock().clone()
    }
}

/// Collects under the output lock, so that a later line never has older counts.
pub(super) fn report_effects(collect: impl FnOnce() -> Effects) -> io::Result<()> {
    let mut output = io::stdout().lock();
    write_line(&mut output, &collect())
}

fn write_line(writer: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    writer.write_all(&line)
}
