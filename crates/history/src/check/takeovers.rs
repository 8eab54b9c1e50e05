//! Rule 23: the blocks that may be withheld for a train because it held them at an open.
//!
//! Logical time is invisible, so only a grant to another train shows that a block is no longer
//! withheld.

use super::intervals::{Interval, IntervalIndex};
use super::position::{Position, Window};
use super::trains::{Train, collect_path};
use super::{Context, paths};
use vumara_authority::{SegmentId, TrainId};

/// Returns each block that `train` may have held at an open, with the window of that open.
fn list_opens(context: &Context<'_>, train: &Train) -> Vec<Interval<TrainId>> {
    let layout = &context.header.layout;
    let (mut opens, mut session, mut since) = (Vec::new(), None, Position::START);
    let mut segments: Vec<SegmentId> = Vec::new();
    for step in &train.steps {
        let mut add_open = |segments: &[SegmentId], window| {
            let segments = segments.iter().filter(|it| layout.contains_segment(**it));
            opens.extend(segments.map(|segment| Interval {
                key: layout.segment_block(*segment).0,
                window,
                value: train.id,
            }));
        };
        // A request of a new session implies an open whose answer was lost.
        if session.replace(step.session) != Some(step.session) && step.request.is_some() {
            add_open(&segments, Window::new(since, step.window.to));
        }
        let Some(reply) = &step.reply else {
            segments.extend(step.request.iter().flat_map(paths::get_path));
            continue;
        };
        (segments, since) = (collect_path(reply), step.window.from);
        if step.request.is_none() {
            add_open(&segments, step.window);
        }
    }
    opens
}

/// Returns the windows in which blocks may be withheld. `certain` has the certain holders.
pub(super) fn index_withheld_blocks(
    context: &Context<'_>,
    trains: &[Train],
    certain: &IntervalIndex<TrainId>,
) -> IntervalIndex<TrainId> {
    let mut opens: Vec<_> = (trains.iter().flat_map(|it| list_opens(context, it))).collect();
    for open in &mut opens {
        let Window { from, to } = open.window;
        let grants = certain.iter_overlapping(open.key, Window::new(to, Position::END));
        let grants = grants.filter(|it| it.value != open.value && it.window.from >= to);
        let end = grants
            .map(|it| it.window.from)
            .min()
            .unwrap_or(Position::END);
        open.window = Window::new(from, end);
    }
    IntervalIndex::new(opens)
}
