//! Passages on blocks that the train is likely to ask for.

use vumara_authority::{BlockId, Command, Restriction, RestrictionId, TrainId, TrainStatus};

use super::Generator;
use crate::model::Model;

impl Generator {
    pub(super) fn generate_passage(&mut self, model: &Model, train: TrainId) -> Command {
        let get_path = |train: TrainId| {
            let record = model.state.trains.get(train.0 as usize);
            record.map(|record| record.path.clone()).unwrap_or_default()
        };
        // A handover by removal needs a rare sequence, so a train under removal is the likeliest giver.
        let removing_index = (model.state.trains.iter()).position(|record| {
            matches!(record.status, TrainStatus::Removing { .. }) && !record.path.is_empty()
        });
        let giver = match removing_index {
            Some(index) if self.draw_bool(0.7) => Some(TrainId(index as u32)),
            _ => (self.draw_bool(0.5))
                .then(|| TrainId(self.draw_id(model.configuration.train_count))),
        };
        let mut path = get_path(giver.unwrap_or(train));
        if self.draw_bool(if giver.is_some() { 0.05 } else { 0.9 }) {
            let length = path.len() + self.choose(&[1, 3, 8, 64]);
            self.extend_path(&model.configuration.layout, &mut path, length);
        }
        let mut blocks: Vec<BlockId> = path
            .iter()
            .map(|&segment| model.get_block(segment))
            .collect();
        blocks.retain(|_| self.draw_bool(0.9));
        blocks.sort_unstable();
        blocks.dedup();
        if blocks.is_empty() || self.draw_bool(0.05) {
            blocks = self.generate_block_list(model);
        }
        let closures: Vec<_> = (model.state.restrictions.iter())
            .filter(|record| matches!(record.restriction, Restriction::Closure { .. }))
            .map(|record| record.id)
            .collect();
        let closure = match self.draw_below(12) {
            0 => Some(RestrictionId(self.draw_id(self.restriction_id_count))),
            1 | 2 if !closures.is_empty() => Some(self.choose(&closures)),
            3..=9 => (blocks.iter()).find_map(|&block| model.find_closure(block, None)),
            _ => None,
        };
        let speed_kmh = self.choose(&[0, 1, 15, 15, 15, 25, 25, 25, 39, 40, 40, 40, 41, 256]);
        Command::PermitPassage {
            train,
            blocks,
            speed_kmh,
            closure,
            giver,
        }
    }
}
