//! Where a replica sends a connection's datagrams, so that a forged source amplifies nothing.

use core::net::SocketAddr;

/// The random bytes that a train echoes to show that it receives at an address.
pub type Challenge = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Validation {
    /// The Response has gone to this address, so any Data from it validates it.
    ByData {
        credit: usize,
    },
    ByEcho {
        credit: usize,
        challenge: Challenge,
    },
    Done,
}

/// A train's address, and how many bytes may go there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerAddress {
    address: SocketAddr,
    validation: Validation,
}

fn count_packet_bytes(address: SocketAddr, payload_length: usize) -> usize {
    payload_length + if address.is_ipv4() { 28 } else { 48 }
}

impl PeerAddress {
    /// Begins with the source of an Initial of `payload_length` bytes.
    pub fn new(address: SocketAddr, payload_length: usize) -> Self {
        let credit = count_packet_bytes(address, payload_length);
        Self {
            address,
            validation: Validation::ByData { credit },
        }
    }

    /// Records an authentic Data, and returns the challenge that is due in response.
    pub fn record_data(
        &mut self,
        source: SocketAddr,
        payload_length: usize,
        is_newest: bool,
        draw_challenge: impl FnOnce() -> Challenge,
    ) -> Option<Challenge> {
        if source != self.address {
            if !is_newest {
                return None;
            }
            self.address = source;
            self.validation = Validation::ByEcho {
                credit: 0,
                challenge: draw_challenge(),
            };
        }
        let Validation::ByEcho { credit, challenge } = &mut self.validation else {
            self.validation = Validation::Done;
            return None;
        };
        *credit = credit.saturating_add(count_packet_bytes(source, payload_length));
        Some(*challenge)
    }

    /// Records an Echo. A wrong one changes nothing.
    pub fn record_echo(&mut self, echo: Challenge) {
        if matches!(self.validation, Validation::ByEcho { challenge, .. } if challenge == echo) {
            self.validation = Validation::Done;
        }
    }

    /// Returns the destination of `payload_length` bytes and counts them, or `None` if they must wait.
    pub fn reserve_bytes(&mut self, payload_length: usize) -> Option<SocketAddr> {
        if let Validation::ByData { credit } | Validation::ByEcho { credit, .. } =
            &mut self.validation
        {
            *credit = credit.checked_sub(count_packet_bytes(self.address, payload_length))?;
        }
        Some(self.address)
    }
}
