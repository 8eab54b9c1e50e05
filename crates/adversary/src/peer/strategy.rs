//! The parameters of an attack on ticks, which a search can vary.

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::SetContents;

/// To whom and when a message is sent. All colluders select the same recipients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The index, among the correct replicas, of the first recipient.
    pub first_index: u8,
    /// The number of correct recipients, in cyclic order.
    pub count: u8,
    /// The time of arrival, as a percentage of the duration that the field of [`Strategy`] names.
    pub delay_percent: u16,
}

impl Delivery {
    /// To every correct replica, at once.
    pub const IMMEDIATE: Self = Self::new(0, 6, 0);
    /// To nobody.
    pub const NEVER: Self = Self::new(0, 0, 0);

    /// Creates a delivery from its fields.
    pub const fn new(first_index: u8, count: u8, delay_percent: u16) -> Self {
        Self {
            first_index,
            count,
            delay_percent,
        }
    }

    fn mutate(&mut self, random: &mut impl RngExt, max_percent: u16) {
        match random.random_range(0..4) {
            0 => self.first_index = random.random_range(0..5),
            1 => self.count = random.random_range(0..=5),
            2 => self.delay_percent = random.random_range(0..=max_percent),
            _ => {
                let step = random.random_range(-12..=12);
                self.delay_percent = self
                    .delay_percent
                    .saturating_add_signed(step)
                    .min(max_percent);
            }
        }
    }
}

/// What the correct replicas outside [`Strategy::set`] receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OtherSets {
    /// Nothing, also when they ask.
    Nothing,
    /// The same set, just after the echo deadline.
    Late,
    /// A different set, at the same time.
    Conflicting,
    /// An abstention, at once, which moves their echo before that of the others.
    Abstention,
}

/// How a faulty replica votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VoteMove {
    /// Never.
    Silent,
    /// No for every owner in the first 3 ballots, as the tick starts.
    EarlyNo,
    /// As the tick starts, to include the colluders' sets and to exclude all others.
    SelfServing,
    /// In each ballot that a correct replica enters, yes to the recipients and no to the others.
    Conflicting,
    /// No, after all correct replicas have voted, so that a rejection is revealed late.
    LateNo,
    /// Yes, after all correct replicas have voted, so that only the recipients decide.
    LateYes,
}

/// What heartbeats misstate. `None` leaves a value true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatLies {
    /// Added to the tick clock for the recipients of [`Strategy::set`], and subtracted for others.
    pub clock_offset_ticks: i16,
    /// The round trip that the recipient measures, as a percentage of the true one.
    pub round_trip_percent: u16,
    /// The stated tick interval.
    pub tick_interval_us: Option<u32>,
    /// The stated hop bound.
    pub hop_bound_us: Option<u32>,
}

impl HeartbeatLies {
    /// True heartbeats.
    pub const NONE: Self = Self {
        clock_offset_ticks: 0,
        round_trip_percent: 100,
        tick_interval_us: None,
        hop_bound_us: None,
    };

    pub(super) fn mutate(&mut self, random: &mut impl RngExt) {
        let index = random.random_range(0..4);
        self.draw_field(random, index);
    }

    fn draw_field(&mut self, random: &mut impl RngExt, index: i32) {
        const EXTREMES: [Option<u32>; 3] = [None, Some(0), Some(u32::MAX)];
        match index {
            0 => self.clock_offset_ticks = select_option(random, &[0, 1, -1, 4, -4, 200, -200]),
            1 => self.round_trip_percent = select_option(random, &[10, 100, 200, 1_000, 60_000]),
            2 => self.tick_interval_us = select_option(random, &EXTREMES),
            _ => self.hop_bound_us = select_option(random, &EXTREMES),
        }
    }
}

