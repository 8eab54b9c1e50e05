//! The read-only dashboard. The page itself is in `assets/`.

mod clock;
mod frame;
mod http;
mod queue;
mod refusals;
mod trains;
mod viewer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use hyper::body::Bytes;
use parking_lot::Mutex;
use serde_json::{Value, json};
use vumara_authority::{Configuration, Layout};
use vumara_change::PublishedChange;
use vumara_config::ClusterConfig;
use vumara_layout::escape_invisible;
use vumara_protocol::Digest;
use vumara_service::ClusterSummary;

use crate::ObserverOptions;
use crate::activity::ActivityCounter;
use crate::follower::FollowerStatus;
use crate::time::read_unix_time_ms;
use frame::Frame;
pub use http::serve_dashboard;
pub use viewer::run_viewer;

/// Data that is older is stale. Polling alone makes it up to about 1 s old in a browser.
const STALE_AGE_MS: u64 = 3_000;
const MAX_LISTED_GAP_COUNT: usize = 10;

#[derive(Default)]
struct View {
    /// The newest frame, and when it was built.
    frame: Option<(Arc<Frame>, Instant)>,
    /// Why the viewer builds no frames until the next segment.
    error: Option<String>,
}

/// What the observer's threads share.
pub struct Dashboard {
    pub config: ClusterConfig,
    pub follower: Mutex<FollowerStatus>,
    pub summary: Mutex<Option<ClusterSummary>>,
    /// The published changes of the viewer's state, whenever it has a new one.
    pub executed_changes: Mutex<Vec<PublishedChange>>,
    /// A later layout than the page's that an unpublished change has applied, and that change's number.
    pub unpublished_layout: Mutex<Option<(u32, Arc<Layout>)>>,
    initial_configuration: Configuration,
    /// The layout that the page draws.
    layout: Arc<Layout>,
    /// The configuration that `layout` is from.
    layout_number: u32,
    /// Identifies the cluster, the epoch and the layout. The page combines only responses with equal tags.
    layout_tag: String,
    /// The newest frame, even if it has another layout than the page. Waiting times continue from it.
    last_frame: Mutex<Option<Arc<Frame>>>,
    options: ObserverOptions,
    view: Mutex<View>,
    activity: Mutex<ActivityCounter>,
    geometry: Bytes,
    block_names: Bytes,
    retired_block_names: Bytes,
    stations: Bytes,
}

impl Dashboard {
    /// `previous` is the dashboard that this one replaces.
    pub fn new(
        config: &ClusterConfig,
        options: &ObserverOptions,
        previous: Option<&Self>,
    ) -> Result<Self> {
        let (cluster_id, epoch) = (config.cluster_id, config.epoch);
        let previous =
            previous.filter(|it| (it.config.cluster_id, it.config.epoch) == (cluster_id, epoch));
        let changes = config.published_changes().iter();
        let known_number = changes.take_while(|it| it.layout.is_some()).count() as u32;
        let shown = previous.map(|it| {
            (it.unpublished_layout.lock().clone())
                .unwrap_or_else(|| (it.layout_number, it.layout.clone()))
        });
        let (layout_number, layout) = match shown.filter(|(number, _)| *number > known_number) {
            Some(unpublished) => unpublished,
            None => (known_number, config.load_known_layout()?),
        };
        let names: Vec<_> = layout
            .blocks()
            .map(|block| {
                (!layout.is_retired(block)).then(|| escape_invisible(layout.block_name(block)))
            })
            .collect();
        let initial_configuration = match config.number().max(layout_number) {
            0 => config.to_authority_configuration(layout.clone()),
            _ => config.load_initial_configuration()?,
        };
        let retired_names = list_retired_names(config, &initial_configuration.layout, &layout);
        let layout_tag = format!("{cluster_id}-{epoch}-{}", Digest(layout.digest()));
        // The page keeps its data while the threads restart, unless its layout is outdated.
        let frame = (previous.filter(|it| it.layout_tag == layout_tag))
            .and_then(|it| it.view.lock().frame.clone());
        Ok(Self {
            config: config.clone(),
            layout_tag,
            last_frame: Mutex::new(previous.and_then(|it| it.last_frame.lock().clone())),
            follower: Mutex::default(),
            summary: Mutex::default(),
            options: options.clone(),
            view: Mutex::new(View { frame, error: None }),
            activity: Mutex::new(ActivityCounter::new(config)),
            geometry: encode_geometry(&layout).into(),
            block_names: serde_json::to_vec(&names)?.into(),
            retired_block_names: retired_names.to_string().into(),
            stations: list_stations(&layout).to_string().into(),
            executed_changes: Mutex::default(),
            unpublished_layout: Mutex::default(),
            layout_number,
            initial_configuration,
            layout,
        })
    }

