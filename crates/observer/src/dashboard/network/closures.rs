//! A console gives the parts of a closure in several areas one identifier and reason. It is in force
//! only if all parts are.

use std::collections::HashMap;

use serde_json::{Value, json};

use super::joined_layout::JoinedLayout;
use super::joined_train::AreaState;

/// The parts that are not known to be in force.
#[derive(Default)]
pub struct PendingClosures {
    /// By identifier: each part's area and reason, and its `track` with joined identifiers.
    parts: HashMap<u64, Vec<(usize, Value, Value)>>,
    /// An area that has never reported, and so may have a part of any closure.
    unreported_area: Option<usize>,
}

fn describe_unknown_track(area: usize) -> Value {
    json!({ "state": "not_live", "area": area })
}

impl PendingClosures {
    pub fn new(layout: &JoinedLayout, areas: &[AreaState<'_>]) -> Self {
        let mut pending = Self {
            unreported_area: areas.iter().position(|it| it.railway.is_none()),
            ..Self::default()
        };
        for (area, state) in areas.iter().enumerate() {
            let restrictions = state.railway.iter().flat_map(|it| &it.restrictions);
            for closure in restrictions.filter(|it| it["track"].is_object()) {
                let track = match state.health.is_live() {
                    true if closure["track"]["state"] == "clear" => continue,
                    true => {
                        let mut track = layout.translate_value(area, &closure["track"]);
                        track["area"] = area.into();
                        track
                    }
                    false => describe_unknown_track(area),
                };
                let id = closure["id"].as_u64().expect("the report was validated");
                let part = (area, closure["reason"].clone(), track);
                pending.parts.entry(id).or_default().push(part);
            }
        }
        pending
    }

    /// Returns the `track` of another area's part, if `restriction` of `area` is a closure that is in
    /// force only there. `restriction` has that area's identifiers.
    pub fn find_other_part(&self, area: usize, restriction: &Value) -> Option<Value> {
        if restriction["track"]["state"] != "clear" {
            return None;
        }
        let mut parts = self
            .parts
            .get(&restriction["id"].as_u64()?)
            .into_iter()
            .flatten();
        (parts.find(|(other, reason, _)| *other != area && *reason == restriction["reason"]))
            .map(|(_, _, track)| track.clone())
            .or_else(|| self.unreported_area.map(describe_unknown_track))
    }
}
