//! The agreement on one owner's set, among 5 correct and 2 Byzantine replicas.
//!
//! The Byzantine replicas sign everything, and any signed claim may reach any replica at any time.
//! More claims never forbid a vote, so a correct replica may do whatever all claims together allow.
//! Votes in different ballots then do not depend on who cast them, and a state only counts them.

pub(crate) mod claims;
mod completion;

use stateright::{Model, Property};
use vumara_consensus::agreement::{Decision, proposes_inclusion};
use vumara_protocol::{Ballot, MAX_FAULTY_COUNT, REPLICA_COUNT};

pub(crate) const CORRECT_COUNT: usize = REPLICA_COUNT - MAX_FAULTY_COUNT;
const MAX_BALLOT_COUNT: u8 = 8;

/// Who owns the set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Owner {
    /// A correct replica, which sends one set.
    Correct,
    /// A Byzantine replica, which sends two.
    Faulty,
}

/// A seeded defect. All of them are in this crate's driver, none in the production code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum InstanceDefect {
    /// Four votes decide or reject.
    QuorumOfFour,
    /// Three echoes notarize.
    ThreeEchoes,
    /// Four absent echoes exclude.
    FourAbsentEchoes,
    /// A yes vote needs no rejection of earlier ballots.
    YesWithoutRejection,
    /// A yes vote needs the rejection of only the ballot before it.
    YesAfterOneRejection,
    /// A vote to include needs no notarization.
    YesWithoutNotarization,
    /// A replica that has not restarted votes to include a set that it lacks.
    YesWithoutSet,
    /// A vote to include is synced without the set.
    SetNotLogged,
    /// A vote is sent before it is synced, so a restarted replica votes again.
    VoteBeforeSync,
    /// A restarted replica echoes instead of abstaining.
    EchoAfterRestart,
    /// A replica echoes a set that it has called absent.
    EchoAfterAbsence,
    /// A pending entry counts as an absent one.
    PendingAsAbsent,
}

/// The bounds of a check of one instance.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct InstanceModel {
    /// The ballots in which replicas vote
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(2..=i64::from(MAX_BALLOT_COUNT)))]
    pub ballot_count: u8,
    /// Who owns the set
    #[arg(long, default_value = "faulty")]
    pub owner: Owner,
    /// The defect to seed
    #[arg(long)]
    pub defect: Option<InstanceDefect>,
}

/// What an echo binds its signer to. Every replica may also have left the owner pending before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Echo {
    Absent,
    FirstSet,
    SecondSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    /// Sorts first, so that a correct owner keeps the last index.
    is_owner: bool,
    /// By [`Echo`], whether it has sent that one.
    echoes: [bool; 3],
    /// A power loss has dropped its unsynced sets and echoes, and it abstains.
    has_restarted: bool,
}

/// The correct replicas' votes in one ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct VoteCounts {
    yes: usize,
    no: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted.
    replicas: [Replica; CORRECT_COUNT],
    /// By ballot, from 1.
    votes: [VoteCounts; MAX_BALLOT_COUNT as usize],
    /// Whether a correct disk has the notarized set.
    is_set_durable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Echo { index: usize, echo: Echo },
    LosePower { index: usize },
    VoteYes { ballot: Ballot, logs_set: bool },
    VoteNo { ballot: Ballot },
}

impl State {
    fn get_votes(&self, ballot: Ballot) -> VoteCounts {
        self.votes[usize::from(ballot) - 1]
    }

    fn count_restarted(&self) -> usize {
        (self.replicas.iter().filter(|replica| replica.has_restarted)).count()
    }
}

impl InstanceModel {
    fn has_defect(&self, defect: InstanceDefect) -> bool {
        self.defect == Some(defect)
    }

