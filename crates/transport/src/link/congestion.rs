//! Measures one direction of a path, and limits the bytes on it.
//!
//! Each window follows FAST TCP: `window = window * base_rtt / rtt + queue_target`. It settles where
//! the link keeps `queue_target` bytes in the bottleneck's queue, so links share a bottleneck
//! equally, and random loss limits nothing. Heavy loss, as from a short queue, shrinks it as well.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use vumara_protocol::Priority;

use super::frame::Receipt;

/// Assumed until the first feedback.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(50);
/// Windows change once per round trip, and at most this often.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(10);
/// The base round trip is the minimum of the last one or two such periods, so it follows a new route.
const BASE_PERIOD: Duration = Duration::from_secs(30);
/// A delay up to this comes from thread scheduling rather than from a queue.
const SCHEDULING_DELAY: Duration = Duration::from_millis(1);
const MIN_WINDOW_BYTES: f64 = 32_768.0;
const MAX_WINDOW_BYTES: f64 = 4_194_304.0;
/// The loss rate is sampled over at least this many bytes.
const LOSS_SAMPLE_BYTES: u64 = 64 << 10;
/// The weight of earlier samples falls by a factor of e over this many bytes.
const LOSS_HISTORY_BYTES: f64 = 2_000_000.0;
const HEAVY_LOSS_RATE: f64 = 0.05;
const HEAVY_LOSS_FACTOR: f64 = 0.7;
/// From this round trip on, a retransmission is slow enough to assume some loss after any is seen.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(3);
const MIN_DISTANT_LOSS_RATE: f64 = 0.002;
/// That assumption lasts this long. At any rate of independent losses, one then finds the link
/// without redundancy on average at most every 82 s.
const LOSS_MEMORY: Duration = Duration::from_secs(30);
const MIN_REPEAT_DELAY: Duration = Duration::from_millis(2);
const MAX_SENT_FRAME_COUNT: usize = 65_536;

struct Window {
    limit_bytes: f64,
    initial_bytes: f64,
    queue_target_bytes: f64,
    in_flight_bytes: usize,
    /// Pacing: how much may be sent at once. It is negative after a frame that exceeded it.
    credit_bytes: f64,
    /// Whether the window or pacing held back a frame in this round.
    was_limiting: bool,
}

impl Window {
    fn new(initial_bytes: u32, queue_target_bytes: u32) -> Self {
        Self {
            limit_bytes: initial_bytes.into(),
            initial_bytes: initial_bytes.into(),
            queue_target_bytes: queue_target_bytes.into(),
            in_flight_bytes: 0,
            credit_bytes: queue_target_bytes.into(),
            was_limiting: false,
        }
    }

    fn get_burst_bytes(&self) -> f64 {
        self.queue_target_bytes.min(self.limit_bytes / 4.0)
    }

    fn update_limit(&mut self, base: Duration, round_trip: Duration) {
        let ratio = base.div_duration_f64(round_trip.saturating_sub(SCHEDULING_DELAY).max(base));
        let target = self.limit_bytes * ratio + self.queue_target_bytes;
        // A window that is not used says nothing about a larger one.
        let max_bytes = match std::mem::take(&mut self.was_limiting) {
            true => MAX_WINDOW_BYTES,
            false => self.limit_bytes.max(self.initial_bytes),
        };
        self.limit_bytes = self.limit_bytes.midpoint(target).min(max_bytes);
    }
}

struct SentFrame {
    offset: u64,
    byte_count: usize,
    sent_at: Instant,
    priority: Priority,
}

/// The samples of about one round trip.
struct Round {
    started_at: Instant,
    end_offset: u64,
    /// Jitter only adds delay, so the minimum shows a standing queue.
    min_round_trip: Duration,
    /// The sum and count of the samples that acknowledged bulk frames. A mean also shows a brief queue.
    bulk_round_trips: (Duration, u32),
}

impl Round {
    fn new(started_at: Instant, end_offset: u64) -> Self {
        Self {
            started_at,
            end_offset,
            min_round_trip: Duration::MAX,
            bulk_round_trips: (Duration::ZERO, 0),
        }
    }
}