    fn get_frame(&self) -> Option<Arc<Frame>> {
        self.view
            .lock()
            .frame
            .as_ref()
            .map(|(frame, _)| Arc::clone(frame))
    }

    /// The age by the batch time, or by the last progress if that is greater. The first reveals a
    /// backlog, and the second an outage that a slow local clock would hide.
    fn get_age_ms(&self) -> Option<u64> {
        let view = self.view.lock();
        let (frame, built_at) = view.frame.as_ref()?;
        let batch_age_ms = read_unix_time_ms().saturating_sub(frame.batch.time_ms);
        Some(batch_age_ms.max(built_at.elapsed().as_millis() as u64))
    }

    fn describe_state(&self) -> Value {
        let age_ms = self.get_age_ms();
        let FollowerStatus { log, sources, .. } = self.follower.lock().clone();
        let summary = self.summary.lock().clone();
        let replicas = summary.iter().flat_map(|summary| &summary.replicas);
        let replicas: Vec<_> = (replicas.zip(sources))
            .map(|(replica, source)| {
                json!({
                    "replica": replica.replica,
                    "implementation": replica.implementation,
                    "state": replica.describe_state(),
                    "is_healthy": replica.is_healthy,
                    "device_fault": replica.describe_device_fault(),
                    "lag": replica.lag,
                    "outvoted_count": replica.outvoted_count,
                    "is_failed": replica.status.is_none() || replica.is_being_outvoted || replica.equivocation.is_some(),
                    "has_equivocated": replica.equivocation.is_some(),
                    "alarms": replica.status.as_ref().map(|status| &status.alarms),
                    "disconnected_peers": replica.status.as_ref().map(|status| &status.disconnected_peers),
                    "error": replica.error.as_ref().or(source.error.as_ref()),
                    "invalid_response_count": source.invalid_response_count,
                })
            })
            .collect();
        let error = log.fork.clone().or_else(|| self.view.lock().error.clone());
        json!({
            "cluster_id": self.config.cluster_id,
            "epoch": self.config.epoch,
            "layout_digest": Digest(self.layout.digest()),
            "age_ms": age_ms,
            "stale_age_ms": STALE_AGE_MS,
            "error": error,
            "fault_margin": summary.as_ref().map(|summary| summary.fault_margin),
            "replicas": replicas,
            "audit": {
                "first_batch": log.first_batch,
                "byte_count": log.byte_count,
                "is_space_low": log.is_space_low,
                "are_labels_disputed": log.are_labels_disputed,
                "gap_count": log.gaps.len(),
                "gaps": log.gaps[log.gaps.len().saturating_sub(MAX_LISTED_GAP_COUNT)..],
            },
            "railway": self.get_frame().map(|frame| frame.overview.clone()),
        })
    }
}

/// The index and former name of each retired block of `layout`, as far as `config` has its change.
fn list_retired_names(config: &ClusterConfig, initial_layout: &Layout, layout: &Layout) -> Value {
    let changes = (config.published_changes().iter()).map_while(|change| change.layout.as_ref());
    let added_names = changes
        .flat_map(|change| &change.added_blocks)
        .map(|block| block.name.as_str());
    let initial_names = (initial_layout.blocks()).map(|block| initial_layout.block_name(block));
    (layout.blocks().zip(initial_names.chain(added_names)))
        .filter(|&(block, _)| layout.is_retired(block))
        .map(|(block, name)| json!([block, escape_invisible(name)]))
        .collect()
}

/// Each station's name and blocks, in order of name.
fn list_stations(layout: &Layout) -> Value {
    let mut stations: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for block in layout.blocks() {
        if let Some(name) = layout.block_station(block) {
            stations.entry(name).or_default().push(block);
        }
    }
    (stations.into_iter())
        .map(|(name, blocks)| json!({ "name": name, "blocks": blocks }))
        .collect()
}

/// Little-endian words: the link count, each link's block, the index of each link's first point, the
/// point count, and `x` and `y` of each point of the even segments, in signed layout decimetres.
fn encode_geometry(layout: &Layout) -> Vec<u8> {
    let (mut blocks, mut point_starts, mut coordinates) = (Vec::new(), vec![0], Vec::new());
    for segment in layout.segments().step_by(2) {
        blocks.push(layout.segment_block(segment).0);
        for point in layout.segment_polyline(segment) {
            let to_word = |value_m: f64| ((value_m * 10.0).round() as i32).cast_unsigned();
            coordinates.extend([point.x_m, point.y_m].map(to_word));
        }
        point_starts.push(coordinates.len() as u32 / 2);
    }
    let words = [vec![blocks.len() as u32], blocks, point_starts, coordinates].concat();
    words.into_iter().flat_map(u32::to_le_bytes).collect()
}
