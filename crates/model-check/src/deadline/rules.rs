//! The steps of one correct replica. The deadlines are those of the production `Schedule`, and quorums
//! and evidence those of its `Instance`. The conditions that join them restate `consensus::tick`.

use vumara_consensus::Micros;
use vumara_consensus::agreement::{Decision, Instance, NOTARIZATION_QUORUM, proposes_inclusion};
use vumara_protocol::{Ballot, MATCH_QUORUM, ReplicaId, ReplicaMask};

use super::DeadlineDefect::*;
use super::{
    BALLOT_COUNT, DeadlineDefect, DeadlineModel, Index, Replica, SCHEDULE, State, Step, Vote,
    find_arrival, find_deadline, find_min_arrival,
};
use crate::instance::claims::{FAULTY, record_echoes, record_votes};
use crate::instance::{CORRECT_COUNT, Echo};

const BALLOTS: std::ops::RangeInclusive<Ballot> = 1..=BALLOT_COUNT as Ballot;

/// What a replica holds in one step.
#[derive(Clone)]
struct View {
    instance: Instance,
    has_set: bool,
}

impl View {
    fn is_yes_safe(&self, ballot: Ballot) -> bool {
        self.instance.has_evidence(ballot) && (self.has_set || !proposes_inclusion(ballot))
    }

    fn has_entered(&self, ballot: Ballot) -> bool {
        let is_useful = |later| self.is_yes_safe(later) || self.is_yes_safe(later - 1);
        ballot == 1 || (ballot..=self.instance.get_current_ballot()).any(is_useful)
    }

    fn add_notarization(&mut self) {
        record_echoes(&mut self.instance, ReplicaMask::ALL, Echo::FirstSet);
    }

    /// Adds all votes with one value that the correct replicas have sent, and the Byzantine ones.
    fn add_votes(&mut self, state: &State, ballot: Ballot, is_yes: bool) {
        let voters = state.find_voters(ballot, is_yes, Index::MAX).union(FAULTY);
        record_votes(&mut self.instance, voters, ballot, is_yes);
    }

    /// Adds yes votes of ballot 2 until it has `count`, as far as they exist.
    fn add_relay_votes(&mut self, state: &State, count: usize) {
        let held = self.instance.get_tally(2).yes;
        let others = state
            .find_voters(2, true, Index::MAX)
            .union(FAULTY)
            .difference(held);
        let added = others.iter().take(count.saturating_sub(held.len()));
        record_votes(&mut self.instance, added.collect(), 2, true);
    }
}

fn has_arrived(arrival: Option<Index>, end: Index) -> bool {
    arrival.is_some_and(|index| index < end)
}

impl Replica {
    fn get_vote(&self, ballot: Ballot) -> Option<Vote> {
        self.votes[usize::from(ballot) - 1]
    }
}

impl State {
    /// Returns the correct replicas whose vote has arrived before the deadline at `end`.
    fn find_voters(&self, ballot: Ballot, is_yes: bool, end: Index) -> ReplicaMask {
        let is_selected = |vote: Vote| vote.is_yes == is_yes && vote.arrival < end;
        (ReplicaId::all().zip(&self.replicas))
            .filter_map(|(id, replica)| is_selected(replica.get_vote(ballot)?).then_some(id))
            .collect()
    }

    /// Returns whether 4 correct echoes or a correct relay have arrived before the deadline at `end`.
    fn has_timely_notarization(&self, end: Index) -> bool {
        let has_echoes = self.echo_count >= NOTARIZATION_QUORUM
            && find_deadline(SCHEDULE.get_acceptance_deadline()) < end;
        has_echoes || has_arrived(self.relay_arrival, end)
    }

    /// Returns what `replica` certainly holds once it has passed the deadlines before `end`.
    fn create_min_view(&self, replica: &Replica, end: Index) -> View {
        let is_notarizable = self.echo_count >= MATCH_QUORUM;
        let mut view = View {
            instance: Instance::new(ReplicaId::new(CORRECT_COUNT).expect("a faulty owner")),
            // The fetch of a set that 3 correct replicas have echoed ends by T+3Δ.
            has_set: is_notarizable && find_deadline(SCHEDULE.get_refusal_time(MATCH_QUORUM)) < end,
        };
        for ballot in BALLOTS {
            for is_yes in [false, true] {
                let voters = self.find_voters(ballot, is_yes, end);
                record_votes(&mut view.instance, voters, ballot, is_yes);
            }
            // A later yes comes with its evidence.
            if ballot > 1 && !view.instance.get_tally(ballot).yes.is_empty() {
                view.add_votes(self, ballot - 1, false);
            }
        }
        if replica.is_accepted
            || self.has_timely_notarization(end)
            || !view.instance.get_tally(3).yes.is_empty()
        {
            view.add_notarization();
        }
        let arrivals = self.rejection_arrivals.iter().flatten();
        let relayed_count = arrivals.filter(|arrival| **arrival < end).count();
        if relayed_count > 0 {
            view.add_votes(self, 1, false);
            view.add_relay_votes(self, relayed_count);
        }
        view
    }

