//! Orderly traffic over shared crossings, in which trains queue, overtake and wait for each other.

use vumara_authority::{Layout, Request, SegmentId, TrainId};

use super::Generator;
use crate::model::Model;

impl Generator {
    /// Returns 2 to 4 rings, each of which passes over some of the same 3 crossings.
    pub(super) fn generate_crossing_rings(&mut self) -> Layout {
        let (mut blocks, mut boundary_count) = (vec![Vec::new(); 3], 0);
        for ring_index in 0..self.choose(&[2, 3, 4]) {
            let mut ring =
                Vec::from_iter((0..3).filter(|_| ring_index == 0 || self.draw_bool(0.5)));
            for _ in 0..self.choose(&[3, 4]) {
                let index = if self.draw_bool(0.1) {
                    ring.len() / 2
                } else {
                    ring.len()
                };
                ring.insert(index, blocks.len());
                blocks.push(Vec::new());
            }
            // With borders, a ring is open, and its trains return at any border.
            let length = ring.len() as u32 + u32::from(self.has_borders);
            for (offset, block) in (0..).zip(ring) {
                blocks[block].push((
                    boundary_count + offset,
                    boundary_count + (offset + 1) % length,
                ));
            }
            boundary_count += length;
        }
        let blocks = Vec::from_iter(blocks.iter().map(Vec::as_slice));
        Layout::from_links(&blocks).expect("the rings share no boundary")
    }

    /// Returns a valid request of a registered `train`, which seldom marks a crossing.
    pub(super) fn generate_orderly_move(&mut self, model: &Model, train: TrainId) -> Request {
        let layout = &model.configuration.layout;
        let mut path = model.get_train(train).path.clone();
        // Train 0 stays on a crossing for long enough that claims expire.
        let release_probability = if train.0 == 0 {
            0.01
        } else {
            self.release_probability
        };
        if path.len() > 1 && self.draw_bool(release_probability) {
            path.remove(0);
        }
        let awaited_count = model.find_ticket(train).map(|ticket| ticket.entries.len());
        let length = awaited_count.map_or(self.choose(&[1, 3, 5, 5]), |count| path.len() + count);
        self.extend_path(layout, &mut path, length);
        let is_plain = |&segment: &SegmentId| layout.segment_block(segment).0 >= 3;
        let marks = (path.iter().rev()).fold(0, |marks, it| {
            marks << 1 | u64::from(is_plain(it) || self.draw_bool(0.03))
        });
        Request::Move { path, marks }
    }
}
