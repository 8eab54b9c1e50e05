//! The threads or child processes of a load generator.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{self, Child, ChildStdout, Stdio};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use crossbeam_channel::{Receiver, Sender};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::control::{Command, Response};
use crate::setup::{IndexedRegion, Setup, Sizing};
use crate::worker::Worker;
use crate::{LoadConfig, LoadError};

/// The first line that a child process reads.
#[derive(Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub(crate) config: LoadConfig,
    pub(crate) sizing: Sizing,
    pub(crate) process_index: usize,
}

/// Dropping a member stops it and waits for it.
pub(crate) enum Member {
    Thread {
        commands: Option<Sender<Command>>,
        responses: Receiver<Response>,
        handle: Option<JoinHandle<()>>,
    },
    Process {
        child: Child,
        output: BufReader<ChildStdout>,
    },
}

impl Member {
    pub(crate) fn start_thread(setup: Arc<Setup>, region: IndexedRegion) -> io::Result<Self> {
        let (commands, command_receiver) = crossbeam_channel::unbounded();
        let (response_sender, responses) = crossbeam_channel::unbounded();
        let handle = thread::Builder::new()
            .name(format!("load-{}", region.0))
            .spawn(move || {
                let result = Worker::new(setup, region)
                    .and_then(|worker| worker.run(&command_receiver, &response_sender));
                if let Err(error) = result {
                    // The owner may have been dropped, and then nobody needs the error.
                    drop(response_sender.send(Response::Failed(error.to_string())));
                }
            })?;
        Ok(Self::Thread {
            commands: Some(commands),
            responses,
            handle: Some(handle),
        })
    }

    pub(crate) fn start_process(
        mut command: process::Command,
        assignment: &Assignment,
    ) -> io::Result<Self> {
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let result = write_message(child.stdin.as_mut().expect("stdin is piped"), assignment);
        let member = Self::Process { child, output };
        result.map(|()| member)
    }

    /// A member that cannot receive `command` has stopped, which [`Self::receive_response`] reports.
    pub(crate) fn send_command(&mut self, command: Command) {
        match self {
            Self::Thread { commands, .. } => {
                let _ = commands.as_ref().map(|sender| sender.send(command));
            }
            Self::Process { child, .. } => {
                drop(
                    child
                        .stdin
                        .as_mut()
                        .map(|input| write_message(input, &command)),
                );
            }
        }
    }

    pub(crate) fn receive_response(&mut self) -> Result<Response, LoadError> {
        let response = match self {
            Self::Thread { responses, .. } => responses
                .recv()
                .unwrap_or_else(|_| Response::Failed("a thread panicked".into())),
            Self::Process { child, output } => match read_message(output)? {
                Some(response) => response,
                None => Response::Failed(format!(
                    "process={} ended with {}",
                    child.id(),
                    child.wait()?
                )),
            },
        };
        match response {
            Response::Failed(reason) => Err(LoadError::Stopped(reason)),
            response => Ok(response),
        }
    }

    /// Asks the member to stop, without waiting.
    pub(crate) fn request_stop(&mut self) {
        match self {
            Self::Thread { commands, .. } => *commands = None,
            Self::Process { child, .. } => child.stdin = None,
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.request_stop();
        // A failure has been reported by `receive_response`, or no longer matters.
        match self {
            Self::Thread { handle, .. } => drop(handle.take().map(JoinHandle::join)),
            Self::Process { child, output } => {
                drop(io::copy(output, &mut io::sink()));
                drop(child.wait());
            }
        }
    }
}

/// Writes `message` as one line of JSON.
pub(crate) fn write_message(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    output.write_all(&line)?;
    output.flush()
}

/// Reads one line of JSON. Returns `None` at the end of `input`.
pub(crate) fn read_message<T: DeserializeOwned>(input: &mut impl BufRead) -> io::Result<Option<T>> {
    let mut line = String::new();
    if input.read_line(&mut line)? == 0 {
        return Ok(None);
    }
    Ok(Some(serde_json::from_str(&line)?))
}
