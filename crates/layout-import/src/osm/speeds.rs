//! Line speeds from the tags of ways and switches.

use super::reader::Tags;
use crate::network::{SpeedPair, round_line_speed};

const KMH_PER_MPH: f64 = 1.609_344;

/// The speeds along a way and against it.
pub(super) fn parse_way_speeds(tags: &Tags) -> SpeedPair {
    ["maxspeed:forward", "maxspeed:backward"]
        .map(|key| parse_speed(tags, key).or_else(|| parse_speed(tags, "maxspeed")))
}

/// The speeds over the left and the right branch of a turnout, if its tags say which one diverges.
pub(super) fn parse_branch_speeds(tags: &Tags) -> SpeedPair {
    let [diverging, straight] = ["railway:maxspeed:diverging", "railway:maxspeed:straight"]
        .map(|key| parse_speed(tags, key));
    match tags.get(&b"railway:turnout_side"[..]).copied() {
        Some(b"left") => [diverging, straight],
        Some(b"right") => [straight, diverging],
        _ => [None; 2],
    }
}

/// Returns the lowest number of a list such as `80;50 mph`. Values such as `signals` have none.
fn parse_speed(tags: &Tags, key: &str) -> Option<u16> {
    let text = std::str::from_utf8(tags.get(key.as_bytes())?).ok()?;
    let speeds_kmh = text.split(';').map(str::trim).filter_map(|value| {
        let (number, scale) = match value.strip_suffix("mph") {
            Some(number) => (number, KMH_PER_MPH),
            None => (value.trim_end_matches("km/h"), 1.0),
        };
        round_line_speed(number.trim().parse::<f64>().ok()? * scale)
    });
    speeds_kmh.min()
}
