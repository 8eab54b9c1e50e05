//! Limits the speed over level crossings, and over switches that can be open.

use serde::Deserialize;
use vumara_layout::LayoutError;

use super::{Converter, TrackLocation};
use crate::LimitCause;
use crate::network::SpeedLimit;

#[derive(Deserialize)]
pub(super) struct LevelCrossing {
    id: String,
    parts: Vec<TrackLocation>,
}

impl Converter<'_> {
    pub(super) fn limit_hazards(
        &mut self,
        crossings: &[LevelCrossing],
        speed_kmh: u16,
    ) -> Result<(), LayoutError> {
        for (index, crossing) in crossings.iter().enumerate() {
            for (part_index, part) in crossing.parts.iter().enumerate() {
                let field = format!("level_crossings[{index}].parts[{part_index}]");
                let (track, position_m) = self.find_position(&part.track, part.position, &field)?;
                track
                    .speed_limits
                    .push(SpeedLimit::new_point(position_m, speed_kmh));
            }
            let cause = LimitCause::CrossingWithUnknownProtection;
            self.network.report_limit(cause, crossing.id.clone());
        }
        for index in 0..self.network.switches.len() {
            let switch = &mut self.network.switches[index];
            if switch.positions.iter().any(|it| it.connections.is_empty()) {
                (switch.positions.iter_mut()).for_each(|it| it.speed_kmh = Some(speed_kmh));
                let name = switch.name.clone();
                self.network
                    .report_limit(LimitCause::OpenSwitchPosition, name);
            }
        }
        Ok(())
    }
}
