//! The read-only dashboard. The page itself is in `assets/`.
//!
//! The server accepts 256 connections. `/readyz` returns 503 while the data is stale, and in a
//! network while no area is live. `/api/` may change with the page.
//!
//! # What the page promises
//!
//! - A train's flag covers no train, and appears only where that train is the nearest to it. A
//!   block's name appears only where that block is the nearest to it. Track follows the layout's
//!   curves.
//! - A click selects the label or arrow that is drawn on top, or else the nearest train or block.
//!   Back returns to the previous selection.
//! - Reasons, speed limits and the end of a train's authority come from the reply to its last
//!   request. Waiting times count from when it last ran.
//! - Closures that are not protected or not yet in force are listed first. An outage counts towards
//!   the age of their reports, and reports from before the observer's first frame do not count.
//! - The page reloads when the layout changes.
//! - Lists show 100 entries, or 1,000 restrictions. Under the pointer or keyboard focus, rows keep
//!   their order, and obsolete ones are struck through.

mod clock;
mod frame;
mod http;
mod interface;
mod map_layout;
mod network;
mod queue;
mod refusals;
mod routes;
mod trains;
mod viewer;

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use serde_json::{Value, json};
use vumara_authority::{Configuration, Layout};
use vumara_change::PublishedChange;
use vumara_config::ClusterConfig;
use vumara_protocol::{Digest, MATCH_QUORUM};
use vumara_service::ClusterSummary;

use crate::ObserverOptions;
use crate::activity::ActivityCounter;
use crate::follower::FollowerStatus;
use crate::time::read_unix_time_ms;
use frame::Frame;
pub use frame::{SwitchCounts, TrainCounts};
use map_layout::{LayoutResponses, MapLayout};
pub use network::{ControlRoom, ControlRoomOptions};
pub use routes::serve_dashboard;
pub use viewer::run_viewer;

/// Data that is older is stale. Polling alone makes it up to about 1 s old in a browser.
const STALE_AGE_MS: u64 = 3_000;
const MAX_LISTED_GAP_COUNT: usize = 10;
/// The longest list in a response. Each list comes with its full count.
const MAX_LIST_LENGTH: usize = 100;
const MAX_LISTED_RESTRICTION_COUNT: usize = 1_000;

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
    layout_responses: LayoutResponses,
    /// The body of `/v1/layout`, from its first request on.
    exported_layout: std::sync::OnceLock<http::Content>,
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
        let initial_configuration = match config.number().max(layout_number) {
            0 => config.to_authority_configuration(layout.clone()),
            _ => config.load_initial_configuration()?,
        };
        let layout_responses = MapLayout::new(config, &initial_configuration.layout, &layout)
            .encode_responses(&json!({ "areas": [], "borders": [] }));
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
            layout_responses,
            exported_layout: Default::default(),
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

    /// Returns the state of the cluster and the observer, and a frame that is at most `age_ms` old.
    fn describe_health(&self) -> (Value, Option<Arc<Frame>>) {
        let (age_ms, frame) = (self.get_age_ms(), self.get_frame());
        let FollowerStatus { log, sources, .. } = self.follower.lock().clone();
        let summary = self.summary.lock().clone();
        let replicas = summary.iter().flat_map(|summary| &summary.replicas);
        // Replicas that the observer cannot reach may be healthy.
        let known_count = (replicas.clone().zip(&sources))
            .filter(|(replica, source)| replica.status.is_some() || source.is_refusing)
            .count();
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
                    "is_refusing": source.is_refusing,
                    "invalid_response_count": source.invalid_response_count,
                })
            })
            .collect();
        let error = log.fork.clone().or_else(|| self.view.lock().error.clone());
        let health = json!({
            "cluster_id": self.config.cluster_id,
            "epoch": self.config.epoch,
            "layout_digest": Digest(self.layout.digest()),
            "age_ms": age_ms,
            "stale_age_ms": STALE_AGE_MS,
            "error": error,
            "fault_margin": summary.as_ref().filter(|_| known_count >= MATCH_QUORUM).map(|summary| summary.fault_margin),
            "has_heard_devices": summary.as_ref().map(|summary| summary.has_heard_devices),
            "replicas": replicas,
            "audit": {
                "first_batch": log.first_batch,
                "byte_count": log.byte_count,
                "is_space_low": log.is_space_low,
                "are_labels_disputed": log.are_labels_disputed,
                "gap_count": log.gaps.len(),
                "gaps": log.gaps[log.gaps.len().saturating_sub(MAX_LISTED_GAP_COUNT)..],
            },
        });
        (health, frame)
    }
}

fn limit_list<T>(items: &[T]) -> &[T] {
    &items[..items.len().min(MAX_LIST_LENGTH)]
}
