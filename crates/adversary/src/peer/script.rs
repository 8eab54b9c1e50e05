//! A list of timed messages that the colluders send in every tick, which a search can vary.
//!
//! Its masks name *roles*: bits 0 to 4 are the correct replicas in order, and bits 5 and 6 the colluders.

use rand::RngExt;
use vumara_protocol::{Ballot, PERIOD_TICKS, ReplicaMask};

use super::HeartbeatLies;
use super::strategy::select_option;

const MAX_MOVE_COUNT: usize = 14;
/// The deadlines of a tick, in percent of either hop bound.
const DEADLINE_PERCENTS: [u16; 8] = [100, 125, 200, 225, 300, 325, 425, 525];
const MAX_PERCENT: u16 = 540;

pub(super) const NOBODY: ReplicaMask = ReplicaMask(0);
pub(super) const CORRECT: ReplicaMask = ReplicaMask(0b001_1111);
pub(super) const FIRST_LIAR: ReplicaMask = ReplicaMask(0b010_0000);
pub(super) const SECOND_LIAR: ReplicaMask = ReplicaMask(0b100_0000);
pub(super) const LIARS: ReplicaMask = ReplicaMask(0b110_0000);

/// When a message arrives, after the start of its tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Time {
    /// In percent of the measured hop bound.
    Measured(u16),
    /// In percent of `max_hop_ms`.
    Maximum(u16),
}

/// What a [`Move`] sends. A mask names the owners that it is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// The signer's set, which lists nothing.
    Set,
    /// An abstention from the tick that is this many later.
    Abstention(u8),
    /// An echo of these sets.
    Echo(ReplicaMask),
    /// An echo that calls these sets absent.
    AbsentEcho(ReplicaMask),
    /// That echo, and those of the correct replicas, as the relay of these notarizations.
    Relay(ReplicaMask),
    /// Intents to vote no in ballot 1.
    NoIntent(ReplicaMask),
    /// Yes votes in a ballot.
    Yes(Ballot, ReplicaMask),
    /// No votes in a ballot.
    No(Ballot, ReplicaMask),
}

/// The ticks in which a [`Move`] is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ticks {
    /// All attacked ones.
    All,
    /// The last one of a period, and the first third of the next.
    PeriodStart,
    /// The others.
    PeriodEnd,
}

impl Ticks {
    pub(super) fn contains(self, tick: u64) -> bool {
        self == Self::All
            || (self == Self::PeriodStart) == (tick % PERIOD_TICKS <= PERIOD_TICKS / 3)
    }
}

/// One message of each of `signers`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// The colluders that make the move.
    pub signers: ReplicaMask,
    /// What they send.
    pub content: Content,
    /// The correct replicas that receive it.
    pub recipients: ReplicaMask,
    /// When it arrives.
    pub time: Time,
    /// In which ticks it is sent.
    pub ticks: Ticks,
    /// Whether a statement comes on the link of the other colluder.
    pub is_forwarded: bool,
    /// Whether its signature is invalid.
    pub is_forged: bool,
}

impl Move {
    /// Creates a valid message on the signer's own link.
    pub const fn new(
        signers: ReplicaMask,
        content: Content,
        recipients: ReplicaMask,
        time: Time,
    ) -> Self {
        Self {
            signers,
            content,
            recipients,
            time,
            ticks: Ticks::All,
            is_forwarded: false,
            is_forged: false,
        }
    }

    fn draw(random: &mut impl RngExt) -> Self {
        let (signers, content) = (draw_signers(random), draw_content(random));
        Self::new(signers, content, draw_recipients(random), draw_time(random))
    }

    fn mutate(&mut self, random: &mut impl RngExt) {
        match random.random_range(0..13) {
            0 => self.signers = draw_signers(random),
            1 | 2 => self.content = draw_content(random),
            3..6 => self.recipients = draw_recipients(random),
            6 | 7 => self.time = draw_time(random),
            8 | 9 => {
                let (Time::Measured(percent) | Time::Maximum(percent)) = &mut self.time;
                *percent = percent.saturating_add_signed(random.random_range(-10..=10));
            }
            10 => self.is_forwarded ^= true,
            11 => {
                self.ticks =
                    select_option(random, &[Ticks::All, Ticks::PeriodStart, Ticks::PeriodEnd])
            }
            _ => self.is_forged ^= true,
        }
    }
}

