//! One thread per replica, so that a replica that hangs delays only its own responses.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use vumara_config::{ClusterConfig, ObserverKeys};
use vumara_consensus::message::{Request, Response};
use vumara_protocol::{Certificate, REPLICA_COUNT, ReplicaId, ReplicaMask};
use vumara_service::follower::FollowerClient;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);
const INVALID_RESPONSE_PAUSE: Duration = Duration::from_secs(30);
/// Above the window of a snapshot transfer.
const MAX_QUEUED_REQUESTS: usize = 32;

/// What the observer itself has seen of one replica.
#[derive(Clone, Debug, Default)]
pub struct SourceStatus {
    /// Why the last request failed.
    pub error: Option<String>,
    /// Whether that was a refused connection. Unlike a timeout, it shows that the replica is down.
    pub is_refusing: bool,
    pub invalid_response_count: u64,
}

struct Source {
    requests: Sender<Request>,
    pending_count: usize,
    paused_until: Instant,
    rejected_until: Instant,
    status: SourceStatus,
}

/// Dropping it ends the threads, each after its current request.
pub struct Sources {
    sources: Vec<Source>,
    /// What each new connection shows its replica, which may have started from an old copy.
    finalization: Arc<Mutex<Option<Certificate>>>,
    responses: Receiver<(ReplicaId, io::Result<Response>)>,
}

impl Sources {
    pub fn start(config: &ClusterConfig, keys: &ObserverKeys) -> io::Result<Self> {
        let cluster = config.to_cluster();
        let (response_sender, responses) = crossbeam_channel::bounded(REPLICA_COUNT);
        let finalization = Arc::<Mutex<Option<Certificate>>>::default();
        let start_source = |replica: ReplicaId| {
            let (keys, finalization) = (keys.clone(), Arc::clone(&finalization));
            let (requests, receiver) = crossbeam_channel::bounded(MAX_QUEUED_REQUESTS);
            let address = config.get_replica(replica).addresses.follower;
            let (cluster, responses) = (Arc::clone(&cluster), response_sender.clone());
            let mut connection = None;
            let mut fetch_response = move |request: Request| {
                let connect = || {
                    let mut client = FollowerClient::connect(
                        address,
                        &cluster,
                        replica,
                        &keys,
                        RESPONSE_TIMEOUT,
                    )?;
                    let certificate = finalization.lock().clone();
                    certificate.map_or(Ok(()), |it| client.show_finalization(&it))?;
                    io::Result::Ok(client)
                };
                let mut client = connection.take().map_or_else(connect, Ok)?;
                let response = client.fetch_response(&request)?;
                connection = Some(client);
                Ok(response)
            };
            thread::Builder::new()
                .name(format!("source-{replica}"))
                .spawn(move || {
                    (receiver.into_iter())
                        .all(|request| responses.send((replica, fetch_response(request))).is_ok())
                })?;
            Ok(Source {
                requests,
                pending_count: 0,
                paused_until: Instant::now(),
                rejected_until: Instant::now(),
                status: SourceStatus::default(),
            })
        };
        let sources = ReplicaId::all()
            .map(start_source)
            .collect::<io::Result<_>>()?;
        Ok(Self {
            sources,
            finalization,
            responses,
        })
    }

    /// Makes later connections show `certificate`.
    pub fn set_finalization(&self, certificate: Option<&Certificate>) {
        *self.finalization.lock() = certificate.cloned();
    }

    /// Returns the replicas that have neither failed nor lied recently.
    pub fn list_usable(&self) -> ReplicaMask {
        let now = Instant::now();
        ReplicaId::all()
            .filter(|replica| self.sources[replica.index()].paused_until <= now)
            .collect()
    }

    /// Returns the replicas that have lied recently.
    pub fn list_rejected(&self) -> ReplicaMask {
        let now = Instant::now();
        ReplicaId::all()
            .filter(|replica| self.sources[replica.index()].rejected_until > now)
            .collect()
    }

    /// Returns the usable replicas that owe no response.
    pub fn list_idle(&self) -> ReplicaMask {
        (self.list_usable().iter())
            .filter(|replica| self.sources[replica.index()].pending_count == 0)
            .collect()
    }

    /// Queues `request`, or drops it if the replica's queue is full.
    pub fn send_request(&mut self, replica: ReplicaId, request: Request) {
        let source = &mut self.sources[replica.index()];
        source.pending_count += usize::from(source.requests.try_send(request).is_ok());
    }

    /// Returns the next unverified response, which is absent if the request failed, or `None` at `deadline`.
    pub fn receive_response(&mut self, deadline: Instant) -> Option<(ReplicaId, Option<Response>)> {
        let (replica, result) = self.responses.recv_deadline(deadline).ok()?;
        let source = &mut self.sources[replica.index()];
        source.pending_count -= 1;
        let error = result.as_ref().err().map(io::Error::to_string);
        if let Some(error) = &error {
            source.paused_until = source.paused_until.max(Instant::now() + RECONNECT_DELAY);
            if source.status.error.is_none() {
                tracing::warn!(%replica, error, "cannot fetch from a replica");
            }
        }
        source.status.error = error;
        source.status.is_refusing =
            (result.as_ref()).is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
        Some((replica, result.ok()))
    }

    /// Stops using a replica whose response failed verification.
    pub fn reject_response(&mut self, replica: ReplicaId, error: &anyhow::Error) {
        let error = format!("invalid response: {error:#}");
        tracing::warn!(%replica, error, "skipping a replica for {INVALID_RESPONSE_PAUSE:?}");
        let source = &mut self.sources[replica.index()];
        source.paused_until = Instant::now() + INVALID_RESPONSE_PAUSE;
        source.rejected_until = source.paused_until;
        source.status.invalid_response_count += 1;
        source.status.error = Some(error);
    }

    /// Makes all replicas usable again.
    pub fn clear_rejections(&mut self) {
        let now = Instant::now();
        for source in &mut self.sources {
            (source.paused_until, source.rejected_until) = (now, now);
        }
    }

    pub fn list_statuses(&self) -> Vec<SourceStatus> {
        self.sources
            .iter()
            .map(|source| source.status.clone())
            .collect()
    }
}
