//! Counts the listings of the next decided tick: at once, or in a job of the driver.
//!
//! A job only computes. Its tick counts as applied from the poll that takes its result, and a skip
//! meanwhile makes that obsolete. So a job acts like a later decision.

use super::Node;
use crate::Micros;
use crate::ledger::{CountedTick, DecidedSets, FinishedLedgerJob, LedgerJob, is_period_end};
use crate::message::InputSet;
use crate::timing::PERIOD_TICKS;
use std::sync::Arc;
use vumara_protocol::{AGREEMENT_QUORUM, ReplicaMask};

#[derive(Debug, Default)]
pub(super) struct LedgerJobs {
    /// See [`Node::enable_ledger_jobs`].
    min_listing_count: Option<usize>,
    /// The tick of the newest job.
    tick: u64,
    unstarted: Option<LedgerJob>,
    finished: Option<FinishedLedgerJob>,
    /// The excluded sets that have arrived after their tick was applied, and since the last count began.
    late_sets: Vec<Arc<InputSet>>,
}

impl Node {
    /// Leaves each tick with at least `min_listing_count` listings to a job. After each poll, the
    /// driver must then call [`Self::take_ledger_job`].
    pub fn enable_ledger_jobs(&mut self, min_listing_count: usize) {
        self.ledger_jobs.min_listing_count = Some(min_listing_count);
    }

    /// Returns the job that the last poll has begun. No later tick is applied without its result.
    pub fn take_ledger_job(&mut self) -> Option<LedgerJob> {
        self.ledger_jobs.unstarted.take()
    }

    /// Takes the result of a job, which the next poll applies.
    pub fn finish_ledger_job(&mut self, job: FinishedLedgerJob) {
        if job.ledger.get_applied_tick() == self.ledger_jobs.tick {
            self.ledger_jobs.finished = Some(job);
        }
    }

    /// Keeps `set`, which its owner has just sent, for the next count if its applied tick has excluded it.
    pub(super) fn record_late_set(&mut self, set: &Arc<InputSet>) {
        let tick = (self.ticks.get_tick(set.tick)).filter(|tick| tick.is_applied);
        if tick.is_some_and(|tick| tick.is_excluded_and_unheard(set.owner)) {
            self.ledger_jobs.late_sets.push(set.clone());
        }
    }

    pub(super) fn has_ledger_jobs(&self) -> bool {
        self.ledger_jobs.min_listing_count.is_some()
    }

    /// Returns whether the next tick waits for its job.
    pub(super) fn awaits_ledger_job(&self) -> bool {
        self.ledger_jobs.tick == self.ledger.get_applied_tick() + 1
            && self.ledger_jobs.finished.is_none()
    }

    /// Advances the ledger by the next tick, which is decided, unless that lacks a set or its job's result.
    pub(super) fn count_next_tick(&mut self, now: Micros) -> Option<CountedTick> {
        let sets = self.list_decided_sets(now)?;
        let finished = self.ledger_jobs.finished.take();
        if self.ledger_jobs.tick == self.ledger.get_applied_tick() + 1 {
            let FinishedLedgerJob { ledger, counted } = finished?;
            self.ledger = ledger;
            return Some(counted);
        }
        let sets = self.offer_ledger_job(sets)?;
        self.ledger_jobs.late_sets.clear();
        Some((self.ledger).count_sets(&self.identity.cluster, self.identity.replica, sets))
    }

    /// Begins the job of the next tick, which is decided and has none, if it is large enough.
    pub(super) fn begin_ledger_job(&mut self, now: Micros) {
        if let Some(sets) = self.list_decided_sets(now) {
            self.offer_ledger_job(sets);
        }
    }

    /// Returns `sets` if they are too small for a job.
    fn offer_ledger_job(&mut self, sets: DecidedSets) -> Option<DecidedSets> {
        let (jobs, identity) = (&mut self.ledger_jobs, &self.identity);
        if (jobs.min_listing_count).is_none_or(|count| sets.count_listings() < count) {
            return Some(sets);
        }
        jobs.late_sets.clear();
        jobs.tick = self.ledger.get_applied_tick() + 1;
        jobs.unstarted = Some((self.ledger).begin_job(&identity.cluster, identity.replica, sets));
        None
    }

