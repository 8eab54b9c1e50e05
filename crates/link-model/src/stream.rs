//! One end of a TCP connection, as Linux runs it with `TCP_NODELAY`, timestamps, SACK and Reno.
//!
//! Segments are numbered instead of bytes, and the SYN and the FIN are segments too. There is no
//! receive window, pacing or probe of a lost tail.

use std::collections::{BTreeMap, VecDeque};

use crate::{MILLISECOND, MTU_BYTES, Micros, SECOND};

/// The IPv4 and TCP headers, with timestamps.
const HEADER_BYTES: usize = 52;
const SYN_BYTES: usize = 60;
pub(crate) const RESET_BYTES: usize = 40;
/// The option with one block.
const SACK_BYTES: usize = 12;
const MAX_SEGMENT_BYTES: usize = MTU_BYTES - HEADER_BYTES;
const INITIAL_WINDOW: f64 = 10.0;
const INITIAL_TIMEOUT_US: Micros = SECOND;
const MIN_TIMEOUT_MARGIN_US: Micros = 200 * MILLISECOND;
const MAX_TIMEOUT_US: Micros = 120 * SECOND;
const ACKNOWLEDGEMENT_DELAY_US: Micros = 40 * MILLISECOND;

#[derive(Clone, Debug)]
pub(crate) enum Segment {
    Syn,
    Data(Vec<u8>),
    Fin,
}

#[derive(Debug)]
pub(crate) struct Packet {
    /// With its number.
    segment: Option<(u64, Segment)>,
    /// The first segment that the sender lacks.
    acknowledged_number: u64,
    /// The later ones that it has.
    selected_numbers: Vec<u64>,
    sent_at: Micros,
    /// The `sent_at` of the newest packet with a segment that the sender has received.
    echoed_at: Micros,
}

