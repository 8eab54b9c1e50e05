//! Validates the state of switches.

use super::{SnapshotError, Validation};
use crate::{Configuration, Snapshot, SwitchDetection, SwitchPosition, SwitchRecord};

impl Snapshot {
    pub(super) fn validate_switches(&self, configuration: &Configuration) -> Validation {
        require!(
            (self.switches).is_sorted_by(|left, right| left.block < right.block),
            "switch records are not in strictly ascending order"
        );
        for record in &self.switches {
            let switches = configuration.layout.block_switches(record.block);
            require!(
                !switches.is_empty()
                    && !self.is_retired(record.block)
                    && *record != SwitchRecord::new(record.block),
                "{record:?} is empty, or its block has no switch"
            );
            let has_position = |switch_index: usize, position_index: u16| {
                (switches.get(switch_index))
                    .is_some_and(|it| usize::from(position_index) < it.positions.len())
            };
            if let Some(observation) = &record.observation {
                let max_age_ms = configuration.parameters.report_max_age_ms;
                let mut detections = observation.detections.iter().enumerate();
                require!(
                    self.is_recent(observation.date_ms, max_age_ms)
                        && detections.len() == switches.len()
                        && detections.all(|(index, detection)| match *detection {
                            SwitchDetection::Position(position) => has_position(index, position),
                            _ => true,
                        }),
                    "{record:?} has an expired or invalid observation"
                );
            }
            let is_position_list = |positions: &[SwitchPosition]| {
                configuration.controls_switches
                    && positions.is_sorted_by(|left, right| left.switch_index < right.switch_index)
                    && (positions.iter())
                        .all(|it| has_position(it.switch_index.into(), it.position_index))
            };
            let is_clamped = |position: &SwitchPosition| {
                (record.clamps)
                    .binary_search_by_key(&position.switch_index, |it| it.switch_index)
                    .is_ok()
            };
            require!(
                (record.clamps.is_empty() || is_position_list(&record.clamps))
                    && record.command.as_ref().is_none_or(|command| {
                        command.serial < self.next_serial
                            && is_position_list(&command.positions)
                            && !command.positions.iter().any(is_clamped)
                    }),
                "{record:?} has an invalid clamp or command"
            );
        }
        Ok(())
    }
}
