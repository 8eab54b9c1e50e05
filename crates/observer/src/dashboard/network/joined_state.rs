//! The newest reports of all areas as one railway. It omits every state of an area that is not live.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::StatusCode;
use hyper::body::Bytes;
use serde_json::{Value, json};
use vumara_authority::{BlockId, TrainId};

use super::health::AreaHealth;
use super::joined_layout::{JoinedLayout, RESTRICTIONS_PER_AREA};
use super::joined_train::{JoinedTrain, TrainJoiner};
use super::poller::AreaView;
use crate::dashboard::http::{BINARY, Content, Refusal, Site, TEXT, encode_json, parse_index};
use crate::dashboard::interface::{AreaRailway, DEAD, hash_names};
use crate::dashboard::trains::TrainGraph;
use crate::dashboard::{MAX_LIST_LENGTH, MAX_LISTED_RESTRICTION_COUNT, STALE_AGE_MS};

/// In descending order of urgency. A kind of a later release comes first.
const ALARM_KINDS: [&str; 11] = [
    "occupancy_ahead",
    "unexpected_occupancy",
    "switch_trailed",
    "switch_wrongly_set",
    "switch_undetected",
    "switch_overdue",
    "recent_occupancy_ahead",
    "disturbed",
    "controller_silent",
    "silent",
    "switch_clamped",
];

pub struct JoinedState {
    pub layout: Arc<JoinedLayout>,
    allowed_hosts: Arc<[String]>,
    joined_at: Instant,
    views: Vec<AreaView>,
    healths: Vec<AreaHealth>,
    /// The newest batch time of a live area.
    time_ms: u64,
    train_names: BTreeMap<u32, String>,
    trains: Vec<JoinedTrain>,
    graph: TrainGraph,
    map: Bytes,
}

impl JoinedState {
    pub fn new(
        layout: Arc<JoinedLayout>,
        views: Vec<AreaView>,
        allowed_hosts: Arc<[String]>,
    ) -> Self {
        let joined_at = Instant::now();
        let healths = Vec::from_iter(views.iter().map(AreaHealth::evaluate));
        let is_live = Vec::from_iter(healths.iter().map(AreaHealth::is_live));
        let railways = views.iter().filter_map(|view| view.railway.as_deref());
        let train_count = railways.clone().map(|it| it.train_count).max().unwrap_or(0) as usize;
        let train_names = railways
            .flat_map(|it| it.train_names.iter().cloned())
            .collect();
        let (mut parts, mut dead_areas) = (vec![Vec::new(); train_count], vec![None; train_count]);
        let (mut block_flags, mut time_ms) = (Vec::new(), 0);
        for (area, view) in views.iter().enumerate() {
            match view.railway.as_deref() {
                Some(railway) if is_live[area] => {
                    block_flags.extend(railway.block_flags.iter().map(|flags| flags & !DEAD));
                    time_ms = time_ms.max(railway.time_ms);
                    for part in &railway.trains {
                        parts[part.summary.train as usize].push((area, part));
                    }
                }
                railway => {
                    block_flags.resize(block_flags.len() + view.layout.block_names.len(), DEAD);
                    let last_parts = railway.iter().flat_map(|railway| &railway.trains);
                    for part in last_parts.filter(|part| !part.path.is_empty()) {
                        dead_areas[part.summary.train as usize] = Some(area);
                    }
                }
            }
        }
        let joiner = TrainJoiner {
            layout: &layout,
            block_flags: &block_flags,
            is_live: &is_live,
        };
        let trains =
            (parts.iter().zip(dead_areas)).map(|(parts, area)| joiner.join_train(parts, area));
        let trains = Vec::from_iter(trains);
        let graph = TrainGraph::new(trains.iter().map(|train| train.node).collect(), time_ms);
        let map = [graph.encode_positions(), block_flags].concat().into();
        Self {
            layout,
            allowed_hosts,
            joined_at,
            views,
            healths,
            time_ms,
            train_names,
            trains,
            graph,
            map,
        }
    }

    pub fn get_age(&self) -> Duration {
        self.joined_at.elapsed()
    }

    fn iter_live_areas(&self) -> impl Iterator<Item = (usize, &AreaRailway)> {
        (self.views.iter().enumerate())
            .filter(|&(area, _)| self.healths[area].is_live())
            .filter_map(|(area, view)| Some((area, view.railway.as_deref()?)))
    }

    /// Returns the first `max_count` entries of the live areas' lists. Within a rank the areas take
    /// turns, so that one with many entries hides no other.
    fn merge_lists<R: Ord>(
        &self,
        get_list: fn(&AreaRailway) -> &[Value],
        compute_rank: impl Fn(&Value) -> R,
        max_count: usize,
    ) -> Value {
        let mut entries = Vec::new();
        for (area, railway) in self.iter_live_areas() {
            let list = get_list(railway).iter().enumerate();
            entries.extend(list.map(|(index, entry)| ((compute_rank(entry), index), area, entry)));
        }
        entries.sort_by(|left, right| left.0.cmp(&right.0));
        (entries.iter().take(max_count))
            .map(|(_, area, entry)| self.layout.translate_value(*area, entry))
            .collect()
    }

    /// The links of an area that is not live, or has no flags, get 0.
    fn join_link_flags(&self) -> Vec<u8> {
        let mut flags = Vec::new();
        for (view, health) in self.views.iter().zip(&self.healths) {
            let link_count = flags.len() + view.layout.link_blocks.len();
            let railway = view.railway.iter().filter(|_| health.is_live());
            flags.extend(railway.flat_map(|it| &it.link_flags));
            flags.resize(link_count, 0);
        }
        flags
    }

