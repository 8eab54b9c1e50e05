//! The execution thread. A command takes virtual time, and has its effects at the end.

use super::Process;
use super::processor::{EXECUTED_INPUT_NS, SOCKET_WRITES_NS};
use super::throttled_core::Thread;
use crate::world::{HostId, World};
use crate::{Effect, Fault, MILLISECOND, Micros, NEVER};
use std::collections::VecDeque;
use vumara_consensus::{ExecutionCommand, ExecutionEvent, RelayCommand};
use vumara_execution::{Arrival, BatchJob, Executor};

/// Without commands, the server looks for arrivals this often.
const ARRIVAL_INTERVAL_US: Micros = 10 * MILLISECOND;

pub(super) struct ExecutionThread {
    executor: Executor,
    arrivals: Vec<Arrival>,
    relay_commands: Vec<RelayCommand>,
    commands: VecDeque<ExecutionCommand>,
    /// Present while the first command is a batch, during which the relay thread runs.
    job: Option<BatchJob>,
    /// The end of the first command.
    command_ends_at: Micros,
    idle_deadline: Micros,
    height: u64,
    /// The last [`ExecutionEvent::LinkSigned`], until ordering gets it.
    link_event: Option<ExecutionEvent>,
    pub(super) is_key_retired: bool,
}

impl ExecutionThread {
    pub(super) fn new(executor: Executor) -> Self {
        Self {
            executor,
            arrivals: Vec::new(),
            relay_commands: Vec::new(),
            commands: VecDeque::new(),
            job: None,
            command_ends_at: NEVER,
            idle_deadline: NEVER,
            height: 0,
            link_event: None,
            is_key_retired: false,
        }
    }

    pub(super) fn get_replying_height(&self) -> Option<u64> {
        self.executor.is_replying().then_some(self.height)
    }

    fn compute_command_end(&self, host: HostId, world: &World) -> Micros {
        (self.command_ends_at).max(world.compute_work_end(host, Thread::Execution))
    }

    pub(super) fn next_deadline(&self, host: HostId, world: &World) -> Micros {
        if self.commands.is_empty() {
            self.idle_deadline
        } else if self.job.is_some() {
            self.idle_deadline
                .min(self.compute_command_end(host, world))
        } else {
            self.compute_command_end(host, world)
        }
    }

    pub(super) fn post_arrivals(&mut self, now: Micros, arrivals: &mut Vec<Arrival>) {
        self.arrivals.append(arrivals);
        self.idle_deadline = self.idle_deadline.min(now + ARRIVAL_INTERVAL_US);
    }

    pub(super) fn post_relay_command(&mut self, now: Micros, command: RelayCommand) {
        self.relay_commands.push(command);
        self.idle_deadline = self.idle_deadline.min(now + ARRIVAL_INTERVAL_US);
    }

    pub(super) fn post_command(
        &mut self,
        host: HostId,
        world: &mut World,
        command: ExecutionCommand,
    ) {
        let begun = self.commands.pop_front();
        command.append_to(&mut self.commands);
        match begun {
            Some(begun) => self.commands.push_front(begun),
            None => self.begin_command(host, world),
        }
    }

    fn begin_command(&mut self, host: HostId, world: &mut World) {
        let duration_us = match self.commands.front() {
            Some(ExecutionCommand::Execute {
                batch,
                is_checkpoint,
            }) => {
                self.job = self.executor.begin_batch(batch.clone(), *is_checkpoint);
                let slow_us = world.faults.find_newest(|fault| match fault {
                    Fault::SlowExecution { replicas, delay_us }
                        if replicas.contains(host.replica) =>
                    {
                        Some(*delay_us)
                    }
                    _ => None,
                });
                (world.report).count_effects(Effect::SlowExecution, slow_us.is_some().into());
                let cost_ns = u64::from(batch.inputs().input_count) * EXECUTED_INPUT_NS;
                if world.throttled_cores[host.index()].is_some() {
                    world.reserve_processor(
                        host,
                        Thread::Devices,
                        world.scale_cost(SOCKET_WRITES_NS),
                    );
                }
                slow_us.unwrap_or_else(|| world.draw_duration(world.config.execution_us))
                    + world.reserve_processor(host, Thread::Execution, world.scale_cost(cost_ns))
            }
            Some(ExecutionCommand::Restore(_)) => world.draw_duration(world.config.snapshot_us / 2),
            _ => 0,
        };
        self.command_ends_at = world.now + duration_us;
    }
}

impl Process {
    pub(super) fn run_execution(&mut self, host: HostId, world: &mut World) {
        let now = self.read_clock(world);
        let thread = &mut self.execution;
        let is_busy = thread.job.is_some() && world.now < thread.compute_command_end(host, world);
        if !is_busy || thread.executor.is_lagging() {
            thread.executor.add_arrivals(&mut thread.arrivals);
        }
        for command in thread.relay_commands.drain(..) {
            thread.executor.handle_relay_command(now, command);
        }
        let command = thread.commands.pop_front_if(|_| !is_busy);
        let has_finished = command.is_some();
        if let Some(command) = command {
            match thread.job.take() {
                Some(job) => thread.executor.finish_batch(job.run()),
                None => thread.executor.handle_command(command),
            }
        }
        if has_finished {
            (thread.executor).set_flow_status(self.ordering.node.get_flow_status(now));
        }
        let output = thread.executor.poll(now);
        if let Some(chain) = output.chain.take() {
            self.schedule.advance_to(&chain);
            world.record_chain(host.replica, &chain);
        }
        thread.is_key_retired = output.is_key_retired;
        if !output.outboxes[0].is_empty() {
            self.devices
                .send_answers(host, world, &mut output.outboxes[0], &mut self.byzantine);
        }
        for job in output.checkpoint_jobs.drain(..) {
            self.snapshots.work.add_job(job);
        }
        for event in output.events.drain(..) {
            if let ExecutionEvent::Executed { batch, .. } | ExecutionEvent::Restored(batch) = &event
            {
                thread.height = batch.height;
            }
            world.check_execution_event(host.replica, &event);
            match event {
                ExecutionEvent::LinkSigned(_) => thread.link_event = Some(event),
                _ => self.ordering.post_event(world.now, event),
            }
        }
        if let Some(event) = (thread.link_event).take_if(|_| !world.operator.are_signatures_delayed)
        {
            self.ordering.post_event(world.now, event);
        }
        if has_finished {
            thread.begin_command(host, world);
        }
        let deadline = thread.executor.next_deadline().unwrap_or(NEVER);
        self.execution.idle_deadline = self.to_world_time(deadline).max(world.now + 1);
    }
}
