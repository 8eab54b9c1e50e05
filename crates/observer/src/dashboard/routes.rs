//! The paths of one observer.

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::Result;
use hyper::StatusCode;
use parking_lot::Mutex;
use vumara_authority::{BlockId, RestrictionId, TrainId};
use vumara_service::Shutdown;

use super::http::{BINARY, Content, Refusal, Site, TEXT, encode_json, parse_index, serve_site};
use super::interface::{AreaReport, compress_json};
use super::{Dashboard, MapLayout, STALE_AGE_MS};

/// Answers each request from the `dashboard` that is current then.
pub fn serve_dashboard(
    dashboard: Arc<Mutex<Arc<Dashboard>>>,
    listener: TcpListener,
    shutdown: &Shutdown,
) -> Result<()> {
    serve_site(move || dashboard.lock().clone(), listener, shutdown)
}

impl Site for Dashboard {
    fn get_allowed_hosts(&self) -> &[String] {
        &self.options.allowed_hosts
    }

    fn get_layout_tag(&self) -> &str {
        &self.layout_tag
    }

    fn find_content(&self, path: &str) -> Result<Option<Content>, Refusal> {
        let get_frame = || {
            let message = "no batch has been executed yet";
            (self.get_frame()).ok_or((StatusCode::SERVICE_UNAVAILABLE, message.into()))
        };
        let parse_item = |kind: &str| {
            parse_index(
                path.strip_prefix("/api/").or(path.strip_prefix("/v1/"))?,
                kind,
            )
        };
        Ok(match path {
            "/api/state" => {
                let (mut state, frame) = self.describe_health();
                state["railway"] = frame.map(|frame| frame.overview.clone()).into();
                Some(encode_json(&state))
            }
            "/api/map" => Some((BINARY, get_frame()?.map.clone())),
            "/api/link-flags" => Some((BINARY, get_frame()?.encode_link_flags())),
            "/api/train-names" => Some(encode_json(&get_frame()?.list_train_names())),
            "/v1/layout" => {
                let initial_layout = &self.initial_configuration.layout;
                let export_layout =
                    || compress_json(&MapLayout::new(&self.config, initial_layout, &self.layout));
                Some(self.exported_layout.get_or_init(export_layout).clone())
            }
            "/v1/report" => {
                let (health, frame) = self.describe_health();
                let railway = frame.map(|frame| frame.export_railway());
                Some(compress_json(&AreaReport { health, railway }))
            }
            "/metrics" => {
                let fault_margin = self
                    .summary
                    .lock()
                    .as_ref()
                    .map(|summary| summary.fault_margin);
                let devices = (self.activity.lock()).count_devices(std::time::Instant::now());
                let (trains, switches) = (self.get_frame())
                    .map(|it| (it.count_trains(), it.switch_counts))
                    .unwrap_or_default();
                let text = crate::metrics::encode_metrics(
                    &self.config,
                    &self.follower.lock(),
                    devices,
                    trains,
                    switches,
                    fault_margin,
                );
                Some((vumara_service::OPEN_METRICS, text.into()))
            }
            "/readyz" => match self.get_age_ms() {
                Some(0..=STALE_AGE_MS) => Some((TEXT, "ok\n".into())),
                age_ms => {
                    let age = age_ms.map_or("unknown".into(), |age_ms| age_ms.to_string());
                    return Err((
                        StatusCode::SERVICE_UNAVAILABLE,
                        format!("stale: age_ms={age}"),
                    ));
                }
            },
            _ if let Some(index) = parse_index(path, "/api/trains/") => get_frame()?
                .describe_train(TrainId(index))
                .as_ref()
                .map(encode_json),
            _ if let Some(index) = parse_item("blocks/") => get_frame()?
                .describe_block(BlockId(index))
                .as_ref()
                .map(encode_json),
            _ if let Some(id) = parse_item("restrictions/") => get_frame()?
                .describe_extent(RestrictionId(id))
                .as_ref()
                .map(encode_json),
            _ => self.layout_responses.find_content(path),
        })
    }
}