    fn summarize_train(&self, TrainId(train): TrainId) -> Value {
        let mut summary = json!(self.trains[train as usize].summary);
        (summary["train"], summary["name"]) = (json!(train), json!(self.train_names.get(&train)));
        summary
    }

    fn describe_state(&self) -> Value {
        let add_counts = |get_count: fn(&AreaRailway) -> u32| -> Value {
            json!(
                self.iter_live_areas()
                    .map(|it| u64::from(get_count(it.1)))
                    .sum::<u64>()
            )
        };
        let rank_alarm = |alarm: &Value| ALARM_KINDS.iter().position(|it| alarm["kind"] == *it);
        let rank_restriction = |restriction: &Value| match restriction["track"]["state"].as_str() {
            None | Some("clear") => 2,
            Some("held") => 1,
            Some(_) => 0,
        };
        let mut railway = self
            .graph
            .build_overview(|train| self.summarize_train(train));
        railway["time_ms"] = json!(self.time_ms);
        railway["train_names_hash"] = json!(hash_names(&self.train_names));
        railway["has_link_flags"] =
            json!(self.iter_live_areas().any(|it| !it.1.link_flags.is_empty()));
        railway["fenced_count"] = add_counts(|it| it.fenced_count);
        railway["alarm_count"] = add_counts(|it| it.alarm_count);
        railway["alarms"] = self.merge_lists(|it| &it.alarms, rank_alarm, MAX_LIST_LENGTH);
        railway["restriction_count"] = add_counts(|it| it.restriction_count);
        railway["unprotected_closure_count"] = add_counts(|it| it.unprotected_closure_count);
        railway["held_closure_count"] = add_counts(|it| it.held_closure_count);
        railway["restrictions"] = self.merge_lists(
            |it| &it.restrictions,
            rank_restriction,
            MAX_LISTED_RESTRICTION_COUNT,
        );
        let areas = (self.healths.iter().zip(&self.views)).map(|(it, view)| it.describe_area(view));
        json!({
            "age_ms": self.get_age().as_millis() as u64,
            "stale_age_ms": STALE_AGE_MS,
            "areas": Vec::from_iter(areas),
            "railway": railway,
        })
    }

    fn describe_train(&self, train: TrainId) -> Option<Value> {
        let (chain, is_cycle) = self.graph.list_chain(train)?;
        let JoinedTrain { summary, path, .. } = &self.trains[train.0 as usize];
        let authority_ahead_m: u64 = (path.iter().take(summary.permitted_count))
            .skip_while(|&&segment| Some(segment) != summary.front)
            .skip(1)
            .map(|&segment| u64::from(self.layout.get_length_m(segment)))
            .sum();
        let mut description = json!({
            "chain": Vec::from_iter(chain.into_iter().map(|train| self.summarize_train(train))),
            "is_cycle": is_cycle,
            "path": path,
            "authority_ahead_m": authority_ahead_m,
        });
        let mut parts = Vec::from_iter(self.iter_live_areas().filter_map(|(area, railway)| {
            Some((
                area,
                railway
                    .trains
                    .iter()
                    .find(|it| it.summary.train == train.0)?,
            ))
        }));
        let find_index = |area| {
            path.iter()
                .position(|&it| self.layout.find_area(it) == area)
        };
        parts.sort_by_key(|&(area, _)| find_index(area).unwrap_or(usize::MAX));
        for (area, part) in parts {
            let details = self.layout.translate_value(area, &json!(part.details));
            for (key, value) in details.as_object().into_iter().flatten() {
                match (&mut description[key], value) {
                    (Value::Array(items), Value::Array(added)) => items.extend_from_slice(added),
                    (entry, _) => *entry = value.clone(),
                }
            }
        }
        Some(description)
    }

    /// Asks the observer of `area`, unless that is not live.
    fn fetch_item(&self, area: usize, path: &str) -> Option<Value> {
        let source = &self.views.get(area)?.source;
        match self.healths[area]
            .is_live()
            .then(|| source.fetch_item(path))
        {
            Some(Ok(item)) => Some(self.layout.translate_value(area, &item?)),
            _ => Some(json!({ "unavailable_area": area })),
        }
    }
}

impl Site for JoinedState {
    fn get_allowed_hosts(&self) -> &[String] {
        &self.allowed_hosts
    }

    fn get_layout_tag(&self) -> &str {
        &self.layout.tag
    }

    fn find_content(&self, path: &str) -> Result<Option<Content>, Refusal> {
        let item = match path {
            "/api/state" => Some(self.describe_state()),
            "/api/map" => return Ok(Some((BINARY, self.map.clone()))),
            "/api/link-flags" => return Ok(Some((BINARY, self.join_link_flags().into()))),
            "/api/train-names" => Some(json!(Vec::from_iter(&self.train_names))),
            "/readyz" if self.iter_live_areas().next().is_some() => {
                return Ok(Some((TEXT, "ok\n".into())));
            }
            "/readyz" => return Err((StatusCode::SERVICE_UNAVAILABLE, "no area is live".into())),
            _ if let Some(index) = parse_index(path, "/api/trains/") => {
                self.describe_train(TrainId(index))
            }
            _ if let Some(index) = parse_index(path, "/api/blocks/") => {
                let (area, index) = self.layout.locate_block(BlockId(index));
                self.fetch_item(area, &format!("blocks/{index}"))
            }
            _ if let Some(id) = parse_index::<u64>(path, "/api/restrictions/") => {
                let (area, id) = (id / RESTRICTIONS_PER_AREA, id % RESTRICTIONS_PER_AREA);
                self.fetch_item(area as usize, &format!("restrictions/{id}"))
            }
            _ => return Ok(self.layout.responses.find_content(path)),
        };
        Ok(item.as_ref().map(encode_json))
    }
}