    /// Returns views in which each condition of `ballot` holds or fails, as far as that is possible.
    fn list_views(&self, min_view: &View, ballot: Ballot) -> Vec<View> {
        let mut views = vec![min_view.clone()];
        let mut add_variants = |change: &dyn Fn(&mut View)| {
            for index in 0..views.len() {
                views.push(views[index].clone());
                change(&mut views[index]);
            }
        };
        if self.echo_count >= MATCH_QUORUM && !min_view.is_yes_safe(1) {
            add_variants(&|view| {
                view.add_notarization();
                view.has_set = true;
            });
        }
        if !self.find_voters(ballot, false, Index::MAX).is_empty() {
            add_variants(&|view| view.add_votes(self, ballot, false));
        }
        if ballot > 1 {
            add_variants(&|view| view.add_votes(self, ballot - 1, false));
            add_variants(&|view| view.add_votes(self, ballot - 1, true));
        }
        views
    }
}

impl DeadlineModel {
    fn has_defect(&self, defect: DeadlineDefect) -> bool {
        self.defect == Some(defect)
    }

    fn choose_vote(
        &self,
        replica: &Replica,
        view: &View,
        ballot: Ballot,
        now: Micros,
    ) -> Option<Step> {
        if replica.get_vote(ballot).is_some() || !view.has_entered(ballot) {
            return None;
        }
        let tally = view.instance.get_tally(ballot);
        let second_timeout = SCHEDULE.get_second_ballot_timeout()
            - Micros::from(self.has_defect(EarlySecondTimeout)) * SCHEDULE.max_hop;
        let (is_timely, is_expired) = match ballot {
            1 => (
                replica.is_accepted,
                replica.is_refused || now >= second_timeout,
            ),
            2 => {
                let is_timely = now <= SCHEDULE.get_relay_deadline(tally.yes.len())
                    || (replica.is_refused && !self.has_defect(RefusalNeedsRelay))
                    || self.has_defect(LateRejectionCounts);
                (is_timely, now >= second_timeout)
            }
            _ => (true, now >= SCHEDULE.get_third_ballot_timeout()),
        };
        let is_yes = is_timely && view.is_yes_safe(ballot);
        let held_count = if is_yes && ballot == 2 {
            tally.yes.len().min(MATCH_QUORUM - 1) as u8
        } else {
            0
        };
        (is_yes || is_expired || tally.no.len() >= MATCH_QUORUM).then_some(Step::Vote {
            ballot,
            is_yes,
            held_count,
        })
    }

    /// Returns the step of a `replica` that has decided in `ballot`, and holds the votes that arrive before `end`.
    fn find_step_after_decision(
        &self,
        state: &State,
        replica: &Replica,
        ballot: Ballot,
        end: Index,
    ) -> Option<Step> {
        let has_evidence =
            !proposes_inclusion(ballot) || state.create_min_view(replica, end).is_yes_safe(1);
        if ballot > 0 && replica.get_vote(ballot).is_none() && has_evidence {
            return Some(Step::Vote {
                ballot,
                is_yes: true,
                held_count: 0,
            });
        }
        let needs_proof = |peer: &Replica| {
            let get_vote = |other| peer.get_vote(other).filter(|vote| vote.arrival < end);
            let is_supporter = ballot > 0 && get_vote(ballot).is_some_and(|vote| vote.is_yes);
            let min_ballot = match is_supporter {
                true if self.has_defect(UninformedSupporter) => return false,
                true => ballot + 1,
                false => 1,
            };
            (min_ballot..=*BALLOTS.end()).any(|other| get_vote(other).is_some())
        };
        let arrival = find_arrival(replica.next_deadline).max(find_min_arrival(3));
        let is_uninformed = |peer: &Replica| {
            peer.decision.is_none() && peer.proof_arrival.is_none_or(|index| index > arrival)
        };
        let peer_index =
            (state.replicas.iter()).position(|peer| is_uninformed(peer) && needs_proof(peer))?;
        Some(Step::Inform { peer_index })
    }

    /// Returns a step that the replica at `index` has taken by its next deadline, whatever else has arrived.
    pub(super) fn find_forced_step(
        &self,
        state: &State,
        index: usize,
        now: Micros,
    ) -> Option<Step> {
        let replica = &state.replicas[index];
        let end = replica.next_deadline + 1;
        if let Some(ballot) = replica.decision {
            return self.find_step_after_decision(state, replica, ballot, end);
        }
        let view = state.create_min_view(replica, end);
        if let Some(Decision::Ballot(ballot)) = view.instance.get_decision() {
            return Some(Step::Decide(ballot));
        }
        if has_arrived(replica.proof_arrival, end) {
            return state
                .replicas
                .iter()
                .find_map(|peer| peer.decision)
                .map(Step::Decide);
        }
        if !replica.is_accepted && !replica.is_refused {
            if state.has_timely_notarization(end) {
                return Some(Step::Accept);
            }
            // A Byzantine echo can postpone it.
            if now >= SCHEDULE.get_refusal_time(state.echo_count + 1) {
                return Some(Step::Refuse);
            }
        }
        BALLOTS
            .into_iter()
            .find_map(|ballot| self.choose_vote(replica, &view, ballot, now))
    }

