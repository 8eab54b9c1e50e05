//! All that the pool knows about one slot, in half of a cache line.

use super::payloads::PayloadId;
use crate::timing::{PERIOD_TICKS, WINDOW_TICKS};
use vumara_protocol::{InputHeader, InputKind};

const STATE_MASK: u8 = 0b111;

/// A slot's newest input that is not final, or else its last final one.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
pub(super) struct Entry {
    pub(super) header: InputHeader,
    pub(super) payload: Option<PayloadId>,
    /// The low bits of the number of the period that listed it last.
    pub(super) listed_period: u16,
    pub(super) unmatched_count: u8,
    /// The [`State`] and each [`Flag`].
    bits: u8,
}

const _: () = assert!(size_of::<Entry>() == 32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// The input is final, or the slot never had one.
    Closed,
    Listed,
    /// An overload has left it for the next report to supersede. Its resends would renew that overload.
    Shed,
    /// It waits for its turn in the [`super::ArrivalQueue`].
    Arrived,
    /// It waits for the outcome of the listings of other owners.
    Deferred,
    /// It waits for the next set, in its [`super::Queue`].
    Queued,
}

/// A property of a slot, which outlasts its input.
#[derive(Clone, Copy, Debug)]
pub(super) enum Flag {
    /// It is in the [`super::ArrivalQueue`].
    HasPosition = 1 << 3,
    /// It has lost an input since its last final one.
    HasLostInput = 1 << 4,
    /// With a share, it was admitted and has had no final input since.
    IsUnserved = 1 << 5,
    /// Its listed input has arrived again. If that listing finds no match, it gets one more.
    IsResent = 1 << 6,
}

pub(super) fn get_period(tick: u64) -> u16 {
    tick.div_ceil(PERIOD_TICKS) as u16
}

/// Returns whether `header` is obsolete once `other` is final. Only an input of the same keys and
/// session counts, so that neither revoked keys nor a wrong session can lock a device out.
#[inline]
pub(super) fn is_settled_by(header: &InputHeader, other: &InputHeader) -> bool {
    match header.kind {
        InputKind::Open => header == other,
        _ => {
            (header.generation, header.session) == (other.generation, other.session)
                && header.sequence <= other.sequence
        }
    }
}

impl Entry {
    #[inline]
    pub(super) fn has_state(&self, state: State) -> bool {
        self.bits & STATE_MASK == state as u8
    }

    /// Only [`super::Pool::set_state`] calls it, since the queues depend on the state.
    #[inline]
    pub(super) fn set_state(&mut self, state: State) {
        self.bits = self.bits & !STATE_MASK | state as u8;
    }

    #[inline]
    pub(super) fn is_open(&self) -> bool {
        !self.has_state(State::Closed)
    }

    /// Returns whether the state is `Arrived`, `Deferred` or `Queued`.
    #[inline]
    pub(super) fn is_waiting(&self) -> bool {
        self.bits & STATE_MASK >= State::Arrived as u8
    }

    #[inline]
    pub(super) fn has_flag(&self, flag: Flag) -> bool {
        self.bits & flag as u8 != 0
    }

    /// Returns the previous value.
    #[inline]
    pub(super) fn replace_flag(&mut self, flag: Flag, value: bool) -> bool {
        let previous = self.has_flag(flag);
        self.bits = self.bits & !(flag as u8) | if value { flag as u8 } else { 0 };
        previous
    }

    /// Returns whether the input is listed, in a period that has ended by `applied_tick`.
    fn is_listing_over(&self, applied_tick: u64) -> bool {
        let period_lead = (self.listed_period).wrapping_sub(get_period(applied_tick + 1));
        self.has_state(State::Listed)
            && u64::from(period_lead) > WINDOW_TICKS.div_ceil(PERIOD_TICKS)
    }

    /// Opens have no order among themselves. A failed open leaves no state to answer from, so each
    /// of its arrivals is ordered again. A resent input is listed again once its period has ended.
    /// An input that a period has left unmatched no longer keeps out one of older keys or an older session.
    #[inline]
    pub(super) fn is_replaced_by(&self, arrival: &InputHeader, applied_tick: u64) -> bool {
        let held = &self.header;
        match (arrival.kind, self.is_open()) {
            (_, true) if arrival == held => self.is_listing_over(applied_tick),
            (_, true)
                if (arrival.generation, arrival.session) != (held.generation, held.session)
                    && (self.unmatched_count > 0 || self.is_listing_over(applied_tick)) =>
            {
                true
            }
            (InputKind::Open, true) => arrival.generation >= held.generation,
            (InputKind::Open, false) => true,
            (_, true) => arrival.version() > held.version(),
            (_, false) => !is_settled_by(arrival, held),
        }
    }
}
