//! What dispatchers may have put in force: restrictions, removals, permits, passages and texts.

use super::command_step::CommandStep;
use super::command_step::get_blocks;
use super::intervals::{Interval, IntervalIndex};
use super::passage_candidates::PassageCandidates;
use super::position::{Position, Window};
use super::register::{Candidates, Registers, Write};
use super::texts::Texts;
use super::{Context, Promise};
use std::collections::BTreeSet;
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, DispatcherId, Restriction, RestrictionId,
    TrainId,
};
use vumara_protocol::DeviceClass;

/// The target of `StopAll`. Other targets are blocks, and then trains.
const ALL_TRAINS: u32 = u32::MAX;

/// The restriction that has an identifier, with its owner.
pub(super) type Slot<'a> = Option<(DispatcherId, &'a Restriction)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Status {
    Active,
    Removing,
    Removed,
}

/// A field of a reply that is the minimum over the applicable restrictions.
#[derive(Clone, Copy, Debug)]
pub(super) enum Effect<'a> {
    /// The identifier of a closure.
    Closure(BlockId),
    /// Zero for a block stop.
    BlockStop(BlockId),
    /// The speed.
    SpeedLimit(BlockId),
    /// The identifier of a stop of the train, or of one of the blocks.
    Stop(TrainId, &'a [BlockId]),
}

impl Effect<'_> {
    fn get_value(self, id: u32, slot: &Slot<'_>) -> Option<u32> {
        let (blocks, block, value) = match (self, (*slot)?.1) {
            (Self::Stop(..), Restriction::StopAll) => return Some(id),
            (Self::Stop(_, held), Restriction::StopBlocks { blocks }) => {
                return held
                    .iter()
                    .any(|it| blocks.binary_search(it).is_ok())
                    .then_some(id);
            }
            (Self::Stop(target, _), Restriction::StopTrain { train }) => {
                return (target == *train).then_some(id);
            }
            (Self::Closure(block), Restriction::Closure { blocks }) => (blocks, block, id),
            (Self::BlockStop(block), Restriction::StopBlocks { blocks }) => (blocks, block, 0),
            (Self::SpeedLimit(block), Restriction::SpeedLimit { blocks, speed_kmh }) => {
                (blocks, block, (*speed_kmh).into())
            }
            _ => return None,
        };
        blocks.binary_search(&block).ok().map(|_| value)
    }
}

/// A command that withdraws the passages of a train, and may write new ones.
pub(super) struct PassageCommand<'a> {
    pub command: &'a Command,
    pub is_certain: bool,
}

pub(super) struct Directives<'a> {
    context: &'a Context<'a>,
    restrictions: Registers<Slot<'a>>,
    /// Per target: the identifiers of the restrictions that may apply to it.
    targets: IntervalIndex<u32>,
    pub statuses: Registers<Status>,
    /// The blocks that the last command put into each train's permit.
    pub permits: Registers<&'a [BlockId]>,
    /// By train.
    pub passage_commands: IntervalIndex<PassageCommand<'a>>,
    pub texts: Texts<'a>,
    pub has_unrecorded_dispatcher: bool,
}

/// A restriction as a change has extended it to new blocks, and whether that certainly happened.
pub(super) type Extension = (Write<(DispatcherId, Restriction)>, bool);

/// Lists what the changes of the layout make of the restrictions that `steps` impose.
pub(super) fn list_extensions(context: &Context<'_>, steps: &[CommandStep]) -> Vec<Extension> {
    let mut extensions = Vec::new();
    for change in (context.header.changes.iter()).filter(|change| !change.successions.is_empty()) {
        let window = Window::at(Position::after_batch(change.link.height));
        let registers = Directives::build(context, steps, &extensions).restrictions;
        let writes = registers
            .certain
            .iter()
            .chain(registers.optional.as_slice());
        let mut added = Vec::new();
        for key in BTreeSet::from_iter(writes.map(|write| write.key)) {
            let candidates = registers.get_candidates(key, window.from);
            let is_certain = candidates.writes.len() == 1 && !candidates.is_unknown;
            for (owner, old) in candidates.writes.iter().filter_map(|write| write.value) {
                let mut new = old.clone();
                if let Restriction::Closure { blocks }
                | Restriction::StopBlocks { blocks }
                | Restriction::SpeedLimit { blocks, .. } = &mut new
                {
                    *blocks = change.follow_track(blocks);
                }
                if new != *old {
                    let value = (owner, new);
                    added.push((Write { key, window, value }, is_certain));
                }
            }
        }
        extensions.extend(added);
    }
    extensions
}

