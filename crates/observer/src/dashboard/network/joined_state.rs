//! The newest reports of all areas as one railway. Of an area that is not live it has only
//! the last known alarms and restrictions, in lists of their own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::StatusCode;
use hyper::body::Bytes;
use serde_json::{Value, json};
use vumara_authority::{BlockId, TrainId};

use super::health::AreaHealth;
use super::joined_layout::{JoinedLayout, RESTRICTIONS_PER_AREA};
use super::joined_train::{AreaState, JoinedTrain, TrainJoiner};
use super::occupancies::BorderOccupancies;
use super::orders::Orders;
use super::poller::AreaView;
use crate::dashboard::http::{BINARY, Content, Refusal, Site, TEXT, encode_json, parse_index};
use crate::dashboard::interface::{AreaRailway, DEAD, hash_names, mark_permitted_links};
use crate::dashboard::trains::{TrainGraph, TrainState, compute_length_ahead_m};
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
    occupancies: BorderOccupancies,
    /// The kinds of their alarms that no area lists.
    border_alarms: BTreeMap<BlockId, &'static str>,
    orders: Orders,
}

/// No area's name of a train is known to be the newest, so it has all of them.
fn join_train_names<'a>(railways: impl Iterator<Item = &'a AreaRailway>) -> BTreeMap<u32, String> {
    let mut names = BTreeMap::<_, Vec<&str>>::new();
    for (train, name) in railways.flat_map(|it| &it.train_names) {
        let names = names.entry(*train).or_default();
        if !names.contains(&name.as_str()) {
            names.push(name);
        }
    }
    (names
        .into_iter()
        .map(|(train, names)| (train, names.join(" / "))))
    .collect()
}

