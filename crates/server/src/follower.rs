//! Serves the [follower protocol](vumara_service::follower) from the node and the archive.

mod budget;
mod genesis;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use vumara_config::{OBSERVER_DEVICE, derive_observer_key};
use vumara_consensus::message::{Request, Response};
use vumara_execution::{ForkDetector, ShownCertificate};
use vumara_protocol::{Cluster, KeyEntry, KeyTable, MasterSecret};
use vumara_service::follower::{Admission, Credential, FollowerMessage, Greeting, encode_frame};

use crate::archive::Archive;
use crate::metrics::Metrics;
use crate::node_requester::NodeRequester;
pub(crate) use budget::ServingBudget;
pub(crate) use genesis::GenesisSource;

/// A further connection closes the oldest one that has not authenticated.
const MAX_HANDSHAKE_COUNT: usize = 64;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_FOLLOWER_COUNT: usize = 32;
/// More than one, because a broken connection lasts until its timeout.
const MAX_CONNECTIONS_PER_OBSERVER: usize = 4;
const MAX_REQUEST_BYTES: u32 = 1024;
/// The time allowed for sending the next request, and for reading a response.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(30);

/// `None` until the replica has caught up: see [`vumara_execution::Output::revoked_observers`].
pub(crate) type RevokedObservers = Arc<Mutex<Option<BTreeSet<u16>>>>;

pub(crate) struct FollowerService {
    pub cluster: Arc<Cluster>,
    pub master_secret: MasterSecret,
    pub key_table: Arc<KeyTable>,
    pub revoked_observers: RevokedObservers,
    pub node: NodeRequester,
    pub archive: Arc<Archive>,
    /// `None` in epoch 0, whose genesis comes with the cluster file.
    pub genesis: Option<GenesisSource>,
    pub budget: ServingBudget,
    /// The authenticated connections, with their observers.
    pub followers: Mutex<Vec<(u16, AbortHandle)>>,
    pub fork_detector: ForkDetector,
    pub metrics: Arc<Metrics>,
}

impl FollowerService {
    /// Connections without a key take no slot of an observer, and cannot keep one from connecting.
    pub async fn accept_followers(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            let (stream, address) = vumara_service::accept_connection(&listener).await;
            handshakes.retain(|task| !task.is_finished());
            if handshakes.len() == MAX_HANDSHAKE_COUNT
                && let Some(oldest) = handshakes.pop_front()
            {
                oldest.abort();
            }
            let handshake = timeout(HANDSHAKE_TIMEOUT, Arc::clone(&self).admit_follower(stream));
            let task = tokio::spawn(async move {
                if let result @ (Err(_) | Ok(Err(_))) = handshake.await {
                    tracing::debug!(%address, ?result, "closing a follower connection");
                }
            });
            handshakes.push_back(task.abort_handle());
            tokio::task::yield_now().await;
        }
    }

    async fn admit_follower(self: Arc<Self>, mut stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let greeting = Greeting::new(&self.cluster, rand::random());
        stream.write_all(&encode_frame(&greeting)).await?;
        let mut credential: Credential = read_frame(&mut stream).await?;
        let mut admission = self.check_credential(&greeting, credential);
        let wrapped_key = self
            .key_table
            .find_key(OBSERVER_DEVICE, credential.observer);
        if admission == Admission::InvalidKey && wrapped_key.is_some() {
            let key = derive_observer_key(&self.master_secret, credential.observer);
            let entry = KeyEntry::new(&key, wrapped_key);
            let response = Admission::KeyReplaced(self.master_secret.compute_id(), entry);
            stream.write_all(&encode_frame(&response)).await?;
            credential = read_frame(&mut stream).await?;
            admission = self.check_credential(&greeting, credential);
        }
        if admission != Admission::Accepted {
            return Ok(stream.write_all(&encode_frame(&admission)).await?);
        }
        let task = tokio::spawn(Arc::clone(&self).serve_follower(credential.observer, stream));
        self.followers
            .lock()
            .push((credential.observer, task.abort_handle()));
        Ok(())
    }

    fn check_credential(&self, greeting: &Greeting, credential: Credential) -> Admission {
        let observer = credential.observer;
        let mut followers = self.followers.lock();
        followers.retain(|(_, task)| !task.is_finished());
        let own_count = followers
            .iter()
            .filter(|(other, _)| *other == observer)
            .count();
        if credential
            != greeting
                .compute_credential(observer, derive_observer_key(&self.master_secret, observer))
        {
            Admission::InvalidKey
        } else if let Some(refusal) = self.find_refusal(observer) {
            refusal
        } else if followers.len() >= MAX_FOLLOWER_COUNT || own_count >= MAX_CONNECTIONS_PER_OBSERVER
        {
            Admission::TooManyConnections
        } else {
            Admission::Accepted
        }
    }

    fn find_refusal(&self, observer: u16) -> Option<Admission> {
        match &*self.revoked_observers.lock() {
            Some(observers) => observers.contains(&observer).then_some(Admission::Revoked),
            None => Some(Admission::CatchingUp),
        }
    }

    async fn serve_follower(self: Arc<Self>, observer: u16, mut stream: TcpStream) -> Result<()> {
        let mut frame = encode_frame(&Admission::Accepted);
        loop {
            timeout(FOLLOWER_TIMEOUT, stream.write_all(&frame)).await??;
            self.metrics.follower_sent_bytes.inc_by(frame.len() as u64);
            drop(frame);

            let message = timeout(FOLLOWER_TIMEOUT, read_frame(&mut stream)).await??;
            let turn = self.budget.wait_for_turn(observer).await;
            frame = match message {
                FollowerMessage::Request(request) => {
                    encode_frame(&self.fetch_response(request).await?)
                }
                FollowerMessage::Finalization(certificate) => {
                    let certificate = ShownCertificate::Finalization(observer, certificate);
                    self.fork_detector.add_certificate(certificate);
                    Vec::new()
                }
            };
            anyhow::ensure!(
                self.find_refusal(observer).is_none(),
                "observer={observer} was revoked"
            );
            turn.charge_response(frame.len());
        }
    }

    async fn fetch_response(&self, request: Request) -> Result<Response> {
        if let Some(genesis) = &self.genesis
            && let Some(response) = genesis.fetch_response(&request).await?
        {
            return Ok(response);
        }
        let response = self
            .node
            .send_request(request.clone())
            .await
            .context("the replica is stopping")?;
        if let (
            Request::FinalBatches { first_height },
            Response::FinalBatches {
                retained_height, ..
            },
        ) = (request, &response)
            && first_height < *retained_height
        {
            // `response` says that the batches are pruned, on which an observer records a gap.
            anyhow::ensure!(
                !self.archive.is_opening(Instant::now()),
                "the archive may have first_height={first_height}, but is not listed yet"
            );
            let archive = Arc::clone(&self.archive);
            let archived = tokio::task::spawn_blocking(move || {
                archive.read_batches(first_height, Instant::now())
            });
            return Ok(archived.await??.unwrap_or(response));
        }
        Ok(response)
    }
}