fn add_write<V>(writes: &mut Vec<(Write<V>, bool)>, key: u32, timing: (Window, bool), value: V) {
    let (window, is_certain) = timing;
    writes.push((Write { key, window, value }, is_certain));
}

impl<'a> Directives<'a> {
    pub fn build(
        context: &'a Context<'a>,
        steps: &'a [CommandStep],
        extensions: &'a [Extension],
    ) -> Self {
        let has_unrecorded_dispatcher = context.header.has_unrecorded_dispatcher();
        let (mut restrictions, mut statuses, mut permits) = (Vec::new(), Vec::new(), Vec::new());
        let (mut passage_commands, mut names, mut reasons) = (Vec::new(), Vec::new(), Vec::new());
        for step in steps {
            let observed = (step.window, true);
            let timing = match (&step.command, &step.reply) {
                (_, Some(CommandReply::Applied | CommandReply::Imposed(_))) => observed,
                (
                    Command::Impose { .. }
                    | Command::ImposeWithReason { .. }
                    | Command::WithdrawOnSight { .. }
                    | Command::WithdrawPermit { .. }
                    | Command::WithdrawPassages { .. },
                    None,
                ) => (step.window, false),
                // The unrecorded dispatcher may confirm the proposal, whose expiry has no bound in real time.
                (_, None | Some(CommandReply::AwaitingConfirmation { .. }))
                    if has_unrecorded_dispatcher =>
                {
                    (Window::new(step.window.from, Position::END), false)
                }
                (_, None) => (step.window, false),
                (
                    Command::ShowRestriction { id },
                    Some(CommandReply::Restriction {
                        summary,
                        restriction,
                    }),
                ) => {
                    add_write(
                        &mut restrictions,
                        id.0,
                        observed,
                        Some((summary.owner, restriction)),
                    );
                    continue;
                }
                (
                    Command::ShowRestriction { id } | Command::Lift { id },
                    Some(CommandReply::Refused(CommandRefusal::UnknownRestriction)),
                ) if step.is_mismatch == Some(false) => {
                    add_write(&mut restrictions, id.0, observed, None);
                    continue;
                }
                _ => continue,
            };
            if let Command::PermitPassage { train, .. }
            | Command::WithdrawOnSight { train }
            | Command::WithdrawPassages { train }
            | Command::BeginRemoval { train } = step.command
            {
                let (command, (window, is_certain)) = (&step.command, timing);
                passage_commands.push(Write {
                    key: train.0,
                    window,
                    value: PassageCommand {
                        command,
                        is_certain,
                    },
                });
            }
            match &step.command {
                Command::NameTrain { train, name } => {
                    add_write(&mut names, train.0, timing, &name[..])
                }
                Command::Impose { id, restriction }
                | Command::ImposeWithReason {
                    id, restriction, ..
                } => {
                    let reason = match &step.command {
                        Command::ImposeWithReason { reason, .. } => reason,
                        _ => "",
                    };
                    add_write(&mut reasons, id.0, timing, reason);
                    add_write(
                        &mut restrictions,
                        id.0,
                        timing,
                        Some((step.dispatcher, restriction)),
                    );
                }
                Command::Lift { id } => add_write(&mut restrictions, id.0, timing, None),
                Command::PermitOnSight { train, blocks } => {
                    add_write(&mut permits, train.0, timing, &blocks[..])
                }
                Command::WithdrawOnSight { train } | Command::WithdrawPermit { train } => {
                    add_write(&mut permits, train.0, timing, &[])
                }
                Command::BeginRemoval { train } => {
                    add_write(&mut statuses, train.0, timing, Status::Removing);
                    add_write(&mut permits, train.0, timing, &[]);
                }
                Command::CompleteRemoval { train } => {
                    add_write(&mut statuses, train.0, timing, Status::Removed)
                }
                Command::ReinstateTrain { train } => {
                    add_write(&mut statuses, train.0, timing, Status::Active)
                }
                _ => {}
            }
        }
        for (write, is_certain) in extensions {
            let (owner, restriction) = &write.value;
            add_write(
                &mut restrictions,
                write.key,
                (write.window, *is_certain),
                Some((*owner, restriction)),
            );
        }
        let is_genesis = context.header.starts_at_genesis;
        let restrictions = Registers::new(
            (!context.has_unknown_restrictions()).then_some(None),
            restrictions,
        );
        Self {
            context,
            targets: index_targets(context, &restrictions),
            restrictions,
            statuses: Registers::new(is_genesis.then_some(Status::Active), statuses),
            permits: Registers::new(is_genesis.then_some(&[]), permits),
            passage_commands: IntervalIndex::new(passage_commands),
            texts: Texts {
                names: Registers::new(is_genesis.then_some(""), names),
                reasons: Registers::new(None, reasons),
                is_unknown: has_unrecorded_dispatcher,
            },
            has_unrecorded_dispatcher,
        }
    }

