//! A replica that has stopped for good. Once it knows the manifest of a later epoch, it serves that
//! to the devices that still know only its address. After a fork, it answers HTTP requests with the cause.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout_at};
use vumara_config::ClusterConfig;
use vumara_protocol::Challenge;
use vumara_protocol::frame::{DeviceFrame, Hello, PONG_FRAME, PROTOCOL_VERSION};
use vumara_service::{Shutdown, ThreadGroup, accept_connections};

use super::{EpochWatcher, StopMarker, read_fork};
use crate::ReplicaConfig;
use crate::http::{MAX_HTTP_CONNECTION_COUNT, serve_stop_cause};
use crate::socket::bind_listener;
use crate::upgrade::take_inherited_listener;

/// Further connections are closed at once.
const MAX_CONNECTION_COUNT: usize = 512;
/// A connection is closed after this time without a request that has an answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The same after a part, which a thin link carries beside those of other replicas.
const PART_TIMEOUT: Duration = Duration::from_secs(20);
/// Suffices for the longest manifest, and as many other frames.
const MAX_FRAME_COUNT: usize = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once the replica's files are of an epoch that it may run in, or `shutdown` is requested.
pub(super) fn wait_for_installation(
    config: &ReplicaConfig,
    watcher: &Arc<EpochWatcher>,
    shutdown: &Shutdown,
) -> Result<()> {
    let mut threads = ThreadGroup::new(shutdown.create_child());
    let (running_config, running_watcher) = (config.clone(), Arc::clone(watcher));
    threads.spawn_thread("epoch", move |shutdown| {
        running_watcher.run_until(shutdown, || {
            StopMarker::list_all(&running_config).is_ok_and(|markers| markers.is_empty())
                && ClusterConfig::load_initial(&running_config.cluster_file)
                    .is_ok_and(|cluster| cluster.epoch >= running_watcher.get_newest_epoch())
        })
    })?;
    let (config, watcher) = (config.clone(), Arc::clone(watcher));
    threads.spawn_thread("standby", move |shutdown| {
        let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
        if let Some(fork) = read_fork(&config.data_directory) {
            let published = watcher
                .cluster
                .get_replica(config.replica_index)
                .addresses
                .http;
            runtime.spawn(serve_fork(config.listen.http.unwrap_or(published), fork));
        }
        runtime.spawn(serve_manifest(config, watcher));
        runtime.block_on(async {
            while !shutdown.is_requested() {
                sleep(POLL_INTERVAL).await;
            }
        });
        Ok(())
    })?;
    threads.join_threads()
}

async fn serve_fork(address: SocketAddr, fork: String) {
    match bind_port(address) {
        Ok(listener) => {
            let serve = |stream| serve_stop_cause(stream, format!("{fork}: run `vumara recover`"));
            accept_connections(listener, MAX_HTTP_CONNECTION_COUNT, serve).await;
        }
        Err(error) => tracing::warn!(%address, %error, "cannot report the fork over HTTP"),
    }
}

async fn serve_manifest(config: ReplicaConfig, watcher: Arc<EpochWatcher>) {
    let (cluster, replica) = (&watcher.cluster, config.replica_index);
    let address = (config.listen.device).unwrap_or(cluster.get_replica(replica).addresses.device);
    let listener = loop {
        if watcher.get_newest_epoch() > watcher.epoch
            && let Ok(listener) = bind_port(address)
        {
            break listener;
        }
        sleep(POLL_INTERVAL).await;
    };
    tracing::info!(%address, epoch = watcher.get_newest_epoch(), "serving the manifest");
    accept_connections(listener, MAX_CONNECTION_COUNT, |stream| {
        let hello = Hello {
            version: PROTOCOL_VERSION,
            cluster_id: cluster.cluster_id,
            epoch: watcher.get_newest_epoch(),
            replica,
            challenge: Challenge(rand::random()),
        };
        serve_connection(stream, hello, Arc::clone(&watcher))
    })
    .await;
}

/// A program that an upgrade has started keeps its predecessor's listener open.
fn bind_port(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = take_inherited_listener(address).map_or_else(|| bind_listener(address), Ok)?;
    TcpListener::from_std(OwnedFd::from(listener).into())
}

async fn serve_connection(
    mut stream: TcpStream,
    hello: Hello,
    watcher: Arc<EpochWatcher>,
) -> Result<()> {
    let mut output = Vec::new();
    hello.write_frame(&mut output);
    let mut deadline = Instant::now() + REQUEST_TIMEOUT;
    for _ in 0..MAX_FRAME_COUNT {
        let exchange = async {
            stream.write_all(&std::mem::take(&mut output)).await?;
            read_frame(&mut stream).await
        };
        let frame = timeout_at(deadline, exchange).await??;
        match DeviceFrame::parse(&mut &frame[..])? {
            Some(DeviceFrame::RecoveryRequest(request)) => {
                if let Some(part) = watcher.served.lock().find_part(&request) {
                    part.write_frame(&mut output);
                    deadline = Instant::now() + PART_TIMEOUT;
                }
            }
            Some(DeviceFrame::Ping) => output.extend(PONG_FRAME),
            _ => {}
        }
    }
    Ok(())
}

/// Returns the next frame, with its length.
async fn read_frame(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let length = stream.read_u16_le().await?;
    let mut frame = length.to_le_bytes().to_vec();
    frame.resize(2 + usize::from(length), 0);
    stream.read_exact(&mut frame[2..]).await?;
    Ok(frame)
}