async fn read_frame<T: BorshDeserialize>(stream: &mut TcpStream) -> Result<T> {
    let length = stream.read_u32_le().await?;
    anyhow::ensure!(
        length <= MAX_REQUEST_BYTES,
        "request_bytes={length} exceeds {MAX_REQUEST_BYTES}"
    );
    let mut bytes = vec![0; length as usize];
    stream.read_exact(&mut bytes).await?;
    Ok(borsh::from_slice(&bytes)?)
}

#[cfg(test)]
mod tests {
    use vumara_config::{ObserverKeys, ProvisioningKeys};
    use vumara_protocol::ReplicaId;
    use vumara_service::follower::FollowerClient;

    use super::*;
    use crate::node_requester::FollowerRequest;
    use crate::test_support::create_identities;

    /// The node answers every request with `response`, and the archive is never opened.
    fn create_service(response: Response) -> Arc<FollowerService> {
        let cluster = create_identities(0).remove(0).cluster;
        let schedule = vumara_change::KeySchedule::new(vumara_change::Chain::new(cluster.clone()));
        let (requests, receiver) = std::sync::mpsc::channel::<FollowerRequest>();
        std::thread::spawn(move || {
            for request in receiver {
                _ = request.responder.send(response.clone());
            }
        });
        let poll = mio::Poll::new().unwrap();
        let ordering_waker = Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        Arc::new(FollowerService {
            cluster,
            master_secret: MasterSecret(vumara_protocol::MacKey([1; 16])),
            key_table: Arc::default(),
            revoked_observers: Mutex::new(Some(BTreeSet::new())).into(),
            node: NodeRequester {
                requests,
                ordering_waker,
            },
            archive: Arc::new(Archive::new(Default::default(), &schedule, 0)),
            genesis: None,
            // The smallest charge takes hours at this rate.
            budget: ServingBudget::new(1),
            followers: Mutex::default(),
            fork_detector: ForkDetector::default(),
            metrics: Arc::default(),
        })
    }

    #[test]
    fn no_batch_counts_as_pruned_before_the_archive_is_listed() {
        let service = create_service(Response::FinalBatches {
            retained_height: 9,
            batches: Vec::new(),
            finalization: None,
        });
        let runtime = tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap();
        for (first_height, expected) in [(8, false), (9, true)] {
            let response = service.fetch_response(Request::FinalBatches { first_height });
            assert_eq!(runtime.block_on(response).is_ok(), expected);
        }
    }

    #[test]
    fn connections_of_one_observer_do_not_delay_another() {
        let service = create_service(Response::Checkpoints(Vec::new()));
        let cluster = service.cluster.clone();
        let secret = service.master_secret;
        let provisioning = ProvisioningKeys::new(cluster.id, [secret; _], secret);
        let keys = [0, 1].map(|observer| ObserverKeys::derive(&provisioning, observer));
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().build().unwrap().block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            tokio::spawn(service.accept_followers(listener));
            let connect = move |observer: u16| {
                let (keys, timeout) = (&keys[usize::from(observer)], Duration::from_secs(30));
                FollowerClient::connect(address, &cluster, ReplicaId::FIRST, keys, timeout).unwrap()
            };
            let fetch_votes = move || {
                (0..MAX_CONNECTIONS_PER_OBSERVER).for_each(|_| drop(connect(1)));
                connect(0).fetch_response(&Request::Checkpoints)
            };
            let response = tokio::task::spawn_blocking(fetch_votes).await.unwrap();
            assert_eq!(response.unwrap(), Response::Checkpoints(Vec::new()));
        });
    }
}
