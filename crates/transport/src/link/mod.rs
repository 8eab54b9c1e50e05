//! Turns messages into frames that may be lost or reordered, and back. It is public for fuzzing.

mod arrivals;
mod congestion;
mod erasure;
mod frame;
mod receiver;
mod sender;

use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bytes::{BufMut, Bytes, BytesMut};
use vumara_protocol::Priority;

use self::arrivals::Arrivals;
use self::congestion::Path;
use self::frame::{Content, Feedback, Header};
use self::receiver::Receiver;
use self::sender::{Sender, Shard};
use crate::budget::{Budget, LOOKUP_NS, MESSAGE_NS};
pub use frame::MIN_FRAME_BYTES;
use receiver::QUEUED_MESSAGE_FACTOR;

/// Feedback is sent at least this often, and after half of it if it can share a packet.
const FEEDBACK_INTERVAL: Duration = Duration::from_millis(20);
/// While it would report fewer bytes it waits twice as long, so an idle cluster's next tick carries it.
const IDLE_BYTES: u64 = 2 << 10;
/// Feedback is sent at once after this many bytes, to move the peer's windows.
const FEEDBACK_BYTES: u64 = 16 << 10;
/// The link is down when no feedback has reported a new frame for this long plus a round trip.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// A link that is down still sends each new message once, until the silence has lasted this long.
/// The peer may only be short of processor time, and would have to ask for whatever it has missed.
const SENDING_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a message of each priority may wait for its first transmission.
const MAX_WAITS: [(Priority, Duration); 3] = [
    (Priority::Vote, Duration::from_secs(1)),
    (Priority::Set, Duration::from_secs(1)),
    (Priority::Bulk, Duration::from_secs(5)),
];
/// The same while the link is down, so that stale messages do not delay fresh ones afterwards.
const MAX_WAIT_WHILE_DOWN: Duration = Duration::from_millis(25);
const FRAME_BUFFER_BYTES: usize = 64 << 10;

/// How fast a link can send votes and sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    /// The bytes of votes and sets that wait for their first transmission.
    pub queued_bytes: usize,
    /// The rate that congestion control allows. It is a measurement only while bytes are queued.
    pub bytes_per_s: u64,
    /// The round trip without queues.
    pub round_trip: Duration,
    /// How much longer than on an idle link a new set would take: in this queue and in the network's.
    pub queue_delay: Duration,
}

/// Both directions of one connection.
pub struct Link {
    pub(crate) max_message_bytes: usize,
    sender: Sender,
    receiver: Receiver,
    path: Path,
    arrivals: Arrivals,
    /// When feedback was last sent, and the bytes received until then.
    last_feedback: Option<(Instant, u64)>,
    acknowledged_at: Instant,
    is_up: bool,
    deadline: Instant,
    buffer: BytesMut,
}

impl Link {
    /// Creates the link of a new connection, whose first feedback may take `round_trip`.
    pub fn new(now: Instant, round_trip: Duration, max_message_bytes: usize) -> Self {
        Self {
            max_message_bytes,
            sender: Sender::default(),
            receiver: Receiver::new(),
            path: Path::new(now),
            arrivals: Arrivals::new(now),
            last_feedback: None,
            acknowledged_at: now + round_trip,
            is_up: true,
            deadline: now,
            buffer: BytesMut::new(),
        }
    }

    /// Queues `message`. A full queue drops its oldest.
    pub fn queue_message(&mut self, now: Instant, priority: Priority, message: Bytes) {
        let max_bytes = QUEUED_MESSAGE_FACTOR * self.max_message_bytes;
        self.sender.queue_message(now, priority, message, max_bytes);
        self.deadline = self.deadline.min(now);
    }

