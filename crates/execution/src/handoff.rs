//! What device threads and the execution thread pass to each other.

use std::num::NonZeroU64;
use std::sync::Arc;
use vumara_authority::Controllers;
use vumara_change::Chain;
use vumara_protocol::frame::{Acknowledgement, SessionHint};
use vumara_protocol::{Answer, AnswerTree, DeviceId, InputHeader, InputList, Outcome, Signature};

const SLOT_BITS: u32 = 19;
const THREAD_BITS: u32 = 8;
const SERIAL_BITS: u32 = 34;
/// Keeps the encoding nonzero. The routing table uses bits 62 and 63.
const PRESENT_BIT: u64 = 1 << (SLOT_BITS + THREAD_BITS + SERIAL_BITS);

/// Names a device connection within one replica process. A newer connection compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub(crate) NonZeroU64);

impl ConnectionId {
    /// Returns `None` if `slot_index` is 2^19 or more. `serial` is taken modulo 2^34.
    pub(crate) fn new(serial: u64, thread_index: u8, slot_index: usize) -> Option<Self> {
        let upper_bits = (serial % (1 << SERIAL_BITS)) << THREAD_BITS | u64::from(thread_index);
        NonZeroU64::new(PRESENT_BIT | upper_bits << SLOT_BITS | slot_index as u64)
            .filter(|_| slot_index < 1 << SLOT_BITS)
            .map(Self)
    }

    /// The device thread that owns the connection.
    #[inline]
    pub fn thread_index(self) -> usize {
        usize::from((self.0.get() >> SLOT_BITS) as u8)
    }

    /// A dense index within that thread, which is reused after the connection closes.
    #[inline]
    pub fn slot_index(self) -> usize {
        (self.0.get() % (1 << SLOT_BITS)) as usize
    }
}

/// Tells the executor where the answer to an authenticated input is expected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The input's header.
    pub header: InputHeader,
    /// The connection that carried it.
    pub connection: ConnectionId,
}

/// Authenticated and validated inputs. The driver drains both lists.
#[derive(Debug, Default)]
pub struct Received {
    /// For ordering's pool.
    pub inputs: InputList,
    /// For the executor: one per input.
    pub arrivals: Vec<Arrival>,
    /// The driver sets this while its queues are long, so that unchanged reports are dropped.
    pub is_shedding: bool,
}

/// An answer to a sensor, before its tag is computed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OutgoingAcknowledgement {
    pub(crate) arrival: Arrival,
    pub(crate) outcome: Outcome,
    pub(crate) session: u32,
    pub(crate) height: u64,
    pub(crate) batch_time_ms: u64,
}

impl OutgoingAcknowledgement {
    #[inline]
    pub(crate) fn to_acknowledgement(self) -> Acknowledgement {
        Acknowledgement {
            device: self.arrival.header.device,
            sequence: self.arrival.header.sequence,
            outcome: self.outcome,
            session: self.session,
            height: self.height,
            batch_time_ms: self.batch_time_ms,
        }
    }
}

/// One device of a notification frame. Those of one frame sort together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OutgoingNotification {
    pub(crate) connection: ConnectionId,
    pub(crate) height: u64,
    pub(crate) is_urgent: bool,
    /// Present if the only change is that this segment of the train's authority is now occupied.
    pub(crate) occupied_segment: Option<u32>,
    pub(crate) device: DeviceId,
}

/// A Merkle tree over answers, and the signature on its root.
#[derive(Debug)]
pub(crate) struct SignedTree {
    pub(crate) answers: Vec<Arc<Answer>>,
    pub(crate) tree: AnswerTree,
    pub(crate) signature: Signature,
}

/// The leaves of one tree that one device thread sends.
#[derive(Debug)]
pub(crate) struct OutgoingAnswers {
    pub(crate) signed_tree: Arc<SignedTree>,
    /// Connections and leaf indexes.
    pub(crate) deliveries: Vec<(ConnectionId, usize)>,
}

/// Answers on their way from the executor to one device thread.
#[derive(Debug, Default)]
pub struct Outbox {
    pub(crate) acknowledgements: Vec<OutgoingAcknowledgement>,
    pub(crate) answers: Vec<OutgoingAnswers>,
    pub(crate) notifications: Vec<OutgoingNotification>,
    pub(crate) session_hints: Vec<(ConnectionId, SessionHint)>,
    /// A longer chain. It precedes the answers, and is never discarded.
    pub(crate) chain: Option<Chain>,
    /// A longer table of controllers. It is never discarded either.
    pub(crate) controllers: Option<Controllers>,
}

impl Outbox {
    /// Moves the contents of `other` to the end of this outbox, without copying if this is empty.
    pub fn append(&mut self, other: &mut Self) {
        if self.is_empty() {
            std::mem::swap(self, other);
        } else {
            self.acknowledgements.append(&mut other.acknowledgements);
            self.answers.append(&mut other.answers);
            self.notifications.append(&mut other.notifications);
            self.session_hints.append(&mut other.session_hints);
            self.chain = other.chain.take().or(self.chain.take());
            self.controllers = other.controllers.take().or(self.controllers.take());
        }
    }

    /// The number of answers and acknowledgements that the outbox yields.
    pub fn len(&self) -> usize {
        let answer_counts = self.answers.iter().map(|group| group.deliveries.len());
        self.acknowledgements.len() + answer_counts.sum::<usize>()
    }

    /// Returns whether the outbox yields no frame.
    pub fn is_empty(&self) -> bool {
        self.acknowledgements.is_empty()
            && self.answers.is_empty()
            && self.notifications.is_empty()
            && self.session_hints.is_empty()
            && self.chain.is_none()
            && self.controllers.is_none()
    }

    /// Discards the contents. Devices resend their inputs, so this costs only time.
    pub fn clear(&mut self) {
        self.acknowledgements.clear();
        self.answers.clear();
        self.notifications.clear();
        self.session_hints.clear();
    }
}
