//! Line speeds from the tags of ways and switches. Wherever the map is unclear, the lowest applies.

use super::reader::Tags;
use crate::network::{SpeedPair, round_line_speed};

const KMH_PER_MPH: f64 = 1.609_344;
pub(super) const WAY_KEYS: [&str; 3] = ["maxspeed:forward", "maxspeed:backward", "maxspeed"];
pub(super) const SWITCH_KEYS: [&str; 2] =
    ["railway:maxspeed:diverging", "railway:maxspeed:straight"];
/// The values that state that no fixed speed applies.
const UNLIMITED_VALUES: [&str; 2] = ["none", "signals"];

/// The speeds along a way and against it.
pub(super) fn parse_way_speeds(tags: &Tags) -> SpeedPair {
    let [forward, backward, both] = WAY_KEYS.map(|key| parse_speed(tags, key));
    [forward.or(both), backward.or(both)]
}

/// The speeds over the left and the right branch of a turnout. A diverging branch is no faster than
/// the straight one. Unless the tags say which one diverges, both may.
pub(super) fn parse_branch_speeds(tags: &Tags) -> SpeedPair {
    let [diverging, straight] = SWITCH_KEYS.map(|key| parse_speed(tags, key));
    let lowest = diverging.into_iter().chain(straight).min();
    match tags.get(&b"railway:turnout_side"[..]).copied() {
        Some(b"left") => [lowest, straight],
        Some(b"right") => [straight, lowest],
        _ => [lowest; 2],
    }
}

/// The lowest speed in the `maxspeed` tags other than `known_keys`, such as `maxspeed:freight=80` or
/// `maxspeed:conditional=60 @ (22:00-06:00)`. Values that are no speed are notes or sources.
pub(super) fn parse_partial_speed(tags: &Tags, known_keys: &[&str]) -> Option<u16> {
    let tags = tags.iter().filter(|(key, _)| {
        let name = key.strip_prefix(b"railway:").unwrap_or(key);
        (name == b"maxspeed" || name.starts_with(b"maxspeed:"))
            && !known_keys.iter().any(|known| known.as_bytes() == **key)
    });
    let speeds_kmh = tags.filter_map(|(_, text)| {
        let text = String::from_utf8_lossy(text);
        let values = text.split(';').filter_map(|it| it.split('@').next());
        values
            .filter(|it| is_speed(it))
            .filter_map(parse_text)
            .min()
    });
    speeds_kmh.min()
}

fn is_speed(value: &str) -> bool {
    let number = value
        .trim()
        .trim_end_matches("mph")
        .trim_end_matches("km/h");
    number.trim().parse().is_ok_and(|it: f64| it >= 1.0)
}

/// Whether a tag of a speed has a value that is neither a list of speeds nor a known word.
pub(super) fn has_unclear_speed(tags: &Tags) -> bool {
    let texts = (WAY_KEYS.iter().chain(&SWITCH_KEYS)).filter_map(|key| tags.get(key.as_bytes()));
    texts.map(|text| String::from_utf8_lossy(text)).any(|text| {
        (text.split(';').map(str::trim))
            .any(|value| !UNLIMITED_VALUES.contains(&value) && !is_speed(value))
    })
}

fn parse_speed(tags: &Tags, key: &str) -> Option<u16> {
    parse_text(&String::from_utf8_lossy(tags.get(key.as_bytes())?))
}

/// Returns the lowest number in a value such as `80;50 mph` or `15 mph/40 mph`, and at least 1 km/h.
fn parse_text(text: &str) -> Option<u16> {
    let is_numeric = |character: char| character.is_ascii_digit() || character == '.';
    let (mut remainder, mut speeds_kmh) = (text, Vec::new());
    while let Some(start) = remainder.find(|character: char| character.is_ascii_digit()) {
        let number = &remainder[start..];
        remainder = number.trim_start_matches(is_numeric);
        let scale = match remainder.trim_start().starts_with("mph") {
            true => KMH_PER_MPH,
            false => 1.0,
        };
        let number: f64 = number[..number.len() - remainder.len()]
            .parse()
            .unwrap_or(0.0);
        speeds_kmh.push(round_line_speed(number * scale).unwrap_or(1));
    }
    speeds_kmh.into_iter().min()
}
