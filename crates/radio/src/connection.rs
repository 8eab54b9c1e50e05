//! Both ends of a connection after its handshake.
//!
//! A replica's datagram is bound to a nonce of the train, as associated data. The train thus knows
//! that its sender ran after that nonce was drawn, without any byte for a seal.

use crate::channel::Channel;
use crate::handshake::Bases;
use crate::wire::Reader;
use crate::{Datagram, Error, Result};
use arrayvec::ArrayVec;

/// A replica's connection identifiers are below this, since the top 2 bits are a datagram's type.
pub const CONNECTION_ID_LIMIT: u32 = 1 << 30;
/// A train's slots are below this, for the same reason.
pub const SLOT_LIMIT: u8 = 128;
const UPLINK_HEADER_LENGTH: usize = 6;
const DOWNLINK_HEADER_LENGTH: usize = 4;
/// The nonce of an Initial has this index, which no later datagram has.
pub(crate) const INITIAL_NONCE_INDEX: u8 = u8::MAX;
const MAX_NONCE_COUNT: usize = 4;
/// The replica expands a counter correctly up to twice this distance.
const MAX_UNCONFIRMED_COUNT: u64 = 1 << 14;

/// The unpredictable bytes of one transmission of an input.
pub type Nonce = [u8; 8];

/// A nonce, with the index by which a replica's datagram names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexedNonce {
    /// The low byte of the counter of the datagram that carried it.
    pub index: u8,
    /// Its bytes.
    pub nonce: Nonce,
}

fn join_associated_data(header: [u8; DOWNLINK_HEADER_LENGTH], nonce: Nonce) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[..DOWNLINK_HEADER_LENGTH].copy_from_slice(&header);
    bytes[DOWNLINK_HEADER_LENGTH..].copy_from_slice(&nonce);
    bytes
}

/// Returns the connection that a train's Data names, or `None` for any other datagram.
pub fn parse_connection_id(datagram: &[u8]) -> Option<u32> {
    let connection_id = u32::from_be_bytes(*datagram.first_chunk()?);
    (connection_id < CONNECTION_ID_LIMIT).then_some(connection_id)
}

/// A train's end.
pub struct TrainConnection {
    pub(crate) channel: Channel,
    pub(crate) connection_id: u32,
    pub(crate) bases: Bases,
    /// The newest ones, each with the counter of its datagram.
    pub(crate) nonces: ArrayVec<(IndexedNonce, u64), MAX_NONCE_COUNT>,
    /// The highest counter that the replica is known to have received.
    pub(crate) confirmed_counter: u64,
}

impl TrainConnection {
    /// Returns the values to which its messages are relative.
    pub fn get_bases(&self) -> &Bases {
        &self.bases
    }

    /// Returns whether so many datagrams are unanswered that it needs a new handshake.
    pub fn needs_handshake(&self) -> bool {
        self.channel.next_sent - self.confirmed_counter >= MAX_UNCONFIRMED_COUNT
    }

    /// Encrypts `messages`. `nonce` is that of the input among them, if there is one.
    pub fn seal_messages(&mut self, messages: &[u8], nonce: Option<Nonce>) -> Result<Datagram> {
        if self.channel.next_sent as u8 == INITIAL_NONCE_INDEX {
            self.channel.next_sent += 1;
        }
        let counter = self.channel.next_sent;
        let mut header = [0; UPLINK_HEADER_LENGTH];
        header[..4].copy_from_slice(&self.connection_id.to_be_bytes());
        header[4..].copy_from_slice(&(counter as u16).to_le_bytes());
        let datagram = self.channel.seal_messages(&header, &header, messages)?;
        if let Some(nonce) = nonce {
            let index = counter as u8;
            self.nonces.retain(|(other, _)| other.index != index);
            if self.nonces.is_full() {
                self.nonces.remove(0);
            }
            self.nonces.push((IndexedNonce { index, nonce }, counter));
        }
        Ok(datagram)
    }

    /// Returns the nonce to which a replica's Data is bound, and its messages.
    pub fn open_datagram(&mut self, datagram: &[u8]) -> Result<(Nonce, Datagram)> {
        let mut reader = Reader(datagram);
        let header @ [_slot, counter @ .., index] =
            reader.read_array::<DOWNLINK_HEADER_LENGTH>()?;
        let mut nonces = self.nonces.iter();
        let (IndexedNonce { nonce, .. }, sent_counter) =
            *(nonces.find(|(it, _)| it.index == index)).ok_or(Error::UnknownNonce(index))?;
        let associated_data = join_associated_data(header, nonce);
        let (_, messages) = (self.channel).open_messages(
            u16::from_le_bytes(counter),
            &associated_data,
            reader.0,
        )?;
        self.confirmed_counter = self.confirmed_counter.max(sent_counter);
        Ok((nonce, messages))
    }
}

/// An authentic Data of a train.
#[derive(Debug)]
pub struct ReceivedData {
    /// Its plaintext.
    pub messages: Datagram,
    /// The index of the nonce of an input in it.
    pub nonce_index: u8,
    /// No datagram had a higher counter, so its source is the train's address.
    pub is_newest: bool,
}

/// A replica's end.
pub struct ReplicaConnection {
    pub(crate) channel: Channel,
    pub(crate) slot: u8,
    pub(crate) bases: Bases,
}

impl ReplicaConnection {
    /// Returns the values to which its messages are relative.
    pub fn get_bases(&self) -> &Bases {
        &self.bases
    }

    /// Returns whether the train has sent Data, so that the Initial was no replay.
    pub fn is_confirmed(&self) -> bool {
        self.channel.next_received > 0
    }

    /// Decrypts a train's Data, at most once.
    pub fn open_datagram(&mut self, datagram: &[u8]) -> Result<ReceivedData> {
        let mut reader = Reader(datagram);
        let header @ [_, _, _, _, counter @ ..] = reader.read_array::<UPLINK_HEADER_LENGTH>()?;
        let (counter, messages) =
            (self.channel).open_messages(u16::from_le_bytes(counter), &header, reader.0)?;
        Ok(ReceivedData {
            messages,
            nonce_index: counter as u8,
            is_newest: counter + 1 == self.channel.next_received,
        })
    }

    /// Encrypts `messages`, and binds them to `nonce`.
    pub fn seal_messages(&mut self, messages: &[u8], nonce: IndexedNonce) -> Result<Datagram> {
        let [low, high] = (self.channel.next_sent as u16).to_le_bytes();
        let header = [self.slot, low, high, nonce.index];
        let associated_data = join_associated_data(header, nonce.nonce);
        self.channel
            .seal_messages(&header, &associated_data, messages)
    }
}
