//! The strategies of the named fault kinds. A list of them is cycled through, one per tick.

use super::{Delivery, HeartbeatLies, OtherSets, SetContents, Strategy, VoteMove};

/// The default of `false_input_sets` changes its variant after this many ticks.
const TICKS_PER_VARIANT: usize = 48;

/// Every quorum needs all 5 correct replicas, and every set of theirs all 4 other echoes.
const UNHELPFUL: Strategy = Strategy {
    period_ticks: 1,
    contents: SetContents::True,
    set: Delivery::IMMEDIATE,
    other_sets: OtherSets::Nothing,
    echo: Delivery::new(0, 6, 50),
    denies_correct_sets: true,
    swaps_echoes: false,
    absent_echo: Delivery::NEVER,
    vote_move: VoteMove::EarlyNo,
    votes: Delivery::IMMEDIATE,
    heartbeats: HeartbeatLies::NONE,
};

pub(super) const EQUIVOCATE: Strategy = Strategy {
    set: Delivery::new(0, 3, 0),
    other_sets: OtherSets::Conflicting,
    echo: Delivery::new(0, 2, 195),
    absent_echo: Delivery::new(1, 4, 50),
    vote_move: VoteMove::Conflicting,
    votes: Delivery::new(0, 2, 0),
    ..UNHELPFUL
};

pub(super) const PARTIAL: Strategy = Strategy {
    set: Delivery::new(0, 3, 0),
    echo: Delivery::new(3, 1, 200),
    vote_move: VoteMove::LateNo,
    votes: Delivery::new(0, 1, 95),
    ..UNHELPFUL
};

/// Too few replicas echo the set to notarize it, and too few call it absent to exclude it at once.
const DIVIDING: Strategy = Strategy {
    set: Delivery::new(0, 2, 70),
    other_sets: OtherSets::Late,
    echo: Delivery::new(0, 6, 150),
    vote_move: VoteMove::Silent,
    ..UNHELPFUL
};

/// How late a set is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lateness {
    /// Just before the echo deadline of 2 correct replicas, and just after that of the others.
    Maximum,
    /// Just before the echo deadline of all.
    Tolerated,
    /// Never.
    Withheld,
}

impl Lateness {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("maximum", Self::Maximum),
        ("tolerated", Self::Tolerated),
        ("withheld", Self::Withheld),
    ];
}

/// The default withholds 3 sets in 4. Ticks are applied in order, so the fourth delays them too.
pub(super) fn list_late_strategies(variant: Option<Lateness>) -> Vec<Strategy> {
    let with_set = |set| Strategy { set, ..DIVIDING };
    let withheld = Strategy {
        other_sets: OtherSets::Nothing,
        ..with_set(Delivery::NEVER)
    };
    match variant {
        None => vec![withheld, withheld, withheld, DIVIDING],
        Some(Lateness::Maximum) => vec![DIVIDING],
        Some(Lateness::Tolerated) => vec![with_set(Delivery::new(0, 6, 85))],
        Some(Lateness::Withheld) => vec![withheld],
    }
}

/// What a set falsifies, besides its clock readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetFault {
    /// Forged listings in a set whose exclusion takes 2 ballots.
    Stall,
    /// Lists reports that no sensor sent, as the newest of their slots.
    Forge,
    /// Lists nothing, so that an input needs 3 correct listings.
    Omit,
    /// Lists inputs that were ordered long ago.
    Replay,
    /// In turn just below, at and above the padding limit.
    Pad,
}

impl SetFault {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("stall", Self::Stall),
        ("forge", Self::Forge),
        ("omit", Self::Omit),
        ("replay", Self::Replay),
        ("pad", Self::Pad),
    ];
}

pub(super) fn list_false_strategies(variant: Option<SetFault>) -> Vec<Strategy> {
    let with_contents = |contents| Strategy {
        contents,
        vote_move: VoteMove::SelfServing,
        ..UNHELPFUL
    };
    match variant {
        None => (SetFault::VARIANTS.iter())
            .map(|(_, variant)| list_false_strategies(Some(*variant)))
            .flat_map(|strategies| strategies.into_iter().cycle().take(TICKS_PER_VARIANT))
            .collect(),
        Some(SetFault::Stall) => vec![Strategy {
            contents: SetContents::Forged,
            vote_move: VoteMove::SelfServing,
            ..DIVIDING
        }],
        Some(SetFault::Forge) => vec![with_contents(SetContents::Forged)],
        Some(SetFault::Omit) => vec![with_contents(SetContents::Empty)],
        Some(SetFault::Replay) => vec![with_contents(SetContents::Replayed)],
        Some(SetFault::Pad) => [95, 100, 95, 400]
            .map(|percent| with_contents(SetContents::Padded(percent)))
            .into(),
    }
}
