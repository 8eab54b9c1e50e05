//! The faults that need an operator: one thread runs the operators' commands, one occurrence
//! at a time, and retries them until the cluster has answered.

mod added_line;
mod commands;
mod impostor;
mod recovery;
mod upgrade;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use vumara_config::ClusterDirectory;
use vumara_history::History;
use vumara_protocol::{ReplicaId, ReplicaMask};

use super::cluster::{Binaries, Release, TestCluster};
use crate::scenario::{FaultKind, Occurrence, Scenario};
use commands::Commands;
pub use commands::OPERATOR_DISPATCHER_COUNT;
use impostor::Impostors;

/// Runs the occurrences of one area.
pub struct Operator {
    occurrences: Option<Sender<(usize, Occurrence)>>,
    thread: Option<JoinHandle<Result<()>>>,
    shared: Arc<Shared>,
    tasks: Receiver<Task>,
    effects: Receiver<(usize, u64)>,
}

#[derive(Default)]
struct Shared {
    /// The [`ReplicaMask`] of the replica whose key is being replaced.
    replacing: AtomicU8,
    stop: vumara_server::Shutdown,
}

/// An action on the processes, which only the main thread may start. Replicas that it stops are
/// then started again.
type Task = Box<dyn FnOnce(&mut TestCluster) -> Result<()> + Send>;

struct Worker {
    commands: Commands,
    history_directory: PathBuf,
    impostors: Impostors,
    shared: Arc<Shared>,
    tasks: Sender<Task>,
    byzantine: ReplicaMask,
    /// The one that the replicas run, and then the other. Empty without an `upgrade`.
    releases: Vec<Release>,
}

impl Operator {
    pub fn start(
        scenario: &Scenario,
        cluster: &TestCluster,
        binaries: &Binaries,
        history_directory: &Path,
    ) -> Result<Self> {
        let (occurrence_sender, occurrences) = mpsc::channel::<(usize, Occurrence)>();
        let ((task_sender, tasks), (effect_sender, effects)) = (mpsc::channel(), mpsc::channel());
        let shared = Arc::<Shared>::default();
        let kinds: Vec<_> = scenario.faults.iter().map(|fault| fault.kind).collect();
        let mut worker = Worker {
            commands: Commands::new(&binaries.product, &cluster.directory, shared.stop.clone()),
            history_directory: history_directory.to_owned(),
            impostors: Impostors::new(&binaries.harness),
            shared: shared.clone(),
            tasks: task_sender,
            byzantine: cluster.byzantine,
            releases: binaries.releases.clone(),
        };
        let thread = thread::Builder::new()
            .name("operator".into())
            .spawn(move || {
                for (index, occurrence) in occurrences {
                    let (fault_index, kind) =
                        (occurrence.fault_index, kinds[occurrence.fault_index]);
                    let effect_count = (worker.perform_change(kind, &occurrence))
                        .with_context(|| format!("faults[{fault_index}] (kind={kind}) failed"))?;
                    effect_sender.send((index, effect_count))?;
                }
                Ok(())
            })?;
        Ok(Self {
            occurrences: Some(occurrence_sender),
            thread: Some(thread),
            shared,
            tasks,
            effects,
        })
    }

    /// Queues the occurrence at `index`.
    pub fn add_occurrence(&self, index: usize, occurrence: &Occurrence) {
        if let Some(sender) = &self.occurrences {
            // The thread has failed otherwise, which `poll_end` reports.
            let _ = sender.send((index, occurrence.clone()));
        }
    }

    /// The replicas whose process may exit, because its key is being replaced.
    pub fn get_replacing(&self) -> ReplicaMask {
        ReplicaMask(self.shared.replacing.load(Ordering::SeqCst))
    }

    /// Runs what the thread waits for, if anything. Returns whether it did.
    pub fn run_next_task(&self, cluster: &mut TestCluster) -> Result<bool> {
        let task = self.tasks.try_recv().ok();
        Ok(task.map(|task| task(cluster)).transpose()?.is_some())
    }

