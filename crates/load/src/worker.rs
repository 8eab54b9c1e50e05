//! The loop of one thread.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, TryRecvError};
use rustix::time::{ClockId, clock_gettime};
use vumara_client::{Micros, Transport, read_monotonic_us};

use crate::control::{Command, Response};
use crate::fleet::Fleet;
use crate::network::EmulatedNetwork;
use crate::setup::{IndexedRegion, Setup};
use crate::sockets::connect_socket;
use crate::{LoadError, Traffic};

/// The longest that a thread sleeps without looking for a command.
const COMMAND_POLL_INTERVAL_US: Micros = 20_000;
/// How often sockets are read within one send interval.
const READS_PER_SEND: Micros = 6;

fn read_thread_cpu_us() -> Micros {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as Micros * 1_000_000 + time.tv_nsec as Micros / 1_000
}

pub(crate) struct Worker {
    setup: Arc<Setup>,
    transport: Transport,
    network: EmulatedNetwork<Fleet>,
}

impl Worker {
    pub(crate) fn new(setup: Arc<Setup>, region: IndexedRegion) -> Result<Self, LoadError> {
        let config = &setup.config;
        let region_index = region.0;
        Ok(Self {
            transport: Transport::new(setup.clusters[0].get_device_addresses())?
                .with_connector(move |address| connect_socket(region_index, address)),
            network: EmulatedNetwork::new(
                Fleet::new(setup.clone(), region)?,
                config.device_round_trip_ms,
            ),
            setup,
        })
    }

    /// Runs until the drain is over, or until the sender of `commands` is dropped.
    pub(crate) fn run(
        mut self,
        commands: &Receiver<Command>,
        responses: &Sender<Response>,
    ) -> Result<(), LoadError> {
        // If the owner is gone, the next `try_recv` ends the loop.
        let send_response = |response| drop(responses.send(response));
        send_response(Response::Done);
        let mut drain_deadline = None;
        let mut next_send_us = 0;
        let min_interval_us = self.setup.min_poll_interval_us;
        let send_interval_us = self.setup.send_interval_us.max(min_interval_us);
        let read_interval_us = (send_interval_us / READS_PER_SEND).max(min_interval_us);
        let mut train_traffic = Traffic::default();
        let (mut initial_cpu_us, mut cpu_us) = (None, 0);
        loop {
            let fleet = &mut self.network.application;
            match commands.try_recv() {
                Ok(Command::GetProgress) => {
                    send_response(Response::Progress(Box::new(fleet.take_progress())))
                }
                Ok(Command::BeginMeasurement { start_us }) => {
                    fleet.begin_measurement(start_us);
                    self.network.train_traffic = Traffic::default();
                    initial_cpu_us = Some(read_thread_cpu_us());
                    self.network
                        .schedule_isolations(start_us, &self.setup.config.isolations);
                    send_response(Response::Done);
                }
                Ok(Command::Finish {
                    end_us,
                    drain_deadline_us,
                }) => {
                    fleet.end_measurement(end_us, drain_deadline_us);
                    train_traffic = self.network.train_traffic;
                    cpu_us = initial_cpu_us.map_or(0, |it| read_thread_cpu_us() - it);
                    drain_deadline = Some(drain_deadline_us);
                }
                Err(TryRecvError::Disconnected) => return Ok(()),
                Err(TryRecvError::Empty) => {}
            }
            let (now, fleet) = (read_monotonic_us(), &mut self.network.application);
            if now >= next_send_us {
                let next_due_us = fleet.send_due_inputs(now)?;
                // A backlog is sent in portions, without pausing between them.
                next_send_us = if next_due_us <= now {
                    now
                } else {
                    next_due_us.max(now + send_interval_us)
                };
            }
            if drain_deadline.is_some_and(|deadline| fleet.is_drained() || now >= deadline) {
                break;
            }
            let deadline = match next_send_us <= now + read_interval_us {
                true => now,
                false => next_send_us.min(now + COMMAND_POLL_INTERVAL_US),
            };
            self.transport.run_once(&mut self.network, deadline)?;
            self.network.application.save_links()?;
            // Answers that arrive during this pause wake nobody, and are then read together.
            let pause_us = next_send_us.saturating_sub(read_monotonic_us());
            thread::sleep(Duration::from_micros(pause_us.min(read_interval_us)));
        }
        let mut result = self.network.application.finish()?;
        (result.cpu_us, result.train_traffic) = (cpu_us, train_traffic);
        result.dropped_byte_count = self.network.dropped_byte_count;
        send_response(Response::Finished(Box::new(result)));
        Ok(())
    }
}
