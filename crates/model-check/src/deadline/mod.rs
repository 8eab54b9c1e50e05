//! The timed agreement on one set, while hops between the 5 correct replicas meet the assumption.
//!
//! Each replica passes the deadlines of the production [`Schedule`] by its own clock. The assumption
//! d + σ + s ≤ Δ is the only constraint: what a correct replica sends by one deadline, all have by their
//! first one that is Δ later. It may arrive at any earlier time, and so may whatever the 2 Byzantine
//! replicas can sign. The whole fast phase is a no in ballot 1 at any time.

mod rules;

use stateright::{Model, Property};
use vumara_consensus::Micros;
use vumara_consensus::schedule::Schedule;
use vumara_protocol::{Ballot, MATCH_QUORUM};

use crate::instance::CORRECT_COUNT;

const SCHEDULE: Schedule = Schedule {
    start: 0,
    max_hop: 100_000,
};
const BALLOT_COUNT: usize = 3;

/// A seeded defect. All of them are in this crate's driver, none in the production code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DeadlineDefect {
    /// A relay counts although it needs its sender's late echo.
    LateEchoCounts,
    /// A replica does not relay what it has accepted.
    NoRelay,
    /// It refuses a set at T+2Δ, however many have echoed it.
    EarlyRefusal,
    /// It votes yes in ballot 2 on a rejection that arrives at any time.
    LateRejectionCounts,
    /// It counts relay signatures that its peers cannot verify.
    UnverifiedRelayVotes,
    /// The rejection of a refused set also needs relay signatures.
    RefusalNeedsRelay,
    /// It votes no in ballot 2 one round early.
    EarlySecondTimeout,
    /// It sends no proof of a decision to a peer that has voted for it.
    UninformedSupporter,
}

/// The bounds of a check of the schedule.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct DeadlineModel {
    /// Lets clocks differ by up to the longest hop. Otherwise all replicas pass a deadline together
    #[arg(long = "skew")]
    pub has_skew: bool,
    /// The defect to seed
    #[arg(long)]
    pub defect: Option<DeadlineDefect>,
}

/// The deadlines in ascending order. The last is 2 hops after the timeout of ballot 2.
static DEADLINES: std::sync::LazyLock<Vec<Micros>> = std::sync::LazyLock::new(|| {
    let mut times =
        Vec::from_iter((0..MATCH_QUORUM).map(|count| SCHEDULE.get_relay_deadline(count)));
    times.extend([
        SCHEDULE.get_acceptance_deadline(),
        SCHEDULE.get_refusal_time(MATCH_QUORUM),
        SCHEDULE.get_second_ballot_timeout(),
        SCHEDULE.get_third_ballot_timeout(),
        SCHEDULE.get_end(),
    ]);
    times.sort_unstable();
    times.dedup();
    times
});

/// An index into [`DEADLINES`]. That of a message is the deadline by which it has arrived.
type Index = u8;

/// Returns the first deadline from `time` on.
fn find_deadline(time: Micros) -> Index {
    DEADLINES.partition_point(|deadline| *deadline < time) as Index
}

/// Returns by when a message has arrived that is sent by the deadline at `index`.
fn find_arrival(index: Index) -> Index {
    find_deadline(DEADLINES[usize::from(index)] + SCHEDULE.max_hop)
}

