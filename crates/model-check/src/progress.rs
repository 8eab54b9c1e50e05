//! The two ballots of one coordinator, among 5 correct replicas and 2 Byzantine ones that stay active.
//!
//! The Byzantine replicas show any of their intents and votes to any replica at any time, and may reveal
//! the rejection of an earlier ballot late. Any correct replica's step, and so its sync, may take any time.

use stateright::{Model, Property};
use vumara_consensus::agreement::Instance;
use vumara_consensus::coordination::{BallotState, FIRST_COORDINATED_BALLOT, Intents};
use vumara_protocol::{Ballot, ReplicaId, ReplicaMask};

use crate::instance::claims::{FAULTY, record_echoes, record_votes, select_voters};
use crate::instance::{CORRECT_COUNT, Echo};

/// In ballots 2 and 3, the correct no votes. With 4, the Byzantine replicas choose whether it is rejected.
const EARLIER_NO_COUNTS: [[usize; 2]; 5] = [[5, 5], [5, 4], [5, 2], [4, 5], [2, 5]];

/// What can go wrong besides the Byzantine replicas' intents and votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disturbance {
    /// The coordinator is correct, and its intent precedes every timeout.
    None,
    /// The coordinator is Byzantine, and any timeout expires.
    FaultyCoordinator,
}

/// A seeded defect. All of them are in this crate's driver, none in the production code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ProgressDefect {
    /// Any 5 votes end a ballot.
    EndsWithAnyVotes,
    /// A replica states only its first intent.
    SingleIntent,
    /// A restarted replica acts as if it had never stated an intent.
    IgnoresRestart,
}

/// The bounds of a check of the coordinated ballots.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ProgressModel {
    /// The coordinator's ballots in which the Byzantine replicas act
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub ballot_count: u8,
    /// What else goes wrong
    #[arg(long, default_value = "none")]
    pub disturbance: Disturbance,
    /// The correct replicas that may restart once. It needs a disturbance.
    #[arg(long, default_value_t = 0, requires = "disturbance")]
    pub restart_count: usize,
    /// The defect to seed
    #[arg(long)]
    pub defect: Option<ProgressDefect>,
}

