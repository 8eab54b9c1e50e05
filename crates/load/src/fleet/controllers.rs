//! Connects the simulated switches to their controllers in the client.

use std::collections::VecDeque;

use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use rustc_hash::FxHashMap;
use vumara_authority::BlockId;
use vumara_client::{ControllerHandle, DeviceHandle, GroupId, Micros, Ticket};
use vumara_layout::AreaId;
use vumara_protocol::{DeviceId, Outcome, ReplicaMask};
use vumara_railway::Region;

use super::{Clients, Fleet};
use crate::schedule::Schedule;
use crate::setup::Setup;
use crate::wait_recorder::WaitRecorder;
use crate::{LoadError, Phase};

/// See [`crate::LoadConfig::expects_takeovers`].
const TAKEOVER_SUSPICION_DELAY_US: Micros = 1_000_000;

struct SimulatedController {
    /// In the plan's layout.
    block: BlockId,
    area: AreaId,
    /// In the client of `area`.
    handle: ControllerHandle,
    /// The ticket and the scheduled time of each unanswered report. Reports may share a ticket.
    pending: VecDeque<(Ticket, Micros)>,
    answered_ticket: Ticket,
}

/// The controllers of one region, in order of phase.
pub(super) struct Controllers {
    items: Vec<SimulatedController>,
    block_indexes: FxHashMap<BlockId, usize>,
    /// By area and the handle there.
    handle_indexes: Vec<Vec<usize>>,
    pub(super) groups: Vec<(AreaId, GroupId)>,
    pub(super) schedule: Schedule,
    pub(super) waits: WaitRecorder,
    /// The controllers that have had a report answered.
    pub(super) ready_count: usize,
}

impl Controllers {
    /// Adds one for each controlled block of `region`. They share connections like sensors.
    pub(super) fn new(
        setup: &Setup,
        clients: &mut Clients,
        region: &Region,
        random: &mut ChaCha8Rng,
    ) -> Result<Self, LoadError> {
        let mut groups = vec![(GroupId(0), 0); setup.clusters.len()];
        let (mut items, mut all_groups) = (Vec::new(), Vec::new());
        for &block in &region.blocks {
            let Some((area, device)) = setup.find_controller(block) else {
                continue;
            };
            let client = clients.get_area_client(area);
            let (group, member_count) = &mut groups[area.index()];
            if *member_count % setup.config.sensors_per_connection == 0 {
                *group = client.add_group(ReplicaMask::ALL);
                all_groups.push((area, *group));
            }
            *member_count += 1;
            let keys = setup.keys[area.index()].derive_keys(device, 0);
            let controller = SimulatedController {
                block,
                area,
                handle: client.add_controller(*group, keys)?,
                pending: VecDeque::new(),
                answered_ticket: Ticket::OPEN,
            };
            let phase = match setup.config.phase {
                Phase::Uniform => random.random(),
                Phase::Synchronized => 0,
            };
            items.push((phase, controller));
        }
        items.sort_by_key(|&(phase, _)| phase);
        let (phases, items): (Vec<u32>, Vec<_>) = items.into_iter().unzip();
        let mut handle_indexes = Vec::from_iter(groups.iter().map(|it| vec![0; it.1 as usize]));
        for (index, controller) in items.iter().enumerate() {
            handle_indexes[controller.area.index()][controller.handle.0 as usize] = index;
        }
        let period_us = setup.clusters[0].parameters.report_interval_ms * 1000;
        Ok(Self {
            block_indexes: items.iter().map(|it| it.block).zip(0..).collect(),
            items,
            handle_indexes,
            groups: all_groups,
            schedule: Schedule::new(phases, period_us),
            waits: WaitRecorder::new(),
            ready_count: 0,
        })
    }

    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    pub(super) fn iter_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.items.iter().map(|it| it.block)
    }

    pub(super) fn get_index(&self, area: AreaId, handle: ControllerHandle) -> usize {
        self.handle_indexes[area.index()][handle.0 as usize]
    }

    /// Returns when the first unanswered report with `ticket` was scheduled.
    pub(super) fn find_scheduled_time(&self, index: usize, ticket: Ticket) -> Option<Micros> {
        let mut pending = self.items[index].pending.iter();
        pending.find(|it| it.0 == ticket).map(|it| it.1)
    }
}

