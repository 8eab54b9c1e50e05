//! The part of a schedule that upgrades the cluster. An upgrade takes over 2,048 ticks, and differs
//! from normal operation only at its end, so that is where the faults go.

use super::{Event, MAX_DURATION_US, Scheduler};
use crate::railway::LINE_BLOCK_COUNT;
use crate::{Behaviour, Check, Effect, Fault, FaultId, MILLISECOND, Micros, SECOND, Simulation};
use rand::RngExt;
use vumara_adversary::StatementFault;
use vumara_adversary::peer::PeerFault;
use vumara_consensus::timing::WINDOW_TICKS;
use vumara_protocol::{KEY_ACTIVATION_TICKS, MAX_FAULTY_COUNT, ReplicaMask};

/// How often a condition is evaluated.
const POLL_INTERVAL_US: Micros = 2 * MILLISECOND;
const LIES: [StatementFault; 3] = [
    StatementFault::ForgedUpgrade,
    StatementFault::PartialUpgrade,
    StatementFault::WithheldUpgrade,
];

impl Scheduler {
    /// Makes 1 or 2 upgrades under faults of `kinds`, sometimes with another change before or after each.
    pub(super) fn run_upgrades(&mut self, kinds: &[Event]) {
        let mut kinds = kinds.to_vec();
        // These take seconds, and would hide the faults that follow them.
        kinds.retain(|it| !matches!(it, Event::Removal | Event::SuccessiveLiars));
        kinds.extend([
            Event::Crash,
            Event::Partition,
            Event::Damage,
            Event::TotalOutage,
        ]);
        for replica in self.faulty.iter() {
            if self.random.random_ratio(3, 4) {
                let behaviour = Behaviour::Peer(PeerFault::FalseStatements(self.choose(&LIES)));
                (self.simulation).begin_fault(Fault::Byzantine {
                    replicas: ReplicaMask::of(replica),
                    behaviour,
                });
            }
        }
        self.absence = self.begin_absence();
        self.run_other_change();
        for _ in 0..self.choose(&[1, 1, 1, 2]) {
            self.run_upgrade(&kinds);
            self.run_other_change();
        }
        if let Some((id, _)) = self.absence.take() {
            self.simulation.end_fault(id);
        }
    }

    /// Sometimes keeps a correct replica out of all upgrades, if 5 others remain.
    fn begin_absence(&mut self) -> Option<(FaultId, ReplicaMask)> {
        if self.faulty.len() == MAX_FAULTY_COUNT || self.random.random() {
            return None;
        }
        // A dispatcher that reaches only 3 replicas needs them all to confirm a change.
        let unreached = (self.simulation.world.faults.iter()).filter_map(|fault| match fault {
            Fault::DeviceIsolation { replicas, .. } => Some(*replicas),
            _ => None,
        });
        let unneeded = unreached.fold(ReplicaMask::ALL, ReplicaMask::intersection);
        let replicas = self.draw_subset(unneeded.difference(self.faulty), 1);
        let fault = match self.random.random_range(0..3) {
            0 => self.draw_crash(replicas),
            1 => Fault::Pause { replicas },
            _ => Fault::MissingProgram { replicas },
        };
        Some((self.simulation.begin_fault(fault), replicas))
    }

    /// Lets the absent replica return soon if there is no quorum without it.
    fn limit_absence(&mut self) {
        let unreliable = self.simulation.find_unreliable_replicas();
        let is_needed =
            |entry: &mut (_, ReplicaMask)| unreliable.union(entry.1).len() > MAX_FAULTY_COUNT;
        if let Some((id, _)) = self.absence.take_if(is_needed) {
            let end = self.simulation.now() + self.draw_duration();
            self.expiries.push((end, id));
        }
    }