/// One replica's part in one ballot. Each pair is for no and yes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct BallotPart {
    /// Those of all of its processes.
    sent_intents: [bool; 2],
    /// Those of its current process.
    held_intents: [bool; 2],
    vote: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    /// Sorts first, so that a correct coordinator keeps the last index.
    is_coordinator: bool,
    ballots: [BallotPart; 2],
    has_restarted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    earlier_no_counts: [usize; 2],
    /// Sorted.
    replicas: [Replica; CORRECT_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Action {
    StateIntent {
        index: usize,
        ballot: Ballot,
        is_yes: bool,
    },
    Vote {
        index: usize,
        ballot: Ballot,
        is_yes: bool,
    },
    Restart {
        index: usize,
    },
}

/// What one replica has received.
struct View {
    instance: Instance,
    intents: Intents,
}

fn get_replica(index: usize) -> ReplicaId {
    ReplicaId::new(index).expect("the index is below 7")
}

fn get_index(ballot: Ballot) -> usize {
    usize::from(ballot - FIRST_COORDINATED_BALLOT)
}

fn iter_ballots() -> impl Iterator<Item = Ballot> {
    FIRST_COORDINATED_BALLOT..FIRST_COORDINATED_BALLOT + 2
}

impl State {
    fn apply_action(&mut self, action: Action) {
        match action {
            Action::StateIntent {
                index,
                ballot,
                is_yes,
            } => {
                let held = &mut self.replicas[index].ballots[get_index(ballot)];
                held.sent_intents[usize::from(is_yes)] = true;
                held.held_intents[usize::from(is_yes)] = true;
            }
            Action::Vote {
                index,
                ballot,
                is_yes,
            } => {
                self.replicas[index].ballots[get_index(ballot)].vote = Some(is_yes);
                self.apply_action(Action::StateIntent {
                    index,
                    ballot,
                    is_yes,
                });
            }
            Action::Restart { index } => {
                self.replicas[index].has_restarted = true;
                for held in &mut self.replicas[index].ballots {
                    held.held_intents = [false, true].map(|is_yes| held.vote == Some(is_yes));
                }
            }
        }
    }

    /// Returns the correct votes, and the Byzantine no votes in the ballots that `is_revealed` accepts.
    fn collect_votes(&self, is_revealed: impl Fn(Ballot) -> bool) -> Instance {
        let mut instance = Instance::new(get_replica(CORRECT_COUNT));
        record_echoes(&mut instance, ReplicaMask::ALL, Echo::FirstSet);
        record_votes(&mut instance, ReplicaMask::ALL, 1, false);
        for (ballot, no_count) in (2..).zip(self.earlier_no_counts) {
            record_votes(&mut instance, select_voters(no_count, false), ballot, false);
            record_votes(
                &mut instance,
                select_voters(CORRECT_COUNT - no_count, true),
                ballot,
                true,
            );
        }
        for (voter, replica) in ReplicaId::all().zip(&self.replicas) {
            for ballot in iter_ballots() {
                if let Some(is_yes) = replica.ballots[get_index(ballot)].vote {
                    record_votes(&mut instance, ReplicaMask::of(voter), ballot, is_yes);
                }
            }
        }
        for ballot in (2..FIRST_COORDINATED_BALLOT + 2).filter(|ballot| is_revealed(*ballot)) {
            record_votes(&mut instance, FAULTY, ballot, false);
        }
        instance
    }

    /// Returns the intents of the replica at `index`, and those of others that `is_received` accepts.
    /// A Byzantine replica has `None` in place of its state.
    fn collect_intents(
        &self,
        index: usize,
        is_received: impl Fn(Option<&BallotPart>, bool) -> bool,
    ) -> Intents {
        let mut intents = Intents::default();
        for (sender, ballot) in
            ReplicaId::all().flat_map(|id| iter_ballots().map(move |it| (id, it)))
        {
            let held = (self.replicas.get(sender.index())).map(|it| &it.ballots[get_index(ballot)]);
            for is_yes in [false, true] {
                let is_known = match held.filter(|_| sender.index() == index) {
                    Some(own) => own.held_intents[usize::from(is_yes)],
                    None => is_received(held, is_yes),
                };
                if is_known {
                    intents.record_intent(sender, ballot, is_yes);
                }
            }
        }
        intents
    }

    /// Returns what the replica at `index` gets from the running processes of the correct replicas.
    fn create_correct_view(&self, index: usize) -> View {
        // A yes comes with its evidence.
        let has_yes =
            |ballot| (self.replicas.iter()).any(|it| it.ballots[get_index(ballot)].held_intents[1]);
        let is_revealed = |earlier: Ballot| {
            iter_ballots()
                .any(|ballot| ballot > earlier && (ballot - earlier) % 2 == 1 && has_yes(ballot))
        };
        View {
            instance: self.collect_votes(is_revealed),
            intents: self.collect_intents(index, |held, is_yes| {
                held.is_some_and(|held| held.held_intents[usize::from(is_yes)])
            }),
        }
    }

    /// Returns views that differ in what the Byzantine replicas show, and in which values have arrived.
    fn list_attacked_views(&self, index: usize) -> Vec<View> {
        let mut views = Vec::new();
        for values in [[false, false], [false, true], [true, false], [true, true]] {
            let intents = self.collect_intents(index, |held, is_yes| {
                let value = usize::from(is_yes);
                values[value] && held.is_none_or(|held| held.sent_intents[value])
            });
            for [reveals_earlier, reveals_later] in
                [[false, false], [false, true], [true, false], [true, true]]
            {
                let mut instance =
                    self.collect_votes(|ballot| match ballot < FIRST_COORDINATED_BALLOT {
                        true => reveals_earlier,
                        false => reveals_later,
                    });
                iter_ballots().for_each(|ballot| record_votes(&mut instance, FAULTY, ballot, true));
                let intents = intents.clone();
                views.push(View { instance, intents });
            }
        }
        views
    }
}

impl ProgressModel {
    fn find_open_ballot(&self, view: &View) -> Ballot {
        match self.defect {
            Some(ProgressDefect::EndsWithAnyVotes) => view.instance.get_current_ballot(),
            _ => view.intents.find_open_ballot(&view.instance),
        }
    }

    /// Lists what the replica at `index` does with `view`, as the production driver would.
    fn list_steps(
        &self,
        state: &State,
        index: usize,
        view: &View,
        is_expired: bool,
    ) -> Vec<Action> {
        let (replica, open_ballot) = (&state.replicas[index], self.find_open_ballot(view));
        let has_evidence = |ballot| view.instance.has_evidence(ballot);
        let mut actions = Vec::new();
        for ballot in iter_ballots().filter(|ballot| *ballot <= open_ballot) {
            if !has_evidence(ballot) && !has_evidence(ballot - 1) {
                continue;
            }
            let held = &replica.ballots[get_index(ballot)];
            let ballot_state = BallotState {
                own: get_replica(index),
                coordinator: get_replica(
                    CORRECT_COUNT - usize::from(self.disturbance == Disturbance::None),
                ),
                is_yes_safe: has_evidence(ballot),
                is_expired,
                has_forgotten_intents: replica.has_restarted
                    && self.defect != Some(ProgressDefect::IgnoresRestart),
            };
            let may_add = self.defect != Some(ProgressDefect::SingleIntent)
                || held.held_intents == [false; 2];
            if let Some(is_yes) = view
                .intents
                .choose_intent(ballot, ballot_state)
                .filter(|_| may_add)
            {
                actions.push(Action::StateIntent {
                    index,
                    ballot,
                    is_yes,
                });
            }
            let vote = view
                .intents
                .choose_vote(ballot, open_ballot, has_evidence(ballot));
            if let Some(is_yes) = vote.filter(|_| held.vote.is_none()) {
                actions.push(Action::Vote {
                    index,
                    ballot,
                    is_yes,
                });
            }
        }
        actions
    }

    fn has_left_ballots(&self, view: &View) -> bool {
        self.find_open_ballot(view) >= FIRST_COORDINATED_BALLOT + 2
    }

    /// The Byzantine replicas fall silent. The others must decide, or after a disturbance all move on.
    fn can_complete(&self, state: &State) -> bool {
        let (mut state, is_disturbed) = (*state, self.disturbance != Disturbance::None);
        let find_step = |state: &State| {
            (0..CORRECT_COUNT).find_map(|index| {
                let view = state.create_correct_view(index);
                self.list_steps(state, index, &view, is_disturbed)
                    .first()
                    .copied()
            })
        };
        while let Some(action) = find_step(&state) {
            state.apply_action(action);
        }
        (0..CORRECT_COUNT)
            .map(|index| state.create_correct_view(index))
            .all(|view| {
                view.instance.get_decision().is_some()
                    || (is_disturbed && self.has_left_ballots(&view))
            })
    }
}

impl Model for ProgressModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut replicas = [Replica::default(); CORRECT_COUNT];
        replicas[CORRECT_COUNT - 1].is_coordinator = self.disturbance == Disturbance::None;
        (EARLIER_NO_COUNTS.map(|earlier_no_counts| State {
            earlier_no_counts,
            replicas,
        }))
        .into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let restarted_count = state.replicas.iter().filter(|it| it.has_restarted).count();
        for (index, replica) in state.replicas.iter().enumerate() {
            if restarted_count < self.restart_count && !replica.has_restarted {
                actions.push(Action::Restart { index });
            }
            for view in state.list_attacked_views(index) {
                actions.extend(self.list_steps(state, index, &view, false));
                if self.disturbance != Disturbance::None {
                    actions.extend(self.list_steps(state, index, &view, true));
                }
            }
        }
        actions.retain(|action| match action {
            Action::StateIntent { ballot, .. } | Action::Vote { ballot, .. } => {
                get_index(*ballot) < usize::from(self.ballot_count)
            }
            Action::Restart { .. } => true,
        });
        actions.sort_unstable();
        actions.dedup();
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        next.apply_action(action);
        next.replicas.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "nobody leaves the ballots of a timely coordinator",
                |model: &Self, state: &State| {
                    let has_left = |index| {
                        (state.list_attacked_views(index).iter())
                            .any(|view| model.has_left_ballots(view))
                    };
                    model.disturbance != Disturbance::None || !(0..CORRECT_COUNT).any(has_left)
                },
            ),
            Property::always(
                "the correct replicas alone end the ballots",
                Self::can_complete,
            ),
            Property::sometimes("all vote no in the first ballot", |_, state: &State| {
                (state.replicas.iter()).all(|replica| replica.ballots[0].vote == Some(false))
            }),
        ]
    }
}
