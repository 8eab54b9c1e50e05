//! Train requests: a plausible intent, sometimes corrupted.

use rand::RngExt;
use vumara_authority::{Detection, Layout, Request, SegmentId, TrainId};

use super::Generator;
use super::borders::list_next_segments;
use crate::model::Model;

impl Generator {
    pub fn generate_request(&mut self, model: &Model, train: TrainId) -> Request {
        let request = self.generate_registration_or_move(model, train);
        self.convert_move(model, train, request)
    }

    fn generate_registration_or_move(&mut self, model: &Model, train: TrainId) -> Request {
        let layout = &model.configuration.layout;
        let held_path = &model.get_train(train).path;
        if self.draw_bool(if held_path.is_empty() { 0.8 } else { 0.03 })
            && let Some(request) = self.generate_entry(model, train)
        {
            return request;
        }
        if self.is_orderly && !held_path.is_empty() && self.draw_bool(0.995) {
            return self.generate_orderly_move(model, train);
        }
        if let Some(ticket) = model.find_ticket(train)
            && self.draw_bool(self.repetition_probability)
        {
            let awaited_segments = ticket.entries.iter().map(|entry| entry.segment);
            let mut path = Vec::from_iter(held_path.iter().copied().chain(awaited_segments));
            path.drain(..self.choose(&[0, held_path.len().saturating_sub(1)]));
            let marks = u64::MAX << (path.len().min(64) - 1);
            let length = path.len() + self.choose(&[0, 0, 2]);
            self.extend_path(layout, &mut path, length);
            return Request::Move { path, marks };
        }
        let mut path = if held_path.is_empty() {
            self.generate_registration_path(model, train)
        } else {
            self.generate_move_path(layout, held_path)
        };
        while self.draw_bool(0.08) {
            self.corrupt_path(layout, &mut path);
        }
        if held_path.is_empty() != self.draw_bool(0.02) {
            return Request::Register { path };
        }
        let (dense, other): (u64, u64) = self.random.random();
        let last_only = 1 << (path.len().clamp(1, 64) - 1);
        Request::Move {
            path,
            marks: self.choose(&[u64::MAX, u64::MAX, dense, dense & other, last_only, 0]),
        }
    }

    fn generate_registration_path(&mut self, model: &Model, train: TrainId) -> Vec<SegmentId> {
        let layout = &model.configuration.layout;
        let (segment_count, offset) = (
            layout.segment_count(),
            self.draw_below(layout.segment_count()),
        );
        let mut segments =
            (0..segment_count).map(|index| SegmentId((index + offset) % segment_count));
        let uses_passage = !model.list_passages(train).is_empty() && self.draw_bool(0.7);
        let candidate = segments.find(|&segment| {
            let block = model.get_block(segment);
            if uses_passage {
                model.find_passage(train, block).is_some()
            } else {
                model.get_detection(block, 0) == Detection::Occupied
            }
        });
        let mut path = vec![candidate.unwrap_or(SegmentId(offset))];
        let length = self.choose(&[1, 1, 1, 2, 3]);
        self.extend_path(layout, &mut path, length);
        path
    }

    fn generate_move_path(&mut self, layout: &Layout, held_path: &[SegmentId]) -> Vec<SegmentId> {
        if self.draw_bool(0.01) {
            return Vec::new();
        }
        let mut path = held_path.to_vec();
        if self.draw_bool(0.1) {
            path = path
                .into_iter()
                .rev()
                .map(|segment| layout.segment_reverse(segment))
                .collect();
        }
        if self.draw_bool(0.5) {
            path.drain(..self.draw_below(path.len() as u32) as usize);
        }
        if self.draw_bool(0.2) {
            path.truncate(1 + self.draw_below(path.len() as u32) as usize);
        }
        let length = if self.draw_bool(0.1) {
            self.choose(&[31, 32, 33, 63, 64, 64, 65, 120])
        } else {
            path.len() + self.draw_below(6) as usize
        };
        self.extend_path(layout, &mut path, length);
        path
    }

    /// Appends random successors until `path` has `length` segments. It usually stops before a
    /// block repeats.
    pub(super) fn extend_path(
        &mut self,
        layout: &Layout,
        path: &mut Vec<SegmentId>,
        length: usize,
    ) {
        let allows_repeats = self.draw_bool(0.05);
        while let Some(&last) = path.last().filter(|_| path.len() < length) {
            let is_allowed = |next: &SegmentId| {
                allows_repeats
                    || path.iter().all(|&segment| {
                        layout.segment_block(segment) != layout.segment_block(*next)
                    })
            };
            let mut successors = list_next_segments(layout, last);
            successors.retain(is_allowed);
            if successors.is_empty() {
                return;
            }
            path.push(self.choose(&successors));
        }
    }

    fn corrupt_path(&mut self, layout: &Layout, path: &mut Vec<SegmentId>) {
        let random_segment = SegmentId(self.draw_below(layout.segment_count()));
        if path.is_empty() {
            return path.push(random_segment);
        }
        let index = self.draw_below(path.len() as u32) as usize;
        match self.draw_below(7) {
            0 => path[index] = SegmentId(self.choose(&[layout.segment_count(), u32::MAX])),
            1 => path[index] = random_segment,
            2 => path[index].0 ^= 1,
            3 => path.truncate(index),
            4 => path.insert(index, path[index]),
            5 => *path = vec![random_segment],
            _ => _ = path.remove(index),
        }
        path.truncate(124);
    }
}
