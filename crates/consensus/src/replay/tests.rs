//! Replays of logs that end before they show the last decisions.

use super::*;
use crate::test_support::{create_identities, create_report, create_set, get_replica};
use crate::timing::PERIOD_TICKS;
use vumara_protocol::{Ballot, Certificate, CheckpointVote, Identity, Statement, Vote};

struct Log {
    identities: Vec<Identity>,
    records: Vec<LogRecord>,
}

impl Log {
    /// Starts with a decided first tick, which has the epoch's first batch.
    fn create() -> Self {
        let mut log = Self {
            identities: create_identities(),
            records: Vec::new(),
        };
        log.add_decided_tick(0, 0);
        log
    }

    fn add_claim(&mut self, offset: u64, signer_count: usize, claim: Claim) {
        let sign = |identity| TickStatement::sign(identity, FIRST_TICK + offset, claim.clone());
        let statements = self.identities[..signer_count].iter().map(sign);
        (self.records).push(LogRecord::Statements(statements.map(Arc::new).collect()));
    }

    /// Logs 7 notarized sets, of which the first 3 list a report of `device`.
    fn add_notarized_tick(&mut self, offset: u64, device: u32) {
        let digests = std::array::from_fn(|owner| {
            let inputs = Vec::from_iter((owner < 3).then(|| create_report(device, 1)));
            let set = InputSet {
                tick: FIRST_TICK + offset,
                ..create_set(owner, &inputs)
            };
            let digest = set.compute_digest();
            self.records.push(LogRecord::Set(Arc::new(set)));
            Some(digest)
        });
        self.add_claim(offset, 5, Claim::from_digests(digests));
    }

    fn add_decided_tick(&mut self, offset: u64, device: u32) {
        self.add_notarized_tick(offset, device);
        let (ballot, yes, no) = (1, ReplicaMask::ALL, ReplicaMask::default());
        self.add_claim(offset, 5, Claim::Votes { ballot, yes, no });
    }

    fn reject_first_owner(&mut self, offset: u64, ballot: Ballot) {
        let (yes, no) = (ReplicaMask::default(), ReplicaMask::of(get_replica(0)));
        self.add_claim(offset, 5, Claim::Votes { ballot, yes, no });
    }

    /// Returns the offsets of the ticks that have a batch, and what is missing.
    fn recover_ticks(&self, intact_count: usize) -> (Vec<u64>, Option<MissingHistory>) {
        let cluster = &self.identities[0].cluster;
        let mut evidence = Evidence::new(cluster);
        evidence.add_survivor(self.records.iter().cloned());
        let bases = [cluster.genesis.batch].into();
        let mut chain = evidence.find_chain(&bases).unwrap().unwrap();
        let missing = evidence
            .extend_chain(&mut chain, &[], intact_count)
            .unwrap();
        let ticks = chain.batches.iter().map(|it| it.id().tick - FIRST_TICK);
        (ticks.collect(), missing)
    }

    fn add_finalization(&mut self, batch: BatchId) {
        let statement = Statement::Finalize(batch);
        let sign = |it: &Identity| (it.replica, Vote::sign(it, statement).signature);
        self.records.push(LogRecord::Certificate(Certificate {
            statement,
            signatures: self.identities[..5].iter().map(sign).collect(),
        }));
    }
}

#[test]
fn a_tick_without_sets_does_not_end_the_replay() {
    let mut log = Log::create();
    log.add_claim(1, 3, Claim::from_digests([None; 7]));
    log.add_notarized_tick(5, 1);
    assert_eq!(log.recover_ticks(3), (vec![0, 5], None));
}

#[test]
fn the_highest_ballot_with_evidence_decides() {
    // Ballots from 1 to `rejected_count` are rejected, so the next one is the highest.
    for rejected_count in 0..6 {
        let mut log = Log::create();
        log.add_notarized_tick(1, 1);
        (1..=rejected_count).for_each(|ballot| log.reject_first_owner(1, ballot));
        let expected = [vec![0, 1], vec![0]][usize::from(rejected_count % 2)].clone();
        assert_eq!(log.recover_ticks(3), (expected, None), "{rejected_count}");
    }
    // Ballot 3 needs only the rejection of ballot 2, and then ballot 2 has decided nothing.
    let mut log = Log::create();
    log.add_notarized_tick(1, 1);
    log.reject_first_owner(1, 2);
    assert_eq!(log.recover_ticks(3), (vec![0, 1], None));
}

