//! Finds the held blocks whose sensor or controller has fallen silent.
//!
//! A timer per report would cost as much as the report. So one scan per step of logical time lists
//! the few reports that expire before the next scan.

use super::{Context, Watcher};
use std::collections::BTreeSet;
use vumara_authority::{Authority, BlockId, SensorState};
use vumara_protocol::AGED_HEIGHT_INTERVAL_MS;

#[derive(Default)]
pub(super) struct Expiries {
    /// The logical time of the next scan.
    horizon_ms: u64,
    /// The expiries up to this time have been handled. Handling one again would notify in a loop.
    handled_ms: u64,
    /// Each expiry of a held block's report or observation before `horizon_ms`, unless that was replaced.
    due_blocks: BTreeSet<(u64, BlockId)>,
}

impl Expiries {
    #[inline]
    pub(super) fn add_expiry(&mut self, block: BlockId, expiry_ms: u64) {
        if expiry_ms < self.horizon_ms {
            self.due_blocks.insert((expiry_ms, block));
        }
    }

    /// Adds the expiries of `block`, which is held.
    #[inline]
    pub(super) fn add_block(&mut self, context: &Context<'_>, block: BlockId, has_control: bool) {
        if let Some(expiry_ms) = context.monitor.find_clear_expiry(block)
            && expiry_ms > self.handled_ms
        {
            self.add_expiry(block, expiry_ms);
        }
        if has_control
            && !context.layout.block_switches(block).is_empty()
            && let Some(expiry_ms) = context.monitor.find_observation_expiry(block)
            && expiry_ms > self.handled_ms
        {
            self.add_expiry(block, expiry_ms);
        }
    }
}

impl Watcher {
    /// Outdates the holders of the blocks whose reports have expired. A backlog itself makes reports
    /// expire, so the scan waits for its end.
    pub(super) fn handle_expiries(&mut self, context: &Context<'_>, authority: &dyn Authority) {
        if self.watches.has_backlog {
            self.expiries.horizon_ms = 0;
            self.expiries.due_blocks.clear();
            return;
        }
        if context.time_ms >= self.expiries.horizon_ms {
            let step_count = context.time_ms / AGED_HEIGHT_INTERVAL_MS;
            self.expiries.horizon_ms = (step_count + 1) * AGED_HEIGHT_INTERVAL_MS;
            for block in self.watches.iter_held_blocks() {
                (self.expiries).add_block(context, block, self.switches.has_control());
            }
        }
        self.expiries.handled_ms = context.time_ms;
        let is_expired = |expiry_ms: u64| expiry_ms <= context.time_ms;
        while let Some(&(expiry_ms, block)) = self.expiries.due_blocks.first()
            && is_expired(expiry_ms)
        {
            self.expiries.due_blocks.pop_first();
            if (context.monitor.find_clear_expiry(block)).is_some_and(is_expired) {
                (self.watches).handle_holder_report(context, block, SensorState::Disturbed);
            }
            if (context.monitor.find_observation_expiry(block)).is_some_and(is_expired) {
                self.update_proof(context, authority, block);
            }
        }
    }
}
