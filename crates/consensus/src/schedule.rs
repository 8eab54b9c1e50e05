//! The deadlines of a tick that follow from its start T and the longest hop Δ. No measurement enters
//! them, so faulty replicas cannot move them, and no safety rule depends on them.
//!
//! Two signed-message agreements for 2 traitors run concurrently:
//!
//! - **On each notarization.** A replica echoes until T+Δ, accepts by itself until T+2Δ, and on a third
//!   replica's relay until T+3Δ. Then it *refuses* the set. All correct replicas accept, or all refuse.
//! - **On each rejection of ballot 1,** which the fast phase can cause until T+W. The yes votes of
//!   ballot 2 are its relay signatures. All correct replicas vote yes by T+W+3Δ, or all vote no then.
//!
//! A refused set is rejected, and excluded in ballot 2. An accepted one is included in ballot 1 or 3,
//! unless ballot 2 excludes it.

use crate::Micros;
use vumara_protocol::MATCH_QUORUM;

/// The rounds that 2 traitors require.
pub const RELAY_ROUND_COUNT: usize = MATCH_QUORUM;

/// The deadlines of one tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// T.
    pub start: Micros,
    /// Δ.
    pub max_hop: Micros,
}

impl Schedule {
    /// Returns when the set of every correct owner has arrived.
    pub fn get_echo_deadline(self) -> Micros {
        self.start + self.max_hop
    }

    /// Returns when the echoes of every correct replica have arrived.
    pub fn get_acceptance_deadline(self) -> Micros {
        self.start + 2 * self.max_hop
    }

    /// Returns when no correct replica can accept a set any more. `echo_count` is the most equal echoes
    /// that it has. The notarization of a faulty owner's set needs 3 correct ones.
    pub fn get_refusal_time(self, echo_count: usize) -> Micros {
        self.get_acceptance_deadline() + Micros::from(echo_count >= MATCH_QUORUM) * self.max_hop
    }

    /// Returns T+W, by which the fast phase must have rejected ballot 1.
    pub fn get_fast_phase_end(self) -> Micros {
        self.start + self.max_hop * 5 / 4
    }

    /// Returns until when a replica that holds `yes_count` yes votes of ballot 2 may add its own.
    pub fn get_relay_deadline(self, yes_count: usize) -> Micros {
        match yes_count {
            RELAY_ROUND_COUNT.. => Micros::MAX,
            _ => self.get_fast_phase_end() + yes_count as Micros * self.max_hop,
        }
    }

    /// Returns when a replica votes no in ballot 2.
    pub fn get_second_ballot_timeout(self) -> Micros {
        self.get_fast_phase_end() + RELAY_ROUND_COUNT as Micros * self.max_hop
    }

    /// Returns when the tick is decided at the latest.
    pub fn get_end(self) -> Micros {
        self.get_third_ballot_timeout() + self.max_hop
    }

    /// Returns when a replica votes no in ballot 3. The rejection of ballot 2 has then arrived.
    pub fn get_third_ballot_timeout(self) -> Micros {
        self.get_second_ballot_timeout() + self.max_hop
    }
}
