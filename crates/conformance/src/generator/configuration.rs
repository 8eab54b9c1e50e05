//! Random layouts and parameters.

use std::sync::Arc;

use rand::seq::SliceRandom;
use vumara_authority::{Configuration, DispatcherId, Layout, Parameters};

use super::Generator;

impl Generator {
    pub fn generate_configuration(&mut self) -> Configuration {
        if self.is_orderly {
            let layout = self.generate_crossing_rings();
            let layout = self.generate_details(layout, None);
            return Configuration {
                layout: Arc::new(self.generate_borders(layout)),
                parameters: Parameters::default(),
                train_count: self.choose(&[3, 4, 6]),
                dispatcher_count: 2,
                guest_dispatchers: Vec::new(),
                controls_switches: self.has_switches,
                controllers: Default::default(),
            };
        }
        let block_count = self.choose(if self.is_sparse {
            &[129, 200]
        } else {
            &[1, 3, 6, 12, 12, 24, 24, 40, 63, 64, 65, 129, 200, 600, 4200]
        });
        let layout = self.generate_layout(block_count);
        let layout = self.generate_details(layout, None);
        let dispatcher_count = self.choose(&[1, 2, 3, 3, 4]);
        Configuration {
            layout: Arc::new(self.generate_borders(layout)),
            parameters: self.generate_parameters(),
            train_count: self.choose(if self.is_sparse {
                &[1, 2]
            } else {
                &[1, 2, 3, 3, 5, 5, 9, 70]
            }),
            dispatcher_count,
            guest_dispatchers: (0..dispatcher_count)
                .filter(|_| self.has_borders && self.draw_bool(0.3))
                .map(DispatcherId)
                .collect(),
            controls_switches: self.has_switches && self.draw_bool(0.8),
            controllers: Default::default(),
        }
    }

    pub(super) fn generate_parameters(&mut self) -> Parameters {
        let mut parameters = self.choose(&[
            Parameters::default(),
            // With limits of a few milliseconds, random times often equal a limit.
            Parameters {
                report_interval_ms: 2,
                report_max_age_ms: 12,
                report_max_lead_ms: 1,
                permission_lifetime_ms: 4,
                removal_wait_ms: 13,
                max_batch_step_ms: 2,
                confirmation_window_ms: 20,
                ..Parameters::default()
            },
            Parameters {
                report_max_age_ms: 60_000,
                report_max_lead_ms: 0,
                max_batch_step_ms: 9_000,
                ..Parameters::default()
            },
        ]);
        parameters.max_restrictions_per_dispatcher = self.choose(&[1, 3, 1024, 1024]);
        parameters.max_proposals_per_dispatcher = self.choose(&[1, 3, 16, 256]);
        parameters
            .validate()
            .expect("the generated parameters are in range");
        parameters
    }

    /// Returns a line or ring, with switches and crossings that connect random pairs of blocks.
    fn generate_layout(&mut self, block_count: u32) -> Layout {
        let is_ring = block_count > 2 && self.draw_bool(0.6);
        let mut boundary_count = block_count + u32::from(!is_ring);
        let mut blocks: Vec<_> = (0..block_count)
            .map(|block| vec![(block, (block + 1) % boundary_count)])
            .collect();
        let mut order: Vec<_> = (0..blocks.len()).collect();
        order.shuffle(&mut self.random);
        let junction_probability = if self.is_sparse {
            0.0
        } else {
            self.choose(&[0.0, 0.1, 0.5])
        };
        for pair in order.chunks_exact(2) {
            if !self.draw_bool(junction_probability) {
                continue;
            }
            let connection = boundary_count;
            boundary_count += 1;
            for &block in pair {
                let (left, right) = blocks[block][0];
                let track_end = boundary_count;
                let link = self.choose(&[
                    (left, connection),
                    (connection, right),
                    (connection, track_end),
                ]);
                boundary_count += u32::from(link.1 == track_end);
                blocks[block].push(link);
            }
        }
        let blocks: Vec<_> = blocks.iter().map(Vec::as_slice).collect();
        Layout::from_links(&blocks).expect("each boundary joins at most two blocks")
    }
}
