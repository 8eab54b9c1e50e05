//! What is known of each block's switches: the reports, the clamps, and whether a command is pending.

use super::clamps::{Clamps, find_effect};
use super::command_step::CommandStep;
use super::intervals::{Interval, IntervalIndex};
use super::position::{Position, Window};
use super::switch_reports::{Candidates, Controller};
use super::trains::Train;
use super::{Context, KnownState};
use std::collections::BTreeMap;
use vumara_authority::{
    BlockId, Command, CommandReply, Restriction, SegmentId, Serial, SwitchPosition, SwitchReply,
    TrainId,
};
use vumara_protocol::DeviceClass;

/// A controlled block in a reply to its holder.
#[derive(Clone, Copy)]
pub(super) struct HeldSegment {
    pub train: TrainId,
    pub segment: SegmentId,
    pub is_stopped: bool,
    /// The request certainly took the block by an extension.
    pub is_extension: bool,
    pub reference_height: u64,
}

pub(super) struct Switches {
    /// Those whose reports are recorded.
    pub controllers: BTreeMap<BlockId, Controller>,
    pub clamps: Clamps,
    /// By block: each `MoveSwitch` that may have taken effect, and whether it certainly did.
    pub moves: IntervalIndex<(SwitchPosition, bool)>,
    /// By controlled block: each closure that was certainly imposed.
    pub closures: IntervalIndex<()>,
    /// By block.
    pub held_segments: IntervalIndex<HeldSegment>,
}

fn index_held_segments(context: &Context<'_>, trains: &[Train]) -> IntervalIndex<HeldSegment> {
    let (header, mut intervals) = (context.header, Vec::new());
    for train in trains {
        let steps = train.steps.iter();
        for step in steps.filter(|it| header.controls_switches(it.window.from.height)) {
            for (index, held) in step.reply.iter().flat_map(|it| &it.authority).enumerate() {
                let block = header.layout.segment_block(held.segment);
                if header.is_controlled(block, step.window.from.height) {
                    intervals.push(Interval {
                        key: block.0,
                        window: step.window,
                        value: HeldSegment {
                            train: train.id,
                            segment: held.segment,
                            is_stopped: held.is_stopped,
                            reference_height: step.reference_height,
                            is_extension: step.may_be_accepted_move()
                                && step.retained_count.is_some_and(|count| index >= count),
                        },
                    });
                }
            }
        }
    }
    IntervalIndex::new(intervals)
}

impl Switches {
    pub fn build(
        context: &Context<'_>,
        commands: &[CommandStep],
        controllers: Vec<Controller>,
        trains: &[Train],
    ) -> Self {
        let header = context.header;
        let mut controllers = BTreeMap::from_iter(controllers.into_iter().map(|it| (it.block, it)));
        for (dispatcher, block) in &header.controllers {
            if header.is_class_unrecorded(DeviceClass::Dispatcher(dispatcher.0)) {
                controllers.remove(block);
            }
        }
        let moves = commands.iter().filter_map(|step| {
            let Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } = step.command
            else {
                return None;
            };
            let (window, is_certain) = find_effect(context, step)?;
            let position = SwitchPosition {
                switch_index,
                position_index,
            };
            Some(Interval {
                key: block.0,
                window,
                value: (position, is_certain),
            })
        });
        let closures = commands.iter().flat_map(|step| {
            let blocks = match (&step.command, &step.reply) {
                (
                    Command::Impose {
                        restriction: Restriction::Closure { blocks },
                        ..
                    }
                    | Command::ImposeWithReason {
                        restriction: Restriction::Closure { blocks },
                        ..
                    },
                    Some(CommandReply::Imposed(_)),
                ) => &blocks[..],
                _ => &[],
            };
            (blocks
                .iter()
                .filter(|block| controllers.contains_key(block)))
            .map(|block| Interval {
                key: block.0,
                window: step.window,
                value: (),
            })
        });
        Self {
            closures: IntervalIndex::new(closures.collect()),
            clamps: Clamps::build(context, commands, &controllers),
            moves: IntervalIndex::new(moves.collect()),
            held_segments: index_held_segments(context, trains),
            controllers,
        }
    }
}

impl KnownState<'_> {
    /// Returns the positions that `segment` needs in the batch at `height`.
    pub(super) fn get_needed_positions(
        &self,
        segment: SegmentId,
        height: u64,
    ) -> &[SwitchPosition] {
        (self.context.header.get_configuration(height).1).segment_switch_positions(segment)
    }

    /// Returns the reports that may be the newest of `block` before `position`, or `None` if it may be
    /// one that the history does not show.
    pub(super) fn find_reports(
        &self,
        block: BlockId,
        position: Position,
    ) -> Option<Candidates<'_>> {
        let reports = self
            .switches
            .controllers
            .get(&block)?
            .find_candidates(position);
        (reports.answered.is_some() || self.context.header.starts_at_genesis).then_some(reports)
    }

    /// Whether a command of `block` is certainly pending at `position`, where the input names
    /// `executed_serial`.
    pub(super) fn is_command_pending(
        &self,
        block: BlockId,
        position: Position,
        executed_serial: Option<Serial>,
    ) -> bool {
        let Some(reports) = self.find_reports(block, position) else {
            return false;
        };
        // The pending command's serial is above any that an earlier report has named.
        let known_serial = reports
            .answered
            .filter(|it| it.is_match)
            .and_then(|it| it.report.executed_serial);
        let later_serials = (reports.unanswered.iter()).map(|it| it.report.executed_serial);
        if later_serials
            .chain([executed_serial])
            .any(|it| it > known_serial)
        {
            return false;
        }
        let since = Window::new(reports.get_start(), position);
        let is_commanded = |held: &Interval<HeldSegment>| {
            let needed = self.get_needed_positions(held.value.segment, position.height);
            held.value.is_extension
                && held.window.from < position
                && !self.switches.clamps.may_have_had_clamp(block, held.window)
                && !(reports.iter()).any(|it| needed.iter().all(|needed| it.shows_position(needed)))
        };
        matches!(
            reports.answered.and_then(|it| it.reply.as_ref()),
            Some(SwitchReply::Execute(_) | SwitchReply::Deferred)
        ) || (self.switches.moves.iter_overlapping(block.0, since)).any(|it| it.value.1)
            || (self.switches.held_segments.iter_overlapping(block.0, since)).any(is_commanded)
    }

    /// Whether a command of `block` may be pending at `position`, apart from one for the extension by
    /// which its certain holder has taken it.
    pub(super) fn may_have_earlier_command(&self, block: BlockId, position: Position) -> bool {
        self.find_reports(block, position).is_none_or(|reports| {
            let since = Window::new(reports.get_start(), position);
            (reports.answered).is_some_and(|it| it.reply != Some(SwitchReply::Idle))
                || (self.switches.moves.iter_overlapping(block.0, since).next()).is_some()
                || self.holdings.may_have_other_holders(block, since)
        })
    }

    /// Whether any command of `block` may be pending at `position`.
    pub(super) fn may_have_command(&self, block: BlockId, position: Position) -> bool {
        let start =
            (self.find_reports(block, position)).map_or(Position::START, |it| it.get_start());
        self.context.header.is_controlled(block, position.height)
            && (self.may_have_earlier_command(block, position)
                || (self.holdings.iter_certain_holders(block, position))
                    .any(|it| it.window.from > start))
    }
}
