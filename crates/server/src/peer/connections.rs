//! The connections to one peer.
//!
//! TCP retransmits too slowly after a partition, so a silent link is replaced. The replacement is
//! first a *standby*, on which the dialing end also sends its heartbeats. The accepting end promotes
//! it when one arrives there while the old link stays silent, and the dialing end when the first
//! byte comes back. Replicas that merely stall therefore lose no message, and a second process with
//! a peer's key cannot displace a live link.

use std::io;
use std::time::{Duration, Instant};

use mio::event::Event;
use vumara_consensus::message::Message;

use super::lanes::Lanes;
use super::link::{Link, SHORT_READ_BYTES};
use super::penalty::Penalty;
use super::probation::Probation;
use super::receiver::MessageReceiver;
use super::{CLOSE_TIMEOUT, LinkLimits, SILENCE_TIMEOUT};

/// A standby that has buffered more than this without a promotion is closed.
const MAX_STANDBY_BYTES: usize = 4 << 10;

pub(super) struct Peer {
    pub active: Option<Link>,
    pub standby: Option<Link>,
    /// They are closed with `active`.
    pub lanes: Lanes,
    pub receiver: MessageReceiver,
    pub penalty: Penalty,
    /// While this exists, the peer has no other connection.
    pub probation: Option<Probation>,
}

fn is_silent(link: &Option<Link>, now: Instant, timeout: Duration) -> bool {
    (link.as_ref()).is_none_or(|link| now >= link.last_received + timeout)
}

impl Peer {
    pub fn new(limits: LinkLimits, now: Instant) -> Self {
        Self {
            active: None,
            standby: None,
            lanes: Lanes::default(),
            receiver: MessageReceiver::new(limits, now),
            penalty: Penalty::default(),
            probation: None,
        }
    }

    /// Records the readiness of `lane`, or else of the connections that have the main link's token.
    pub fn record_event(&mut self, lane: Option<usize>, event: &Event) {
        let links = match lane {
            // A shared token costs at most one refused system call.
            None => [
                self.active.as_mut(),
                (self.standby.as_mut()).or(self.probation.as_mut().map(|state| &mut state.link)),
            ],
            Some(index) => [
                self.lanes.links.get_mut(index).and_then(Option::as_mut),
                None,
            ],
        };
        (links.into_iter().flatten()).for_each(|link| link.socket.record_event(event));
    }

    pub fn is_live(&self, now: Instant) -> bool {
        !is_silent(&self.active, now, SILENCE_TIMEOUT)
    }

    pub fn is_link_expired(&self, now: Instant) -> bool {
        is_silent(&self.active, now, CLOSE_TIMEOUT)
    }

    pub fn allows_connection(&self, now: Instant, is_steady: bool) -> bool {
        self.probation.is_none() && self.penalty.allows_connection(now, is_steady)
    }

    /// Returns whether new bytes have arrived on the standby.
    pub fn read_standby(&mut self, scratch: &mut [u8], now: Instant) -> bool {
        let Some(standby) = &mut self.standby else {
            return false;
        };
        let previous_bytes = standby.inbound.count_pending_bytes();
        if previous_bytes > MAX_STANDBY_BYTES
            || standby
                .read_socket(&mut scratch[..SHORT_READ_BYTES], now)
                .is_err()
        {
            self.standby = None;
            return false;
        }
        standby.inbound.count_pending_bytes() > previous_bytes
    }

    /// Closes a silent standby and queues the heartbeats that are due. Returns whether this end
    /// needs a new standby.
    pub fn probe_links(&mut self, now: Instant, is_dialer: bool) -> bool {
        if is_silent(&self.standby, now, CLOSE_TIMEOUT) {
            self.standby = None;
        }
        let is_probing = is_dialer && !self.is_live(now);
        let standby =
            (self.standby.as_mut()).filter(|link| is_probing && link.is_heartbeat_due(now));
        let active =
            (self.active.as_mut()).filter(|link| standby.is_some() || link.is_heartbeat_due(now));
        (active.into_iter().chain(standby)).for_each(|link| link.queue_frame(&[]));
        is_probing && is_silent(&self.standby, now, SILENCE_TIMEOUT)
    }

    /// Reads the main link and the lanes. A lane that fails is closed alone, unless it was misused.
    pub fn receive_messages(
        &mut self,
        scratch: &mut [u8],
        now: Instant,
        mut deliver: impl FnMut(Message),
    ) -> io::Result<()> {
        if let Some(link) = &mut self.active {
            (self.receiver).receive_messages(link, scratch, now, &mut deliver)?;
        }
        for lane in &mut self.lanes.links {
            let Some(link) = lane else { continue };
            match (self.receiver).receive_messages(link, scratch, now, &mut deliver) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::InvalidData => return Err(error),
                Err(_) => *lane = None,
            }
        }
        Ok(())
    }
}
