//! Line speeds. A limit for certain routes or categories of trains applies to all.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Deserialize;
use vumara_layout::LayoutError;

use super::{Converter, POSITION_TOLERANCE_M};
use crate::LimitCause;
use crate::network::{SpeedLimit, Track, add_warning, round_line_speed};

const KMH_PER_METRE_PER_SECOND: f64 = 3.6;

#[derive(Deserialize)]
pub(super) struct SpeedSection {
    /// In metres per second.
    speed_limit: Option<f64>,
    speed_limit_by_tag: Option<BTreeMap<String, f64>>,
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
        unknown_speed_kmh: u16,
    ) -> Result<(), LayoutError> {
        let mut ignored_ranges = Vec::new();
        // These limits do not make a line speed known.
        let mut category_limits = Vec::new();
        for (index, section) in sections.iter().enumerate() {
            let name = format!("speed_sections[{index}]");
            let speed_kmh = convert_speed(section.speed_limit, &name, "speed_limit")?;
            let category_speeds = section.speed_limit_by_tag.iter().flat_map(|it| it.values());
            let category_kmh = convert_speed(
                category_speeds.copied().reduce(f64::min),
                &name,
                "speed_limit_by_tag",
            )?
            .filter(|&category_kmh| speed_kmh.is_none_or(|it| category_kmh < it));
            if speed_kmh.or(category_kmh).is_none() {
                continue;
            }
            for (range_index, range) in section.track_ranges.iter().enumerate() {
                let range_m = range.begin.min(range.end)..range.begin.max(range.end);
                let tracks = &mut self.network.tracks;
                let Some(&track_index) = (self.track_indexes.get(range.track.as_str()))
                    .filter(|&&it| range_m.end >= 0.0 && range_m.start <= tracks[it].length_m)
                else {
                    ignored_ranges.push(format!("{name}.track_ranges[{range_index}]"));
                    continue;
                };
                let create_limit = |speed_kmh| SpeedLimit {
                    range_m: range_m.clone(),
                    speeds_kmh: match range.applicable_directions {
                        Directions::StartToStop => [speed_kmh, None],
                        Directions::StopToStart => [None, speed_kmh],
                        Directions::Both => [speed_kmh; 2],
                    },
                };
                tracks[track_index]
                    .speed_limits
                    .push(create_limit(speed_kmh));
                category_limits.push((track_index, create_limit(category_kmh)));
            }
            if category_kmh.is_some() {
                self.network.report_limit(LimitCause::PartialSpeed, name);
            }
        }
        self.limit_unknown_speeds(unknown_speed_kmh);
        for (track_index, limit) in category_limits {
            self.network.tracks[track_index].speed_limits.push(limit);
        }
        let description = "speed limits outside every track, which were ignored";
        add_warning(&mut self.network.warnings, description, &ignored_ranges);
        Ok(())
    }

    fn limit_unknown_speeds(&mut self, speed_kmh: u16) {
        for index in 0..self.network.tracks.len() {
            for (direction, speeds_kmh) in [[Some(speed_kmh), None], [None, Some(speed_kmh)]]
                .into_iter()
                .enumerate()
            {
                for range_m in list_gaps(&self.network.tracks[index], direction) {
                    let track = &mut self.network.tracks[index];
                    track.speed_limits.push(SpeedLimit {
                        range_m,
                        speeds_kmh,
                    });
                    let name = track.name.clone();
                    self.network.report_limit(LimitCause::UnknownSpeed, name);
                }
            }
        }
    }
}

fn convert_speed(
    speed_m_s: Option<f64>,
    section: &str,
    field: &str,
) -> Result<Option<u16>, LayoutError> {
    let speed_kmh = speed_m_s.map(|speed_m_s| {
        round_line_speed(speed_m_s * KMH_PER_METRE_PER_SECOND).ok_or_else(|| {
            let reason = "must be at least 0.28 m/s, which is 1 km/h";
            LayoutError::new(format!("{section}.{field}"), speed_m_s, reason)
        })
    });
    speed_kmh.transpose()
}

/// The parts of `track` without a limit in `direction`, except for rounding errors.
fn list_gaps(track: &Track, direction: usize) -> Vec<Range<f64>> {
    let limits = (track.speed_limits.iter()).filter(|limit| limit.speeds_kmh[direction].is_some());
    let mut ranges_m = Vec::from_iter(limits.map(|limit| limit.range_m.clone()));
    ranges_m.sort_by(|left, right| left.start.total_cmp(&right.start));
    ranges_m.push(track.length_m..track.length_m);
    let (mut gaps_m, mut covered_m) = (Vec::new(), 0.0);
    for range_m in ranges_m {
        if range_m.start - covered_m > POSITION_TOLERANCE_M {
            gaps_m.push(covered_m..range_m.start);
        }
        covered_m = range_m.end.max(covered_m);
    }
    gaps_m
}
