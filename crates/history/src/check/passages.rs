//! Rules 20 and 21: when each passage certainly, and when it possibly, existed.

use super::Context;
use super::directives::{Directives, PassageCommand};
use super::holdings::Holdings;
use super::intervals::{Interval, IntervalIndex};
use super::passage_candidates::Ends;
use super::passage_candidates::Passage;
use super::passage_candidates::PassageCandidates;
use super::position::{Position, Window};
use super::register::Write;
use super::trains::Train;
use vumara_authority::{BlockId, Command, RestrictionId, TrainId};

pub(super) struct Passages {
    /// The windows in which they may exist.
    by_block: IntervalIndex<Passage>,
    /// Whether passages from before the history may exist.
    pub is_unknown: bool,
}

impl Passages {
    pub fn build(
        context: &Context<'_>,
        directives: &Directives<'_>,
        holdings: &Holdings,
        trains: &[Train],
    ) -> Self {
        let mut intervals = Vec::new();
        let commands = directives.passage_commands.as_slice();
        for commands in commands.chunk_by(|first, second| first.key == second.key) {
            let history = TrainHistory::new(
                directives,
                holdings,
                &trains[commands[0].key as usize],
                commands,
            );
            for origin in commands {
                let &Command::PermitPassage {
                    train,
                    ref blocks,
                    speed_kmh,
                    closure,
                    giver,
                } = origin.value.command
                else {
                    continue;
                };
                intervals.extend(blocks.iter().map(|&block| {
                    let existence = history.find_existence(origin, block);
                    let exemption = history.find_exemption(origin, closure);
                    Interval {
                        key: block.0,
                        window: Window::new(origin.window.from, existence.possible),
                        value: Passage {
                            train,
                            block,
                            speed_kmh,
                            closure,
                            giver,
                            since: origin.window.from,
                            existence,
                            exemption,
                        },
                    }
                }));
            }
        }
        Self {
            by_block: IntervalIndex::new(intervals),
            is_unknown: !context.header.starts_at_genesis,
        }
    }

    /// Whether a passage on `block` has the closure `id` at `position`, or `None` if that is uncertain.
    pub fn has_exemption(
        &self,
        id: RestrictionId,
        block: BlockId,
        position: Position,
    ) -> Option<bool> {
        let mut result = (!self.is_unknown).then_some(false);
        for passage in self.iter_on_block(block, position) {
            match passage.names_closure(id, position) {
                Some(true) if passage.is_certain(position) => return Some(true),
                Some(false) => {}
                _ => result = None,
            }
        }
        result
    }

    /// Iterates over the recorded passages that the input at `position` may find on `block`.
    pub fn iter_on_block(
        &self,
        block: BlockId,
        position: Position,
    ) -> impl Iterator<Item = &Passage> {
        (self
            .by_block
            .iter_overlapping(block.0, Window::at(position)))
        .filter(move |it| it.window.from < position)
        .map(|it| &it.value)
    }

    pub fn iter_handovers(
        &self,
        block: BlockId,
        position: Position,
    ) -> impl Iterator<Item = &Passage> {
        (self.iter_on_block(block, position)).filter(|it| it.giver.is_some())
    }

    /// Iterates over the recorded passages that `train` may have, by ascending block.
    pub fn iter_of_train(
        &self,
        train: TrainId,
        position: Position,
    ) -> impl Iterator<Item = &Passage> {
        (self.by_block.as_slice().iter())
            .filter(move |it| it.value.train == train)
            .filter(move |it| it.window.from < position && position <= it.window.to)
            .map(|it| &it.value)
    }

    pub fn find_certain_handover(&self, block: BlockId, position: Position) -> Option<&Passage> {
        (self.iter_handovers(block, position)).find(|it| it.is_certain(position))
    }

    pub fn get_candidates(
        &self,
        train: TrainId,
        block: BlockId,
        position: Position,
    ) -> PassageCandidates<'_> {
        let own = (self.iter_on_block(block, position)).filter(|it| it.train == train);
        let passages: Vec<_> = own.collect();
        let is_certain = passages.iter().any(|it| it.is_certain(position));
        let is_unknown = self.is_unknown && !is_certain;
        let is_absent = passages.is_empty() && !is_unknown;
        PassageCandidates {
            line_speed_kmh: None,
            switch_effects: Default::default(),
            passages,
            is_unknown,
            exists: (is_certain || is_absent).then_some(is_certain),
            may_have_permit_ceiling: false,
        }
    }
}

/// Everything that can end the passages of one train.
struct TrainHistory<'a> {
    directives: &'a Directives<'a>,
    holdings: &'a Holdings,
    train: TrainId,
    commands: &'a [Write<PassageCommand<'a>>],
    /// Each with whether it certainly happened.
    deregistrations: Vec<(Window, bool)>,
}

impl<'a> TrainHistory<'a> {
    fn new(
        directives: &'a Directives<'a>,
        holdings: &'a Holdings,
        train: &Train,
        commands: &'a [Write<PassageCommand<'a>>],
    ) -> Self {
        let deregistrations = (train.steps.iter())
            .filter(|step| step.is_deregistration() != Some(false))
            .map(|step| (step.window, step.is_deregistration().is_some()));
        Self {
            directives,
            holdings,
            train: train.id,
            commands,
            deregistrations: deregistrations.collect(),
        }
    }

    /// An unrecorded dispatcher may withdraw or lift at any position.
    fn get_initial_ends(&self, origin: &Write<PassageCommand<'_>>) -> Ends {
        let is_certain = origin.value.is_certain
            && !self.directives.has_unrecorded_dispatcher
            && !self
                .holdings
                .is_unknown_after(self.train, origin.window.from);
        Ends {
            certain: if is_certain {
                Position::END
            } else {
                Position::START
            },
            possible: Position::END,
        }
    }

    fn find_existence(&self, origin: &Write<PassageCommand<'_>>, block: BlockId) -> Ends {
        let mut ends = self.get_initial_ends(origin);
        for other in self.commands.iter().filter(|it| !std::ptr::eq(*it, origin)) {
            let position = other.window.from.max(origin.window.from);
            let deletes = match other.value.command {
                Command::PermitPassage { blocks, .. } if blocks.contains(&block) => Some(true),
                _ => self
                    .holdings
                    .is_held_by(self.train, block, position)
                    .map(|it| !it),
            };
            // An unanswered withdrawal may also come after a later release, which ends the passage itself.
            if deletes != Some(false) {
                ends.apply_event(
                    origin.window,
                    other.window,
                    other.value.is_certain && deletes.is_some(),
                );
            }
        }
        for &(window, is_certain) in &self.deregistrations {
            ends.apply_event(origin.window, window, is_certain);
        }
        let later = Window::new(origin.window.from, Position::END);
        let releases = self.holdings.iter_transitions(block, later);
        for release in releases.filter(|it| it.value.train == self.train) {
            ends.apply_event(origin.window, release.window, release.value.is_use_certain);
        }
        ends
    }

    fn find_exemption(
        &self,
        origin: &Write<PassageCommand<'_>>,
        closure: Option<RestrictionId>,
    ) -> Ends {
        let mut ends = self.get_initial_ends(origin);
        let lifts = closure
            .into_iter()
            .flat_map(|id| self.directives.iter_lifts(id, origin.window.from));
        for (window, is_certain) in lifts {
            ends.apply_event(origin.window, window, is_certain);
        }
        ends
    }
}
