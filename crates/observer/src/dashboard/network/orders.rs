//! Whether an order has all its parts. Each area knows only its own.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Serialize;
use serde_json::{Value, json};
use vumara_config::{OrderIndex, OrderTag};

use super::joined_layout::JoinedLayout;
use super::joined_train::{AreaState, JoinedTrain};

/// The areas in which an order is needed, and is not proven to be.
#[derive(Default, Serialize)]
struct Gap {
    missing_areas: Vec<usize>,
    /// Those that are not live, or do not list all their restrictions.
    unknown_areas: Vec<usize>,
}

impl Gap {
    fn new(absent_areas: impl IntoIterator<Item = usize>, areas: &[AreaState<'_>]) -> Self {
        let is_complete = |&area: &usize| {
            (areas[area].get_live_railway())
                .is_some_and(|it| it.restrictions.len() >= it.restriction_count as usize)
        };
        let absent_areas = absent_areas.into_iter().filter(|&it| it < areas.len());
        let (missing_areas, unknown_areas) = absent_areas.partition(is_complete);
        Self {
            missing_areas,
            unknown_areas,
        }
    }

    fn to_json(&self) -> Option<Value> {
        (self.missing_areas.len() + self.unknown_areas.len() > 0).then(|| json!(self))
    }
}

/// A restriction as its area lists it.
struct Part<'a> {
    area: usize,
    is_live: bool,
    restriction: &'a Value,
    tag: Option<OrderTag>,
}

impl Part<'_> {
    fn get_id(&self) -> u64 {
        (self.restriction["id"].as_u64()).expect("the report was validated")
    }

    fn get_reason(&self) -> &str {
        self.restriction["reason"].as_str().unwrap_or_default()
    }

    /// Equal for the parts of an order. Those of 0.5.0, and those that dispatchers have imposed by
    /// different commands, share only an identifier and a reason.
    fn create_key(&self) -> String {
        match self.tag.as_ref().filter(|it| !it.areas.is_empty()) {
            Some(tag) => {
                let text = OrderTag::split_reason(self.get_reason()).0;
                format!("{} {text}", tag.get_hash())
            }
            None => format!(
                "{} {} {}",
                self.get_id(),
                self.restriction["kind"],
                self.get_reason()
            ),
        }
    }

    /// Returns the `track` of a closure that is not known to be in force, with joined identifiers.
    fn describe_pending_track(&self, layout: &JoinedLayout) -> Option<Value> {
        let track = &self.restriction["track"];
        let mut track = match track["state"].as_str()? {
            _ if !self.is_live => json!({ "state": "not_live" }),
            "clear" => return None,
            _ => layout.translate_value(self.area, track),
        };
        track["area"] = self.area.into();
        Some(track)
    }
}

/// What the other areas add to each restriction of a live area.
#[derive(Default)]
pub struct Orders {
    /// By area and identifier.
    gaps: HashMap<(usize, u64), Value>,
    /// By area and identifier of a closure that is in force there: the `track` of a part that is not.
    other_tracks: HashMap<(usize, u64), Value>,
    /// By train: the gap of a stop that may not reach it, with that `restriction`.
    train_gaps: BTreeMap<u64, Value>,
}

impl Orders {
    pub fn new(layout: &JoinedLayout, areas: &[AreaState<'_>], trains: &[JoinedTrain]) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let (mut index, mut stopped_trains) = (OrderIndex::default(), BTreeSet::new());
        for (area, state) in areas.iter().enumerate() {
            for restriction in state.railway.iter().flat_map(|it| &it.restrictions) {
                let mut part = Part {
                    area,
                    is_live: state.health.is_live(),
                    restriction,
                    tag: None,
                };
                part.tag = OrderTag::split_reason(part.get_reason()).1;
                if part.is_live {
                    index.add_part(area, part.get_reason());
                    stopped_trains.extend(restriction["train"].as_u64().map(|it| (area, it)));
                }
                groups.entry(part.create_key()).or_default().push(part);
            }
        }
        let stops_all =
            |area: usize| (areas[area].get_live_railway()).is_some_and(|it| it.stop_all.is_some());
        let find_train_gap = |train: u64| {
            let joined = trains.get(train as usize)?;
            let is_stopped = |&area: &usize| {
                stops_all(area)
                    || stopped_trains.contains(&(area, train))
                    || joined.stopping_areas.contains(&area)
            };
            let needed = (0..areas.len())
                .filter(|it| joined.summary.front.is_none() || joined.reachable_areas.contains(it));
            Gap::new(needed.filter(|it| !is_stopped(it)), areas).to_json()
        };
        let mut orders = Self::default();
        for parts in groups.values() {
            let pending_track = parts
                .iter()
                .find_map(|it| it.describe_pending_track(layout));
            for part in parts.iter().filter(|it| it.is_live) {
                let key = (part.area, part.get_id());
                let gap = match (part.restriction["train"].as_u64(), &part.tag) {
                    (Some(train), _) => find_train_gap(train).inspect(|gap| {
                        let id = json!({ "restriction": key.1 });
                        let mut stop = layout.translate_value(part.area, &id);
                        stop["gap"] = gap.clone();
                        orders.train_gaps.entry(train).or_insert(stop);
                    }),
                    _ if part.restriction["kind"] == "stop_all" => {
                        Gap::new((0..areas.len()).filter(|&it| !stops_all(it)), areas).to_json()
                    }
                    // A tag of 0.5.0 proves only that there is another part.
                    (_, Some(tag)) if tag.areas.is_empty() && parts.len() == 1 => {
                        Some(json!(Gap::default()))
                    }
                    _ => Gap::new(index.list_absent_areas(part.get_reason()), areas).to_json(),
                };
                orders.gaps.extend(gap.map(|it| (key, it)));
                if part.restriction["track"]["state"] == "clear" {
                    (orders.other_tracks).extend(pending_track.clone().map(|it| (key, it)));
                }
            }
        }
        orders
    }

    /// Returns the `gap` of `restriction`, which has the identifiers of `area`.
    pub fn find_gap(&self, area: usize, restriction: &Value) -> Option<&Value> {
        self.gaps.get(&(area, restriction["id"].as_u64()?))
    }

    /// Returns the `track` of another area's part, if `restriction` is a closure that is in force only in `area`.
    pub fn find_other_track(&self, area: usize, restriction: &Value) -> Option<&Value> {
        self.other_tracks.get(&(area, restriction["id"].as_u64()?))
    }

    pub fn find_uncovered_stop(&self, train: u32) -> Option<&Value> {
        self.train_gaps.get(&train.into())
    }

    /// Returns the number of restrictions that have a gap.
    pub fn count_gaps(&self) -> usize {
        self.gaps.len()
    }
}
