//! What one replica signs across any number of restarts and disk faults, by the production
//! [`Participation`].
//!
//! The model's ticks are spaced so that `window_ticks` of them span the real window. The other
//! replicas decide any tick at any time, and may call the cluster stalled at any time. A set and an
//! echo have the same rule, so one action stands for both.

use std::mem::replace;

use stateright::{Model, Property};
use vumara_consensus::reservation::Participation;
use vumara_consensus::timing::{FIRST_TICK, WINDOW_TICKS};
use vumara_consensus::{Reservation, Role};
use vumara_protocol::{
    AGREEMENT_QUORUM, Claim, REPLICA_COUNT, ReplicaId, ReplicaMask, Signature, TickStatement,
};

/// A set of the model's ticks, one bit each.
type TickMask = u8;

/// What can happen at a restart, besides the loss of unsynced records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, clap::ValueEnum)]
pub enum DiskFaults {
    /// Nothing.
    None,
    /// The log is lost. Peers may show nothing.
    Lost,
    /// Also, the disk returns to any earlier state. One of the 4 peers that answer shows the
    /// replica's last vote and highest echo.
    Old,
    /// Like `old`, but peers may show nothing. That is a third fault, so it is unsafe.
    UnexposedOld,
}

/// A seeded defect. All of them are in this crate's driver, none in the production code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RestartDefect {
    /// A replica signs up to a horizon that is not yet synced.
    EchoAboveHorizon,
    /// The horizon exceeds the window.
    HorizonAboveWindow,
    /// A replica rejoins 2 ticks too early. One tick is slack.
    EarlyRejoin,
    /// The nonce is not fresh, so a tick that an earlier process applied can contain it.
    StaleNonce,
    /// A lost log is taken for an empty one.
    LostLogAsEmpty,
    /// Peers show the last vote, but no echo.
    NoEchoInAnswer,
}

/// The bounds of a check of the start-up rule.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RestartModel {
    /// The ticks in which the replica signs
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(3..=7))]
    pub tick_count: u8,
    /// The ticks in a window
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub window_ticks: u8,
    /// What can happen to the disk
    #[arg(long, default_value = "old")]
    pub faults: DiskFaults,
    /// The defect to seed
    #[arg(long)]
    pub defect: Option<RestartDefect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    record: Reservation,
    votes: TickMask,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    participation: Participation,
    applied_tick: u8,
    /// The highest tick that an earlier process applied. Only later ones can contain the nonce.
    stale_tick: u8,
    has_answers: bool,
    unsynced_record: Option<Reservation>,
    echoes: TickMask,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    process: Process,
    disk: Disk,
    backup: Disk,
    /// What all processes together have sent.
    echoes: TickMask,
    votes: TickMask,
    last_vote: Option<u8>,
    has_signed_twice: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    ApplyTick {
        has_nonce: bool,
    },
    ReceiveAnswers {
        shows_statements: bool,
    },
    /// With `hides_progress`, liars keep the replica from learning how far its peers have come.
    Poll {
        is_stalled: bool,
        hides_progress: bool,
    },
    Sync,
    Echo(u8),
    Vote(u8),
    TakeBackup,
    Restart,
    RestartWithLostLog,
    RestartFromBackup,
}

fn get_signature(tick: u8) -> Signature {
    Signature([tick; 64])
}

fn list_ticks(mask: TickMask) -> impl Iterator<Item = u8> {
    (0..8).filter(move |tick| mask >> tick & 1 == 1)
}

fn start_process(disk: Disk, stale_tick: u8) -> Process {
    let logged_votes: Vec<_> = list_ticks(disk.votes).map(get_signature).collect();
    Process {
        participation: Participation::new(disk.record, 0, &logged_votes),
        applied_tick: 0,
        stale_tick,
        has_answers: false,
        unsynced_record: None,
        echoes: 0,
    }
}

impl State {
    fn sync_log(&mut self) {
        if let Some(record) = self.process.unsynced_record.take() {
            self.disk.record = record;
            (self.process.participation).record_durable_horizon(record.horizon_tick);
        }
    }

    fn restart_from(&mut self, disk: Disk) {
        let stale_tick = self.process.stale_tick.max(self.process.applied_tick);
        (self.process, self.disk) = (start_process(disk, stale_tick), disk);
    }
}

impl RestartModel {
    fn has_defect(&self, defect: RestartDefect) -> bool {
        self.defect == Some(defect)
    }

    fn get_spacing(&self) -> u64 {
        WINDOW_TICKS / u64::from(self.window_ticks)
    }

    fn to_real_tick(self, tick: u8) -> u64 {
        FIRST_TICK + u64::from(tick) * self.get_spacing()
    }

    fn get_role(&self, state: &State, tick: u8) -> Role {
        (state.process.participation).get_role(self.to_real_tick(tick))
    }

    fn receive_answers(&self, state: &mut State, shows_statements: bool) {
        let (yes, no) = (ReplicaMask::ALL, ReplicaMask::default());
        let last_vote = (state.last_vote).map(|tick| (tick, Claim::Votes { ballot: 1, yes, no }));
        let last_echo = (list_ticks(state.echoes).last())
            .filter(|_| !self.has_defect(RestartDefect::NoEchoInAnswer))
            .map(|tick| (tick, Claim::Echo([None; REPLICA_COUNT])));
        let participation = &mut state.process.participation;
        for peer in ReplicaId::all().take(AGREEMENT_QUORUM - 1) {
            let statements = (last_vote.iter().chain(&last_echo))
                .filter(|_| shows_statements && peer.index() == 0)
                .map(|(tick, claim)| TickStatement {
                    tick: self.to_real_tick(*tick),
                    signer: peer,
                    claim: claim.clone(),
                    signature: get_signature(*tick),
                });
            let unlogged = statements.filter(|statement| participation.is_unlogged(statement));
            let unlogged_tick = unlogged.map(|statement| statement.tick).min();
            participation.record_answer(peer, unlogged_tick);
        }
        state.process.has_answers = true;
    }

