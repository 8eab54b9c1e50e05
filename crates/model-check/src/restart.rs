//! What one replica signs across any number of restarts and disk faults, by the production
//! [`Participation`].
//!
//! The model's ticks are spaced so that `window_ticks` of them span the real open ticks. The other
//! replicas decide any tick at any time, and may call the cluster stalled at any time. A set and an
//! echo have the same rule, so one action stands for both.

use std::mem::replace;
use std::sync::Arc;

use stateright::{Model, Property};
use vumara_consensus::participation::{FAULTY_TICKS_AFTER_LIE, Participation, RecentStatements};
use vumara_consensus::timing::{FIRST_TICK, MAX_OPEN_TICKS};
use vumara_consensus::{HorizonRecord, Role};
use vumara_protocol::{
    AGREEMENT_QUORUM, Claim, REPLICA_COUNT, ReplicaId, ReplicaMask, Signature, TickStatement,
};

/// Every log has a yes vote for this tick, which a lie contradicts.
const LIE_TICK: u64 = FIRST_TICK - MAX_OPEN_TICKS;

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
    /// Like `old`, after the replica has contradicted its log, which a peer may show.
    OldAfterLie,
    /// Like `old`, but peers may show nothing. That is a third fault, so it is unsafe.
    UnexposedOld,
}

/// A seeded defect. All of them are in this crate's driver, none in the production code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RestartDefect {
    /// A replica signs up to a horizon that is not yet synced.
    EchoAboveHorizon,
    /// A replica signs above the window of open ticks.
    SignsAboveWindow,
    /// A replica rejoins 2 ticks too early. One tick is slack.
    EarlyRejoin,
    /// The nonce is not fresh, so a tick that an earlier process applied can contain it.
    StaleNonce,
    /// A lost log is taken for an empty one.
    LostLogAsEmpty,
    /// Peers show the last vote, but no echo.
    NoEchoInAnswer,
    /// Peers show the last vote, but not the highest.
    NoHighestVoteInAnswer,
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
    record: HorizonRecord,
    votes: TickMask,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    participation: Participation,
    applied_tick: u8,
    /// The highest tick that an earlier process applied. Only later ones can contain the nonce.
    stale_tick: u8,
    has_answers: bool,
    unsynced_record: Option<HorizonRecord>,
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
        shows_lie: bool,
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

fn create_statement(tick: u64, claim: Claim) -> Arc<TickStatement> {
    Arc::new(TickStatement {
        tick,
        signer: ReplicaId::FIRST,
        claim,
        signature: Signature([0; 64]),
    })
}

fn create_vote(tick: u64, yes: ReplicaMask) -> Arc<TickStatement> {
    let no = yes.complement();
    create_statement(tick, Claim::Votes { ballot: 1, yes, no })
}

fn list_ticks(mask: TickMask) -> impl Iterator<Item = u8> {
    (0..8).filter(move |tick| mask >> tick & 1 == 1)
}

impl State {
    fn sync_log(&mut self) {
        if let Some(record) = self.process.unsynced_record.take() {
            self.disk.record = record;
            (self.process.participation).record_durable_horizon(record.horizon_tick);
        }
    }
}

impl RestartModel {
    fn has_defect(&self, defect: RestartDefect) -> bool {
        self.defect == Some(defect)
    }

    fn get_spacing(&self) -> u64 {
        MAX_OPEN_TICKS / u64::from(self.window_ticks)
    }

    fn to_real_tick(self, tick: u8) -> u64 {
        FIRST_TICK + u64::from(tick) * self.get_spacing()
    }

    fn get_role(&self, state: &State, tick: u8) -> Role {
        (state.process.participation).get_role(self.to_real_tick(tick))
    }

    /// Returns whether the replica counts as correct in `tick`.
    fn is_correct(&self, tick: u8) -> bool {
        self.faults != DiskFaults::OldAfterLie
            || self.to_real_tick(tick) > LIE_TICK + FAULTY_TICKS_AFTER_LIE
    }

    fn start_process(&self, disk: Disk, stale_tick: u8) -> Process {
        let ticks = list_ticks(disk.votes).map(|tick| self.to_real_tick(tick));
        let votes = (ticks.chain([LIE_TICK])).map(|tick| create_vote(tick, ReplicaMask::ALL));
        Process {
            participation: Participation::new(disk.record, 0, votes.collect()),
            applied_tick: 0,
            stale_tick,
            has_answers: false,
            unsynced_record: None,
            echoes: 0,
        }
    }

    fn restart_from(&self, state: &mut State, disk: Disk) {
        let stale_tick = state.process.stale_tick.max(state.process.applied_tick);
        (state.process, state.disk) = (self.start_process(disk, stale_tick), disk);
    }

