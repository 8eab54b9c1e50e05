//! Stops and continues a process in turn.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::scenario::DutyCycle;

/// Dropping it leaves the process running.
pub struct Throttle {
    pub cycle: DutyCycle,
    /// Dropping the sender ends the thread.
    worker: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Throttle {
    /// `process_id` must be that of a child that has not been reaped.
    pub fn start(process_id: u32, cycle: DutyCycle) -> io::Result<Self> {
        let id = Pid::from_raw(process_id as i32).expect("a child's identifier is positive");
        // Unlike the identifier, the descriptor cannot come to name another process.
        let descriptor = pidfd_open(id, PidfdFlags::empty())?;
        let (sender, receiver) = mpsc::channel();
        let handle = thread::Builder::new()
            .name("throttle".into())
            .spawn(move || {
                let run_phase = |signal, duration| {
                    pidfd_send_signal(&descriptor, signal).is_ok()
                        && receiver.recv_timeout(duration) == Err(RecvTimeoutError::Timeout)
                };
                while run_phase(Signal::STOP, cycle.stopped)
                    && run_phase(Signal::CONT, cycle.running)
                {}
                // This fails only if the process has ended.
                let _ = pidfd_send_signal(&descriptor, Signal::CONT);
            })?;
        Ok(Self {
            cycle,
            worker: Some((sender, handle)),
        })
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        if let Some((sender, handle)) = self.worker.take() {
            drop(sender);
            handle.join().expect("the thread does not panic");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::{Duration, Instant};

    use vumara_launcher::ChildProcess;

    use super::*;

    #[test]
    fn process_stops_and_runs_in_turn_and_runs_afterwards() {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new("sleep");
        command.arg("600");
        let child = ChildProcess::spawn(command, &directory.path().join("log"), &[]).unwrap();
        let process = procfs::process::Process::new(child.get_id() as i32).unwrap();
        let wait_for_state = |is_stopped: bool| {
            let deadline = Instant::now() + Duration::from_secs(60);
            while (process.stat().unwrap().state == 'T') != is_stopped {
                assert!(Instant::now() < deadline, "is_stopped={is_stopped}");
                thread::sleep(Duration::from_millis(1));
            }
        };
        let [running, endless] = [20, 600_000].map(Duration::from_millis);
        let throttle = Throttle::start(
            child.get_id(),
            DutyCycle {
                stopped: running,
                running,
            },
        );
        [true, false, true].into_iter().for_each(wait_for_state);
        drop(throttle);
        wait_for_state(false);
        let throttle = Throttle::start(
            child.get_id(),
            DutyCycle {
                stopped: endless,
                running,
            },
        );
        wait_for_state(true);
        drop(throttle);
        wait_for_state(false);
    }
}
