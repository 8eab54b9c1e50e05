//! Passes a train's permission from the client to the simulated train and to the measurements.

use smallvec::SmallVec;
use vumara_authority::{
    AuthorityEnd, BlockId, Detection, Obstacle, Outcome, SegmentId, TrainReply,
};
use vumara_client::{Micros, TrainHandle};

use super::{Clients, Fleet};
use crate::reactions::{HeldSwitchBlock, Impediment};

impl Fleet {
    /// Returns the block of `segment`, unless a change has added it.
    pub(super) fn find_block(&self, segment: SegmentId) -> Option<BlockId> {
        let layout = self.setup.plan.layout();
        (layout.contains_segment(segment)).then(|| layout.segment_block(segment))
    }

    /// Lets the train move on the blocks that stay permitted until its next request, which calls
    /// this again if they may lapse.
    pub(super) fn apply_permission(&mut self, now: Micros, handle: TrainHandle) {
        self.update_permission(now, handle, None);
    }

    /// Handles the occupation of a held `segment`, which the train's last reply shows as clear.
    pub(super) fn apply_occupation(
        &mut self,
        now: Micros,
        handle: TrainHandle,
        segment: SegmentId,
    ) {
        self.update_permission(now, handle, Some(segment));
    }

    fn update_permission(
        &mut self,
        now: Micros,
        handle: TrainHandle,
        occupied_segment: Option<SegmentId>,
    ) {
        let valid_until_us = now + self.train_schedule.get_period_us(handle.0);
        let train = self.trains[handle.0 as usize].index;
        let occupied: SmallVec<[SegmentId; 8]> = self.railway.occupied_segments(train).collect();
        let Some(reply) = self.client.get_train_reply(handle) else {
            return;
        };
        let permitted = (self.client).get_permitted_blocks(valid_until_us, handle, &occupied);
        if let Clients::Network(areas) = &self.client {
            let findings = &mut self.permission_findings;
            let defect =
                areas.find_permission_defect(valid_until_us, handle, &occupied, &permitted);
            findings.record_check(train, defect);
        }
        let segments: SmallVec<[SegmentId; 64]> =
            reply.authority.iter().map(|held| held.segment).collect();
        // A reversal that no reply has confirmed yet gives the permitted blocks other segments.
        let end_index = (permitted.last())
            .and_then(|last| {
                segments
                    .iter()
                    .rposition(|it| it.0 | 1 == last.segment.0 | 1)
            })
            .map_or(0, |index| index + 1);
        // The railway expects the path from the start of the authority, even behind the train.
        (self.railway).set_permitted_path(train, &segments[..end_index]);
        (self.railway).set_recalled_block(train, reply.find_recalled_block());
        let limits = permitted.iter().filter_map(|held| held.speed_limit_kmh);
        self.railway.set_speed_limit(train, limits.min());
        let is_on_sight = permitted.iter().any(|held| held.is_on_sight);
        self.railway.set_on_sight(train, is_on_sight);

        let held_blocks: SmallVec<[BlockId; 64]> =
            (segments.iter().map_while(|&it| self.find_block(it))).collect();
        let permitted_blocks =
            (held_blocks.get(end_index.saturating_sub(permitted.len())..end_index)).unwrap_or(&[]);
        let impediment = match occupied_segment {
            Some(segment) if segments.get(end_index) == Some(&segment) => Impediment::Stop,
            _ => self.find_impediment(train, &reply, end_index),
        };
        let obstacle = reply.outcome.get_obstruction().map(|it| it.1);
        let is_obstructed = matches!(impediment, Impediment::Stop)
            || obstacle.is_some_and(|it| it != Obstacle::Unknown);
        self.railway.set_obstructed(train, is_obstructed);
        (self.handovers).handle_permission(now, train, &held_blocks, permitted_blocks, impediment);
        if self.controllers.len() > 0 {
            let switch_blocks: SmallVec<[_; 8]> =
                (held_blocks.iter().zip(&reply.authority).enumerate())
                    .filter(|(_, (block, _))| self.railway.is_controlled(**block))
                    .map(|(index, (&block, held))| HeldSwitchBlock {
                        block,
                        segment: held.segment,
                        is_usable: !held.is_stopped && index != end_index,
                    })
                    .collect();
            let has_failure = |block| {
                (self.incidents.as_ref()).is_some_and(|it| it.script.has_failed_switch(block))
            };
            (self.switch_grants).handle_reply(now, train, &switch_blocks, has_failure);
        }
        self.stops.handle_permission(now, train, permitted_blocks);
        (self.stop_alls).handle_permission(now, handle.0, !permitted.is_empty());
    }

    /// `end_index` is the end of the permitted blocks within the authority of `reply`. An `Unknown`
    /// block is no impediment, since a late report is the service's delay.
    fn find_impediment(&self, train: u32, reply: &TrainReply, end_index: usize) -> Impediment {
        let is_occupied_ahead = end_index > 0
            && (reply.authority.get(end_index))
                .is_some_and(|it| it.detection == Detection::Occupied);
        if reply.is_removed
            || reply.stop_order.is_some()
            || is_occupied_ahead
            || reply.authority.iter().any(|held| held.is_stopped)
            || reply.find_recalled_block().is_some()
        {
            return Impediment::Stop;
        }
        let Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle }) = reply.outcome else {
            return Impediment::None;
        };
        match obstacle {
            Obstacle::Closed { .. } => Impediment::Block(block),
            // A yield order without a leader names the train itself.
            Obstacle::Held { holder }
                if holder.0 == train || self.handovers.get_last_holder(block) != Some(holder.0) =>
            {
                Impediment::Block(block)
            }
            _ => Impediment::None,
        }
    }
}