pub(super) struct Path {
    pub next_offset: u64,
    sent_frames: VecDeque<SentFrame>,
    /// One for votes and sets, and one for bulk messages.
    windows: [Window; 2],
    credited_at: Instant,
    round: Round,
    /// The minimum of the last round.
    pub round_trip: Duration,
    /// The minima of the current and of the previous period.
    base_round_trips: [Option<Duration>; 2],
    base_period_end: Instant,
    /// The settled and the lost bytes at the end of the last loss sample.
    loss_sample_start: (u64, u64),
    /// The losses below this offset belong to an outage, and are ignored.
    outage_end_offset: u64,
    /// Lost and sent bytes, with exponential decay.
    loss_history: (f64, f64),
    last_receipt: Receipt,
    /// When a receipt last reported a loss outside an outage.
    loss_reported_at: Option<Instant>,
}

fn get_window_index(priority: Priority) -> usize {
    usize::from(priority == Priority::Bulk)
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            next_offset: 1,
            sent_frames: VecDeque::new(),
            // The first allows 100 Mbit/s at 50 ms, so that a restarted replica can keep up at once.
            windows: [
                Window::new(640 << 10, 128 << 10),
                Window::new(128 << 10, 32 << 10),
            ],
            credited_at: now,
            round: Round::new(now, 0),
            round_trip: INITIAL_ROUND_TRIP,
            base_round_trips: [None; 2],
            base_period_end: now + BASE_PERIOD,
            loss_sample_start: (0, 0),
            outage_end_offset: 0,
            loss_history: (0.0, LOSS_SAMPLE_BYTES as f64),
            last_receipt: Receipt::default(),
            loss_reported_at: None,
        }
    }

    pub fn get_base_round_trip(&self) -> Duration {
        (self.base_round_trips.into_iter().flatten().min()).unwrap_or(INITIAL_ROUND_TRIP)
    }

    /// Returns the rate of packet loss that redundancy must cover.
    pub fn estimate_loss_rate(&self, now: Instant) -> f64 {
        let is_measured = self.base_round_trips != [None; 2];
        if is_measured && (self.loss_reported_at).is_none_or(|time| now >= time + LOSS_MEMORY) {
            return 0.0;
        }
        let measured = (self.loss_history.0 / self.loss_history.1).min(HEAVY_LOSS_RATE);
        match self.get_base_round_trip() >= MIN_DISTANT_ROUND_TRIP {
            true => measured.max(MIN_DISTANT_LOSS_RATE),
            false => measured,
        }
    }

    /// Returns how long the copy of a short message may wait for a packet to share. It then still
    /// arrives within the hop bound of ordering, which is 3/4 of a round trip.
    pub fn get_repeat_delay(&self) -> Duration {
        (self.get_base_round_trip() / 4).max(MIN_REPEAT_DELAY)
    }

    pub fn get_bytes_per_s(&self, priority: Priority) -> f64 {
        self.windows[get_window_index(priority)].limit_bytes / self.round_trip.as_secs_f64()
    }

    pub fn add_credit(&mut self, now: Instant) {
        let round_trip_count =
            (now.saturating_duration_since(self.credited_at)).div_duration_f64(self.round_trip);
        self.credited_at = self.credited_at.max(now);
        for window in &mut self.windows {
            // A busy caller calls less often, and must not send less per second for that.
            let income_bytes = window.limit_bytes * round_trip_count.min(1.0);
            let max_bytes = window.get_burst_bytes().max(income_bytes);
            window.credit_bytes = (window.credit_bytes + income_bytes).min(max_bytes);
        }
    }

    /// Returns when a frame may be sent, or `None` if it must wait for feedback.
    pub fn request_send_time(&mut self, priority: Priority) -> Option<Instant> {
        let bytes_per_s = self.get_bytes_per_s(priority);
        let window = &mut self.windows[get_window_index(priority)];
        let in_flight_bytes = window.in_flight_bytes as f64;
        // Votes are not paced, and have room beyond the window that sets can fill.
        let is_allowed = match priority {
            Priority::Vote => in_flight_bytes < 2.0 * window.limit_bytes,
            _ => in_flight_bytes < window.limit_bytes && window.credit_bytes > 0.0,
        };
        if is_allowed {
            return Some(self.credited_at);
        }
        window.was_limiting = true;
        let missing_bytes = window.get_burst_bytes() / 4.0 - window.credit_bytes;
        (in_flight_bytes < window.limit_bytes).then(|| {
            let wait = Duration::from_secs_f64(missing_bytes / bytes_per_s);
            self.credited_at + wait.max(Duration::from_nanos(1))
        })
    }

    pub fn record_frame(&mut self, now: Instant, byte_count: usize, priority: Priority) {
        if self.sent_frames.len() == MAX_SENT_FRAME_COUNT {
            self.remove_oldest_frame();
        }
        self.sent_frames.push_back(SentFrame {
            offset: self.next_offset,
            byte_count,
            sent_at: now,
            priority,
        });
        self.next_offset += byte_count as u64;
        let window = &mut self.windows[get_window_index(priority)];
        window.in_flight_bytes += byte_count;
        window.credit_bytes = (window.credit_bytes - byte_count as f64).max(-window.limit_bytes);
    }

    fn remove_oldest_frame(&mut self) -> Option<SentFrame> {
        let frame = self.sent_frames.pop_front()?;
        self.windows[get_window_index(frame.priority)].in_flight_bytes -= frame.byte_count;
        Some(frame)
    }

    /// Keeps the losses of an outage out of the loss rate.
    pub fn discard_loss_sample(&mut self) {
        self.outage_end_offset = self.next_offset;
    }

    /// Returns when the newest frame that has arrived was sent, unless that was known before.
    pub fn handle_receipt(&mut self, now: Instant, receipt: Receipt) -> Option<Instant> {
        let (mut newest, mut has_bulk) = (None, false);
        while (self.sent_frames.front()).is_some_and(|frame| frame.offset <= receipt.offset) {
            let frame = self.remove_oldest_frame()?;
            has_bulk |= frame.priority == Priority::Bulk;
            newest = Some(frame);
        }
        let frame = newest?;
        let previous = std::mem::replace(&mut self.last_receipt, receipt);
        if receipt.lost_bytes > previous.lost_bytes
            && previous.settled_bytes >= self.outage_end_offset
        {
            self.loss_reported_at = Some(now);
        }
        let sample = (now.saturating_duration_since(frame.sent_at))
            .saturating_sub(Duration::from_micros(receipt.delay_us.into()))
            .max(Duration::from_micros(10));
        let is_first_sample = self.base_round_trips == [None; 2];
        if now >= self.base_period_end {
            self.base_period_end = now + BASE_PERIOD;
            self.base_round_trips = [None, self.base_round_trips[0]];
        }
        self.base_round_trips[0] = Some(self.base_round_trips[0].unwrap_or(sample).min(sample));
        if is_first_sample || sample < self.round_trip {
            self.round_trip = sample;
        }
        let round = &mut self.round;
        round.min_round_trip = round.min_round_trip.min(sample);
        if has_bulk {
            round.bulk_round_trips = (
                round.bulk_round_trips.0 + sample,
                round.bulk_round_trips.1 + 1,
            );
        }
        if frame.offset >= round.end_offset && now >= round.started_at + MIN_ROUND_DURATION {
            self.finish_round(now, receipt);
        }
        Some(frame.sent_at)
    }

    fn finish_round(&mut self, now: Instant, receipt: Receipt) {
        let round = std::mem::replace(&mut self.round, Round::new(now, self.next_offset));
        self.round_trip = round.min_round_trip;
        if self.sample_loss_rate(receipt) > HEAVY_LOSS_RATE {
            for window in &mut self.windows {
                window.limit_bytes = (window.limit_bytes * HEAVY_LOSS_FACTOR).max(MIN_WINDOW_BYTES);
            }
            return;
        }
        let base = self.get_base_round_trip();
        self.windows[0].update_limit(base, round.min_round_trip);
        if let Some(mean) = (round.bulk_round_trips.0).checked_div(round.bulk_round_trips.1) {
            self.windows[1].update_limit(base, mean);
        }
    }

    /// Returns the rate since the last sample, or 0 if that is too few bytes.
    fn sample_loss_rate(&mut self, receipt: Receipt) -> f64 {
        let (start, end) = (
            self.loss_sample_start,
            (receipt.settled_bytes, receipt.lost_bytes),
        );
        let sent_bytes = end.0.saturating_sub(start.0);
        if start.0 < self.outage_end_offset {
            self.loss_sample_start = end;
            return 0.0;
        } else if sent_bytes < LOSS_SAMPLE_BYTES {
            return 0.0;
        }
        self.loss_sample_start = end;
        let (lost, sent) = (end.1.saturating_sub(start.1) as f64, sent_bytes as f64);
        let decay = (-sent / LOSS_HISTORY_BYTES).exp();
        self.loss_history = (
            self.loss_history.0 * decay + lost,
            self.loss_history.1 * decay + sent,
        );
        lost / sent
    }
}
