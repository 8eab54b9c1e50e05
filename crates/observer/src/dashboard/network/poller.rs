//! Polls one area's observer.

use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use flate2::read::GzDecoder;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use vumara_config::{AreaEntry, ClusterConfig};
use vumara_protocol::ClusterId;
use vumara_service::Shutdown;

use super::validation::{check_layout, check_railway};
use crate::dashboard::MapLayout;
use crate::dashboard::interface::{AreaRailway, AreaReport};

const POLL_INTERVAL: Duration = Duration::from_millis(400);
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// It doubles whenever a transfer uses it up, since a large layout on a thin link would never arrive.
const LAYOUT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LAYOUT_TIMEOUT: Duration = Duration::from_secs(960);
const ITEM_TIMEOUT: Duration = Duration::from_secs(1);
/// Before and after decompression. A layout of 600,000 blocks has about a quarter of it.
const MAX_BODY_BYTES: u64 = 256 << 20;

/// An area and its observer.
pub struct AreaSource {
    pub name: String,
    pub cluster_id: ClusterId,
    pub address: String,
    agent: ureq::Agent,
}

/// What is known of an area.
#[derive(Clone)]
pub struct AreaView {
    pub source: Arc<AreaSource>,
    /// Empty until the observer or the cluster file has provided it.
    pub layout: Arc<MapLayout>,
    /// The last valid [`AreaReport::health`], and when it was requested.
    pub health: Option<(Arc<Value>, Instant)>,
    /// The last valid state in `layout`, however old it is.
    pub railway: Option<Arc<AreaRailway>>,
    /// Why the last poll failed.
    pub error: Option<String>,
}

pub struct AreaPoller(Mutex<AreaView>);

impl AreaPoller {
    /// `cluster_file` provides the track of an area whose observer has not yet answered.
    pub fn new(area: &AreaEntry, address: &str, cluster_file: &Path) -> Self {
        let layout = load_layout(cluster_file).unwrap_or_else(|error| {
            let error = format!("{error:#}");
            tracing::warn!(
                area = area.name,
                error,
                "no track until the observer answers"
            );
            MapLayout::default()
        });
        let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
        let source = AreaSource {
            name: area.name.clone(),
            cluster_id: area.cluster_id,
            address: address.into(),
            agent: config.http_status_as_error(false).build().new_agent(),
        };
        Self(Mutex::new(AreaView {
            source: Arc::new(source),
            layout: Arc::new(layout),
            health: None,
            railway: None,
            error: None,
        }))
    }

    pub fn get_view(&self) -> AreaView {
        self.0.lock().clone()
    }

    pub fn run(&self, shutdown: &Shutdown) {
        let mut layout_timeout = LAYOUT_TIMEOUT;
        while !shutdown.is_requested() {
            let (started_at, mut view) = (Instant::now(), self.get_view());
            let error = update_view(&mut view, layout_timeout)
                .err()
                .map(|it| format!("{it:#}"));
            if error.is_none() {
                layout_timeout = LAYOUT_TIMEOUT;
            } else if started_at.elapsed() >= layout_timeout {
                layout_timeout = MAX_LAYOUT_TIMEOUT.min(2 * layout_timeout);
            }
            match (&view.error, &error) {
                (None, Some(error)) => tracing::warn!(area = view.source.name, error, "no report"),
                (Some(_), None) => tracing::info!(area = view.source.name, "reports resume"),
                _ => {}
            }
            *self.0.lock() = AreaView { error, ..view };
            thread::sleep(POLL_INTERVAL.saturating_sub(started_at.elapsed()));
        }
    }
}

fn load_layout(cluster_file: &Path) -> Result<MapLayout> {
    let config = ClusterConfig::load(cluster_file)?;
    let layout = config.load_known_layout()?;
    let initial_layout = match config.number() {
        0 => layout.clone(),
        _ => config.initial().load_layout()?,
    };
    Ok(MapLayout::new(&config, &initial_layout, &layout))
}

/// Changes nothing if it fails.
fn update_view(view: &mut AreaView, layout_timeout: Duration) -> Result<()> {
    let (source, requested_at) = (&view.source, Instant::now());
    let AreaReport { health, railway } = source.fetch_compressed("report", REPORT_TIMEOUT)?;
    let (cluster_id, digest) = (&health["cluster_id"], &health["layout_digest"]);
    ensure!(
        *cluster_id == json!(source.cluster_id),
        "it follows cluster_id={cluster_id}, expected {}",
        source.cluster_id
    );
    let (mut layout, mut last_railway) = (view.layout.clone(), view.railway.clone());
    if *digest != layout.digest {
        (layout, last_railway) = (
            Arc::new(source.fetch_compressed("layout", layout_timeout)?),
            None,
        );
        ensure!(
            *digest == layout.digest,
            "layout_digest={digest} has just changed"
        );
        check_layout(&layout).context("its layout is invalid")?;
    }
    if let Some(railway) = &railway {
        check_railway(railway, &layout).context("its report is invalid")?;
    }
    let mut health = health;
    // Without a new state, the age would be taken for that of the last one.
    if railway.is_none() {
        health["age_ms"] = Value::Null;
    }
    (view.layout, view.health) = (layout, Some((Arc::new(health), requested_at)));
    view.railway = railway.map(Arc::new).or(last_railway);
    Ok(())
}

impl AreaSource {
    /// Returns `None` if `path` does not exist.
    fn fetch_body(&self, path: &str, timeout: Duration) -> Result<Option<Vec<u8>>> {
        let request = self.agent.get(format!("http://{}/v1/{path}", self.address));
        let mut response = request
            .config()
            .timeout_global(Some(timeout))
            .build()
            .call()?;
        let status = response.status().as_u16();
        ensure!(
            status != 403,
            "it refuses this host name: pass it to its --allowed-host"
        );
        ensure!(
            [200, 404].contains(&status),
            "/v1/{path} returned status={status}"
        );
        let body = response.body_mut().with_config().limit(MAX_BODY_BYTES);
        Ok((status == 200).then(|| body.read_to_vec()).transpose()?)
    }

    fn fetch_compressed<T: DeserializeOwned>(&self, path: &str, timeout: Duration) -> Result<T> {
        let body = (self.fetch_body(path, timeout)?)
            .with_context(|| format!("its release does not serve /v1/{path}"))?;
        let mut text = Vec::new();
        let result = GzDecoder::new(&*body)
            .take(MAX_BODY_BYTES)
            .read_to_end(&mut text);
        (result.and_then(|_| Ok(serde_json::from_slice(&text)?)))
            .with_context(|| format!("cannot decode /v1/{path}"))
    }

    /// Returns the panel of a block or restriction, or `None` if it does not exist.
    pub fn fetch_item(&self, path: &str) -> Result<Option<Value>> {
        let body = self.fetch_body(path, ITEM_TIMEOUT)?;
        Ok(body.map(|it| serde_json::from_slice(&it)).transpose()?)
    }
}
