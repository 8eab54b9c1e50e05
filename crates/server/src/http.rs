//! The read-only HTTP interface.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use vumara_service::OPEN_METRICS;

use crate::metrics::Metrics;
use crate::status::StatusBoard;

pub(crate) const MAX_HTTP_CONNECTION_COUNT: usize = 32;
/// The time allowed for a connection's one request and response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEADER_BYTES: usize = 16 << 10;
/// `/livez` fails once the ordering thread has been blocked for this long.
const MAX_NODE_AGE_MS: u64 = 10_000;
const PLAIN_TEXT: &str = "text/plain; charset=utf-8";

pub(crate) async fn serve_http(
    stream: TcpStream,
    board: Arc<StatusBoard>,
    metrics: Arc<Metrics>,
) -> Result<()> {
    serve_request(stream, |method, path| {
        route_request(method, path, &board, &metrics)
    })
    .await
}

/// Answers any request to a replica that has stopped for good with `cause`.
pub(crate) async fn serve_stop_cause(stream: TcpStream, cause: String) -> Result<()> {
    serve_request(stream, |_, _| {
        Ok((
            StatusCode::SERVICE_UNAVAILABLE,
            PLAIN_TEXT,
            cause.clone() + "\n",
        ))
    })
    .await
}

async fn serve_request(
    stream: TcpStream,
    route: impl Fn(&Method, &str) -> Result<(StatusCode, &'static str, String)>,
) -> Result<()> {
    let service = hyper::service::service_fn(|request| {
        let (code, content_type, body) = route(request.method(), request.uri().path())
            .unwrap_or_else(|error| {
                (
                    StatusCode::INTERNAL_SERVER_ERROR,
                    PLAIN_TEXT,
                    error.to_string(),
                )
            });
        let mut response = Response::new(body);
        *response.status_mut() = code;
        response
            .headers_mut()
            .insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
        std::future::ready(Ok::<_, Infallible>(response))
    });
    let mut builder = hyper::server::conn::http1::Builder::new();
    let connection = builder
        .keep_alive(false)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    Ok(tokio::time::timeout(CONNECTION_TIMEOUT, connection).await??)
}

fn route_request(
    method: &Method,
    path: &str,
    board: &StatusBoard,
    metrics: &Metrics,
) -> Result<(StatusCode, &'static str, String)> {
    let status = board.get_status();
    let (code, text) = match path {
        _ if method != Method::GET && method != Method::HEAD => {
            (StatusCode::METHOD_NOT_ALLOWED, "expected GET".to_owned())
        }
        "/status" => {
            return Ok((
                StatusCode::OK,
                "application/json",
                serde_json::to_string(&status)?,
            ));
        }
        "/metrics" => return Ok((StatusCode::OK, OPEN_METRICS, metrics.encode_text(&status)?)),
        "/livez" if status.node_age_ms <= MAX_NODE_AGE_MS => (StatusCode::OK, "ok".to_owned()),
        "/livez" => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("ordering is blocked: node_age_ms={}", status.node_age_ms),
        ),
        "/readyz" if status.is_ready => (StatusCode::OK, "ok".to_owned()),
        "/readyz" => {
            let alarms: Vec<_> = status.alarms.iter().map(|alarm| alarm.as_str()).collect();
            let text = format!(
                "not ready: phase={:?} is_replying={} is_transferring={} log_lag_ms={} \
                 execution_lag_ms={} alarms={}",
                status.node.phase,
                status.is_replying,
                status.node.is_transferring,
                status.log_lag_ms,
                status.execution_lag_ms,
                alarms.join(",")
            );
            (StatusCode::SERVICE_UNAVAILABLE, text)
        }
        _ => (
            StatusCode::NOT_FOUND,
            "expected /status, /metrics, /livez or /readyz".to_owned(),
        ),
    };
    Ok((code, PLAIN_TEXT, text + "\n"))
}