    /// Accepts no more occurrences. Once all are done, returns their indexes and effect counts.
    pub fn poll_end(&mut self) -> Result<Option<Vec<(usize, u64)>>> {
        self.occurrences = None;
        let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) else {
            return Ok(None);
        };
        thread
            .join()
            .map_err(|_| anyhow!("the operator thread panicked"))??;
        Ok(Some(self.effects.try_iter().collect()))
    }
}

impl Drop for Operator {
    /// Waits for the thread, which ends the processes that it started.
    fn drop(&mut self) {
        self.shared.stop.request();
        self.occurrences = None;
        self.tasks = mpsc::channel().1;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Worker {
    fn run_on_cluster(
        &self,
        task: impl FnOnce(&mut TestCluster) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (done, is_done) = mpsc::channel();
        let task: Task = Box::new(move |cluster| task(cluster).and_then(|()| Ok(done.send(())?)));
        (self
            .tasks
            .send(task)
            .ok()
            .and_then(|()| is_done.recv().ok()))
        .context("the run has ended")
    }

    /// Returns the effect count.
    fn perform_change(&mut self, kind: FaultKind, occurrence: &Occurrence) -> Result<u64> {
        self.commands.issue_dispatcher_keys()?;
        let replicas = occurrence.replicas;
        let effect_count = match kind {
            FaultKind::ChangeLayout => {
                added_line::change_layout(&self.commands, &self.history_directory)?
            }
            FaultKind::Upgrade => self.upgrade(replicas).map(|()| 1)?,
            FaultKind::Recover => {
                let hold_s = occurrence.end_s.map(|end_s| end_s - occurrence.start_s);
                self.recover(replicas, hold_s.map(Duration::from_secs_f64))
                    .map(|()| 1)?
            }
            _ => replicas
                .iter()
                .map(|replica| self.replace_key(replica))
                .sum::<Result<_>>()?,
        };
        let config = self.commands.load_config()?;
        let recovered_epoch = Some(config.epoch).filter(|&epoch| epoch > 0);
        config.write_changes(&History::get_changes_file(
            &self.history_directory,
            recovered_epoch,
        ))?;
        Ok(effect_count)
    }

    /// Returns 1 once the replica is ready with its new key, and the old one has lied in vain.
    fn replace_key(&mut self, replica: ReplicaId) -> Result<u64> {
        let commands = &self.commands;
        let (key_file, public_key) = commands.renew_key(replica)?;
        self.impostors.copy_files(commands, replica, &key_file)?;
        self.shared
            .replacing
            .store(ReplicaMask::of(replica).0, Ordering::SeqCst);
        commands.apply_change(&[
            "--replica",
            &replica.to_string(),
            "--public-key",
            &public_key,
        ])?;
        let shared = self.shared.clone();
        self.run_on_cluster(move |cluster| {
            cluster.get_process(replica).sample_usage();
            cluster.get_process(replica).reap();
            let directory = cluster.directory.get_replica_directory(replica);
            let changes_file = ClusterDirectory::CHANGES_FILE;
            std::fs::rename(key_file, directory.join("replica.key"))?;
            std::fs::copy(
                cluster.directory.0.join(changes_file),
                directory.join(changes_file),
            )?;
            shared.replacing.store(0, Ordering::SeqCst);
            Ok(())
        })?;
        self.impostors.start_process(replica)?;
        let address = commands.load_config()?.get_replica(replica).addresses.http;
        commands.wait_until(
            &format!("replica={replica} is ready with its new key"),
            || {
                let status = vumara_server::fetch_status(address, Duration::from_secs(1));
                Ok(status.is_ok_and(|status| status.is_ready))
            },
        )?;
        self.impostors.check_forgeries(commands)?;
        Ok(1)
    }
}
