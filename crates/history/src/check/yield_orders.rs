//! Rule 26: when each yield order certainly, and when it possibly, existed.

use super::command_step::CommandStep;
use super::directives::{Directives, Status};
use super::intervals::{Interval, IntervalIndex};
use super::passage_candidates::Ends;
use super::position::{Position, Window};
use super::trains::{Train, TrainStep, collect_path};
use super::{Context, paths};
use vumara_authority::{Command, CommandReply, Layout, TrainId, YieldOrder};

pub(super) struct YieldOrders {
    /// The windows in which they may exist, each with the last position at which it certainly does.
    by_train: IntervalIndex<(YieldOrder, Position)>,
    /// Whether orders may exist that the history does not show.
    is_unknown: bool,
}

/// Whether `step` of `train` deletes `order` if it finds it, or `None` if that is uncertain.
fn is_deletion(
    layout: &Layout,
    order: &YieldOrder,
    train: TrainId,
    step: &TrainStep,
) -> Option<bool> {
    let find_index = |path: &[_]| paths::find_block(layout, path, order.block);
    let path = step.request.as_ref().map_or(&[][..], paths::get_path);
    match &step.reply {
        _ if step.is_deregistration() != Some(false) => step.is_deregistration(),
        Some(reply) if train != order.train => Some(find_index(&collect_path(reply)).is_some()),
        None if train != order.train => find_index(path).is_none().then_some(false),
        _ if !step.may_be_accepted_move() || find_index(path).is_none() => Some(false),
        Some(reply) if reply.find_recalled_block() == Some(order.block) => Some(false),
        Some(_) if find_index(path) < Some(step.min_retained_count) => Some(true),
        Some(_) => (find_index(path)? >= step.retained_count?).then_some(false),
        None => None,
    }
}

impl YieldOrders {
    pub fn build(
        context: &Context<'_>,
        directives: &Directives<'_>,
        commands: &[CommandStep],
        trains: &[Train],
    ) -> Self {
        let header = context.header;
        let writes = commands
            .iter()
            .filter_map(|step| match (&step.command, &step.reply) {
                (
                    Command::Yield { train, .. } | Command::WithdrawYield { train },
                    None | Some(CommandReply::Applied),
                ) => Some(Interval {
                    key: train.0,
                    window: step.window,
                    value: step,
                }),
                _ => None,
            });
        let writes = IntervalIndex::new(writes.collect());
        let orders_by_leader =
            writes
                .as_slice()
                .iter()
                .filter_map(|write| match write.value.command {
                    Command::Yield { leader, .. } => Some(Interval {
                        key: leader?.0,
                        ..*write
                    }),
                    _ => None,
                });
        let orders_by_leader = IntervalIndex::new(orders_by_leader.collect());
        let mut intervals = Vec::new();
        for &Interval {
            key,
            window,
            value: origin,
        } in writes.as_slice()
        {
            let Command::Yield {
                train,
                block,
                leader,
            } = origin.command
            else {
                continue;
            };
            let order = YieldOrder {
                train,
                block,
                leader,
            };
            let is_certain = origin.reply.is_some()
                && !directives.has_unrecorded_dispatcher
                && ![train]
                    .into_iter()
                    .chain(leader)
                    .any(|it| header.is_train_unrecorded(it));
            let mut ends = Ends {
                certain: if is_certain {
                    Position::END
                } else {
                    Position::START
                },
                possible: Position::END,
            };
            let later = Window::new(window.from, Position::END);
            for other in writes.iter_overlapping(key, later) {
                ends.apply_event(window, other.window, other.value.reply.is_some());
            }
            for other in orders_by_leader.iter_overlapping(key, later) {
                if matches!(other.value.command, Command::Yield { block: named, .. } if named == block)
                {
                    ends.apply_event(window, other.window, other.value.reply.is_some());
                }
            }
            for change in &header.changes {
                let position = Position::after_batch(change.link.height);
                if header.is_retired(block, position.height + 1) {
                    ends.apply_event(window, Window::at(position), true);
                }
            }
            for named in [train].into_iter().chain(leader) {
                for write in directives.statuses.iter_writes(named.0, later) {
                    if write.value == Status::Removing {
                        ends.apply_event(
                            window,
                            write.window,
                            write.window.from == write.window.to,
                        );
                    }
                }
                let steps = &trains[named.0 as usize].steps;
                for step in &steps[steps.partition_point(|it| it.window.to < window.from)..] {
                    if step.window.from > ends.possible {
                        break;
                    }
                    let deletes = is_deletion(&header.layout, &order, named, step);
                    if deletes != Some(false) {
                        ends.apply_event(window, step.window, deletes.is_some());
                    }
                }
            }
            intervals.push(Interval {
                key,
                window: Window::new(window.from, ends.possible),
                value: (order, ends.certain),
            });
        }
        Self {
            by_train: IntervalIndex::new(intervals),
            is_unknown: !header.starts_at_genesis || directives.has_unrecorded_dispatcher,
        }
    }

    /// Whether the input at `position` finds `train` with an order for which `predicate` holds, or
    /// `None` if that is uncertain.
    pub fn has_order(
        &self,
        train: TrainId,
        position: Position,
        predicate: impl Fn(&YieldOrder) -> bool,
    ) -> Option<bool> {
        let mut is_possible = self.is_unknown;
        for interval in self
            .by_train
            .iter_overlapping(train.0, Window::at(position))
        {
            let (order, certain_until) = &interval.value;
            if position <= *certain_until {
                return Some(predicate(order));
            }
            is_possible |= predicate(order);
        }
        (!is_possible).then_some(false)
    }
}