impl Packet {
    pub(crate) fn count_bytes(&self) -> usize {
        match &self.segment {
            Some((_, Segment::Syn)) => SYN_BYTES,
            Some((_, Segment::Data(bytes))) => HEADER_BYTES + bytes.len(),
            _ if self.selected_numbers.is_empty() => HEADER_BYTES,
            _ => HEADER_BYTES + SACK_BYTES,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// It is new, or taken to be lost.
    Due,
    InFlight {
        sent_at: Micros,
    },
    Selected,
}

pub(crate) struct Endpoint {
    unsent_bytes: VecDeque<u8>,
    is_fin_due: bool,
    /// The segments from `first_number` on.
    unacknowledged: VecDeque<(Segment, Status)>,
    first_number: u64,
    /// In segments.
    window: f64,
    slow_start_threshold: f64,
    /// A loss before this segment does not reduce the window again.
    recovery_end_number: u64,
    /// The smoothed round trip and its variation.
    round_trip_us: Option<(Micros, Micros)>,
    backoff_count: u32,
    retransmit_at: Option<Micros>,

    expected_number: u64,
    received: BTreeMap<u64, Segment>,
    echoed_at: Micros,
    acknowledge_at: Option<Micros>,
    /// Linux delays acknowledgements only while its application answers within that delay.
    is_interactive: bool,
    last_received_at: Option<Micros>,
}

impl Endpoint {
    /// Its SYN is due.
    pub(crate) fn new() -> Self {
        Self {
            unsent_bytes: VecDeque::new(),
            is_fin_due: false,
            unacknowledged: VecDeque::from([(Segment::Syn, Status::Due)]),
            first_number: 0,
            window: INITIAL_WINDOW,
            slow_start_threshold: f64::INFINITY,
            recovery_end_number: 0,
            round_trip_us: None,
            backoff_count: 0,
            retransmit_at: None,
            expected_number: 0,
            received: BTreeMap::new(),
            echoed_at: 0,
            acknowledge_at: None,
            is_interactive: false,
            last_received_at: None,
        }
    }

    /// Returns whether the other end has acknowledged the SYN.
    pub(crate) fn is_established(&self) -> bool {
        self.first_number > 0
    }

    pub(crate) fn count_unsent_bytes(&self) -> usize {
        self.unsent_bytes.len()
    }

    pub(crate) fn write_bytes(&mut self, bytes: &[u8]) {
        self.unsent_bytes.extend(bytes);
    }

    /// Sends a FIN after the bytes so far.
    pub(crate) fn finish(&mut self) {
        self.is_fin_due = true;
    }

    pub(crate) fn next_deadline(&self) -> Option<Micros> {
        self.retransmit_at
            .into_iter()
            .chain(self.acknowledge_at)
            .min()
    }

    fn compute_timeout_us(&self) -> Micros {
        let timeout_us = self
            .round_trip_us
            .map_or(INITIAL_TIMEOUT_US, |(mean_us, variation_us)| {
                mean_us + MIN_TIMEOUT_MARGIN_US.max(4 * variation_us)
            });
        (timeout_us << self.backoff_count.min(10)).min(MAX_TIMEOUT_US)
    }

    fn reduce_threshold(&mut self) {
        if self.first_number >= self.recovery_end_number {
            self.recovery_end_number = self.first_number + self.unacknowledged.len() as u64;
            self.slow_start_threshold = (self.window / 2.0).max(2.0);
        }
    }

    pub(crate) fn handle_packet(&mut self, now: Micros, packet: Packet) {
        self.apply_acknowledgement(now, &packet);
        let Some((number, segment)) = packet.segment else {
            return;
        };
        let is_data = matches!(segment, Segment::Data(_));
        let may_delay = matches!(&segment, Segment::Data(bytes) if bytes.len() < MAX_SEGMENT_BYTES)
            && self.is_interactive
            && number == self.expected_number
            && self.received.is_empty();
        let due_at = now + ACKNOWLEDGEMENT_DELAY_US * Micros::from(may_delay);
        self.acknowledge_at = Some(self.acknowledge_at.map_or(due_at, |it| it.min(due_at)));
        self.echoed_at = packet.sent_at;
        self.last_received_at = is_data.then_some(now);
        if number >= self.expected_number {
            self.received.insert(number, segment);
        }
    }

    fn apply_acknowledgement(&mut self, now: Micros, packet: &Packet) {
        let count = packet.acknowledged_number.saturating_sub(self.first_number);
        if count > 0 {
            let is_window_full = self.unacknowledged.len() as f64 * 2.0 > self.window;
            self.unacknowledged.drain(..count as usize);
            self.first_number += count;
            let sample_us = now.saturating_sub(packet.echoed_at);
            self.round_trip_us = Some(match self.round_trip_us {
                None => (sample_us, sample_us / 2),
                Some((mean_us, variation_us)) => (
                    (7 * mean_us + sample_us) / 8,
                    (3 * variation_us + mean_us.abs_diff(sample_us)) / 4,
                ),
            });
            self.backoff_count = 0;
            self.retransmit_at =
                (!self.unacknowledged.is_empty()).then(|| now + self.compute_timeout_us());
            if is_window_full {
                let is_slow_start = self.window < self.slow_start_threshold;
                self.window += count as f64 / if is_slow_start { 1.0 } else { self.window };
            }
        }
        let mut has_loss = false;
        for (number, (_, status)) in (self.first_number..).zip(&mut self.unacknowledged) {
            if packet.selected_numbers.binary_search(&number).is_ok() {
                *status = Status::Selected;
            } else if let Status::InFlight { sent_at } = *status {
                // The link keeps the order, so a packet that another has passed is lost.
                let is_passed = packet.selected_numbers.last() > Some(&number);
                if sent_at < packet.echoed_at || (sent_at == packet.echoed_at && is_passed) {
                    (*status, has_loss) = (Status::Due, true);
                }
            }
        }
        if has_loss {
            self.reduce_threshold();
            self.window = self.window.min(self.slow_start_threshold);
        }
    }

    /// Removes the next received segment in order.
    pub(crate) fn poll_segment(&mut self) -> Option<Segment> {
        let segment = self.received.remove(&self.expected_number)?;
        self.expected_number += 1;
        Some(segment)
    }

    /// Returns the next packet to send. Call [`Self::poll_segment`] until it is `None` first.
    pub(crate) fn poll_packet(&mut self, now: Micros) -> Option<Packet> {
        if self.retransmit_at.take_if(|time| *time <= now).is_some() {
            self.reduce_threshold();
            (self.window, self.backoff_count) = (1.0, self.backoff_count + 1);
            (self
                .unacknowledged
                .iter_mut()
                .filter(|it| it.1 != Status::Selected))
            .for_each(|it| it.1 = Status::Due);
        }
        let segment = self.take_due_segment(now);
        if segment.is_none() {
            let due_at = self.acknowledge_at.filter(|time| *time <= now)?;
            // The delay has passed without an answer.
            self.is_interactive &= self.last_received_at.is_none_or(|time| time == due_at);
        }
        self.acknowledge_at = None;
        Some(Packet {
            segment,
            acknowledged_number: self.expected_number,
            selected_numbers: self.received.keys().copied().collect(),
            sent_at: now,
            echoed_at: self.echoed_at,
        })
    }

    fn take_due_segment(&mut self, now: Micros) -> Option<(u64, Segment)> {
        let in_flight =
            (self.unacknowledged.iter()).filter(|it| matches!(it.1, Status::InFlight { .. }));
        if in_flight.count() >= self.window as usize {
            return None;
        }
        let index = match self
            .unacknowledged
            .iter()
            .position(|it| it.1 == Status::Due)
        {
            Some(index) => index,
            None => {
                let segment = self.create_segment(now)?;
                self.unacknowledged.push_back((segment, Status::Due));
                self.unacknowledged.len() - 1
            }
        };
        self.retransmit_at = self.retransmit_at.or(Some(now + self.compute_timeout_us()));
        let (segment, status) = &mut self.unacknowledged[index];
        *status = Status::InFlight { sent_at: now };
        Some((self.first_number + index as u64, segment.clone()))
    }

    fn create_segment(&mut self, now: Micros) -> Option<Segment> {
        if !self.is_established() {
            return None;
        }
        if self.unsent_bytes.is_empty() {
            return std::mem::take(&mut self.is_fin_due).then_some(Segment::Fin);
        }
        self.is_interactive |=
            (self.last_received_at).is_some_and(|time| now < time + ACKNOWLEDGEMENT_DELAY_US);
        let byte_count = self.unsent_bytes.len().min(MAX_SEGMENT_BYTES);
        Some(Segment::Data(
            self.unsent_bytes.drain(..byte_count).collect(),
        ))
    }
}