    fn list_echo_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let echoes = match self.owner {
            Owner::Correct => &[Echo::Absent, Echo::FirstSet][..],
            Owner::Faulty => &[Echo::Absent, Echo::FirstSet, Echo::SecondSet],
        };
        for (index, replica) in state.replicas.iter().enumerate() {
            if !replica.has_restarted {
                actions.push(Action::LosePower { index });
            }
            let may_echo = match replica.has_restarted {
                true => self.has_defect(InstanceDefect::EchoAfterRestart),
                false if self.has_defect(InstanceDefect::EchoAfterAbsence) => {
                    replica.echoes[1..] == [false; 2]
                }
                false => replica.echoes == [false; 3],
            };
            if may_echo && !replica.is_owner {
                actions.extend(echoes.iter().map(|&echo| Action::Echo { index, echo }));
            }
        }
    }

    fn list_vote_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let instance = self.collect_all_claims(state);
        let forgetful_count = match self.has_defect(InstanceDefect::VoteBeforeSync) {
            true => state.count_restarted(),
            false => 0,
        };
        for ballot in 1..=instance.get_current_ballot().min(self.ballot_count) {
            let VoteCounts { yes, no } = state.get_votes(ballot);
            if yes + no >= CORRECT_COUNT + forgetful_count {
                continue;
            }
            if no < CORRECT_COUNT {
                actions.push(Action::VoteNo { ballot });
            }
            if yes < CORRECT_COUNT && self.has_evidence(&instance, ballot) {
                let needs_set = proposes_inclusion(ballot);
                let logs_set = needs_set && !self.has_defect(InstanceDefect::SetNotLogged);
                actions.push(Action::VoteYes { ballot, logs_set });
                let lacks_set = |replica: &Replica| {
                    !replica.has_restarted && !replica.is_owner && replica.echoes[1..] == [false; 2]
                };
                let lacking_count = state.replicas.iter().filter(|item| lacks_set(item)).count();
                if self.has_defect(InstanceDefect::YesWithoutSet) && yes < lacking_count {
                    let logs_set = false;
                    actions.push(Action::VoteYes { ballot, logs_set });
                }
            }
        }
    }

    fn is_inclusion_decided(&self, state: &State) -> bool {
        self.list_decisions(state).any(Decision::is_inclusion)
    }
}

impl Model for InstanceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.replicas[CORRECT_COUNT - 1].is_owner = self.owner == Owner::Correct;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_echo_actions(state, actions);
        self.list_vote_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Echo { index, echo } => next.replicas[index].echoes[echo as usize] = true,
            Action::LosePower { index } => next.replicas[index].has_restarted = true,
            Action::VoteYes { ballot, logs_set } => {
                next.votes[usize::from(ballot) - 1].yes += 1;
                next.is_set_durable |= logs_set;
            }
            Action::VoteNo { ballot } => next.votes[usize::from(ballot) - 1].no += 1,
        }
        next.replicas.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all decisions agree", |model: &Self, state| {
                !model.is_inclusion_decided(state)
                    || model.list_decisions(state).all(Decision::is_inclusion)
            }),
            Property::always("at most one set is notarized", |model: &Self, state| {
                model.count_notarized(state) <= 1
            }),
            Property::always(
                "an included set is notarized and on a correct disk",
                |model: &Self, state| {
                    !model.is_inclusion_decided(state)
                        || (state.is_set_durable && model.count_notarized(state) > 0)
                },
            ),
            Property::always("the correct replicas alone can decide", Self::can_complete),
            Property::sometimes("absent echoes decide", |model: &Self, state| {
                (model.list_decisions(state)).any(|decision| decision == Decision::Absent)
            }),
            Property::sometimes("only the last ballot decides", |model: &Self, state| {
                (model.list_decisions(state)).eq([Decision::Ballot(model.ballot_count)])
            }),
            Property::sometimes(
                "a set is included and all have restarted",
                |model: &Self, state: &State| {
                    state.count_restarted() == CORRECT_COUNT && model.is_inclusion_decided(state)
                },
            ),
        ]
    }
}