    fn receive_answers(&self, state: &mut State, shows_statements: bool, shows_lie: bool) {
        let mut answers: [RecentStatements; AGREEMENT_QUORUM - 1] = Default::default();
        if shows_statements {
            let highest_vote = (list_ticks(state.votes).last())
                .filter(|_| !self.has_defect(RestartDefect::NoHighestVoteInAnswer));
            for tick in highest_vote.into_iter().chain(state.last_vote) {
                answers[0]
                    .record_statement(&create_vote(self.to_real_tick(tick), ReplicaMask::ALL));
            }
            let echo = Claim::from_digests([None; REPLICA_COUNT]);
            answers[0].last_echo = (list_ticks(state.echoes).last())
                .filter(|_| !self.has_defect(RestartDefect::NoEchoInAnswer))
                .map(|tick| create_statement(self.to_real_tick(tick), echo));
        }
        if shows_lie {
            answers[1].record_statement(&create_vote(LIE_TICK, ReplicaMask::default()));
        }
        for (peer, shown) in ReplicaId::all().zip(&answers) {
            (state.process.participation).record_answer(peer, shown, |_| true);
        }
        state.process.has_answers = true;
    }

    fn poll_process(&self, process: &mut Process, is_stalled: bool, hides_progress: bool) {
        let applied_tick = self.to_real_tick(process.applied_tick);
        let plausible_tick = match hides_progress {
            true => applied_tick + 2 * MAX_OPEN_TICKS,
            false => u64::MAX,
        };
        let participation = &mut process.participation;
        let excess_ticks = 2 * u64::from(self.has_defect(RestartDefect::SignsAboveWindow));
        participation.record_decided_tick(applied_tick + excess_ticks * self.get_spacing());
        participation.try_rejoin();
        participation.advance_startup(applied_tick, plausible_tick, is_stalled);
        // The horizon has a margin beyond the open ticks.
        let limit = applied_tick + MAX_OPEN_TICKS + (1 + excess_ticks) * self.get_spacing();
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
            process: self.start_process(Disk::default(), 0),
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
            let may_hide = !matches!(self.faults, DiskFaults::Old | DiskFaults::OldAfterLie);
            for (shows_statements, shows_lie, is_possible) in [
                (true, false, true),
                (true, true, self.faults == DiskFaults::OldAfterLie),
                (false, false, may_hide),
            ] {
                actions.extend(is_possible.then_some(Action::ReceiveAnswers {
                    shows_statements,
                    shows_lie,
                }));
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
            if role != Role::Passive && state.disk.votes >> tick & 1 == 0 {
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
                        .record_nonce_tick(tick - early_ticks * self.get_spacing());
                }
            }
            Action::ReceiveAnswers {
                shows_statements,
                shows_lie,
            } => self.receive_answers(&mut next, shows_statements, shows_lie),
            Action::Poll {
                is_stalled,
                hides_progress,
            } => self.poll_process(&mut next.process, is_stalled, hides_progress),
            Action::Sync => next.sync_log(),
            Action::Echo(tick) => {
                next.process.echoes |= 1 << tick;
                next.has_signed_twice |= add_tick(&mut next.echoes, tick) && self.is_correct(tick);
            }
            Action::Vote(tick) => {
                next.sync_log();
                next.disk.votes |= 1 << tick;
                next.last_vote = Some(tick);
                next.has_signed_twice |= add_tick(&mut next.votes, tick) && self.is_correct(tick);
            }
            Action::TakeBackup => next.backup = next.disk,
            Action::Restart => self.restart_from(&mut next, state.disk),
            Action::RestartWithLostLog => {
                let mut disk = Disk::default();
                disk.record.is_history_lost = !self.has_defect(RestartDefect::LostLogAsEmpty);
                self.restart_from(&mut next, disk);
            }
            Action::RestartFromBackup => self.restart_from(&mut next, state.backup),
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
                    state.process.echoes != 0 && model.get_role(state, 1) == Role::Passive
                },
            ),
        ];
        if self.faults >= DiskFaults::Lost {
            properties.push(Property::sometimes(
                "a replica votes after it lost a vote",
                |_, state: &State| state.disk.votes != 0 && state.disk.votes != state.votes,
            ));
        }
        if self.faults == DiskFaults::OldAfterLie {
            properties.push(Property::sometimes(
                "a liar may vote where its log lacks a vote",
                |model: &Self, state: &State| {
                    list_ticks(state.votes & !state.disk.votes)
                        .any(|tick| model.get_role(state, tick) != Role::Passive)
                },
            ));
        }
        properties
    }
}
