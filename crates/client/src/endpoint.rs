//! The boundary between the client's logic and whatever carries its bytes.

use vumara_protocol::{ClusterId, DecodeError, ReplicaId, StatementError};

/// Microseconds on a monotonic clock with any origin. A train's clock must count suspended time.
pub type Micros = u64;

/// The open connections of one group to one replica differ in `attempt` modulo this.
pub(crate) const SLOTS_PER_CHANNEL: u32 = 8;

/// A set of 7 connections that devices share. Groups are numbered from 0 in the order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId(pub u32);

/// One connection. A replacement has another `attempt`, so events of the old one are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// The devices that use the connection.
    pub group: GroupId,
    /// The other end.
    pub replica: ReplicaId,
    /// Increases with each connection of this group to this replica. Several may be open at a time.
    pub attempt: u32,
}

impl ConnectionId {
    /// A dense index that a connection shares with no other open one.
    pub const fn slot_index(self) -> usize {
        let channel_index =
            self.group.0 as usize * vumara_protocol::REPLICA_COUNT + self.replica.index();
        SLOTS_PER_CHANNEL as usize * channel_index + (self.attempt % SLOTS_PER_CHANNEL) as usize
    }
}

/// Work for the transport, to be done in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Start connecting. The replica sends first.
    Connect(ConnectionId),
    /// Write [`Endpoint::get_output`] until it is empty. Not repeated until then.
    Flush(ConnectionId),
    /// Close the connection, and discard whatever it has not delivered.
    Close(ConnectionId),
}

/// Why a connection ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectionError {
    /// The transport failed, or the replica closed the connection.
    #[error("{0}")]
    Io(std::io::ErrorKind),
    /// Neither the first frame nor the response to a ping arrived in time.
    #[error("no response within the timeout")]
    Timeout,
    /// The replica sent bytes that are not a frame.
    #[error("malformed frame: {0}")]
    Malformed(#[from] DecodeError),
    /// The replica sent a frame that it may not send at this point, or one that is too long.
    #[error("unexpected or oversized frame")]
    UnexpectedFrame,
    /// The replica sent an answer with a signature that does not verify.
    #[error("invalid signature")]
    InvalidSignature,
    /// A configuration change gave the replica another address.
    #[error("the replica has moved")]
    Moved,
    /// The client has adopted a later epoch.
    #[error("a recovery has ended the epoch")]
    EpochEnded,
    /// The device whose key sealed the connection has got other keys, or its keys are revoked.
    #[error("the key of the connection's seals is replaced or revoked")]
    SealKeyRetired,
    /// The replica sent a manifest or recovery keys that the client's recovery keys have not signed.
    #[error(transparent)]
    InvalidStatement(#[from] StatementError),
    /// The replica is faulty, or the recovery was not signed.
    #[error("the address announces epoch={epoch}, but sent no signed manifest of it")]
    UnprovenEpoch {
        /// The epoch in the replica's first frame.
        epoch: u32,
    },
    /// The address belongs to another replica, cluster, epoch or protocol version.
    #[error(
        "the address serves replica={replica} cluster_id={cluster_id} epoch={epoch} \
         protocol_version={version}, which differs from the cluster file"
    )]
    #[allow(missing_docs, reason = "the error message documents the fields")]
    WrongPeer {
        replica: ReplicaId,
        cluster_id: ClusterId,
        epoch: u32,
        version: u16,
    },
}

/// What a transport drives: a [`crate::Client`], or a wrapper around one.
///
/// In each iteration, deliver received bytes, then call [`Self::handle_timeout`], then perform all
/// actions. `now` never decreases.
pub trait Endpoint {
    /// Removes the next action.
    fn poll_action(&mut self) -> Option<Action>;

    /// Returns the address to which a configuration change or a recovery has moved `replica`, if one has.
    /// Ask for each connection: until an adopted epoch answers, it can be a former address again.
    fn get_moved_address(&self, replica: ReplicaId) -> Option<std::net::SocketAddr>;

    /// Returns the address of `connection`, unless it is the one that the transport has for its replica.
    fn get_address(&self, connection: ConnectionId) -> Option<std::net::SocketAddr> {
        self.get_moved_address(connection.replica)
    }

    /// Returns the bytes that wait to be written to `connection`.
    fn get_output(&self, connection: ConnectionId) -> &[u8];

    /// Removes the first `byte_count` bytes of [`Self::get_output`].
    fn consume_output(&mut self, now: Micros, connection: ConnectionId, byte_count: usize);

    /// Reports that `connection` is established. It is optional, and saves many groups a round trip.
    fn handle_connect(&mut self, _now: Micros, _connection: ConnectionId) {}

    /// Processes received `bytes`, which may end anywhere within a frame.
    fn handle_bytes(&mut self, now: Micros, connection: ConnectionId, bytes: &[u8]);

    /// Reports that `connection` failed or could not be established. [`Action::Close`] follows.
    fn handle_disconnect(&mut self, now: Micros, connection: ConnectionId, error: ConnectionError);

    /// Runs the timers that are due. Cheap if none is.
    fn handle_timeout(&mut self, now: Micros);

    /// Returns when [`Self::handle_timeout`] must be called next. It may be in the past.
    fn next_deadline(&self) -> Option<Micros>;
}