/// What the colluders do in a tick that starts at T, with the hop bound Δ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strategy {
    /// Ticks that are multiples of this are attacked. In the others the colluders are correct.
    pub period_ticks: u16,
    /// What the set lists.
    pub contents: SetContents,
    /// The set, in percent of Δ after T. The echo deadline is at 100.
    pub set: Delivery,
    /// What the other correct replicas receive instead.
    pub other_sets: OtherSets,
    /// The echo, which supports the colluders' sets, in percent of Δ after T. The acceptance
    /// deadline is at 200, and the timeout of ballot 1 at 300.
    pub echo: Delivery,
    /// Whether that echo calls the correct replicas' sets absent.
    pub denies_correct_sets: bool,
    /// Whether each colluder sends the other's `echo` instead of its own, as if it relayed it.
    pub swaps_echoes: bool,
    /// A conflicting echo that calls every set absent, timed like `echo`.
    pub absent_echo: Delivery,
    /// How the colluders vote.
    pub vote_move: VoteMove,
    /// The votes. Late ones are timed in percent of the next ballot's timeout.
    pub votes: Delivery,
    /// What the heartbeats misstate.
    pub heartbeats: HeartbeatLies,
}

pub(super) fn select_option<T: Copy>(random: &mut impl RngExt, options: &[T]) -> T {
    *options.choose(random).expect("options is not empty")
}

impl Strategy {
    /// The strategy with the longest wait that a search has found, which `kind = "adaptive"` runs.
    pub const BEST_KNOWN: Self = Self {
        contents: SetContents::Forged,
        set: Delivery::new(4, 2, 74),
        other_sets: OtherSets::Conflicting,
        echo: Delivery::new(3, 5, 45),
        absent_echo: Delivery::new(4, 4, 471),
        vote_move: VoteMove::SelfServing,
        votes: Delivery::new(1, 5, 117),
        heartbeats: HeartbeatLies {
            clock_offset_ticks: 4,
            round_trip_percent: 200,
            tick_interval_us: Some(u32::MAX),
            hop_bound_us: Some(0),
        },
        ..Self::LATE_ECHO
    };

    /// Reveals the fourth echo to one replica, just before its vote. Searches and seeds mutate this
    /// one, so that a new [`Self::BEST_KNOWN`] does not change them.
    pub const LATE_ECHO: Self = Self {
        period_ticks: 1,
        contents: SetContents::True,
        set: Delivery::new(0, 3, 0),
        other_sets: OtherSets::Nothing,
        echo: Delivery::new(0, 1, 280),
        denies_correct_sets: true,
        swaps_echoes: false,
        absent_echo: Delivery::NEVER,
        vote_move: VoteMove::LateNo,
        votes: Delivery::new(1, 2, 95),
        heartbeats: HeartbeatLies {
            clock_offset_ticks: 0,
            round_trip_percent: 1_000,
            tick_interval_us: Some(u32::MAX),
            hop_bound_us: Some(u32::MAX),
        },
    };

    /// Returns a copy with 1 to 3 parameters drawn anew.
    #[must_use]
    pub fn mutate(mut self, random: &mut impl RngExt) -> Self {
        for _ in 0..random.random_range(1..=3) {
            self.mutate_parameter(random);
        }
        self
    }

    fn mutate_parameter(&mut self, random: &mut impl RngExt) {
        use {OtherSets as O, SetContents as C, VoteMove as V};
        match random.random_range(0..20) {
            0 => self.period_ticks = select_option(random, &[1, 1, 2, 3, 7, 16, 64]),
            1 => {
                let padded = C::Padded(random.random_range(50..=150));
                let options = [C::True, C::Empty, C::Forged, C::Replayed, padded];
                self.contents = select_option(random, &options);
            }
            2..5 => self.set.mutate(random, 150),
            5 => {
                let options = [O::Nothing, O::Late, O::Conflicting, O::Abstention];
                self.other_sets = select_option(random, &options);
            }
            6..9 => self.echo.mutate(random, 600),
            9 => self.denies_correct_sets ^= true,
            10 => self.absent_echo.mutate(random, 600),
            11 => {
                let options = [
                    V::Silent,
                    V::EarlyNo,
                    V::SelfServing,
                    V::Conflicting,
                    V::LateNo,
                    V::LateYes,
                ];
                self.vote_move = select_option(random, &options);
            }
            12..15 => self.votes.mutate(random, 150),
            index @ 15..18 => self.heartbeats.draw_field(random, index - 15),
            18 => self.swaps_echoes ^= true,
            _ => self.heartbeats.draw_field(random, 3),
        }
    }
}
