//! The replica processes of one cluster, or of all areas of a network.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use vumara_config::ClusterDirectory;
use vumara_protocol::ReplicaId;

use crate::{ChildProcess, Signal, build_replica_command};

/// Long enough to watch the cluster run without a replica that was killed by hand.
const RESTART_DELAY: Duration = Duration::from_secs(10);
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_FILE: &str = "replica.log";

#[derive(Debug)]
enum State {
    Running(ChildProcess),
    Exited { restart_time: Instant },
}

#[derive(Debug)]
struct Replica {
    index: ReplicaId,
    directory: ClusterDirectory,
    state: State,
}

fn get_log_file(directory: &ClusterDirectory, replica: ReplicaId) -> PathBuf {
    directory.get_replica_directory(replica).join(LOG_FILE)
}

fn start_replica(binary: &Path, directory: &ClusterDirectory, replica: ReplicaId) -> Result<State> {
    let command = build_replica_command(binary, &directory.get_replica_file(replica));
    ChildProcess::spawn(command, &get_log_file(directory, replica), &[]).map(State::Running)
}

/// Replica processes. Dropping it kills them.
#[derive(Debug)]
pub struct Replicas {
    binary: PathBuf,
    replicas: Vec<Replica>,
}

impl Replicas {
    /// Starts the 7 replicas in each of `directories` with the `vumara` program `binary`.
    pub fn start(binary: &Path, directories: &[ClusterDirectory]) -> Result<Self> {
        let mut replicas = Vec::new();
        for directory in directories {
            for index in ReplicaId::all() {
                // Keeping only the previous run's log bounds the disk use. There may be none.
                let log_file = get_log_file(directory, index);
                let _ = fs::rename(&log_file, log_file.with_extension("previous.log"));
                replicas.push(Replica {
                    index,
                    directory: directory.clone(),
                    state: start_replica(binary, directory, index)?,
                });
            }
        }
        let binary = binary.to_owned();
        Ok(Self { binary, replicas })
    }

    fn iter_running(&mut self) -> impl Iterator<Item = &mut ChildProcess> {
        (self.replicas.iter_mut()).filter_map(|replica| match &mut replica.state {
            State::Running(child) => Some(child),
            State::Exited { .. } => None,
        })
    }

    /// Counts the replicas that [`Self::restart_exited`] has not found exited.
    pub fn count_running(&mut self) -> usize {
        self.iter_running().count()
    }

    /// Fails with the cause if a replica has exited.
    pub fn check_running(&mut self) -> Result<()> {
        for replica in &mut self.replicas {
            if let State::Running(child) = &mut replica.state
                && let Some(status) = child.poll_exit()
            {
                bail!(
                    "replica={} of {} ended with {status}:\n{}",
                    replica.index,
                    replica.directory.0.display(),
                    child.read_log_tail()
                );
            }
        }
        Ok(())
    }

    /// Notices exits and performs the restarts that are due. Returns a message for each exit.
    pub fn restart_exited(&mut self) -> Result<Vec<String>> {
        let mut messages = Vec::new();
        for Replica {
            index,
            directory,
            state,
        } in &mut self.replicas
        {
            *state = match state {
                State::Exited { restart_time } if *restart_time > Instant::now() => continue,
                State::Exited { .. } => start_replica(&self.binary, directory, *index)?,
                State::Running(child) => {
                    let Some(status) = child.poll_exit() else {
                        continue;
                    };
                    messages.push(format!(
                        "Replica {index} ended with {status}, and restarts in {RESTART_DELAY:?}. Its log is {}",
                        get_log_file(directory, *index).display()
                    ));
                    State::Exited {
                        restart_time: Instant::now() + RESTART_DELAY,
                    }
                }
            };
        }
        Ok(messages)
    }

    /// Asks the replicas to stop, and kills those that take too long.
    pub fn stop(mut self) {
        (self.iter_running()).for_each(|child| _ = child.send_signal(Signal::TERM));
        let deadline = Instant::now() + STOP_TIMEOUT;
        while Instant::now() < deadline && (self.iter_running()).any(|it| it.poll_exit().is_none())
        {
            thread::sleep(Duration::from_millis(10));
        }
    }
}
