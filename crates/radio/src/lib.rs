//! A train's link to a replica: encrypted datagrams that fit a radio of 4.8 kbit/s, and the
//! incarnations that decide which of its processes has the session.
//!
//! `journal/specifications/radio.md` has every byte. Both ends are here, without I/O, clocks or
//! randomness. Only a handshake allocates. The clients and replicas do not use this crate yet.

#![no_std]

extern crate alloc;

pub mod address;
mod channel;
pub mod connection;
pub mod handshake;
pub mod incarnation;
pub mod message;
pub mod reply;
pub mod request;
mod wire;

/// The longest UDP payload, which fits every IPv6 link.
pub const MAX_DATAGRAM_LENGTH: usize = 1_200;

/// A UDP payload, or the messages in one.
pub type Datagram = arrayvec::ArrayVec<u8, MAX_DATAGRAM_LENGTH>;

/// Why a datagram is dropped, or cannot be formed. No error changes a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes are not in the format.
    #[error("the datagram is truncated or malformed")]
    Malformed,
    /// The result does not fit its buffer.
    #[error("the contents exceed max_length={0}")]
    TooLong(usize),
    /// The authentication failed.
    #[error("the datagram has a wrong tag")]
    WrongTag,
    /// The counter was accepted before, or is too old to tell.
    #[error("counter={0} is a replay, or lies before the window")]
    Replayed(u64),
    /// The datagram is bound to a nonce that the train no longer has.
    #[error("nonce_index={0} names no recent nonce")]
    UnknownNonce(u8),
}

/// The result of any operation on a datagram.
pub type Result<T> = core::result::Result<T, Error>;
