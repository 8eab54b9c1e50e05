//! Serves the page and its data.

use std::convert::Infallible;
use std::net::{IpAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::http::uri::Authority;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use vumara_authority::{BlockId, RestrictionId, TrainId};
use vumara_service::{Shutdown, accept_connections};

use super::{Dashboard, STALE_AGE_MS};

const MAX_CONNECTION_COUNT: usize = 256;
/// The time allowed for a connection's one request and response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_HEADER_BYTES: usize = 64 << 10;
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Trusted types make every assignment of markup to the page an error.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";
const TEXT: &str = "text/plain; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const JSON: &str = "application/json";
const BINARY: &str = "application/octet-stream";

/// Expands to the path, the content type and the content of each of the named scripts.
macro_rules! include_scripts {
    ($($name:literal),*) => {
        &[$((concat!("/", $name, ".js"), SCRIPT, include_str!(concat!("../../assets/", $name, ".js")))),*]
    };
}

type Asset = (&'static str, &'static str, &'static str);
const DOCUMENTS: &[Asset] = &[
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../assets/index.html"),
    ),
    (
        "/style.css",
        "text/css; charset=utf-8",
        include_str!("../../assets/style.css"),
    ),
    (
        "/icon.svg",
        "image/svg+xml",
        include_str!("../../assets/icon.svg"),
    ),
];
const SCRIPTS: &[Asset] = include_scripts!(
    "address",
    "dom",
    "geometry",
    "labels",
    "lines",
    "main",
    "map",
    "painter",
    "panels",
    "search",
    "selection",
    "styles",
    "text"
);

type Content = (&'static str, Bytes);
type Refusal = (StatusCode, String);

/// Answers each request from the `dashboard` that is current then.
pub fn serve_dashboard(
    dashboard: Arc<Mutex<Arc<Dashboard>>>,
    listener: TcpListener,
    shutdown: &Shutdown,
) -> Result<()> {
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        tokio::spawn(accept_connections(
            tokio::net::TcpListener::from_std(listener)?,
            MAX_CONNECTION_COUNT,
            move |stream| serve_connection(stream, Arc::clone(&dashboard)),
        ));
        while !shutdown.is_requested() {
            tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
        }
        Ok(())
    })
}

async fn serve_connection(stream: TcpStream, dashboard: Arc<Mutex<Arc<Dashboard>>>) -> Result<()> {
    let service = hyper::service::service_fn(|request| {
        let dashboard = dashboard.lock().clone();
        std::future::ready(Ok::<_, Infallible>(build_response(&dashboard, &request)))
    });
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.keep_alive(false).max_buf_size(MAX_HEADER_BYTES);
    let connection = builder.serve_connection(TokioIo::new(stream), service);
    Ok(tokio::time::timeout(CONNECTION_TIMEOUT, connection).await??)
}

fn build_response(dashboard: &Dashboard, request: &Request<Incoming>) -> Response<Full<Bytes>> {
    let (status, (content_type, body)) = match route_request(dashboard, request) {
        Ok(content) => (StatusCode::OK, content),
        Err((status, message)) => (status, (TEXT, (message + "\n").into())),
    };
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::ALLOW, "GET, HEAD")
        .header("cross-origin-resource-policy", "same-origin")
        .header("vumara-layout", &dashboard.layout_tag)
        .body(Full::new(body))
        .expect("the headers are printable ASCII")
}

/// Another site can point its own DNS name at this address, but it cannot be an IP address or
/// `localhost`. The port is ignored, so that tunnels work.
fn is_host_allowed(host: &str, allowed_hosts: &[String]) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        let mut allowed_names = allowed_hosts
            .iter()
            .map(String::as_str)
            .chain(["localhost"]);
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || allowed_names.any(|allowed| allowed.eq_ignore_ascii_case(name))
    })
}

fn route_request(dashboard: &Dashboard, request: &Request<Incoming>) -> Result<Content, Refusal> {
    let host = request
        .headers()
        .get(header::HOST)
        .and_then(|host| host.to_str().ok());
    let host = host.unwrap_or_default();
    if !is_host_allowed(host, &dashboard.options.allowed_hosts) {
        let message = format!("host={host:?} is not allowed: pass its name to --allowed-host");
        return Err((StatusCode::FORBIDDEN, message));
    }
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        return Err((StatusCode::METHOD_NOT_ALLOWED, "expected GET".into()));
    }
    let path = request.uri().path();
    let get_frame = || {
        (dashboard.get_frame()).ok_or((
            StatusCode::SERVICE_UNAVAILABLE,
            "no batch has been executed yet".into(),
        ))
    };
    let encode_json = |value: Value| (JSON, value.to_string().into());
    let parse_index = |prefix| path.strip_prefix(prefix)?.parse::<u32>().ok();
    let content = match path {
        "/api/state" => Some(encode_json(dashboard.describe_state())),
        "/api/map" => Some((BINARY, get_frame()?.map.clone())),
        "/api/train-names" => Some(encode_json(json!(get_frame()?.list_train_names()))),
        "/api/geometry" => Some((BINARY, dashboard.geometry.clone())),
        "/api/block-names" => Some((JSON, dashboard.block_names.clone())),
        "/api/retired-block-names" => Some((JSON, dashboard.retired_block_names.clone())),
        "/api/stations" => Some((JSON, dashboard.stations.clone())),
        "/metrics" => {
            let fault_margin = dashboard
                .summary
                .lock()
                .as_ref()
                .map(|summary| summary.fault_margin);
            let devices = (dashboard.activity.lock()).count_devices(std::time::Instant::now());
            let text = crate::metrics::encode_metrics(
                &dashboard.config,
                &dashboard.follower.lock(),
                devices,
                fault_margin,
            );
            Some((vumara_service::OPEN_METRICS, text.into()))
        }
        "/readyz" => match dashboard.get_age_ms() {
            Some(0..=STALE_AGE_MS) => Some((TEXT, "ok\n".into())),
            age_ms => {
                let age = age_ms.map_or("unknown".into(), |age_ms| age_ms.to_string());
                return Err((
                    StatusCode::SERVICE_UNAVAILABLE,
                    format!("stale: age_ms={age}"),
                ));
            }
        },
        _ if let Some(index) = parse_index("/api/trains/") => {
            get_frame()?.describe_train(TrainId(index)).map(encode_json)
        }
        _ if let Some(index) = parse_index("/api/blocks/") => {
            get_frame()?.describe_block(BlockId(index)).map(encode_json)
        }
        _ if let Some(id) = parse_index("/api/restrictions/") => get_frame()?
            .describe_extent(RestrictionId(id))
            .map(encode_json),
        _ => (DOCUMENTS
            .iter()
            .chain(SCRIPTS)
            .find(|asset| asset.0 == path))
        .map(|&(_, content_type, text)| (content_type, text.into())),
    };
    content.ok_or_else(|| {
        (
            StatusCode::NOT_FOUND,
            format!("path={path:?} does not exist"),
        )
    })
}
