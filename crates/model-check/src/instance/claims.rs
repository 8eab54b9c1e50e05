//! Feeds the claims of a state to the production [`Instance`].
//!
//! A defect that lowers a quorum adds one signer to every count that is not zero.

use vumara_consensus::agreement::{Decision, Instance, proposes_inclusion};
use vumara_protocol::{Ballot, Claim, Digest, EchoEntry, REPLICA_COUNT, ReplicaId, ReplicaMask};

use super::{CORRECT_COUNT, Echo, InstanceDefect, InstanceModel, Owner, State};

const CORRECT: ReplicaMask = ReplicaMask((1 << CORRECT_COUNT) - 1);
pub(crate) const FAULTY: ReplicaMask = ReplicaMask(ReplicaMask::ALL.0 & !CORRECT.0);
pub(super) const SET_ECHOES: [Echo; 2] = [Echo::FirstSet, Echo::SecondSet];

/// Returns the `count` correct replicas that stand for the voters of one value. Yes voters are
/// counted from the first and no voters from the last, so they overlap only above 5 votes.
pub(crate) fn select_voters(count: usize, is_yes: bool) -> ReplicaMask {
    let count = count.min(CORRECT_COUNT);
    let shift = if is_yes { 0 } else { CORRECT_COUNT - count };
    ReplicaMask(((1 << count) - 1) << shift)
}

pub(super) fn get_digest(echo: Echo) -> Option<Digest> {
    (echo != Echo::Absent).then_some(Digest([echo as u8; 32]))
}

pub(crate) fn record_echoes(instance: &mut Instance, signers: ReplicaMask, echo: Echo) {
    let claim = Claim::from_digests([get_digest(echo); REPLICA_COUNT]);
    (signers.iter()).for_each(|signer| instance.record_claim(signer, &claim));
}

pub(crate) fn record_votes(
    instance: &mut Instance,
    signers: ReplicaMask,
    ballot: Ballot,
    is_yes: bool,
) {
    let yes = if is_yes {
        ReplicaMask::ALL
    } else {
        ReplicaMask::default()
    };
    let no = yes.complement();
    let claim = Claim::Votes { ballot, yes, no };
    (signers.iter()).for_each(|signer| instance.record_claim(signer, &claim));
}

impl InstanceModel {
    pub(super) fn create_instance(&self) -> Instance {
        let index = match self.owner {
            Owner::Correct => CORRECT_COUNT - 1,
            Owner::Faulty => CORRECT_COUNT,
        };
        Instance::new(ReplicaId::new(index).expect("the index is below 7"))
    }

    /// Records every signer of `echo`.
    pub(super) fn record_all_echoes(&self, instance: &mut Instance, state: &State, echo: Echo) {
        let has_sent = |id: &ReplicaId| state.replicas[id.index()].echoes[echo as usize];
        let mut signers: ReplicaMask = CORRECT.iter().filter(has_sent).collect();
        let defect = match echo {
            Echo::Absent => InstanceDefect::FourAbsentEchoes,
            _ => InstanceDefect::ThreeEchoes,
        };
        if self.has_defect(defect)
            && !signers.is_empty()
            && let Some(extra) = CORRECT.difference(signers).iter().next()
        {
            signers.insert(extra);
        }
        let entry = match self.has_defect(InstanceDefect::PendingAsAbsent) {
            true => EchoEntry::Absent,
            false => EchoEntry::Pending,
        };
        let claim = Claim::Echo([entry; REPLICA_COUNT]);
        ReplicaId::all().for_each(|signer| instance.record_claim(signer, &claim));
        record_echoes(instance, signers.union(FAULTY), echo);
    }

    /// Records every vote of one value in `ballot`.
    fn record_all_votes(
        &self,
        instance: &mut Instance,
        state: &State,
        ballot: Ballot,
        is_yes: bool,
    ) {
        let votes = state.get_votes(ballot);
        let count = if is_yes { votes.yes } else { votes.no };
        let extra_count = usize::from(count > 0 && self.has_defect(InstanceDefect::QuorumOfFour));
        let signers = select_voters(count + extra_count, is_yes).union(FAULTY);
        record_votes(instance, signers, ballot, is_yes);
    }

    pub(super) fn collect_all_claims(&self, state: &State) -> Instance {
        let mut instance = self.create_instance();
        for echo in SET_ECHOES {
            self.record_all_echoes(&mut instance, state, echo);
        }
        for ballot in 1..=self.ballot_count {
            for is_yes in [false, true] {
                self.record_all_votes(&mut instance, state, ballot, is_yes);
            }
        }
        instance
    }

    /// [`Instance::has_evidence`], after adding whatever a defect does not require.
    pub(super) fn has_evidence(&self, instance: &Instance, ballot: Ballot) -> bool {
        let mut instance = instance.clone();
        let last_assumed_ballot = match self.defect {
            Some(InstanceDefect::YesWithoutRejection) => ballot,
            Some(InstanceDefect::YesAfterOneRejection) => ballot.saturating_sub(2),
            _ => 0,
        };
        for earlier in 1..=last_assumed_ballot {
            record_votes(&mut instance, ReplicaMask::ALL, earlier, false);
        }
        if self.has_defect(InstanceDefect::YesWithoutNotarization) && proposes_inclusion(ballot) {
            record_echoes(&mut instance, ReplicaMask::ALL, Echo::FirstSet);
        }
        instance.has_evidence(ballot)
    }

    /// Iterates over every decision that some selection of the claims proves.
    pub(super) fn list_decisions(&self, state: &State) -> impl Iterator<Item = Decision> {
        (0..=self.ballot_count).filter_map(move |ballot| {
            let mut instance = self.create_instance();
            match ballot {
                0 => self.record_all_echoes(&mut instance, state, Echo::Absent),
                _ => self.record_all_votes(&mut instance, state, ballot, true),
            }
            instance.get_decision()
        })
    }

    pub(super) fn count_notarized(&self, state: &State) -> usize {
        let is_notarized = |echo: &Echo| {
            let mut instance = self.create_instance();
            self.record_all_echoes(&mut instance, state, *echo);
            instance.get_notarized().is_some()
        };
        SET_ECHOES.into_iter().filter(is_notarized).count()
    }
}