#[test]
fn fewer_than_3_intact_logs_cannot_vouch_for_a_decided_tick_without_records() {
    let mut log = Log::create();
    log.add_decided_tick(MAX_OPEN_TICKS + 1, 1);
    let expected = Some(MissingHistory::Tick(FIRST_TICK + 1));
    assert_eq!(log.recover_ticks(2), (vec![0], expected));
    assert_eq!(log.recover_ticks(3), (vec![0, MAX_OPEN_TICKS + 1], None));
}

#[test]
fn two_signers_prove_no_later_tick() {
    let mut log = Log::create();
    log.add_claim(1_000_000_000, 2, Claim::from_digests([None; 7]));
    assert_eq!(log.recover_ticks(1), (vec![0], None));
}

#[test]
fn a_replay_that_passes_a_certified_batch_must_have_derived_it() {
    let mut log = Log::create();
    (1..=PERIOD_TICKS + 1).for_each(|offset| log.add_decided_tick(offset, offset as u32));
    let cluster = &log.identities[0].cluster;
    let batches = replay_ticks(cluster, cluster.genesis.batch, log.records.iter());
    let period_end = batches[PERIOD_TICKS as usize].id();
    log.add_finalization(period_end);
    assert_eq!(log.recover_ticks(3), (Vec::from_iter(0..=65), None));
    // Tick 60 is too recent to count as decided, but its batch is an ancestor of a final one.
    let has_tick = |record: &LogRecord, tick| matches!(record, LogRecord::Statements(held) if held[0].tick == tick);
    (log.records).retain(|record| !has_tick(record, FIRST_TICK + 60));
    let expected = Some(MissingHistory::Batch(period_end));
    assert_eq!(log.recover_ticks(1).1, expected);
}

#[test]
fn a_final_batch_within_a_period_is_extended_if_the_logs_derive_it() {
    let mut log = Log::create();
    (1..=PERIOD_TICKS + 9).for_each(|offset| log.add_decided_tick(offset, offset as u32));
    let cluster = &log.identities[0].cluster;
    let batches = replay_ticks(cluster, cluster.genesis.batch, log.records.iter());
    let ancestors = Vec::from_iter(batches.iter().map(|it| it.parent()));
    let find_tip = |records: &[LogRecord], index: usize| {
        let mut evidence = Evidence::new(cluster);
        evidence.add_survivor(records.iter().cloned());
        let mut chain = BatchChain {
            base: batches[index].id(),
            batches: Vec::new(),
        };
        let missing = evidence.extend_chain(&mut chain, &ancestors[..=index], 3);
        assert_eq!(missing.unwrap(), None);
        assert!((chain.batches.first()).is_none_or(|it| it.parent() == chain.base));
        chain.get_tip()
    };
    let last_index = batches.len() - 1;
    for index in [3, PERIOD_TICKS as usize, last_index - 2, last_index] {
        assert_eq!(find_tip(&log.records, index), batches[last_index].id());
        assert_eq!(find_tip(&[], index), batches[index].id());
    }
}

#[test]
fn a_logged_interim_certificate_does_not_end_the_replay() {
    let mut log = Log::create();
    (1..=PERIOD_TICKS + 40).for_each(|offset| log.add_decided_tick(offset, offset as u32));
    let cluster = &log.identities[0].cluster;
    let batches = replay_ticks(cluster, cluster.genesis.batch, log.records.iter());
    log.add_finalization(batches[PERIOD_TICKS as usize + 32].id());
    let expected = Vec::from_iter(0..=PERIOD_TICKS + 40);
    assert_eq!(log.recover_ticks(5), (expected, None));
}

#[test]
fn checkpoint_votes_of_different_records_do_not_add_up() {
    let identities = create_identities();
    let cluster = &identities[0].cluster;
    let sign = |identity| CheckpointVote::sign(identity, cluster.genesis);
    let votes: Vec<_> = identities[..3].iter().map(sign).collect();
    let mut evidence = Evidence::new(cluster);
    evidence.add_survivor(votes.iter().map(|it| LogRecord::CheckpointVotes(vec![*it])));
    assert!(!evidence.is_certified(&cluster.genesis));
    evidence.add_survivor([LogRecord::CheckpointVotes(votes)].into_iter());
    assert!(evidence.is_certified(&cluster.genesis));
}
