//! A datagram relay whose target can change during a run.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use vumara_adversary::FaultSwitch;

use crate::proxy::{Route, start_forwarder};

#[derive(Default)]
struct State {
    /// `None` drops every datagram.
    target: Option<SocketAddr>,
    /// Each forwarded reply is an effect of these.
    switches: Vec<Arc<FaultSwitch>>,
}

/// Dropping it ends the forwarding.
pub struct Relay {
    pub address: SocketAddr,
    state: Arc<Mutex<State>>,
}

impl Relay {
    pub fn open() -> io::Result<Self> {
        let state = Arc::<Mutex<State>>::default();
        Ok(Self {
            address: start_forwarder(Arc::clone(&state))?,
            state,
        })
    }

    /// The connections to a different earlier target turn silent.
    pub fn set_target(&self, target: Option<SocketAddr>, switches: Vec<Arc<FaultSwitch>>) {
        *self.state.lock() = State { target, switches };
    }
}

impl Route for Arc<Mutex<State>> {
    fn is_ended(&self) -> bool {
        Arc::strong_count(self) == 1
    }

    fn get_target(&self) -> Option<SocketAddr> {
        self.lock().target
    }

    fn schedule_datagram(&mut self, now: Instant, is_reply: bool, _: usize) -> Option<Instant> {
        let state = self.lock();
        (state
            .switches
            .iter()
            .filter(|switch| is_reply && switch.is_active()))
        .for_each(|switch| switch.record_effects(1));
        Some(now)
    }
}
