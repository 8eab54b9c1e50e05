//! The passages that a train may have.

use super::position::{Position, Window};
use super::proofs::SwitchEffects;
use vumara_authority::{BlockId, CLAMP_SPEED_KMH, MAX_PASSAGE_SPEED_KMH, RestrictionId, TrainId};

/// The last positions at which something certainly, and possibly, holds.
#[derive(Clone, Copy)]
pub(super) struct Ends {
    pub(super) certain: Position,
    pub(super) possible: Position,
}

impl Ends {
    /// Allows for an event in `event` that ends what was written in `origin`, if it comes later.
    pub fn apply_event(&mut self, origin: Window, event: Window, is_certain: bool) {
        if event.to > origin.from {
            self.certain = self.certain.min(event.from);
        }
        if is_certain && event.from > origin.to {
            self.possible = self.possible.min(event.to);
        }
    }

    pub fn evaluate(self, position: Position) -> Option<bool> {
        match position > self.possible {
            true => Some(false),
            false => (position <= self.certain).then_some(true),
        }
    }
}

/// What one `PermitPassage` wrote for one block.
pub(super) struct Passage {
    pub train: TrainId,
    pub block: BlockId,
    pub speed_kmh: u16,
    pub closure: Option<RestrictionId>,
    /// Until `train` releases the block, the holder of a passage with a giver is the giver or else `train`.
    pub giver: Option<TrainId>,
    /// The earliest position of the command.
    pub since: Position,
    pub(super) existence: Ends,
    /// For `closure`, which `Lift` resets.
    pub(super) exemption: Ends,
}

impl Passage {
    pub fn is_certain(&self, position: Position) -> bool {
        self.existence.evaluate(position) == Some(true)
    }

    /// Whether the stored `closure` is `id`, if the passage exists. `None` if that is uncertain.
    pub fn names_closure(&self, id: RestrictionId, position: Position) -> Option<bool> {
        match self.closure == Some(id) {
            true => self.exemption.evaluate(position),
            false => Some(false),
        }
    }
}

/// The passages that one train may have on one block at one position.
#[derive(Default)]
pub(super) struct PassageCandidates<'a> {
    pub passages: Vec<&'a Passage>,
    /// Whether it may also have one from before the history.
    pub is_unknown: bool,
    /// Whether it has one, or `None` if that is uncertain.
    pub exists: Option<bool>,
    /// Whether a permit may give the block the ceiling `MAX_PASSAGE_SPEED_KMH` (rule 9).
    pub may_have_permit_ceiling: bool,
    /// The line speed of the held segment, which is a ceiling too.
    pub line_speed_kmh: Option<u16>,
    pub switch_effects: SwitchEffects,
}

impl PassageCandidates<'_> {
    /// Resolves an uncertain `exists` by what a reply implies.
    pub fn assume_existence(&mut self, exists: bool) {
        if self.exists.is_none() && !exists {
            *self = Self::default();
        }
        self.exists.get_or_insert(exists);
    }

    /// Whether the train is exempt from closure `id`, or `None` if that is uncertain.
    pub fn is_exempt(&self, id: RestrictionId, position: Position) -> Option<bool> {
        let mut results = (self.passages.iter()).map(|it| it.names_closure(id, position));
        let expected = self.exists == Some(true) && results.clone().next() == Some(Some(true));
        (!self.is_unknown && results.all(|it| it == Some(expected))).then_some(expected)
    }

    pub fn may_have_ceiling(&self, speed_kmh: u16) -> bool {
        self.is_unknown
            || self.line_speed_kmh == Some(speed_kmh)
            || (self.switch_effects.may_limit_speed && speed_kmh == CLAMP_SPEED_KMH)
            || (self.may_have_permit_ceiling && speed_kmh == MAX_PASSAGE_SPEED_KMH)
            || self.passages.iter().any(|it| it.speed_kmh == speed_kmh)
    }

    /// The highest speed that a reply may state, if the train certainly has a passage.
    pub fn get_max_ceiling(&self) -> Option<u16> {
        let ceilings = self.passages.iter().map(|it| it.speed_kmh);
        let ceilings = ceilings.chain(self.is_unknown.then_some(MAX_PASSAGE_SPEED_KMH));
        ceilings.max().filter(|_| self.exists == Some(true))
    }
}
