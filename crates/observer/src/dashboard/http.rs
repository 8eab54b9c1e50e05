//! Serves the page, and the data of a [`Site`].

use std::net::{IpAddr, TcpListener};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use http_body_util::Full;
use hyper::body::{Body, Bytes, Incoming};
use hyper::http::uri::Authority;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use tokio::net::TcpStream;
use vumara_service::{Shutdown, accept_connections};

const MAX_CONNECTION_COUNT: usize = 256;
const MAX_HANDLER_THREAD_COUNT: usize = 32;
/// The time allowed for a connection's one request and response, and again per [`MIN_BYTES_PER_TIMEOUT`].
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_TIMEOUT: u64 = 1 << 20;
const MAX_HEADER_BYTES: usize = 64 << 10;
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Trusted types make every assignment of markup to the page an error.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";
pub const TEXT: &str = "text/plain; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const JSON: &str = "application/json";
pub const BINARY: &str = "application/octet-stream";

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
    "areas",
    "dom",
    "geometry",
    "labels",
    "lines",
    "main",
    "map",
    "painter",
    "panels",
    "regions",
    "search",
    "selection",
    "styles",
    "text"
);

pub type Content = (&'static str, Bytes);
pub type Refusal = (StatusCode, String);

/// The data behind the page: one observer's, or a network's.
pub trait Site: Send + Sync + 'static {
    /// The names that the `Host` header may have, besides `localhost` and IP addresses.
    fn get_allowed_hosts(&self) -> &[String];
    /// Identifies the layout. The page combines only responses with equal tags.
    fn get_layout_tag(&self) -> &str;
    /// Returns `None` if `path` does not exist. It may block.
    fn find_content(&self, path: &str) -> Result<Option<Content>, Refusal>;
}

pub fn encode_json(value: &impl Serialize) -> Content {
    let bytes = serde_json::to_vec(value).expect("all keys of a response are strings");
    (JSON, Bytes::from(bytes))
}

/// Returns the number that follows `prefix` in `path`.
pub fn parse_index<T: std::str::FromStr>(path: &str, prefix: &str) -> Option<T> {
    path.strip_prefix(prefix)?.parse().ok()
}

/// Answers each request from what `get_site` returns then.
pub fn serve_site<S: Site>(
    get_site: impl Fn() -> Arc<S> + Clone + Send + Sync + 'static,
    listener: TcpListener,
    shutdown: &Shutdown,
) -> Result<()> {
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_HANDLER_THREAD_COUNT)
        .enable_all()
        .build()?;
    runtime.block_on(async {
        tokio::spawn(accept_connections(
            tokio::net::TcpListener::from_std(listener)?,
            MAX_CONNECTION_COUNT,
            move |stream| serve_connection(stream, get_site.clone(), CONNECTION_TIMEOUT),
        ));
        while !shutdown.is_requested() {
            tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
        }
        Ok(())
    })
}

async fn serve_connection<S: Site>(
    stream: TcpStream,
    get_site: impl Fn() -> Arc<S> + Clone + Send + Sync + 'static,
    timeout: Duration,
) -> Result<()> {
    let body_bytes = Arc::new(AtomicU64::new(0));
    let service = hyper::service::service_fn(|request| {
        let (get_site, body_bytes) = (get_site.clone(), Arc::downgrade(&body_bytes));
        tokio::task::spawn_blocking(move || {
            // The connection may have ended while the task waited for a thread.
            let Some(body_bytes) = body_bytes.upgrade() else {
                return Response::default();
            };
            let response = build_response(&*get_site(), &request);
            body_bytes.store(response.body().size_hint().lower(), Relaxed);
            response
        })
    });
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.keep_alive(false).max_buf_size(MAX_HEADER_BYTES);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if let Ok(result) = tokio::time::timeout(timeout, &mut connection).await {
        return Ok(result?);
    }
    let extension = timeout * (body_bytes.load(Relaxed) / MIN_BYTES_PER_TIMEOUT) as u32;
    Ok(tokio::time::timeout(extension, connection).await??)
}

fn build_response(site: &impl Site, request: &Request<Incoming>) -> Response<Full<Bytes>> {
    let (status, (content_type, body)) = match route_request(site, request) {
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
        .header("vumara-layout", site.get_layout_tag())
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

fn route_request(site: &impl Site, request: &Request<Incoming>) -> Result<Content, Refusal> {
    let host = request
        .headers()
        .get(header::HOST)
        .and_then(|host| host.to_str().ok());
    let host = host.unwrap_or_default();
    if !is_host_allowed(host, site.get_allowed_hosts()) {
        let message = format!("host={host:?} is not allowed: pass its name to --allowed-host");
        return Err((StatusCode::FORBIDDEN, message));
    }
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        return Err((StatusCode::METHOD_NOT_ALLOWED, "expected GET".into()));
    }
    let path = request.uri().path();
    let content = match (DOCUMENTS.iter().chain(SCRIPTS)).find(|asset| asset.0 == path) {
        Some(&(_, content_type, text)) => Some((content_type, text.into())),
        None => site.find_content(path)?,
    };
    content.ok_or_else(|| {
        (
            StatusCode::NOT_FOUND,
            format!("path={path:?} does not exist"),
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};

    /// More than the sockets' buffers hold.
    const BODY_BYTES: usize = 64 << 20;
    const TIMEOUT: Duration = Duration::from_secs(2);

    struct LargeSite;

    impl Site for LargeSite {
        fn get_allowed_hosts(&self) -> &[String] {
            &[]
        }

        fn get_layout_tag(&self) -> &str {
            "0"
        }

        fn find_content(&self, _: &str) -> Result<Option<Content>, Refusal> {
            Ok(Some((BINARY, vec![0; BODY_BYTES].into())))
        }
    }

    #[test]
    fn a_large_response_may_take_longer_than_the_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (client.write_all(b"GET /v1/layout HTTP/1.1\r\nHost: localhost\r\n\r\n")).unwrap();
        let reader = std::thread::spawn(move || {
            let mut bytes = vec![0];
            client.read_exact(&mut bytes).unwrap();
            std::thread::sleep(TIMEOUT + TIMEOUT / 4);
            client.read_to_end(&mut bytes).unwrap()
        });
        let stream = listener.accept().unwrap().0;
        stream.set_nonblocking(true).unwrap();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let result = builder.enable_all().build().unwrap().block_on(async {
            serve_connection(
                TcpStream::from_std(stream)?,
                || Arc::new(LargeSite),
                TIMEOUT,
            )
            .await
        });
        result.unwrap();
        assert!(reader.join().unwrap() > BODY_BYTES);
    }
}
