//! Recognizes the hazards on a track from the tags of its nodes and ways.

use super::reader::Tags;
use crate::LimitCause;

pub(super) fn list_hazards(tags: &Tags) -> Vec<LimitCause> {
    let get_tag = |key: &str| tags.get(key.as_bytes()).copied();
    let is_set = |key: &str| get_tag(key).is_some_and(|value| value != b"no");
    let classify_crossing = || match get_tag("crossing:barrier") {
        _ if is_set("crossing:barrier") => LimitCause::CrossingWithBarriers,
        _ if is_set("crossing:light") => LimitCause::CrossingWithLights,
        Some(_) => LimitCause::CrossingWithoutProtection,
        None => LimitCause::CrossingWithUnknownProtection,
    };
    let kinds = (get_tag("railway").unwrap_or_default()).split(|&byte| byte == b';');
    let causes = kinds.filter_map(|kind| match kind.trim_ascii() {
        b"derail" => Some(LimitCause::Derailer),
        b"level_crossing" | b"crossing" | b"tram_level_crossing" | b"tram_crossing" => {
            Some(classify_crossing())
        }
        b"turntable" | b"traverser" | b"hump_yard" | b"rail_brake" | b"track_scale" | b"wash" => {
            Some(LimitCause::YardEquipment)
        }
        _ => None,
    });
    let is_movable = get_tag("bridge") == Some(b"movable") || is_set("bridge:movable");
    let is_unused = ["disused", "abandoned", "construction"]
        .into_iter()
        .any(is_set);
    let other_causes = [
        is_movable.then_some(LimitCause::MovableBridge),
        is_set("barrier").then_some(LimitCause::Gate),
        is_unused.then_some(LimitCause::UnusedTrack),
    ];
    causes.chain(other_causes.into_iter().flatten()).collect()
}