    fn list_decided_sets(&self, now: Micros) -> Option<DecidedSets> {
        let (own, number) = (self.identity.replica, self.ledger.get_applied_tick() + 1);
        let tick = self.ticks.get_tick(number)?;
        let included = Vec::from_iter(tick.list_included_sets()?.into_iter().cloned());
        let mut excluded = Vec::new();
        // A liar can send an excluded set at any time, so it must not add to the listings of repaired ones.
        let first_tick = (number + 1).saturating_sub(number % PERIOD_TICKS);
        let is_recent = (self.confirmations).is_recent(
            now,
            first_tick,
            self.participation.get_max_signed_tick(),
        );
        // With fewer sets, all excluded owners list their inputs again.
        if included.len() >= AGREEMENT_QUORUM && !is_period_end(number) && is_recent {
            let mut set_sizes = self.lister.set_sizes;
            set_sizes.record_sets(included.iter().map(|set| &**set));
            let owners: ReplicaMask = included.iter().map(|set| set.owner).chain([own]).collect();
            let sets = (owners.complement().iter()).filter_map(|owner| tick.get_direct_set(owner));
            let late_sets =
                (self.ledger_jobs.late_sets.iter()).filter(|set| set.tick >= first_tick);
            excluded.extend(
                late_sets
                    .chain(sets)
                    .filter(|set| !set_sizes.is_padded(set))
                    .cloned(),
            );
        }
        Some(DecidedSets { included, excluded })
    }
}

#[cfg(test)]
mod tests {
    use crate::confirmation::TickReport;
    use crate::message::Message;
    use crate::test_support::{create_identities, deliver_reports, poll_challenge, start_node};
    use crate::timing::{FIRST_TICK, PERIOD_TICKS};
    use crate::{LedgerJob, Node};
    use vumara_protocol::{BatchId, Claim, ReplicaMask, TickStatement};

    /// Lets 5 peers decide that `tick` has no set, and returns the job of the next poll.
    fn decide_tick(node: &mut Node, challenge: u64, tick: u64) -> Option<LedgerJob> {
        let report = TickReport {
            max_signed_tick: Some(tick),
            ..TickReport::default()
        };
        deliver_reports(node, 0, challenge, &[1, 2, 3, 4, 5], report);
        for identity in &create_identities()[1..=5] {
            let (yes, no) = (ReplicaMask::ALL, ReplicaMask::default());
            let vote = TickStatement::sign(identity, tick, Claim::Votes { ballot: 2, yes, no });
            node.handle_message(0, vote.signer, Message::Statements(vec![vote.into()]));
        }
        let _ = node.poll(0);
        node.take_ledger_job()
    }

    fn finish_job(node: &mut Node, job: LedgerJob) -> u64 {
        node.finish_ledger_job(job.run());
        let _ = node.poll(0);
        node.ledger.get_applied_tick()
    }

    fn start_node_with_jobs(min_listing_count: usize) -> (Node, u64) {
        let mut node = start_node(Vec::new());
        node.enable_ledger_jobs(min_listing_count);
        let challenge = poll_challenge(&mut node, 0);
        (node, challenge)
    }

    #[test]
    fn small_tick_needs_no_job() {
        let (mut node, challenge) = start_node_with_jobs(1);
        assert!(decide_tick(&mut node, challenge, FIRST_TICK).is_none());
        assert_eq!(node.ledger.get_applied_tick(), FIRST_TICK);
    }

    #[test]
    fn ticks_are_applied_in_order_when_their_jobs_finish() {
        let (mut node, challenge) = start_node_with_jobs(0);
        let job = decide_tick(&mut node, challenge, FIRST_TICK).unwrap();
        assert!(decide_tick(&mut node, challenge, FIRST_TICK + 1).is_none());
        assert_eq!(node.ledger.get_applied_tick(), FIRST_TICK - 1);
        assert_eq!(finish_job(&mut node, job), FIRST_TICK);
        let job = node.take_ledger_job().expect("the same poll begins it");
        assert_eq!(finish_job(&mut node, job), FIRST_TICK + 1);
    }

    #[test]
    fn skip_makes_a_job_obsolete_whenever_that_finishes() {
        let tip = BatchId {
            tick: FIRST_TICK.next_multiple_of(PERIOD_TICKS) + PERIOD_TICKS,
            ..BatchId::default()
        };
        for finishes_first in [true, false] {
            let (mut node, challenge) = start_node_with_jobs(0);
            let mut old_job = decide_tick(&mut node, challenge, FIRST_TICK);
            node.ledger.skip_to(tip);
            if let Some(old_job) = old_job.take_if(|_| finishes_first) {
                assert_eq!(finish_job(&mut node, old_job), tip.tick);
            }
            let job = decide_tick(&mut node, challenge, tip.tick + 1).unwrap();
            if let Some(old_job) = old_job {
                assert_eq!(finish_job(&mut node, old_job), tip.tick);
            }
            assert_eq!(finish_job(&mut node, job), tip.tick + 1);
            assert_eq!(node.ledger.get_tip(), Some(tip));
        }
    }
}