    /// Sometimes changes the layout, or replaces the key of a replica that is not absent.
    fn run_other_change(&mut self) {
        if self.is_blocked() {
            return;
        }
        match self.random.random_range(0..12) {
            0 => {
                let position = self.random.random_range(0..LINE_BLOCK_COUNT);
                self.simulation.start_layout_change(position);
                // A train may hold the block for ever, and no upgrade can follow then.
                self.advance_until(10 * SECOND, |it| !it.is_changing());
            }
            1 => {
                let absent = self.absence.map_or(ReplicaMask::default(), |entry| entry.1);
                if let Some(replica) = self.choose_damageable_replica(absent.complement()) {
                    self.simulation.start_key_change(replica);
                    self.limit_absence();
                    self.wait_until("a key change ends", |it| !it.is_changing());
                }
            }
            _ => {}
        }
    }

    fn run_upgrade(&mut self, kinds: &[Event]) {
        if self.is_blocked() {
            return;
        }
        self.simulation.start_upgrade();
        self.wait_until("the upgrade is confirmed", |it| {
            it.find_upgrade_tick().is_some()
        });
        let Some(last_tick) = self.simulation.find_upgrade_tick() else {
            return;
        };
        let early_count = self.random.random_range(0..KEY_ACTIVATION_TICKS);
        let late_count = self.choose(&[0, 0, 1, 8, WINDOW_TICKS, 3 * WINDOW_TICKS]);
        for (remaining_count, burst_ratio) in [(early_count.max(late_count), 3), (late_count, 2)] {
            self.wait_until("the last tick comes near", |it| {
                it.get_final_batch().tick + remaining_count >= last_tick
            });
            self.inject_burst(kinds, burst_ratio);
        }
        // The first conversion ends when the other replicas are at any step before that.
        let count_upgrades = |it: &Simulation| it.report().get_effect_count(Effect::Upgrade);
        let upgrade_count = count_upgrades(&self.simulation);
        self.advance_until(SECOND, |it| count_upgrades(it) > upgrade_count);
        self.inject_burst(kinds, 2);
        self.wait_until("the next release orders a batch", |it| {
            it.get_final_batch().tick > last_tick
        });
        self.inject_burst(kinds, 2);
        self.wait_until("the upgrade ends", |it| !it.is_changing());
    }

    /// In one call of `ratio`, injects up to 3 faults within a few hundred milliseconds.
    pub(super) fn inject_burst(&mut self, kinds: &[Event], ratio: u32) {
        if self.random.random_ratio(1, 3) {
            self.simulation.copy_disks();
        }
        if !self.random.random_ratio(1, ratio) {
            return;
        }
        for _ in 0..self.random.random_range(1..=3) {
            let max_gap_us = self.choose(&[10, 50, 200]) * MILLISECOND;
            let gap_us = self.random.random_range(0..max_gap_us);
            self.advance_time(gap_us);
            if self.random.random_ratio(1, 8) {
                let (replicas, duration_us) = (self.draw_replicas(), self.draw_duration());
                self.inject_fault(Fault::MissingProgram { replicas }, duration_us);
            } else {
                let event = self.choose(kinds);
                self.inject_event(event);
                self.limit_absence();
            }
            if self.has_twins && self.random.random_ratio(1, 3) {
                self.split_twins();
            }
        }
    }

    /// Returns whether a check has failed, or a change keeps the next from starting.
    pub(super) fn is_blocked(&self) -> bool {
        !self.simulation.report().violations.is_empty() || self.simulation.is_changing()
    }

    /// Runs until `condition` holds or a check fails. Returns false after `timeout_us`.
    pub(super) fn advance_until(
        &mut self,
        timeout_us: Micros,
        condition: impl Fn(&Simulation) -> bool,
    ) -> bool {
        let end = self.simulation.now() + timeout_us;
        while !condition(&self.simulation) && self.simulation.report().violations.is_empty() {
            if self.simulation.now() >= end {
                return false;
            }
            self.advance_time(POLL_INTERVAL_US);
        }
        true
    }

    pub(super) fn wait_until(&mut self, event: &str, condition: impl Fn(&Simulation) -> bool) {
        if !self.advance_until(MAX_DURATION_US, condition) {
            let message = format!("timeout_us={MAX_DURATION_US} has passed before {event}");
            (self.simulation.world).add_violation(Check::Progress, message);
        }
    }
}