impl JoinedState {
    pub fn new(
        layout: Arc<JoinedLayout>,
        views: Vec<AreaView>,
        allowed_hosts: Arc<[String]>,
        previous: Option<&Self>,
    ) -> Self {
        let joined_at = Instant::now();
        let healths = Vec::from_iter(views.iter().map(AreaHealth::evaluate));
        let areas = Vec::from_iter(healths.iter().zip(&views).map(|(health, view)| AreaState {
            health,
            railway: view.railway.as_deref(),
        }));
        let railways = areas.iter().filter_map(|area| area.railway);
        let train_count = railways.clone().map(|it| it.train_count).max().unwrap_or(0) as usize;
        let train_names = join_train_names(railways);
        let (mut parts, mut last_areas) =
            (vec![Vec::new(); train_count], vec![Vec::new(); train_count]);
        let (mut block_flags, mut failed_areas, mut time_ms) = (Vec::new(), Vec::new(), 0);
        for (area, view) in views.iter().enumerate() {
            if let Some(railway) = areas[area].get_live_railway() {
                block_flags.extend(railway.block_flags.iter().map(|flags| flags & !DEAD));
                time_ms = time_ms.max(railway.time_ms);
                for part in &railway.trains {
                    parts[part.summary.train as usize].push((area, part));
                }
            } else {
                failed_areas.push(area);
                block_flags.resize(block_flags.len() + view.layout.block_names.len(), DEAD);
                let last_parts = view.railway.iter().flat_map(|railway| &railway.trains);
                for part in last_parts.filter(|part| !part.path.is_empty()) {
                    last_areas[part.summary.train as usize].push(area);
                }
            }
        }
        let joiner = TrainJoiner {
            layout: &layout,
            block_flags: &block_flags,
            areas: &areas,
            failed_areas: &failed_areas,
        };
        let trains =
            (parts.iter().zip(last_areas)).map(|(parts, it)| joiner.join_train(parts, &it));
        let trains = Vec::from_iter(trains);
        let previous = previous.filter(|it| Arc::ptr_eq(&it.layout, &layout));
        let occupancies = BorderOccupancies::find(
            &joiner,
            (parts.iter().zip(&trains)).map(|(parts, train)| (&parts[..], &train.path[..])),
            previous.map_or(&BorderOccupancies::default(), |it| &it.occupancies),
        );
        let border_alarms = occupancies.raise_alarms(&mut block_flags);
        let orders = Orders::new(&layout, &areas, &trains);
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
            occupancies,
            border_alarms,
            orders,
        }
    }

    pub fn get_age(&self) -> Duration {
        self.joined_at.elapsed()
    }

    /// Returns an area of which nothing is known, not even how many trains it has.
    fn find_unreported_area(&self) -> Option<usize> {
        self.views.iter().position(|it| it.railway.is_none())
    }

    fn iter_live_areas(&self) -> impl Iterator<Item = (usize, &AreaRailway)> {
        (self.views.iter().enumerate())
            .filter(|&(area, _)| self.healths[area].is_live())
            .filter_map(|(area, view)| Some((area, view.railway.as_deref()?)))
    }

    /// Returns the first `max_count` of `entries`, each with its index in its area's list, and that
    /// area. Within a rank the areas take turns, so that one with many entries hides no other.
    fn merge_lists<'a, R: Ord>(
        entries: impl Iterator<Item = (usize, usize, &'a Value)>,
        compute_rank: impl Fn(usize, &Value) -> R,
        max_count: usize,
    ) -> impl Iterator<Item = (usize, &'a Value)> {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_cached_key(|&(index, area, entry)| (compute_rank(area, entry), index));
        (entries.into_iter().take(max_count)).map(|(_, area, entry)| (area, entry))
    }

    fn iter_entries(
        &self,
        get_list: fn(&AreaRailway) -> &[Value],
    ) -> impl Iterator<Item = (usize, usize, &Value)> {
        self.iter_live_areas().flat_map(move |(area, railway)| {
            (get_list(railway).iter().enumerate()).map(move |(index, entry)| (index, area, entry))
        })
    }

    fn list_alarms(&self) -> Value {
        let border_alarms = Vec::from_iter(self.border_alarms.iter().map(|(&block, kind)| {
            let (area, block) = self.layout.locate_block(block);
            (area, json!({ "kind": kind, "block": block }))
        }));
        let entries = (self.iter_entries(|it| &it.alarms))
            .chain(border_alarms.iter().map(|(area, alarm)| (0, *area, alarm)));
        let compute_rank =
            |_, alarm: &Value| ALARM_KINDS.iter().position(|it| alarm["kind"] == *it);
        Self::merge_lists(entries, compute_rank, MAX_LIST_LENGTH)
            .map(|(area, alarm)| self.layout.translate_value(area, alarm))
            .collect()
    }

    fn list_restrictions(&self) -> Value {
        let compute_rank = |area, restriction: &Value| match restriction["track"]["state"].as_str()
        {
            _ if self.orders.find_gap(area, restriction).is_some() => 0,
            _ if self.orders.find_other_track(area, restriction).is_some() => 2,
            None | Some("clear") => 3,
            Some("held" | "passage") => 1,
            Some(_) => 0,
        };
        let entries = self.iter_entries(|it| &it.restrictions);
        Self::merge_lists(entries, compute_rank, MAX_LISTED_RESTRICTION_COUNT)
            .map(|(area, restriction)| self.translate_restriction(area, restriction))
            .collect()
    }

    /// Returns the entries of the last reports of the areas that are not live. They have no `track`,
    /// since a closure may no longer be in force.
    fn list_last_known(&self, get_list: fn(&AreaRailway) -> &[Value], max_count: usize) -> Value {
        let railways = (self.views.iter().enumerate())
            .filter(|&(area, _)| !self.healths[area].is_live())
            .filter_map(|(area, view)| Some((area, view.railway.as_deref()?)));
        let entries = railways.flat_map(|(area, railway)| {
            (get_list(railway).iter().enumerate()).map(move |(index, entry)| (index, area, entry))
        });
        Self::merge_lists(entries, |_, _| (), max_count)
            .map(|(area, entry)| {
                let mut translated = self.layout.translate_value(area, entry);
                (translated["track"], translated["failed_area"]) = (Value::Null, area.into());
                translated
            })
            .collect()
    }

    fn translate_restriction(&self, area: usize, restriction: &Value) -> Value {
        let mut translated = self.layout.translate_value(area, restriction);
        if let Some(track) = self.orders.find_other_track(area, restriction) {
            translated["track"]["other_part"] = track.clone();
        }
        if let Some(gap) = self.orders.find_gap(area, restriction) {
            translated["gap"] = gap.clone();
        }
        translated
    }

    /// `panel` is the description of the joined `block` by its `area`.
    fn translate_block(&self, area: usize, block: BlockId, panel: &Value) -> Value {
        let mut translated = self.layout.translate_value(area, panel);
        if let Some(restrictions) = panel["restrictions"].as_array() {
            translated["restrictions"] = (restrictions
                .iter()
                .map(|it| self.translate_restriction(area, it)))
            .collect();
            if let Some(&kind) = self.border_alarms.get(&block) {
                translated["alarm"] = kind.into();
            }
        }
        translated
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
        for train in &self.trains {
            mark_permitted_links(&mut flags, &train.path, train.summary.permitted_count);
        }
        flags
    }

    fn summarize_train(&self, TrainId(train): TrainId) -> Value {
        let mut summary = json!(self.trains[train as usize].summary);
        (summary["train"], summary["name"]) = (json!(train), json!(self.train_names.get(&train)));
        if let Some(stop) = self.orders.find_uncovered_stop(train) {
            summary["uncovered_stop"] = stop.clone();
        }
        summary
    }

    fn describe_state(&self) -> Value {
        let add_counts = |get_count: fn(&AreaRailway) -> u32| -> u64 {
            self.iter_live_areas()
                .map(|it| u64::from(get_count(it.1)))
                .sum()
        };
        let mut railway = self
            .graph
            .build_overview(|train| self.summarize_train(train));
        railway["time_ms"] = json!(self.time_ms);
        // An identifier that no area has seen is no stranded train.
        let is_stranded = |it: &&JoinedTrain| {
            it.summary.state == TrainState::Unknown && !it.reachable_areas.is_empty()
        };
        railway["unknown_count"] = json!(self.trains.iter().filter(is_stranded).count());
        railway["has_unreported_area"] = json!(self.find_unreported_area().is_some());
        railway["incomplete_count"] = json!(self.orders.count_gaps());
        railway["train_names_hash"] = json!(hash_names(&self.train_names));
        railway["has_link_flags"] =
            json!(self.iter_live_areas().any(|it| !it.1.link_flags.is_empty()));
        railway["fenced_count"] = add_counts(|it| it.fenced_count).into();
        railway["alarm_count"] =
            json!(add_counts(|it| it.alarm_count) + self.border_alarms.len() as u64);
        railway["alarms"] = self.list_alarms();
        railway["restriction_count"] = add_counts(|it| it.restriction_count).into();
        railway["unprotected_closure_count"] = add_counts(|it| it.unprotected_closure_count).into();
        railway["held_closure_count"] = add_counts(|it| it.held_closure_count).into();
        railway["restrictions"] = self.list_restrictions();
        railway["last_known_alarms"] = self.list_last_known(|it| &it.alarms, MAX_LIST_LENGTH);
        railway["last_known_restrictions"] =
            self.list_last_known(|it| &it.restrictions, MAX_LISTED_RESTRICTION_COUNT);
        let mut areas = Vec::from_iter(
            (self.healths.iter().zip(&self.views)).map(|(it, view)| it.describe_area(view)),
        );
        for &block in self.border_alarms.keys() {
            let count = &mut areas[self.layout.locate_block(block).0]["alarm_count"];
            *count = count.as_u64().map(|count| count + 1).into();
        }
        json!({
            "age_ms": self.get_age().as_millis() as u64,
            "stale_age_ms": STALE_AGE_MS,
            "areas": areas,
            "railway": railway,
        })
    }

    fn describe_train(&self, train: TrainId) -> Option<Value> {
        let (chain, is_cycle) = self.graph.list_chain(train)?;
        let JoinedTrain {
            summary,
            path,
            detached_path,
            removing_areas,
            reachable_areas,
            ..
        } = &self.trains[train.0 as usize];
        let permitted = path.iter().copied().take(summary.permitted_count);
        let authority_ahead_m = compute_length_ahead_m(permitted, summary.front, |it| {
            self.layout.get_safe_length_m(it)
        });
        let mut description = json!({
            "chain": Vec::from_iter(chain.into_iter().map(|train| self.summarize_train(train))),
            "is_cycle": is_cycle,
            "path": path,
            "detached_path": detached_path,
            "removing_areas": removing_areas,
            "failed_areas": Vec::from_iter(reachable_areas.iter().filter(|&&it| !self.healths[it].is_live())),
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
    fn fetch_item(
        &self,
        area: usize,
        path: &str,
        translate: impl Fn(&Value) -> Value,
    ) -> Option<Value> {
        let source = &self.views.get(area)?.source;
        match self.healths[area]
            .is_live()
            .then(|| source.fetch_item(path))
        {
            Some(Ok(item)) => Some(translate(&item?)),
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
                let describe_unknown =
                    || Some(json!({ "unavailable_area": self.find_unreported_area()? }));
                self.describe_train(TrainId(index))
                    .or_else(describe_unknown)
            }
            _ if let Some(index) = parse_index(path, "/api/blocks/") => {
                let block = BlockId(index);
                let (area, index) = self.layout.locate_block(block);
                self.fetch_item(area, &format!("blocks/{index}"), |it| {
                    self.translate_block(area, block, it)
                })
            }
            _ if let Some(id) = parse_index::<u64>(path, "/api/restrictions/") => {
                let (area, id) = (id / RESTRICTIONS_PER_AREA, id % RESTRICTIONS_PER_AREA);
                let translate = |it: &Value| self.translate_restriction(area as usize, it);
                self.fetch_item(area as usize, &format!("restrictions/{id}"), translate)
            }
            _ => return Ok(self.layout.responses.find_content(path)),
        };
        Ok(item.as_ref().map(encode_json))
    }
}