    /// An unrecorded dispatcher may take any free identifier, and lift its own restrictions.
    pub fn get_restriction(
        &self,
        id: RestrictionId,
        position: Position,
    ) -> Candidates<'_, Slot<'a>> {
        let header = self.context.header;
        let is_unrecorded =
            |owner: DispatcherId| header.is_class_unrecorded(DeviceClass::Dispatcher(owner.0));
        let mut candidates = self.restrictions.get_candidates(id.0, position);
        candidates.is_unknown |= self.has_unrecorded_dispatcher
            && (candidates.writes.iter()).any(|it| it.value.is_none_or(|it| is_unrecorded(it.0)));
        candidates
    }

    /// Iterates over the identifiers of the recorded restrictions that may have `effect`.
    fn iter_ids(&self, effect: Effect<'_>, position: Position) -> impl Iterator<Item = u32> {
        let (targets, blocks) = match effect {
            Effect::Closure(block) | Effect::BlockStop(block) | Effect::SpeedLimit(block) => {
                ([Some(block.0), None], &[][..])
            }
            Effect::Stop(train, blocks) => {
                let target = self.context.header.roster.sensor_count + train.0;
                ([Some(target), Some(ALL_TRAINS)], blocks)
            }
        };
        (targets.into_iter().flatten())
            .chain(blocks.iter().map(|block| block.0))
            .flat_map(move |target| self.targets.iter_overlapping(target, Window::at(position)))
            .map(|interval| interval.value)
    }

    /// Whether a restriction has `effect` at `position`, or `None` if that is uncertain.
    pub fn has_effect(&self, effect: Effect<'_>, position: Position) -> Option<bool> {
        let mut is_possible =
            self.has_unrecorded_dispatcher || self.context.has_unknown_restrictions();
        for id in self.iter_ids(effect, position) {
            let candidates = self.get_restriction(RestrictionId(id), position);
            match candidates.evaluate(|it| effect.get_value(id, &it.value).is_some()) {
                Some(true) => return Some(true),
                result => is_possible |= result.is_none(),
            }
        }
        (!is_possible).then_some(false)
    }

    /// Whether one closure certainly covers `block` throughout `window`.
    pub fn is_closed_throughout(&self, block: BlockId, window: Window) -> bool {
        let effect = Effect::Closure(block);
        self.iter_ids(effect, window.from).any(|id| {
            let is_closure = |write: &Write<Slot<'_>>| effect.get_value(id, &write.value).is_some();
            let mut later = self.restrictions.iter_writes(id, window);
            let candidates = self.get_restriction(RestrictionId(id), window.from);
            candidates.evaluate(is_closure) == Some(true) && later.all(is_closure)
        })
    }

    /// Iterates over the windows from `position` on in which restriction `id` may have been lifted,
    /// each with whether it is certainly absent afterwards.
    pub fn iter_lifts(
        &self,
        id: RestrictionId,
        position: Position,
    ) -> impl Iterator<Item = (Window, bool)> {
        let certain = self.restrictions.iter_certain_from(id.0, position);
        let optional = (self.restrictions.optional)
            .iter_overlapping(id.0, Window::new(position, Position::END));
        (certain
            .map(|it| (it, true))
            .chain(optional.map(|it| (it, false))))
        .filter(|(write, _)| write.value.is_none())
        .map(|(write, is_certain)| (write.window, is_certain))
    }

