//! Line speeds. A limit for certain routes applies to all, and limits by train category are ignored.

use serde::Deserialize;
use vumara_layout::LayoutError;

use super::Converter;
use crate::network::{SpeedLimit, add_warning, round_line_speed};

const KMH_PER_METRE_PER_SECOND: f64 = 3.6;

#[derive(Deserialize)]
pub(super) struct SpeedSection {
    /// In metres per second.
    speed_limit: Option<f64>,
    track_ranges: Vec<TrackRange>,
}

#[derive(Deserialize)]
struct TrackRange {
    track: String,
    begin: f64,
    end: f64,
    applicable_directions: Directions,
}

#[derive(Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum Directions {
    StartToStop,
    StopToStart,
    Both,
}

impl Converter<'_> {
    pub(super) fn add_speed_limits(
        &mut self,
        sections: &[SpeedSection],
    ) -> Result<(), LayoutError> {
        let mut ignored_ranges = Vec::new();
        for (index, section) in sections.iter().enumerate() {
            let Some(speed_limit) = section.speed_limit else {
                continue;
            };
            let speed_kmh = round_line_speed(speed_limit * KMH_PER_METRE_PER_SECOND);
            if speed_kmh.is_none() {
                let field = format!("speed_sections[{index}].speed_limit");
                return Err(LayoutError::new(
                    field,
                    speed_limit,
                    "must be at least 0.28 m/s, which is 1 km/h",
                ));
            }
            for (range_index, range) in section.track_ranges.iter().enumerate() {
                let range_m = range.begin.min(range.end)..range.begin.max(range.end);
                let track = (self.track_indexes.get(range.track.as_str()))
                    .map(|&track_index| &mut self.network.tracks[track_index])
                    .filter(|track| range_m.end >= 0.0 && range_m.start <= track.length_m);
                let speeds_kmh = match range.applicable_directions {
                    Directions::StartToStop => [speed_kmh, None],
                    Directions::StopToStart => [None, speed_kmh],
                    Directions::Both => [speed_kmh; 2],
                };
                match track {
                    Some(track) => track.speed_limits.push(SpeedLimit {
                        range_m,
                        speeds_kmh,
                    }),
                    None => ignored_ranges.push(format!(
                        "speed_sections[{index}].track_ranges[{range_index}]"
                    )),
                }
            }
        }
        let description = "speed limits outside every track, which were ignored";
        add_warning(&mut self.network.warnings, description, &ignored_ranges);
        Ok(())
    }
}
