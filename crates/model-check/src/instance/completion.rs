//! Checks that a state is not stuck: the Byzantine replicas fall silent, and the correct ones
//! exchange only what they certainly still hold.

use vumara_consensus::agreement::{Instance, proposes_inclusion};
use vumara_protocol::{Ballot, ReplicaId, ReplicaMask};

use super::claims::{FAULTY, SET_ECHOES, get_digest, record_echoes, record_votes, select_voters};
use super::{CORRECT_COUNT, InstanceModel, State, VoteCounts};

/// One further ballot for each proposal is always enough.
const EXTRA_BALLOT_COUNT: Ballot = 2;

impl InstanceModel {
    /// Returns the correct votes, the evidence that was logged with each yes, and the echoes of
    /// replicas that have not lost power.
    fn collect_retained_claims(&self, state: &State) -> Instance {
        let mut instance = self.create_instance();
        for echo in SET_ECHOES {
            let signers = (ReplicaId::all().zip(&state.replicas))
                .filter(|(_, replica)| !replica.has_restarted && replica.echoes[echo as usize]);
            let signers: ReplicaMask = signers.map(|(signer, _)| signer).collect();
            record_echoes(&mut instance, signers, echo);
        }
        for ballot in 1..=self.ballot_count {
            let VoteCounts { yes, no } = state.get_votes(ballot);
            record_votes(&mut instance, select_voters(yes, true), ballot, true);
            record_votes(&mut instance, select_voters(no, false), ballot, false);
            if yes == 0 {
                continue;
            }
            for earlier in (1..ballot).rev().step_by(2) {
                record_votes(&mut instance, FAULTY, earlier, false);
            }
            if proposes_inclusion(ballot) {
                (SET_ECHOES.into_iter())
                    .for_each(|echo| self.record_all_echoes(&mut instance, state, echo));
            }
        }
        instance
    }

    /// In each ballot, every correct replica that has not voted votes yes if it may, and else no.
    pub(super) fn can_complete(&self, state: &State) -> bool {
        let mut instance = self.collect_retained_claims(state);
        let is_set_held = state.is_set_durable
            || SET_ECHOES.into_iter().any(|echo| {
                instance.get_notarized() == get_digest(echo)
                    && state.replicas.iter().any(|replica| {
                        !replica.has_restarted
                            && (replica.is_owner || replica.echoes[echo as usize])
                    })
            });
        for ballot in 1..=self.ballot_count + EXTRA_BALLOT_COUNT {
            if instance.get_current_ballot() < ballot {
                return false;
            }
            let tally = instance.get_tally(ballot);
            let voters = select_voters(CORRECT_COUNT, true).difference(tally.yes.union(tally.no));
            let is_yes = self.has_evidence(&instance, ballot)
                && (is_set_held || !proposes_inclusion(ballot));
            record_votes(&mut instance, voters, ballot, is_yes);
            if let Some(decision) = instance.get_decision() {
                return is_set_held || !decision.is_inclusion();
            }
        }
        false
    }
}