    /// Checks that `claimed` is the lowest value of `effect` at `position` for a train with `passage`.
    pub fn check_effect(
        &self,
        position: Position,
        effect: Effect<'_>,
        claimed: Option<u32>,
        passage: &PassageCandidates<'_>,
    ) -> Result<(), (Promise, String)> {
        let mut is_explained = match (effect, claimed) {
            (_, None) => true,
            (Effect::SpeedLimit(_), Some(speed_kmh))
                if passage.may_have_ceiling(speed_kmh as u16) =>
            {
                true
            }
            (Effect::BlockStop(_), _) if passage.switch_effects.may_stop => true,
            (Effect::Closure(_) | Effect::Stop(..), Some(id)) => {
                self.get_restriction(RestrictionId(id), position).is_unknown
            }
            _ => self.has_unrecorded_dispatcher || self.context.has_unknown_restrictions(),
        };
        for id in self.iter_ids(effect, position) {
            let is_exempt = match effect {
                Effect::Closure(_) => passage.is_exempt(RestrictionId(id), position),
                _ => Some(false),
            };
            if is_exempt == Some(true) {
                continue;
            }
            let candidates = self.get_restriction(RestrictionId(id), position);
            let get_value = |write: &Write<Slot<'_>>| effect.get_value(id, &write.value);
            is_explained |= candidates.writes.iter().any(|it| get_value(it) == claimed);
            let is_lower = |write: &Write<Slot<'_>>| {
                get_value(write).is_some_and(|value| claimed.is_none_or(|claimed| value < claimed))
            };
            if is_exempt.is_some() && candidates.evaluate(is_lower) == Some(true) {
                let reason = format!(
                    "the answer has {effect:?}={claimed:?}, which ignores restriction={id} in force at height={}",
                    candidates.writes[0].window.from.height
                );
                return Err((Promise::Durability, reason));
            }
        }
        if !is_explained {
            let reason = format!("no restriction explains {effect:?}={claimed:?}");
            return Err((Promise::Justification, reason));
        }
        Ok(())
    }

    /// Whether the input at `position` finds the status of `train` other than `Active`.
    pub fn is_removed(&self, train: TrainId, position: Position) -> Option<bool> {
        let candidates = self.statuses.get_candidates(train.0, position);
        candidates.evaluate(|write| write.value != Status::Active)
    }

    /// Whether the permit or the passages of `train` are certainly withdrawn inside `window`.
    pub fn has_withdrawal(&self, train: TrainId, window: Window) -> bool {
        let is_inside = |other: Window| window.from < other.from && other.to < window.to;
        (self.passage_commands.iter_overlapping(train.0, window))
            .any(|it| it.value.is_certain && is_inside(it.window))
            || (self.permits.iter_certain_from(train.0, window.from)).any(|it| is_inside(it.window))
    }

    /// Whether `train` may have got a passage on `block` by `position`.
    pub fn may_have_passage(&self, train: TrainId, block: BlockId, position: Position) -> bool {
        let mut earlier = (self.passage_commands)
            .iter_overlapping(train.0, Window::new(Position::START, position));
        !self.context.header.starts_at_genesis
            || earlier.any(|it| matches!(it.value.command, Command::PermitPassage { blocks, .. } if blocks.contains(&block)))
    }

    /// Whether `block` may have been in the permit of `train` at any time before `position`.
    pub fn may_have_been_permitted(
        &self,
        train: TrainId,
        block: BlockId,
        position: Position,
    ) -> bool {
        self.may_be_permitted(train, block, Window::new(Position::START, position))
    }

    /// Whether `block` may be in the permit of `train` somewhere in `window`, releases aside, while
    /// the train does not hold it.
    pub fn may_be_permitted(&self, train: TrainId, block: BlockId, window: Window) -> bool {
        let has_block = |write: &Write<&[BlockId]>| write.value.contains(&block);
        self.permits
            .get_candidates(train.0, window.from)
            .evaluate(has_block)
            != Some(false)
            || self.permits.iter_writes(train.0, window).any(has_block)
    }
}

/// A restriction may apply from its write until the next certain write of another value.
fn index_targets(context: &Context<'_>, registers: &Registers<Slot<'_>>) -> IntervalIndex<u32> {
    let runs = (registers.certain)
        .chunk_by(|first, second| (first.key, first.value) == (second.key, second.value));
    let mut intervals = Vec::new();
    for write in runs.map(|run| &run[0]).chain(registers.optional.as_slice()) {
        let Some((_, restriction)) = write.value else {
            continue;
        };
        let mut later = registers.iter_certain_from(write.key, write.window.to);
        let replacement = later.find(|other| other.value != write.value);
        let to = replacement.map_or(Position::END, |other| other.window.from);
        let train_target = match restriction {
            Restriction::StopTrain { train } => {
                context.header.roster.sensor_count.checked_add(train.0)
            }
            Restriction::StopAll => Some(ALL_TRAINS),
            _ => None,
        };
        let blocks = get_blocks(restriction).into_iter().flatten();
        intervals.extend(
            blocks
                .map(|block| block.0)
                .chain(train_target)
                .map(|key| Interval {
                    key,
                    window: Window::new(write.window.from, to),
                    value: write.key,
                }),
        );
    }
    IntervalIndex::new(intervals)
}
