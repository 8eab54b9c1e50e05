//! A random value in each packet of a connection, by which the kernel drops forged ones.
//!
//! Only decrypting a packet shows its sender, and the peer's budget pays for that. A host that
//! forges the peer's address could spend that budget, but without reading the link it lacks the tag.

use std::time::Duration;

use quinn_proto::{ConnectionId, ConnectionIdGenerator};

/// The start of the connection ID that this end has chosen. A forger gets no response to a guess.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionTag(pub(crate) [u8; 4]);

/// The bit of the first byte that marks a long header, and the offsets of the ID (RFC 8999).
const LONG_HEADER_BIT: u8 = 0x80;
const SHORT_HEADER_OFFSET: usize = 1;
const LONG_HEADER_OFFSET: usize = 6;

impl ConnectionTag {
    pub(crate) fn generate() -> Self {
        Self(rand::random())
    }

    pub(crate) fn create_id_generator(self) -> Box<dyn ConnectionIdGenerator> {
        Box::new(IdGenerator(self, 0))
    }

    /// Returns whether the filter passes `datagram`.
    #[cfg(test)]
    pub(crate) fn is_in(self, datagram: &[u8]) -> bool {
        let offset = match datagram.first().map(|byte| byte & LONG_HEADER_BIT) {
            Some(0) => SHORT_HEADER_OFFSET,
            _ => LONG_HEADER_OFFSET,
        };
        (datagram.get(offset..)).is_some_and(|rest| rest.starts_with(&self.0))
    }

    /// Returns a classic BPF program for a UDP socket, which passes only datagrams with the tag.
    #[cfg(target_os = "linux")]
    pub(crate) fn create_socket_filter(self) -> [socket2::SockFilter; 8] {
        const UDP_HEADER_BYTES: u32 = 8;
        const LOAD_BYTE: u16 = 0x30;
        const LOAD_WORD: u16 = 0x20;
        const SKIP: u16 = 0x05;
        const SKIP_IF_EQUAL: u16 = 0x15;
        const SKIP_IF_SET: u16 = 0x45;
        const RETURN_LENGTH: u16 = 0x06;
        // The opcode, the instructions to skip if a condition holds or fails, and the operand.
        [
            (LOAD_BYTE, 0, 0, UDP_HEADER_BYTES),
            (SKIP_IF_SET, 2, 0, LONG_HEADER_BIT.into()),
            (
                LOAD_WORD,
                0,
                0,
                UDP_HEADER_BYTES + SHORT_HEADER_OFFSET as u32,
            ),
            (SKIP, 0, 0, 1),
            (
                LOAD_WORD,
                0,
                0,
                UDP_HEADER_BYTES + LONG_HEADER_OFFSET as u32,
            ),
            (SKIP_IF_EQUAL, 0, 1, u32::from_be_bytes(self.0)),
            (RETURN_LENGTH, 0, 0, u32::MAX),
            (RETURN_LENGTH, 0, 0, 0),
        ]
        .map(|(code, on_true, on_false, operand)| {
            socket2::SockFilter::new(code, on_true, on_false, operand)
        })
    }
}

/// Appends a counter to the tag, because QUIC needs distinct IDs. A connection asks for only one.
struct IdGenerator(ConnectionTag, u8);

impl ConnectionIdGenerator for IdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        self.1 = self.1.wrapping_add(1);
        ConnectionId::new(&[&self.0.0[..], &[self.1]].concat())
    }

    fn cid_len(&self) -> usize {
        self.0.0.len() + 1
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
