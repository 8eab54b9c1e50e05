//! The follower protocol, by which observers fetch final batches and checkpoints.
//!
//! 1. The replica sends a [`Greeting`], and the observer a [`Credential`].
//! 2. The replica sends an [`Admission`]. After [`Admission::KeyReplaced`], the observer sends a
//!    second credential, and gets a second admission.
//! 3. Each [`Request`] gets one [`Response`]. A [`FollowerMessage::Finalization`] gets none.
//!
//! Replicas are not authenticated, because observers verify every response against the public keys.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use vumara_config::ObserverKeys;
use vumara_consensus::Limits;
use vumara_consensus::message::{PEER_PROTOCOL_VERSION, Request, Response};
use vumara_protocol::{
    Certificate, Cluster, ClusterId, Digest, HashDomain, KeyEntry, MacKey, ReplicaId, SecretId,
};

use crate::framing::{FrameBuffer, write_frame};

/// Replicas end a response at about twice this size, so one that exceeds it suggests a backlog.
pub const BACKLOG_BYTES: usize = 128 << 10;

/// The replica's first frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    protocol_version: u32,
    cluster_id: ClusterId,
    epoch: u32,
    challenge: [u8; 16],
}

impl Greeting {
    /// `challenge` must be random, and new for each connection.
    pub fn new(cluster: &Cluster, challenge: [u8; 16]) -> Self {
        Self {
            protocol_version: PEER_PROTOCOL_VERSION.into(),
            cluster_id: cluster.id,
            epoch: cluster.epoch,
            challenge,
        }
    }

    /// Returns the credential of `observer`, which shares `key` with the sender of this greeting.
    pub fn compute_credential(&self, observer: u16, key: MacKey) -> Credential {
        let bytes = borsh::to_vec(&(key, observer, self)).expect("writing to a Vec cannot fail");
        let tag = HashDomain::new("vumara follower credential").hash_bytes(&bytes);
        Credential { observer, tag }
    }
}

/// The observer's first frame. It is valid for one attempt, so any comparison is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// The observer's index.
    pub observer: u16,
    tag: Digest,
}

/// The replica's answer to a [`Credential`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Admission {
    /// Requests may follow.
    Accepted,
    /// The credential is wrong.
    InvalidKey,
    /// The cluster, or this replica's configuration, has revoked the observer.
    Revoked,
    /// Other connections use this key already, or too many observers are connected.
    TooManyConnections,
    /// The credential is wrong, and the replica has a new master secret with this key for the observer.
    KeyReplaced(SecretId, KeyEntry),
    /// The replica has not caught up since its start, so it may not know of a revocation.
    CatchingUp,
}

/// Precedes a [`FollowerMessage::Finalization`]. No [`Request`] has this tag.
const FINALIZATION_TAG: u8 = u8::MAX;

/// What an admitted observer sends.
#[derive(Debug)]
pub enum FollowerMessage {
    /// Has no tag of its own.
    Request(Request),
    /// The observer's newest one. A replica whose history lacks it stops.
    Finalization(Certificate),
}

impl BorshDeserialize for FollowerMessage {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            FINALIZATION_TAG => Certificate::deserialize_reader(reader).map(Self::Finalization),
            tag => Request::deserialize_reader(&mut [tag].chain(reader)).map(Self::Request),
        }
    }
}

/// Returns the frame that contains `value`.
pub fn encode_frame(value: &impl BorshSerialize) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(
        &mut frame,
        &borsh::to_vec(value).expect("writing to a Vec cannot fail"),
    );
    frame
}

/// A blocking connection to one replica's follower listener. After an error, reconnect.
pub struct FollowerClient {
    stream: std::net::TcpStream,
    inbound: FrameBuffer,
    timeout: Duration,
}

impl FollowerClient {
    /// Connects as the observer of `keys` to `replica` of `cluster`. `timeout` bounds
    /// connecting and each whole response.
    pub fn connect(
        address: SocketAddr,
        cluster: &Cluster,
        replica: ReplicaId,
        keys: &ObserverKeys,
        timeout: Duration,
    ) -> io::Result<Self> {
        let stream = crate::dial::connect_stream(address, timeout)?;
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(timeout))?;
        let mut client = Self {
            stream,
            inbound: FrameBuffer::new(Limits::new(&cluster.roster).max_message_bytes),
            timeout,
        };
        let greeting = (client.read_frame(|bytes| Ok(Greeting::try_from_slice(bytes).ok()))?)
            .filter(|greeting| *greeting == Greeting::new(cluster, greeting.challenge))
            .ok_or_else(|| io::Error::other(format!(
                "{address} is not a replica of {cluster:?} with protocol version {PEER_PROTOCOL_VERSION}"
            )))?;
        let (observer, mut keys) = (keys.observer, keys.to_device_keys());
        let mut send_credential =
            |key| client.exchange_frames(&greeting.compute_credential(observer, key));
        let mut admission = send_credential(keys.keys[replica.index()])?;
        if let Admission::KeyReplaced(secret_id, entry) = admission {
            admission = match keys.unwrap_key(replica, &secret_id, &entry) {
                true => send_credential(keys.keys[replica.index()])?,
                false => Admission::InvalidKey,
            };
        }
        match admission {
            Admission::Accepted => Ok(client),
            refusal => Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!("{address} refuses observer={observer}: {refusal:?}"),
            )),
        }
    }

    /// Sends `request` and waits for the response, which the caller must verify.
    pub fn fetch_response(&mut self, request: &Request) -> io::Result<Response> {
        self.exchange_frames(request)
    }

    /// Sends a [`FollowerMessage::Finalization`].
    pub fn show_finalization(&mut self, certificate: &Certificate) -> io::Result<()> {
        (self.stream).write_all(&encode_frame(&(FINALIZATION_TAG, certificate)))
    }

    fn exchange_frames<T: BorshDeserialize>(
        &mut self,
        value: &impl BorshSerialize,
    ) -> io::Result<T> {
        self.stream.write_all(&encode_frame(value))?;
        self.read_frame(borsh::from_slice)
    }

    fn read_frame<T>(&mut self, decode: impl FnOnce(&[u8]) -> io::Result<T>) -> io::Result<T> {
        let deadline = Instant::now() + self.timeout;
        let mut buffer = [0; 64 << 10];
        loop {
            if let Some(frame) = self.inbound.take_frame()? {
                return decode(frame);
            }
            let remaining = deadline
                .checked_duration_since(Instant::now())
                .ok_or(io::ErrorKind::TimedOut)?;
            self.stream.set_read_timeout(Some(remaining))?;
            match self.stream.read(&mut buffer)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => self.inbound.append_bytes(&buffer[..length]),
            }
        }
    }
}
