//! The handle of a running load generator.

use std::io;
use std::process;
use std::sync::Arc;
use std::time::Duration;

use vumara_client::{Micros, read_monotonic_us};
use vumara_protocol::DeviceRoster;

use crate::control::{Command, Response};
use crate::member::{Assignment, Member, read_message, write_message};
use crate::setup::{Setup, Sizing, count_own_dispatchers, load_clusters};
use crate::{LoadConfig, LoadError, LoadResult, Progress};

/// More processes than this mean that the limit on open files is too low for the configuration.
const MAX_PROCESS_COUNT: usize = 64;

/// A running load generator. Dropping it stops the load, and leaves its history unfinished.
///
/// Poll [`Self::get_progress`] until it is ready, call [`Self::begin_measurement`], and later
/// [`Self::finish`]. The cluster may start before or after the generator.
pub struct LoadGenerator {
    members: Vec<Member>,
}

impl LoadGenerator {
    /// Starts threads in this process, and raises its soft limit on open files.
    pub fn start(config: LoadConfig) -> Result<Self, LoadError> {
        let sizing = compute_sizing(&config, None)?;
        Self::start_threads(Assignment {
            config,
            sizing,
            process_index: 0,
        })
    }

    /// Starts as many child processes as the limit on open files requires, at least one.
    /// `create_command` returns a command that calls [`serve_stdio`] and prints nothing to stdout.
    pub fn spawn(
        config: LoadConfig,
        create_command: &dyn Fn() -> process::Command,
    ) -> Result<Self, LoadError> {
        let open_file_limit = vumara_service::raise_open_file_limit()?;
        let sizing = compute_sizing(&config, Some(open_file_limit))?;
        if sizing.process_count > MAX_PROCESS_COUNT {
            return Err(LoadError::InvalidField {
                field: "process_count",
                value: sizing.process_count.to_string(),
                requirement: format!(
                    "at most {MAX_PROCESS_COUNT}; raise open_file_limit={open_file_limit}, or put \
                     more devices on each connection"
                ),
            });
        }
        Self::await_members((0..sizing.process_count).map(|process_index| {
            let assignment = Assignment {
                config: config.clone(),
                sizing,
                process_index,
            };
            Member::start_process(create_command(), &assignment)
        }))
    }

    fn start_threads(assignment: Assignment) -> Result<Self, LoadError> {
        let (setup, regions) = Setup::load(
            assignment.config,
            assignment.sizing,
            assignment.process_index,
        )?;
        let setup = Arc::new(setup);
        Self::await_members(
            regions
                .into_iter()
                .map(|region| Member::start_thread(setup.clone(), region)),
        )
    }

    fn await_members(members: impl Iterator<Item = io::Result<Member>>) -> Result<Self, LoadError> {
        let mut generator = Self {
            members: members.collect::<io::Result<_>>()?,
        };
        generator.merge_responses()?;
        Ok(generator)
    }

    /// Returns the live counters. Fails if a thread or a child process has stopped.
    pub fn get_progress(&mut self) -> Result<Progress, LoadError> {
        Ok(self.broadcast_command(Command::GetProgress)?.0)
    }

    /// Measures the inputs that are scheduled from `start_us` on, which should not be in the past.
    /// Isolations, load steps and dispatcher traffic count from then.
    pub fn begin_measurement(&mut self, start_us: Micros) -> Result<(), LoadError> {
        self.broadcast_command(Command::BeginMeasurement { start_us })
            .map(drop)
    }

    /// Stops scheduling inputs, and waits until all are answered, for at most `drain`.
    pub fn finish(mut self, drain: Duration) -> Result<LoadResult, LoadError> {
        let end_us = read_monotonic_us();
        let drain_us = drain.as_micros().try_into().unwrap_or(Micros::MAX);
        let drain_deadline_us = end_us.saturating_add(drain_us);
        Ok(self
            .broadcast_command(Command::Finish {
                end_us,
                drain_deadline_us,
            })?
            .1)
    }

    fn broadcast_command(&mut self, command: Command) -> Result<(Progress, LoadResult), LoadError> {
        for member in &mut self.members {
            member.send_command(command);
        }
        self.merge_responses()
    }

    fn merge_responses(&mut self) -> Result<(Progress, LoadResult), LoadError> {
        let (mut progress, mut result) = <(Progress, LoadResult)>::default();
        for member in &mut self.members {
            match member.receive_response()? {
                Response::Progress(part) => progress.merge(&part),
                Response::Finished(part) => result.merge(*part),
                Response::Done | Response::Failed(_) => {}
            }
        }
        Ok((progress, result))
    }
}

impl Drop for LoadGenerator {
    /// Lets the members stop concurrently, before each is awaited.
    fn drop(&mut self) {
        self.members.iter_mut().for_each(Member::request_stop);
    }
}

fn compute_sizing(
    config: &LoadConfig,
    process_file_limit: Option<u64>,
) -> Result<Sizing, LoadError> {
    let clusters = load_clusters(config)?;
    for cluster in &clusters {
        config.validate(&DeviceRoster {
            dispatcher_count: count_own_dispatchers(cluster),
            ..cluster.roster
        })?;
    }
    Ok(Sizing::compute(config, &clusters, process_file_limit))
}

/// Runs one child process of [`LoadGenerator::spawn`], until its standard input ends. Failures of
/// the load are reported to the parent, so an error means that the parent cannot be reached.
pub fn serve_stdio() -> Result<(), LoadError> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let mut serve_commands = || {
        let Some(assignment) = read_message(&mut input)? else {
            return Ok(());
        };
        let mut generator = LoadGenerator::start_threads(assignment)?;
        write_message(&mut output, &Response::Done)?;
        while let Some(command) = read_message(&mut input)? {
            let (progress, result) = generator.broadcast_command(command)?;
            let response = match command {
                Command::GetProgress => Response::Progress(Box::new(progress)),
                Command::BeginMeasurement { .. } => Response::Done,
                Command::Finish { .. } => Response::Finished(Box::new(result)),
            };
            write_message(&mut output, &response)?;
        }
        Ok(())
    };
    let reason = match serve_commands() {
        Ok(()) => return Ok(()),
        Err(LoadError::Stopped(reason)) => reason,
        Err(error) => error.to_string(),
    };
    Ok(write_message(&mut output, &Response::Failed(reason))?)
}
