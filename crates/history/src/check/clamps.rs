//! Rule 34: when each clamp certainly, and when it possibly, existed.

use super::Context;
use super::command_step::CommandStep;
use super::intervals::{Interval, IntervalIndex};
use super::passage_candidates::Ends;
use super::position::{Position, Window};
use super::switch_reports::Controller;
use std::collections::BTreeMap;
use vumara_authority::{BlockId, Command, CommandReply, SwitchDetection, SwitchPosition};

/// Returns when the command of `step`, which needs two dispatchers, may have taken effect, and whether
/// it certainly did.
pub(super) fn find_effect(context: &Context<'_>, step: &CommandStep) -> Option<(Window, bool)> {
    match step.reply {
        Some(CommandReply::Applied) => Some((step.window, true)),
        None | Some(CommandReply::AwaitingConfirmation { .. })
            if context.header.has_unrecorded_dispatcher() =>
        {
            Some((Window::new(step.window.from, Position::END), false))
        }
        None => Some((step.window, false)),
        Some(_) => None,
    }
}

pub(super) struct Clamps {
    /// The windows in which they may exist, each with the last position at which it certainly does.
    by_block: IntervalIndex<(SwitchPosition, Position)>,
    /// Whether clamps may exist that the history does not show.
    is_unknown: bool,
}

impl Clamps {
    /// `controllers` has those whose reports are recorded.
    pub fn build(
        context: &Context<'_>,
        commands: &[CommandStep],
        controllers: &BTreeMap<BlockId, Controller>,
    ) -> Self {
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for step in commands {
            if let Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } = step.command
                && let Some(effect) = find_effect(context, step)
            {
                (writes.entry((block, switch_index)).or_default()).push((position_index, effect));
            }
        }
        let mut intervals = Vec::new();
        for (&(block, switch_index), writes) in &writes {
            let controller = controllers.get(&block);
            for (index, &(position_index, (window, is_certain))) in writes.iter().enumerate() {
                let Some(position_index) = position_index else {
                    continue;
                };
                let clamp = SwitchPosition {
                    switch_index,
                    position_index,
                };
                let mut ends = Ends {
                    certain: match is_certain && controller.is_some() {
                        true => Position::END,
                        false => Position::START,
                    },
                    possible: Position::END,
                };
                let others = (writes[..index].iter()).chain(&writes[index + 1..]);
                others.for_each(|(_, other)| ends.apply_event(window, other.0, other.1));
                for step in controller.iter().flat_map(|it| &it.steps) {
                    if matches!(step.get_detection(&clamp), SwitchDetection::Position(index) if index != position_index)
                    {
                        ends.apply_event(window, step.window, step.reply.is_some());
                    }
                }
                let recoveries = context.options.recoveries.iter();
                for recovery in recoveries.filter(|it| it.may_have_lost_answers) {
                    let position = Position::after_batch(recovery.last_kept_height);
                    ends.apply_event(window, Window::at(position), true);
                }
                intervals.push(Interval {
                    key: block.0,
                    window: Window::new(window.from, ends.possible),
                    value: (clamp, ends.certain),
                });
            }
        }
        Self {
            by_block: IntervalIndex::new(intervals),
            is_unknown: !context.header.starts_at_genesis && context.header.controls_switches(0),
        }
    }

    /// Whether the input at `position` finds a clamp in `block` for which `predicate` holds, or `None`
    /// if that is uncertain.
    pub fn has_clamp(
        &self,
        block: BlockId,
        position: Position,
        predicate: impl Fn(SwitchPosition) -> bool,
    ) -> Option<bool> {
        let mut is_possible = self.is_unknown;
        for interval in (self.by_block).iter_overlapping(block.0, Window::at(position)) {
            let (clamp, certain_until) = interval.value;
            if interval.window.from < position && predicate(clamp) {
                if position <= certain_until {
                    return Some(true);
                }
                is_possible = true;
            }
        }
        (!is_possible).then_some(false)
    }

    /// Like [`Self::has_clamp`], for a clamp of any switch of `positions`.
    pub fn is_any_clamped(
        &self,
        block: BlockId,
        position: Position,
        positions: &[SwitchPosition],
    ) -> Option<bool> {
        self.has_clamp(block, position, |clamp| {
            (positions.iter()).any(|it| it.switch_index == clamp.switch_index)
        })
    }

    /// Like [`Self::has_clamp`], for a clamp that rules out one of `positions`.
    pub fn has_conflict(
        &self,
        block: BlockId,
        position: Position,
        positions: &[SwitchPosition],
    ) -> Option<bool> {
        self.has_clamp(block, position, |clamp| {
            (positions.iter()).any(|it| it.switch_index == clamp.switch_index && *it != clamp)
        })
    }

    /// Whether `block` may have had a clamp somewhere in `window`.
    pub fn may_have_had_clamp(&self, block: BlockId, window: Window) -> bool {
        self.is_unknown || (self.by_block.iter_overlapping(block.0, window).next()).is_some()
    }
}