fn draw_signers(random: &mut impl RngExt) -> ReplicaMask {
    select_option(random, &[FIRST_LIAR, SECOND_LIAR, LIARS, LIARS])
}

fn draw_recipients(random: &mut impl RngExt) -> ReplicaMask {
    let (one, any) = (1 << random.random_range(0..5), random.random::<u8>());
    CORRECT.intersection(ReplicaMask(select_option(random, &[one, any, u8::MAX])))
}

fn draw_content(random: &mut impl RngExt) -> Content {
    let any = ReplicaMask::ALL.intersection(ReplicaMask(random.random()));
    let owners = select_option(random, &[FIRST_LIAR, LIARS, ReplicaMask::ALL, any]);
    let ballot = random.random_range(1..=3);
    let options = [
        Content::Set,
        Content::Abstention(select_option(random, &[0, 0, 8, 32])),
        Content::Echo(owners),
        Content::AbsentEcho(owners),
        Content::Relay(owners),
        Content::NoIntent(owners),
        Content::Yes(ballot, owners),
        Content::No(ballot, owners),
    ];
    select_option(random, &options)
}

/// Half of the times are just before a deadline.
fn draw_time(random: &mut impl RngExt) -> Time {
    let percent = match random.random() {
        true => select_option(random, &DEADLINE_PERCENTS) - random.random_range(0..=12),
        false => random.random_range(0..=MAX_PERCENT),
    };
    select_option(random, &[Time::Measured(percent), Time::Maximum(percent)])
}

/// All that the colluders say about a tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Script {
    /// The messages, in any order.
    pub moves: [Option<Move>; MAX_MOVE_COUNT],
    /// Whether the correct replicas' roles shift by one with each tick. Ticks are applied in order,
    /// so the slowest of the 5 assignments delays them all.
    pub rotates: bool,
    /// Ticks that are multiples of this are attacked. In the others the colluders are correct.
    pub period_ticks: u16,
    /// Whether they are also correct in 192 of every 256 ticks, so that the tick interval falls.
    pub pauses: bool,
    /// Whether their heartbeats claim a restart every 400 ms.
    pub restarts: bool,
    /// The correct replicas to which they claim to have applied every open tick. These roles never shift.
    pub misled: ReplicaMask,
    /// What the heartbeats misstate otherwise. The clock offset is added for `misled`.
    pub heartbeats: HeartbeatLies,
}

impl Script {
    /// Creates a script of `moves` for every tick, with rotating roles and true heartbeats.
    pub const fn new(moves: &[Move]) -> Self {
        let script = Self {
            moves: [None; _],
            rotates: true,
            period_ticks: 1,
            pauses: false,
            restarts: false,
            misled: NOBODY,
            heartbeats: HeartbeatLies::NONE,
        };
        script.add_moves(moves)
    }

    /// Returns a copy that also has `moves`.
    #[must_use]
    pub const fn add_moves(mut self, mut moves: &[Move]) -> Self {
        let mut index = 0;
        while let [first, rest @ ..] = moves {
            if self.moves[index].is_none() {
                (self.moves[index], moves) = (Some(*first), rest);
            }
            index += 1;
        }
        self
    }

    /// Returns a copy with 1 to 3 parameters drawn anew.
    #[must_use]
    pub fn mutate(mut self, random: &mut impl RngExt) -> Self {
        for _ in 0..random.random_range(1..=3) {
            let entry = &mut self.moves[random.random_range(0..MAX_MOVE_COUNT)];
            match (random.random_range(0..20), entry) {
                (0, _) => self.rotates ^= true,
                (1, _) => self.period_ticks = select_option(random, &[1, 1, 2, 7, 16, 33]),
                (2, _) => self.pauses ^= true,
                (3, _) => self.misled = draw_recipients(random),
                (4 | 5, _) => self.heartbeats.mutate(random),
                (8, _) => self.restarts ^= true,
                (_, entry @ None) => *entry = Some(Move::draw(random)),
                (6 | 7, entry) => *entry = None,
                (_, Some(held)) => held.mutate(random),
            }
        }
        self
    }
}