    /// Passes a message that `frame` completes to `deliver`, which returns any extra work to charge.
    /// An invalid frame is ignored.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        arrived_at: Instant,
        frame: &[u8],
        budget: &mut Budget,
        deliver: impl FnOnce(&[u8]) -> Duration,
    ) {
        budget.charge_work(4 * LOOKUP_NS);
        let mut payload = frame;
        let Ok(Header { offset, content }) = Header::deserialize(&mut payload) else {
            return;
        };
        self.arrivals
            .record_frame(arrived_at, offset, frame.len() as u64);
        let max_bytes = self.max_message_bytes;
        let work = match content {
            Content::Message { id } => self.receiver.add_id(id).then(|| deliver(payload)),
            Content::Shard(header) => (self.receiver.add_shard(header, payload, max_bytes, budget))
                .map(|message| deliver(&message)),
            Content::Feedback(feedback) => {
                self.handle_feedback(now, arrived_at, &feedback, budget);
                None
            }
        };
        let has_pending =
            (MAX_WAITS.iter()).any(|(priority, _)| self.sender.has_pending(*priority));
        let due_at = self.get_feedback_time(false).filter(|_| !has_pending);
        self.deadline = self.deadline.min(due_at.unwrap_or(now));
        budget.charge_work(work.map_or(0, |work| MESSAGE_NS + work.as_nanos() as u64));
    }

    fn handle_feedback(
        &mut self,
        now: Instant,
        arrived_at: Instant,
        feedback: &Feedback,
        budget: &mut Budget,
    ) {
        self.receiver.abandon_messages(feedback.first_retained_id);
        if let Some(sent_at) = self.path.handle_receipt(arrived_at, feedback.receipt) {
            self.acknowledged_at = now;
            // A shard is lost if a frame has arrived that was sent this much later.
            let loss_time = sent_at.checked_sub(self.get_reordering_delay());
            (self.sender).handle_feedback(feedback, loss_time.unwrap_or(sent_at), budget);
        }
    }

    fn get_reordering_delay(&self) -> Duration {
        (self.path.get_base_round_trip() / 5).max(Duration::from_millis(1))
    }

    /// Returns whether the peer receives this link's frames. Call it after reading what has arrived.
    pub fn check_liveness(&mut self, now: Instant) -> bool {
        let timeout = SILENCE_TIMEOUT + self.path.get_base_round_trip();
        self.is_up = now < self.acknowledged_at + timeout;
        if !self.is_up {
            match now < self.acknowledged_at + SENDING_TIMEOUT {
                true => self.sender.release_sent_messages(),
                false => self.sender.release_messages(u64::MAX),
            }
            self.path.discard_loss_sample();
        }
        self.is_up
    }

    /// Passes the frames that are due to `send`. `max_frame_bytes` is at least [`MIN_FRAME_BYTES`].
    pub fn poll_frames(
        &mut self,
        now: Instant,
        max_frame_bytes: usize,
        mut send: impl FnMut(Bytes),
    ) {
        let Self {
            sender,
            path,
            buffer,
            ..
        } = self;
        path.add_credit(now);
        sender.expire_retained(now, 2 * QUEUED_MESSAGE_FACTOR * self.max_message_bytes);
        // A message and its copy must not share a packet.
        let (repeat_count, repeat_deadline) = sender.get_repeats();
        let first_offset = path.next_offset;
        let mut deadline = now + 2 * FEEDBACK_INTERVAL;
        let may_send = self.is_up || now < self.acknowledged_at + SENDING_TIMEOUT;
        for (priority, max_wait) in MAX_WAITS {
            sender.expire_queue(
                now,
                priority,
                if self.is_up {
                    max_wait
                } else {
                    MAX_WAIT_WHILE_DOWN
                },
            );
            while may_send && sender.has_pending(priority) {
                let send_time = path.request_send_time(priority);
                if send_time.is_none_or(|time| time > now) {
                    deadline = deadline.min(send_time.unwrap_or(deadline));
                    break;
                }
                if let Some(shard) = sender.take_shard(now, priority, path, max_frame_bytes) {
                    send(encode_frame(now, shard, path, buffer));
                }
            }
        }
        let has_frames = |path: &Path| path.next_offset > first_offset;
        let feedback_time = self.get_feedback_time(has_frames(&self.path));
        let is_feedback_due = feedback_time.is_none_or(|time| time <= now);
        if is_feedback_due
            || has_frames(&self.path)
            || repeat_deadline.is_some_and(|time| time <= now)
        {
            for _ in 0..repeat_count {
                if let Some(shard) = self.sender.take_repeat(now, &self.path) {
                    send(encode_frame(now, shard, &mut self.path, &mut self.buffer));
                }
            }
        }
        if is_feedback_due {
            send(self.encode_feedback(now));
        }
        let timers = [self.get_feedback_time(false), self.sender.get_repeats().1];
        self.deadline = timers.into_iter().flatten().fold(deadline, Instant::min);
    }

    /// Returns when feedback is due, or `None` if that is at once.
    fn get_feedback_time(&self, shares_packet: bool) -> Option<Instant> {
        let (sent_at, reported_bytes) = self.last_feedback?;
        let new_bytes = self.arrivals.received_bytes - reported_bytes;
        let mut interval = match shares_packet {
            true => FEEDBACK_INTERVAL / 2,
            false if new_bytes < IDLE_BYTES && self.is_up => 2 * FEEDBACK_INTERVAL,
            false => FEEDBACK_INTERVAL,
        };
        if new_bytes > 0 && self.receiver.has_gaps() {
            interval = interval.min(self.get_reordering_delay());
        }
        (new_bytes < FEEDBACK_BYTES).then_some(sent_at + interval)
    }

    fn encode_feedback(&mut self, now: Instant) -> Bytes {
        self.last_feedback = Some((now, self.arrivals.received_bytes));
        let feedback = Feedback {
            receipt: self
                .arrivals
                .create_receipt(now, self.get_reordering_delay()),
            first_retained_id: self.sender.first_retained_id,
            ..self.receiver.list_gaps()
        };
        let shard = Shard {
            content: Content::Feedback(feedback),
            payload: &[],
            payload_bytes: 0,
            priority: Priority::Vote,
        };
        encode_frame(now, shard, &mut self.path, &mut self.buffer)
    }

    /// Returns when [`Self::poll_frames`] must run next.
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Returns `None` if the link is down.
    pub fn get_status(&self) -> Option<LinkStatus> {
        let queued_bytes = self.sender.count_queued_bytes(Priority::Vote)
            + self.sender.count_queued_bytes(Priority::Set);
        let bytes_per_s = self.path.get_bytes_per_s(Priority::Set);
        let round_trip = self.path.get_base_round_trip();
        self.is_up.then(|| LinkStatus {
            queued_bytes,
            bytes_per_s: bytes_per_s as u64,
            round_trip,
            queue_delay: Duration::from_secs_f64(queued_bytes as f64 / bytes_per_s)
                + self.path.round_trip.saturating_sub(round_trip),
        })
    }
}

fn encode_frame(now: Instant, shard: Shard<'_>, path: &mut Path, buffer: &mut BytesMut) -> Bytes {
    if buffer.capacity() < MIN_FRAME_BYTES + shard.payload_bytes {
        buffer.reserve(FRAME_BUFFER_BYTES);
    }
    let header = Header {
        offset: path.next_offset,
        content: shard.content,
    };
    borsh::to_writer(buffer.writer(), &header).expect("the buffer grows as needed");
    buffer.put_slice(shard.payload);
    buffer.put_bytes(0, shard.payload_bytes - shard.payload.len());
    path.record_frame(now, buffer.len(), shard.priority);
    buffer.split().freeze()
}