/// Returns the earliest deadline by which a correct replica relies on a vote of `ballot`, or after ballot 3 on a
/// decision. A later guarantee only adds behaviours, and merges the states that differ in sending times.
fn find_min_arrival(ballot: Ballot) -> Index {
    find_arrival(find_deadline(match ballot {
        1 => SCHEDULE.get_refusal_time(MATCH_QUORUM),
        2 => SCHEDULE.get_second_ballot_timeout(),
        _ => SCHEDULE.get_second_ballot_timeout() + SCHEDULE.max_hop,
    }))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Vote {
    is_yes: bool,
    arrival: Index,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    next_deadline: Index,
    is_accepted: bool,
    is_refused: bool,
    /// By ballot, from 1.
    votes: [Option<Vote>; BALLOT_COUNT],
    /// The deciding ballot, or 0 for absent echoes.
    decision: Option<Ballot>,
    /// When it has the proof of a peer's decision.
    proof_arrival: Option<Index>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The correct replicas that echo the set by T+Δ. For a correct owner they are 4.
    echo_count: usize,
    /// Whether 5 other owners are stable, so that the fast phase may vote no.
    has_stable_quorum: bool,
    /// When everyone has the first relay of the notarization.
    relay_arrival: Option<Index>,
    /// By `index`, when everyone has the rejection of ballot 1 with `index + 1` yes votes of ballot 2.
    rejection_arrivals: [Option<Index>; MATCH_QUORUM],
    /// Sorted.
    replicas: [Replica; CORRECT_COUNT],
}

/// What one correct replica does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Accept,
    Refuse,
    Vote {
        ballot: Ballot,
        is_yes: bool,
        held_count: u8,
    },
    Decide(Ballot),
    Inform {
        peer_index: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Step {
        index: usize,
        step: Step,
    },
    /// One replica, or all, pass their next deadline.
    PassDeadline {
        index: Option<usize>,
        time: Micros,
    },
}

impl State {
    fn get_min_deadline(&self) -> Index {
        self.replicas[0].next_deadline
    }

    fn has_decision(&self, ballot: Ballot) -> bool {
        (self.replicas.iter()).any(|replica| replica.decision == Some(ballot))
    }

    /// Forgets what no rule reads any more, so that equivalent states are equal.
    fn normalize(&mut self) {
        for replica in self.replicas.iter_mut().filter(|it| it.decision.is_some()) {
            (replica.is_refused, replica.proof_arrival) = (false, None);
        }
        self.replicas.sort_unstable();
        let passed_deadline = self.get_min_deadline().saturating_sub(1);
        for arrival in self.rejection_arrivals.iter_mut().flatten() {
            *arrival = passed_deadline.max(*arrival);
        }
    }
}

impl DeadlineModel {
    /// Returns `false` if the replica at `index` must first handle what has certainly arrived.
    fn pass_deadline(&self, state: &mut State, index: usize) -> bool {
        let time = DEADLINES[usize::from(state.replicas[index].next_deadline)];
        if self.find_forced_step(state, index, time - 1).is_some() {
            return false;
        }
        while let Some(step) = self.find_forced_step(state, index, time) {
            self.apply_step(state, index, step);
        }
        state.replicas[index].next_deadline += 1;
        true
    }
}

impl Model for DeadlineModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_states = |echo_count| {
            [false, true].map(|has_stable_quorum| State {
                echo_count,
                has_stable_quorum,
                ..State::default()
            })
        };
        // Fewer echoes act like 2, and more like 4.
        (2..=4).flat_map(create_states).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state
            .replicas
            .iter()
            .all(|replica| replica.decision.is_some())
        {
            return;
        }
        let min_deadline = state.get_min_deadline();
        for (index, replica) in state.replicas.iter().enumerate() {
            let Some(&time) = DEADLINES.get(usize::from(replica.next_deadline)) else {
                continue;
            };
            if index > 0 && state.replicas[index - 1] == *replica {
                continue;
            }
            let steps = self.list_possible_steps(state, index, time - 1);
            actions.extend(steps.into_iter().map(|step| Action::Step { index, step }));
            // Whatever must have arrived by then has been sent.
            if (self.has_skew || index == 0) && replica.next_deadline < find_arrival(min_deadline) {
                let index = self.has_skew.then_some(index);
                actions.push(Action::PassDeadline { index, time });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Step { index, step } => self.apply_step(&mut next, index, step),
            Action::PassDeadline { index, .. } => {
                let mut indexes = index.map_or(0..CORRECT_COUNT, |index| index..index + 1);
                indexes
                    .all(|index| self.pass_deadline(&mut next, index))
                    .then_some(())?;
            }
        }
        next.normalize();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all decide within the bound", |_, state: &State| {
                let is_late = |it: &Replica| usize::from(it.next_deadline) == DEADLINES.len();
                !(state.replicas.iter())
                    .any(|replica| is_late(replica) && replica.decision.is_none())
            }),
            Property::always(
                "only the fast phase excludes a correct set",
                |_, state: &State| {
                    state.echo_count < 4 || state.has_stable_quorum || !state.has_decision(2)
                },
            ),
            Property::sometimes("ballot 3 decides", |_, state: &State| state.has_decision(3)),
            Property::sometimes("a relay begins in the last round", |_, state: &State| {
                let last_round = find_deadline(SCHEDULE.get_relay_deadline(MATCH_QUORUM - 1));
                state.echo_count == 4
                    && state.rejection_arrivals == [Some(find_arrival(last_round)); _]
            }),
        ]
    }
}