    /// Returns all steps that the replica at `index` can take at `now`.
    pub(super) fn list_possible_steps(
        &self,
        state: &State,
        index: usize,
        now: Micros,
    ) -> Vec<Step> {
        let replica = &state.replicas[index];
        let mut steps = Vec::from_iter(self.find_forced_step(state, index, now));
        if replica.decision.is_some() {
            return steps;
        }
        let mut add_step = |step| {
            if !steps.contains(&step) {
                steps.push(step);
            }
        };
        let may_be_relayed =
            state.replicas.iter().any(|peer| peer.is_accepted) || self.has_defect(LateEchoCounts);
        let is_timely =
            !replica.is_refused && (now <= SCHEDULE.get_acceptance_deadline() || may_be_relayed);
        let has_correct_yes = !state.find_voters(1, true, Index::MAX).is_empty();
        if !replica.is_accepted
            && state.echo_count >= MATCH_QUORUM
            && (is_timely || has_correct_yes)
        {
            add_step(Step::Accept);
        }
        let echo_count = if self.has_defect(EarlyRefusal) {
            0
        } else {
            state.echo_count
        };
        if !replica.is_accepted
            && !replica.is_refused
            && now >= SCHEDULE.get_refusal_time(echo_count)
        {
            add_step(Step::Refuse);
        }
        if state.echo_count < MATCH_QUORUM {
            add_step(Step::Decide(0));
        }
        let min_view = state.create_min_view(replica, replica.next_deadline);
        for ballot in BALLOTS {
            if state.find_voters(ballot, true, Index::MAX).len() >= MATCH_QUORUM {
                add_step(Step::Decide(ballot));
            }
            let has_begun = |previous| {
                state
                    .replicas
                    .iter()
                    .filter(|it| it.get_vote(previous).is_some())
                    .count()
                    >= MATCH_QUORUM
            };
            if replica.get_vote(ballot).is_some() || (ballot > 1 && !has_begun(ballot - 1)) {
                continue;
            }
            // Measured timeouts, which the Byzantine replicas can shorten.
            let may_expire = match ballot {
                1 => state.has_stable_quorum,
                2 => false,
                _ => replica.get_vote(2).is_some_and(|vote| vote.is_yes),
            };
            for mut view in state.list_views(&min_view, ballot) {
                if may_expire && view.has_entered(ballot) {
                    add_step(Step::Vote {
                        ballot,
                        is_yes: false,
                        held_count: 0,
                    });
                }
                for count in 0..=if ballot == 2 { MATCH_QUORUM } else { 0 } {
                    view.add_relay_votes(state, count);
                    if let Some(step) = self.choose_vote(replica, &view, ballot, now) {
                        // More relay signatures would only help the peers.
                        add_step(step);
                        if matches!(step, Step::Vote { is_yes: true, .. }) {
                            break;
                        }
                    }
                }
            }
        }
        steps
    }

    pub(super) fn apply_step(&self, state: &mut State, index: usize, step: Step) {
        let replica = &mut state.replicas[index];
        let arrival = find_arrival(replica.next_deadline);
        match step {
            Step::Accept => {
                replica.is_accepted = true;
                // The opposing echoes, which cause the relay, arrive by the acceptance deadline.
                let min_arrival = find_arrival(find_deadline(SCHEDULE.get_acceptance_deadline()));
                let is_relayed =
                    state.echo_count < NOTARIZATION_QUORUM && !self.has_defect(NoRelay);
                let arrivals = is_relayed.then_some(arrival.max(min_arrival)).into_iter();
                state.relay_arrival = arrivals.chain(state.relay_arrival).min();
            }
            Step::Refuse => replica.is_refused = true,
            Step::Vote {
                ballot,
                is_yes,
                held_count,
            } => {
                replica.votes[usize::from(ballot) - 1] = Some(Vote {
                    is_yes,
                    arrival: arrival.max(find_min_arrival(ballot)),
                });
                if (ballot, is_yes) == (2, true) {
                    let forwarded_count =
                        held_count * u8::from(!self.has_defect(UnverifiedRelayVotes));
                    for held in &mut state.rejection_arrivals[..=forwarded_count.into()] {
                        *held = Some(held.unwrap_or(arrival).min(arrival));
                    }
                }
            }
            Step::Decide(ballot) => replica.decision = Some(ballot),
            Step::Inform { peer_index } => {
                state.replicas[peer_index].proof_arrival = Some(arrival.max(find_min_arrival(3)))
            }
        }
    }
}