    fn poll_process(&self, process: &mut Process, is_stalled: bool, hides_progress: bool) {
        let applied_tick = self.to_real_tick(process.applied_tick);
        let plausible_tick = match hides_progress {
            true => applied_tick + 2 * WINDOW_TICKS,
            false => u64::MAX,
        };
        let participation = &mut process.participation;
        participation.advance_startup(applied_tick, plausible_tick, is_stalled);
        let excess_ticks = 2 * u64::from(self.has_defect(RestartDefect::HorizonAboveWindow));
        let limit = applied_tick + WINDOW_TICKS + excess_ticks * self.get_spacing();
        if let Some(record) = participation.take_record(limit, 0, true) {
            process.unsynced_record = Some(record);
            if self.has_defect(RestartDefect::EchoAboveHorizon) {
                participation.record_durable_horizon(record.horizon_tick);
            }
        }
    }
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            process: start_process(Disk::default(), 0),
            disk: Disk::default(),
            backup: Disk::default(),
            echoes: 0,
            votes: 0,
            last_vote: None,
            has_signed_twice: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let process = &state.process;
        if process.applied_tick < self.tick_count {
            actions.push(Action::ApplyTick { has_nonce: false });
            if process.applied_tick >= process.stale_tick
                || self.has_defect(RestartDefect::StaleNonce)
            {
                actions.push(Action::ApplyTick { has_nonce: true });
            }
        }
        if !process.has_answers {
            actions.push(Action::ReceiveAnswers {
                shows_statements: true,
            });
            if self.faults != DiskFaults::Old {
                actions.push(Action::ReceiveAnswers {
                    shows_statements: false,
                });
            }
        }
        for is_stalled in [false, true] {
            actions.extend([false, true].map(|hides_progress| Action::Poll {
                is_stalled,
                hides_progress,
            }));
        }
        for tick in 1..=self.tick_count {
            let role = self.get_role(state, tick);
            if role == Role::Participant && process.echoes >> tick & 1 == 0 {
                actions.push(Action::Echo(tick));
            }
            if role != Role::Observer && state.disk.votes >> tick & 1 == 0 {
                actions.push(Action::Vote(tick));
            }
        }
        actions.extend([Action::Sync, Action::Restart]);
        if self.faults >= DiskFaults::Lost {
            actions.push(Action::RestartWithLostLog);
        }
        if self.faults >= DiskFaults::Old {
            actions.extend([Action::TakeBackup, Action::RestartFromBackup]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let add_tick =
            |mask: &mut TickMask, tick: u8| replace(mask, *mask | 1 << tick) >> tick & 1 == 1;
        match action {
            Action::ApplyTick { has_nonce } => {
                next.process.applied_tick += 1;
                let early_ticks = 2 * u64::from(self.has_defect(RestartDefect::EarlyRejoin));
                let tick = self.to_real_tick(next.process.applied_tick);
                if has_nonce {
                    (next.process.participation)
                        .rejoin_after(tick - early_ticks * self.get_spacing());
                }
            }
            Action::ReceiveAnswers { shows_statements } => {
                self.receive_answers(&mut next, shows_statements)
            }
            Action::Poll {
                is_stalled,
                hides_progress,
            } => self.poll_process(&mut next.process, is_stalled, hides_progress),
            Action::Sync => next.sync_log(),
            Action::Echo(tick) => {
                next.process.echoes |= 1 << tick;
                next.has_signed_twice |= add_tick(&mut next.echoes, tick);
            }
            Action::Vote(tick) => {
                next.sync_log();
                next.disk.votes |= 1 << tick;
                next.last_vote = Some(tick);
                next.has_signed_twice |= add_tick(&mut next.votes, tick);
            }
            Action::TakeBackup => next.backup = next.disk,
            Action::Restart => next.restart_from(state.disk),
            Action::RestartWithLostLog => {
                let mut disk = Disk::default();
                disk.record.is_history_lost = !self.has_defect(RestartDefect::LostLogAsEmpty);
                next.restart_from(disk);
            }
            Action::RestartFromBackup => next.restart_from(state.backup),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("nothing is signed twice", |_, state: &State| {
                !state.has_signed_twice
            }),
            Property::sometimes(
                "a restarted replica may vote where it echoed",
                |model: &Self, state| {
                    list_ticks(state.echoes)
                        .any(|tick| model.get_role(state, tick) == Role::Abstainer)
                },
            ),
            Property::sometimes(
                "a replica rejoins by its nonce",
                |model: &Self, state: &State| {
                    state.process.echoes != 0 && model.get_role(state, 1) == Role::Observer
                },
            ),
        ];
        if self.faults >= DiskFaults::Lost {
            properties.push(Property::sometimes(
                "a replica votes after it lost a vote",
                |_, state: &State| state.disk.votes != 0 && state.disk.votes != state.votes,
            ));
        }
        properties
    }
}
