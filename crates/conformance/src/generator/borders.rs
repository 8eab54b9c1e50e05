//! Borders at track ends, and the requests that cross them.

use vumara_authority::{Layout, Request, SegmentId, TrainId};

use super::Generator;
use crate::fixture::add_borders;
use crate::model::Model;

impl Generator {
    /// Makes most track ends of `layout` borders, if this history has any.
    pub(super) fn generate_borders(&mut self, layout: Layout) -> Layout {
        let track_ends = (layout.segments())
            .filter(|&segment| layout.successors(segment).next().is_none())
            .map(|segment| layout.segment_exit(segment).number());
        let probability = match (self.has_borders, self.is_orderly) {
            (false, _) => 0.0,
            (true, true) => 1.0,
            (true, false) => 0.9,
        };
        let numbers = Vec::from_iter(track_ends.filter(|_| self.draw_bool(probability)));
        add_borders(&layout, &numbers)
    }

    /// Returns a request that starts at a border. Mostly it repeats the train's ticket.
    pub(super) fn generate_entry(&mut self, model: &Model, train: TrainId) -> Option<Request> {
        let layout = &model.configuration.layout;
        let entries = list_entering_segments(layout);
        let mut path = match model.find_ticket(train) {
            Some(ticket) if self.draw_bool(0.9) => {
                Vec::from_iter(ticket.entries.iter().map(|entry| entry.segment))
            }
            _ if entries.is_empty() => return None,
            _ => vec![self.choose(&entries)],
        };
        let length = path.len() + self.choose(&[0, 0, 0, 1, 3, 63]);
        self.extend_path(layout, &mut path, length);
        let marks = u64::MAX << self.choose(&[0, 1, path.len().min(64) - 1]);
        path.truncate(if self.draw_bool(0.03) { 0 } else { 124 });
        Some(Request::Move { path, marks })
    }

    /// Turns most moves into border requests.
    pub(super) fn convert_move(
        &mut self,
        model: &Model,
        train: TrainId,
        request: Request,
    ) -> Request {
        let Request::Move { path, marks } = request else {
            return request;
        };
        let held_path = &model.get_train(train).path;
        let is_restorable =
            |&it: &SegmentId| model.state.restorable_blocks.contains(&model.get_block(it));
        let restorable_index = held_path.iter().position(is_restorable);
        if self.draw_bool(if restorable_index.is_some() {
            0.15
        } else {
            0.01
        }) {
            let retained_count = restorable_index.unwrap_or(0);
            let mut unused = held_path.clone();
            unused.retain(|_| self.draw_bool(0.8));
            let mut path = self.choose(&[held_path[..retained_count].to_vec(), path]);
            path.truncate(125 - unused.len());
            return Request::Release { path, unused };
        }
        if path.is_empty() && self.draw_bool(0.3) {
            return Request::Deregister;
        }
        match self.draw_below(if self.has_borders { 16 } else { 400 }) {
            0..=8 => Request::Enter { path, marks },
            9..=12 => Request::Claim { path, marks },
            13..=14 => Request::Wait { path, marks },
            _ => Request::Move { path, marks },
        }
    }
}

/// Returns the segments that may follow `segment`, which are all that enter if it leaves.
pub(super) fn list_next_segments(layout: &Layout, segment: SegmentId) -> Vec<SegmentId> {
    match layout.boundary_border(layout.segment_exit(segment)) {
        Some(_) => list_entering_segments(layout),
        None => layout.successors(segment).collect(),
    }
}

fn list_entering_segments(layout: &Layout) -> Vec<SegmentId> {
    (layout.segments())
        .filter(|&it| layout.boundary_border(layout.segment_entry(it)).is_some())
        .collect()
}
