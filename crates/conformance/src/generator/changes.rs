//! Changes, which mostly retire closed blocks.

use std::sync::Arc;

use vumara_authority::{BlockId, Configuration, DispatcherId, Layout, Succession};

use super::Generator;
use crate::model::Model;

impl Generator {
    pub fn generate_change(&mut self, model: &Model) -> (Configuration, Vec<Succession>) {
        let mut next = model.configuration.clone();
        if self.draw_bool(0.3) {
            next.parameters = self.generate_parameters();
        }
        next.train_count += self.choose(&[0, 0, 0, 1]);
        if self.draw_bool(0.25) {
            let is_guest = self.has_borders && self.draw_bool(0.5);
            (next.guest_dispatchers)
                .extend(is_guest.then_some(DispatcherId(next.dispatcher_count)));
            next.dispatcher_count += 1;
        }
        let layout = &model.configuration.layout;
        let added_count = self.choose(&[0, 1, 3, 3, 70]);
        let mut blocks = Vec::from_iter(
            layout
                .blocks()
                .map(|it| Vec::from_iter(layout.block_links(it))),
        );
        blocks.extend(
            (layout.boundary_count()..)
                .take(added_count)
                .map(|it| vec![(it, it + 1)]),
        );
        let blocks = Vec::from_iter(blocks.iter().map(Vec::as_slice));
        let next_layout = Layout::from_links(&blocks).expect("the added line is separate");
        let next_layout = self.generate_details(next_layout, Some(layout));
        next.controls_switches |= self.has_switches && self.draw_bool(0.5);
        next.layout = Arc::new(self.generate_borders(next_layout));
        let added_blocks = (layout.block_count()..next.layout.block_count()).map(BlockId);
        let max_count = self.choose(&[0, 1, 1, 2, 4]);
        let mut successions = Vec::new();
        for retired in layout.blocks() {
            let probability = match model
                .state
                .successions
                .iter()
                .find(|it| it.retired == retired)
            {
                Some(stored) if stored.is_complete => 0.0,
                Some(_) => 0.3,
                None if model.find_closure(retired, None).is_some() => 0.5,
                None => 0.1 / f64::from(layout.block_count()),
            };
            if successions.len() < max_count && self.draw_bool(probability) {
                let successors =
                    Vec::from_iter(added_blocks.clone().filter(|_| self.draw_bool(0.5)));
                let is_complete = !successors.is_empty() && self.draw_bool(0.5);
                successions.push(Succession {
                    retired,
                    successors,
                    is_complete,
                });
            }
        }
        (next, successions)
    }
}
