//! Serves the follower protocol.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mio::Waker;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::time::timeout;
use vumara_consensus::message::{Request, Response};
use vumara_protocol::Cluster;
use vumara_service::follower::encode_greeting;

use crate::framing::write_frame;
use crate::metrics::Metrics;

pub(crate) const MAX_FOLLOWER_COUNT: usize = 8;
const MAX_REQUEST_BYTES: u32 = 256;
/// The time allowed for sending the next request, and for reading a response.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(30);
/// Each request is charged at least this much, which limits all followers to about 1,000 a second
/// at the default rate.
const MIN_CHARGED_BYTES: usize = 32 << 10;

pub(crate) struct FollowerRequest {
    pub request: Request,
    pub responder: oneshot::Sender<Response>,
}

pub(crate) struct FollowerService {
    pub cluster: Arc<Cluster>,
    pub requests: Sender<FollowerRequest>,
    pub ordering_waker: Arc<Waker>,
    /// For all followers together.
    pub bytes_per_s: u64,
    /// The time at which the budget that the responses so far have spent is refilled.
    pub budget_time: Mutex<Instant>,
    pub metrics: Arc<Metrics>,
}

impl FollowerService {
    pub async fn serve_follower(self: Arc<Self>, mut stream: tokio::net::TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let mut payload = encode_greeting(&self.cluster);
        loop {
            let mut frame = Vec::new();
            write_frame(&mut frame, &std::mem::take(&mut payload));
            let refilled_at = self.charge_bytes(frame.len());
            timeout(FOLLOWER_TIMEOUT, stream.write_all(&frame)).await??;
            self.metrics.follower_sent_bytes.inc_by(frame.len() as u64);
            drop(frame);

            let request = timeout(FOLLOWER_TIMEOUT, read_request(&mut stream)).await??;
            // The slack absorbs the timer's granularity of 1 ms.
            if refilled_at > Instant::now() + Duration::from_millis(5) {
                tokio::time::sleep_until(refilled_at.into()).await;
            }
            let (responder, response) = oneshot::channel();
            ensure!(
                self.requests
                    .send(FollowerRequest { request, responder })
                    .is_ok(),
                "the replica is stopping"
            );
            self.ordering_waker.wake()?;
            payload = borsh::to_vec(&response.await?)?;
        }
    }

    fn charge_bytes(&self, byte_count: usize) -> Instant {
        let cost = Duration::from_secs_f64(
            byte_count.max(MIN_CHARGED_BYTES) as f64 / self.bytes_per_s as f64,
        );
        let mut budget_time = self.budget_time.lock();
        *budget_time = (*budget_time).max(Instant::now()) + cost;
        *budget_time
    }
}

async fn read_request(stream: &mut tokio::net::TcpStream) -> Result<Request> {
    let length = stream.read_u32_le().await?;
    ensure!(
        length <= MAX_REQUEST_BYTES,
        "request_bytes={length} exceeds {MAX_REQUEST_BYTES}"
    );
    let mut bytes = vec![0; length as usize];
    stream.read_exact(&mut bytes).await?;
    Ok(borsh::from_slice(&bytes)?)
}
