//! Fetches the chain of configurations from the replicas' device ports. It needs no keys.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use vumara_change::SignedLink;
use vumara_config::ClusterConfig;
use vumara_protocol::ReplicaId;
use vumara_protocol::frame::{PING_FRAME, ReplicaFrame, write_link_request_frame};

use crate::device_port::receive_bytes;

/// For connecting to one replica, and for each of its responses.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
/// A cluster with fewer reachable replicas may have links that only the others have.
const REQUIRED_RESPONSE_COUNT: usize = 5;

/// Adds to `config` the verified links that any reachable replica has. Returns whether there were
/// any. One correct replica at a known address suffices.
pub fn fetch_links(config: &mut ClusterConfig) -> bool {
    let number = config.number();
    for replica in ReplicaId::all() {
        fetch_links_from(replica, config);
    }
    config.number() > number
}

/// Returns `config` with the verified links of the first 5 replicas that respond within `timeout`.
pub fn fetch_newest_links(config: &ClusterConfig, timeout: Duration) -> Result<ClusterConfig> {
    let (deadline, (sender, receiver)) = (Instant::now() + timeout, mpsc::channel());
    for replica in ReplicaId::all() {
        let (mut config, sender) = (config.clone(), sender.clone());
        // It is not joined, so that a stalled replica delays no caller.
        thread::spawn(move || {
            while Instant::now() < deadline {
                if fetch_from(config.get_replica(replica).addresses.device, &mut config).is_ok() {
                    _ = sender.send(config);
                    return;
                }
                thread::sleep(RESPONSE_TIMEOUT);
            }
        });
    }
    let mut newest = config.clone();
    for response_count in 0..REQUIRED_RESPONSE_COUNT {
        let response = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        let response = response.map_err(|_| {
            anyhow!("only replica_count={response_count} responded within timeout={timeout:?}, expected {REQUIRED_RESPONSE_COUNT}")
        })?;
        newest = std::cmp::max_by_key(newest, response, ClusterConfig::number);
    }
    Ok(newest)
}

/// Adds to `config` the verified links that `replica` has, if it is reachable.
pub fn fetch_links_from(replica: ReplicaId, config: &mut ClusterConfig) {
    let address = config.get_replica(replica).addresses.device;
    if let Err(error) = fetch_from(address, config) {
        tracing::debug!(%replica, %error, "cannot fetch links");
    }
}

fn fetch_from(address: SocketAddr, config: &mut ClusterConfig) -> Result<()> {
    let mut stream = crate::dial::connect_stream(address, RESPONSE_TIMEOUT)?;
    let mut buffer = Vec::new();
    loop {
        let number = config.number();
        let mut request = Vec::new();
        write_link_request_frame(&mut request, number + 1);
        // The pong marks the end of the response.
        stream.write_all(&[&request[..], &PING_FRAME].concat())?;
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        while !add_links(&mut buffer, config)? {
            receive_bytes(&mut stream, &mut buffer, deadline)?;
        }
        if config.number() == number {
            return Ok(());
        }
    }
}

/// Removes the complete frames from `buffer`, and returns whether one was a pong.
fn add_links(buffer: &mut Vec<u8>, config: &mut ClusterConfig) -> Result<bool> {
    let (mut remainder, mut has_pong) = (&buffer[..], false);
    while let Some(frame) = ReplicaFrame::parse(&mut remainder)? {
        match frame {
            ReplicaFrame::Link(link) if link.number == config.number() + 1 => {
                config.add_change(borsh::from_slice::<SignedLink>(link.encoding)?.into())?;
            }
            ReplicaFrame::Pong => has_pong = true,
            _ => {}
        }
    }
    *buffer = remainder.to_vec();
    Ok(has_pong)
}