impl Fleet {
    fn excuse_suspected_takeover(&mut self, now: Micros, index: usize) {
        let SimulatedController { block, pending, .. } = &self.controllers.items[index];
        if self.setup.config.expects_takeovers
            && (pending.front()).is_some_and(|it| it.1 + TAKEOVER_SUSPICION_DELAY_US <= now)
        {
            self.railway.cancel_derailment(*block);
        }
    }

    /// A controller whose block another process has taken over retires instead.
    pub(super) fn send_switch_report(&mut self, now: Micros, index: usize, scheduled_us: Micros) {
        let controller = &mut self.controllers.items[index];
        let client = self.client.get_area_client(controller.area);
        if client.is_controller_taken_over(controller.handle) {
            self.controllers.waits.pending_count -= controller.pending.drain(..).len() as u64;
            return self.railway.remove_controlled_block(controller.block);
        }
        let reading = self.railway.read_switches(controller.block);
        let ticket = client.report_switches(
            now,
            controller.handle,
            &reading.detections,
            reading.is_moving,
        );
        if ticket > controller.answered_ticket {
            controller.pending.push_back((ticket, scheduled_us));
            self.controllers.waits.pending_count += 1;
        }
    }

    /// Reports the blocks whose switches have changed in the step at `step_us`.
    pub(super) fn report_switch_changes(&mut self, now: Micros, step_us: Micros) {
        for block in self.railway.take_switch_changes() {
            if !self.railway.read_switches(block).is_moving {
                self.switch_grants.end_movement(step_us, block);
            }
            self.send_switch_report(now, self.controllers.block_indexes[&block], step_us);
        }
    }

    pub(super) fn begin_switch_command(&mut self, now: Micros, index: usize) {
        let SimulatedController {
            block,
            area,
            handle,
            ..
        } = self.controllers.items[index];
        if let Some(command) = (self.client.get_area_client(area)).take_switch_command(now, handle)
        {
            self.railway.move_switches(block, &command.positions);
            if self.railway.read_switches(block).is_moving {
                self.switch_grants.begin_movement(now, block);
            }
        }
    }

    pub(super) fn handle_controller_answer(
        &mut self,
        now: Micros,
        index: usize,
        ticket: Ticket,
        device: DeviceId,
        outcome: Outcome,
    ) {
        let controller = &mut self.controllers.items[index];
        let (area, handle) = (controller.area, DeviceHandle::Controller(controller.handle));
        if outcome == Outcome::KeysRevoked {
            (self.client).reissue_keys(now, &self.setup, area, handle, device);
        }
        if ticket > controller.answered_ticket {
            let previous_ticket = std::mem::replace(&mut controller.answered_ticket, ticket);
            self.controllers.ready_count += usize::from(previous_ticket == Ticket::OPEN);
            self.end_switch_report_waits(now, index, Some(ticket));
        }
    }

    /// Ends the waits up to `answered_ticket`, or else all of them as unanswered.
    fn end_switch_report_waits(
        &mut self,
        now: Micros,
        index: usize,
        answered_ticket: Option<Ticket>,
    ) {
        let (controller, waits) = (
            &mut self.controllers.items[index],
            &mut self.controllers.waits,
        );
        let is_answered = answered_ticket.is_some();
        let is_ended = |it: &mut (Ticket, _)| answered_ticket.is_none_or(|ticket| it.0 <= ticket);
        while let Some((_, scheduled_us)) = controller.pending.pop_front_if(is_ended) {
            waits.pending_count -= 1;
            waits.record_wait(scheduled_us, now, is_answered);
            if let Clients::Network(areas) = &mut self.client {
                (areas.waits).record_reports(now, controller.area, &[scheduled_us], is_answered);
            }
        }
    }

    /// Counts the unanswered reports with the time that they have waited until `now`.
    pub(super) fn record_unanswered_switch_reports(&mut self, now: Micros) {
        for index in 0..self.controllers.len() {
            self.excuse_suspected_takeover(now, index);
            self.end_switch_report_waits(now, index, None);
        }
    }
}
