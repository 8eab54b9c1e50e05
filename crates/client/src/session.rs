//! What all devices have in common: the session, and the inputs that wait for an answer.

use std::collections::{BTreeSet, VecDeque};

use rand::Rng;
use rand::rngs::ChaCha20Rng;
use smallvec::SmallVec;
use vumara_authority::Parameters;
use vumara_protocol::frame::SessionHint;
use vumara_protocol::prefetch::prefetch_value;
use vumara_protocol::{
    DeviceKeys, Input, InputHeader, InputKind, MATCH_QUORUM, Outcome, ReplicaId, ReplicaMask,
    encode_continued_session,
};

use crate::connections::{Connections, SessionKeys};
use crate::heights::CertifiedHeights;
use crate::resends::{Priority, ResendQueues};
use crate::stated_layout::StatedLayout;
use crate::timing::RESEND_TIMEOUT_US;
use crate::voter::{NotificationTally, Tally};
use crate::{DeviceHandle, Event, GroupId, Micros, Ticket, TrainHandle};

/// The answers to this many of a device's newest inputs are counted.
const MIN_COUNTED_INPUTS: usize = 3;
/// A device that has waited for this long without any answer probes its session.
const PROBE_DELAY_US: Micros = 5_000_000;
/// During an outage a client sends one probe per interval, however many devices it has.
const PROBE_INTERVAL_US: Micros = 1_000_000;
/// The extra probes that each lost session allows, since the other devices have probably lost theirs.
const PROBES_PER_LOST_SESSION: u32 = 8;
/// An open with this session number never succeeds, and its answer states the current number.
const PROBE_SESSION: u32 = u32::MAX;
/// The key generation and the number of the session that no other can precede.
const EARLIEST_SESSION: (u16, u32) = (0, 1);

/// The state of a device's session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionStatus {
    /// Nothing has been sent. The first report, request or command opens the session.
    Closed,
    /// The open has no certified answer yet.
    Opening,
    /// The device can send.
    Open,
    /// The cluster certified that the device's keys are of another generation.
    KeysRevoked,
    /// The cluster certified that the client's layout is not the cluster's.
    LayoutMismatch,
}

/// Where the number in an open comes from.
#[derive(Clone, Copy)]
enum NumberSource {
    Guess,
    /// An answer. A delayed open of an earlier process may still raise the number by one.
    Answer,
    /// The client's own session, in this epoch or an earlier one. No delayed open can follow that, so a
    /// number above `max_number` is another process's.
    OwnSession {
        max_number: u32,
    },
    /// Another process has taken over, so the open is a probe.
    Fenced,
}

/// The parts of a client that every device writes to.
pub(crate) struct Outbox {
    pub(crate) connections: Connections,
    pub(crate) events: VecDeque<Event>,
    pub(crate) resends: ResendQueues,
    pub(crate) nonces: ChaCha20Rng,
    pub(crate) probe_budget: ProbeBudget,
    /// The trains whose repetitions wait for their rate limits, by due time.
    pub(crate) delayed_repetitions: BTreeSet<(Micros, TrainHandle)>,
    pub(crate) heights: CertifiedHeights,
    pub(crate) highest_certificate: crate::client::HighestCertificate,
    pub(crate) layout: StatedLayout,
    pub(crate) parameters: Parameters,
    /// The newest adopted epoch does not continue the one that the client has left for it.
    pub(crate) is_left_epoch_discarded: bool,
    /// An answer has shown that a device is fenced. A network client resets it.
    pub(crate) has_fenced_device: bool,
}

/// Limits the session probes of one client.
#[derive(Default)]
pub(crate) struct ProbeBudget {
    next_probe_us: Micros,
    extra_count: u32,
}

impl ProbeBudget {
    /// A fenced device stays unanswered, so it gets only a probe that no other has used for an interval.
    fn try_spend(&mut self, now: Micros, is_fenced: bool) -> bool {
        let is_allowed = match is_fenced {
            true => now >= self.next_probe_us + PROBE_INTERVAL_US,
            false => now >= self.next_probe_us || self.extra_count > 0,
        };
        if is_allowed {
            self.next_probe_us = now + PROBE_INTERVAL_US;
            self.extra_count = self.extra_count.saturating_sub(1);
        }
        is_allowed
    }
}

/// An input without a certified answer, and the votes `T` that it has received.
pub(crate) struct Outstanding<T> {
    pub(crate) input: Input,
    pub(crate) ticket: Ticket,
    pub(crate) first_sent_us: Micros,
    pub(crate) tally: T,
}

/// What the application asked a device to send.
pub(crate) struct Intent<'a> {
    pub(crate) kind: InputKind,
    pub(crate) value: u8,
    pub(crate) payload: &'a [u8],
    pub(crate) reference_height: u64,
    pub(crate) ticket: Ticket,
}

/// The fields that a vote reads come first.
#[repr(C)]
pub(crate) struct Session<T> {
    /// From the oldest to the newest.
    pub(crate) outstanding: SmallVec<[Outstanding<T>; 1]>,
    /// The unanswered probes, from the oldest. They change no state, so no event reports them.
    pub(crate) probes: Vec<Outstanding<T>>,
    /// The next input waits for the newest probe.
    is_probe_awaited: bool,
    /// The first transmission since the last answer or probe.
    waiting_since_us: Micros,
    pub(crate) status: SessionStatus,
    /// The newest input has been sent more than once.
    pub(crate) is_resent: bool,
    /// An unchanged report is sent whenever the shares that are added here reach 255.
    report_credit: u8,
    /// By priority.
    is_in_resend_queue: [bool; 2],
    /// The newest input is lost once the horizon has passed this time.
    last_sent_us: Micros,
    number: u32,
    number_source: NumberSource,
    /// The highest number that this client can have had in the epochs that it has left.
    earlier_max_number: Option<u32>,
    /// Each replica's hint of the current number, while the open names a guess that no hint gave.
    hints: Option<Vec<(ReplicaId, u32)>>,
    sequence: u32,
    pub(crate) handle: DeviceHandle,
    pub(crate) group: GroupId,
    /// Allocated by the first notification.
    pub(crate) notifications: Option<Box<NotificationTally>>,
    pub(crate) keys: SessionKeys,
    /// The key generation and the number of the last session that this client opened.
    own_session: Option<(u16, u32)>,
    /// Another process has opened a session since `own_session`.
    pub(crate) is_taken_over: bool,
}

/// Returns the number for the first open with a set of keys. A train asks for the current one, since
/// [`Session::discard_fenced_answer`] cannot tell whether a guess had succeeded.
fn guess_session_number(handle: DeviceHandle) -> u32 {
    match handle {
        DeviceHandle::Train(_) => PROBE_SESSION,
        _ => 0,
    }
}

impl<T: Tally> Session<T> {
    pub(crate) fn new(handle: DeviceHandle, group: GroupId, keys: DeviceKeys) -> Self {
        Self {
            outstanding: SmallVec::new(),
            probes: Vec::new(),
            is_probe_awaited: false,
            waiting_since_us: 0,
            status: SessionStatus::Closed,
            is_resent: false,
            // Neighbouring sensors skip different reports.
            report_credit: (keys.device.0.wrapping_mul(0x9e37_79b9) >> 24) as u8,
            is_in_resend_queue: [false; 2],
            last_sent_us: 0,
            number: guess_session_number(handle),
            number_source: NumberSource::Guess,
            earlier_max_number: None,
            hints: None,
            sequence: 0,
            handle,
            group,
            notifications: None,
            keys: keys.into(),
            own_session: None,
            is_taken_over: false,
        }
    }

    /// Prefetches what any vote or notification reads.
    #[inline]
    pub(crate) fn prefetch_state(&self) {
        prefetch_value(&self.outstanding);
        prefetch_value(&self.probes);
        prefetch_value(&self.notifications);
    }

    /// Prefetches what a resend reads. It reads the session's state.
    #[inline]
    pub(crate) fn prefetch_newest_input(&self) {
        if let Some(newest) = self.outstanding.last() {
            prefetch_value(newest);
            prefetch_value(&self.keys);
        }
    }

    /// Opens the session if that has not begun, and returns whether it can take an input now.
    #[inline]
    pub(crate) fn ensure_open(&mut self, now: Micros, outbox: &mut Outbox) -> bool {
        let is_exhausted = self.status == SessionStatus::Open && self.sequence == u32::MAX;
        if self.status == SessionStatus::Closed || is_exhausted {
            self.sequence = 0;
            self.send_open(now, outbox);
            self.hints = (self.number == 0).then(Vec::new);
        }
        self.status == SessionStatus::Open
    }

    /// Returns whether the session can take an input without opening another.
    pub(crate) fn has_free_sequence(&self) -> bool {
        self.status == SessionStatus::Open && self.sequence < u32::MAX
    }

    /// Returns the height at which 3 replicas have notified the device, or 0.
    pub(crate) fn get_notified_height(&self) -> u64 {
        (self.notifications.as_ref()).map_or(0, |tally| tally.get_height())
    }

    /// Lets an input that opens the session guess number 0. It has a deadline, for which asking for
    /// the number takes too long under overload.
    pub(crate) fn skip_number_query(&mut self) {
        if self.status == SessionStatus::Closed {
            self.number = 0;
        }
    }

    pub(crate) fn replace_keys(&mut self, now: Micros, keys: DeviceKeys, outbox: &mut Outbox) {
        self.keys = keys.into();
        (self.number, self.sequence) = (guess_session_number(self.handle), 0);
        (self.number_source, self.earlier_max_number) = (NumberSource::Guess, None);
        self.outstanding.clear();
        self.send_open(now, outbox);
    }

    /// Abandons every input of an open session, and opens the next one unless another process has.
    pub(crate) fn reopen_own_session(&mut self, now: Micros, outbox: &mut Outbox) {
        if self.status == SessionStatus::Open {
            let max_number = self.number;
            self.number_source = NumberSource::OwnSession { max_number };
            self.outstanding.clear();
            self.send_open(now, outbox);
        }
    }

    /// Abandons every input, and opens a session in the adopted epoch. A process that another one
    /// has fenced stays fenced.
    pub(crate) fn begin_epoch(&mut self, now: Micros, outbox: &mut Outbox) {
        self.keys.confirmed = ReplicaMask::default();
        self.outstanding.clear();
        (self.own_session, self.sequence) = (None, 0);
        // An unanswered open may have succeeded.
        let next_number = self.number.saturating_add(1);
        let max_number = match (self.status, self.number_source) {
            (SessionStatus::Closed | SessionStatus::KeysRevoked, _) => return,
            (_, NumberSource::Guess) => return self.send_open(now, outbox),
            _ if self.is_taken_over => return self.fence(now, outbox),
            (SessionStatus::Open, _) => self.number,
            (_, NumberSource::OwnSession { max_number }) => max_number.max(next_number),
            _ => next_number,
        };
        self.number_source = match (outbox.is_left_epoch_discarded, self.earlier_max_number) {
            (false, _) => NumberSource::OwnSession { max_number },
            (true, Some(earlier)) => NumberSource::OwnSession {
                max_number: max_number.max(earlier),
            },
            (true, None) => NumberSource::Guess,
        };
        self.earlier_max_number = self.earlier_max_number.max(Some(max_number));
        self.send_open(now, outbox);
    }

    /// Returns whether another process has the session, and this one is not opening another.
    pub(crate) fn is_fenced(&self) -> bool {
        self.is_taken_over
            && (self.status == SessionStatus::Open
                || matches!(self.number_source, NumberSource::Fenced))
    }

    /// Waits for ever on an open that cannot succeed, as after a takeover.
    pub(crate) fn fence(&mut self, now: Micros, outbox: &mut Outbox) {
        (self.number, self.number_source) = (PROBE_SESSION, NumberSource::Fenced);
        self.is_taken_over = true;
        self.outstanding.clear();
        self.send_open(now, outbox);
    }

    /// Adopts the `number` of a `SessionMismatch`, but leaves the open to [`Self::resume_open`].
    pub(crate) fn defer_open(&mut self, number: u32) {
        (self.number, self.number_source) = (number, NumberSource::Answer);
        self.outstanding.clear();
    }

    pub(crate) fn has_deferred_open(&self) -> bool {
        self.status == SessionStatus::Opening && self.outstanding.is_empty()
    }

    pub(crate) fn resume_open(&mut self, now: Micros, outbox: &mut Outbox) {
        if self.has_deferred_open() {
            self.send_open(now, outbox);
        }
    }

    pub(crate) fn retry_refused_layout(&mut self, now: Micros, outbox: &mut Outbox) {
        if self.status == SessionStatus::LayoutMismatch {
            self.send_open(now, outbox);
        }
    }

    /// Replaces the first guess by the number that 3 replicas state, which saves ordering the guess.
    /// A correct replica may lag, so that number is a guess too.
    #[cold]
    pub(crate) fn count_hint(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        hint: SessionHint,
        outbox: &mut Outbox,
    ) {
        let is_relevant = self.status == SessionStatus::Opening
            && hint.generation == self.keys.generation
            && ![self.number, PROBE_SESSION].contains(&hint.session);
        let Some(hints) = self.hints.as_mut().filter(|_| is_relevant) else {
            return;
        };
        hints.retain(|vote| vote.0 != replica);
        hints.push((replica, hint.session));
        if hints.iter().filter(|vote| vote.1 == hint.session).count() >= MATCH_QUORUM {
            self.number = hint.session;
            self.outstanding.clear();
            self.send_open(now, outbox);
        }
    }

    fn send_open(&mut self, now: Micros, outbox: &mut Outbox) {
        (self.status, self.hints) = (SessionStatus::Opening, None);
        // A cluster that has lost a session may use its heights again.
        (self.probes, self.notifications) = (Vec::new(), None);
        let nonce = match self.find_continued_session() {
            Some((generation, number)) => encode_continued_session(generation, number),
            None => outbox.nonces.next_u64(),
        };
        let header = InputHeader {
            sequence: 0,
            ..self.create_header(InputKind::Open, 0, nonce)
        };
        let input = Input::new(header, outbox.layout.get_tag(self.handle));
        self.transmit_input(now, input, Ticket::OPEN, outbox);
    }

    fn is_train(&self) -> bool {
        matches!(self.handle, DeviceHandle::Train(_))
    }

    /// Returns `own_session` if the next open rotates a train's keys, and so need not withhold blocks.
    fn find_continued_session(&self) -> Option<(u16, u32)> {
        let may_continue = self.is_train() && self.number == 0 && !self.is_taken_over;
        (self.own_session).filter(|own| may_continue && own.0 < self.keys.generation)
    }

    /// Sends the next input of an open session, which supersedes the earlier ones.
    #[inline]
    pub(crate) fn send_intent(&mut self, now: Micros, intent: Intent<'_>, outbox: &mut Outbox) {
        self.sequence += 1;
        if intent.kind == InputKind::Request
            && let Some(tally) = &mut self.notifications
        {
            tally.discard_occupations();
        }
        let header = self.create_header(intent.kind, intent.value, intent.reference_height);
        self.transmit_input(
            now,
            Input::new(header, intent.payload),
            intent.ticket,
            outbox,
        );
    }

    #[inline]
    fn create_header(&self, kind: InputKind, value: u8, reference_height: u64) -> InputHeader {
        InputHeader {
            device: self.keys.device,
            generation: self.keys.generation,
            kind,
            value,
            session: self.number,
            sequence: self.sequence,
            reference_height,
        }
    }

    #[inline]
    fn transmit_input(&mut self, now: Micros, input: Input, ticket: Ticket, outbox: &mut Outbox) {
        let priority = Priority::of(&input.header);
        if self.outstanding.is_empty() {
            self.waiting_since_us = now;
        } else {
            self.discard_superseded_inputs(now, &input.header, outbox);
        }
        self.is_resent = false;
        self.schedule_resend(now, priority, outbox);
        if self.spend_report_credit(now, priority, outbox) {
            (outbox.connections).send_input(now, self.group, ReplicaMask::ALL, &input, &self.keys);
        }
        self.outstanding.push(Outstanding {
            tally: T::from(&input),
            input: input.clone(),
            ticket,
            first_sent_us: now,
        });
        outbox.events.push_back(Event::Sent {
            device: self.handle,
            ticket,
            input,
        });
        self.is_probe_awaited = false;
    }

    /// Makes room for the input with the header `newest`. A report or request is counted for 3
    /// successors, times the largest power of 2 that divides its distance from the oldest. So some
    /// outlive any round trip, and the number of entries is logarithmic.
    fn discard_superseded_inputs(&mut self, now: Micros, newest: &InputHeader, outbox: &Outbox) {
        let max_age_us = match newest.kind {
            InputKind::Report => 1_000 * outbox.parameters.report_max_age_ms,
            // Its answer may show a stop, for as long as an earlier permission lasts.
            InputKind::Request => 1_000 * outbox.parameters.permission_lifetime_ms,
            _ => 0,
        };
        let oldest_sequence = self.outstanding[0].input.header.sequence;
        let mut successor_count = self.outstanding.len() + 1;
        self.outstanding.retain(|entry| {
            successor_count -= 1;
            let sequence = entry.input.header.sequence;
            successor_count < MIN_COUNTED_INPUTS
                || (newest.kind == entry.input.header.kind
                    && u64::from(newest.sequence - sequence)
                        < (MIN_COUNTED_INPUTS as u64)
                            << (sequence - oldest_sequence).trailing_zeros()
                    && now < entry.first_sent_us + max_age_us)
        });
    }

    /// Returns whether the newest input may be transmitted. An unchanged report beyond the cluster's
    /// share is left for its successor to supersede, and counts as lost only if none comes.
    #[inline]
    fn spend_report_credit(
        &mut self,
        now: Micros,
        priority: Priority,
        outbox: &mut Outbox,
    ) -> bool {
        // The cluster may have no report of a new session's sensor at all.
        if priority == Priority::Urgent || self.sequence == 1 {
            return true;
        }
        let share = outbox.connections.get_report_share(now, self.group);
        let credit = u16::from(self.report_credit) + u16::from(share);
        self.report_credit = (credit % 255) as u8;
        if credit < 255 {
            self.last_sent_us = now + 1_000 * outbox.parameters.report_interval_ms;
            outbox.connections.refresh_report_share(now, self.group);
        }
        credit >= 255
    }

    #[inline]
    fn schedule_resend(&mut self, now: Micros, priority: Priority, outbox: &mut Outbox) {
        self.last_sent_us = now;
        if !std::mem::replace(&mut self.is_in_resend_queue[priority as usize], true) {
            outbox.resends.push_device(now, priority, self.handle);
        }
    }

    /// Returns the newest unanswered input, or an idle device's probe, if it has `priority`.
    #[inline]
    fn find_newest_input(&self, priority: Priority) -> Option<&Input> {
        let newest = (self.outstanding.last().or(self.probes.last())).map(|newest| &newest.input);
        newest.filter(|input| Priority::of(&input.header) == priority)
    }

    /// Resends [`Self::find_newest_input`] to `replicas`.
    pub(crate) fn resend_input(
        &mut self,
        now: Micros,
        replicas: ReplicaMask,
        priority: Priority,
        outbox: &mut Outbox,
    ) {
        if let Some(input) = self.find_newest_input(priority) {
            (outbox.connections).send_input(now, self.group, replicas, input, &self.keys);
        }
    }

    /// Returns the time that the horizon must pass for a resend, or `None` if the device's entry
    /// in the resend queues of `priority` must be removed.
    #[inline]
    pub(crate) fn check_resend_entry(&mut self, priority: Priority) -> Option<Micros> {
        let is_waiting = self.find_newest_input(priority).is_some();
        self.is_in_resend_queue[priority as usize] = is_waiting;
        is_waiting.then_some(self.last_sent_us)
    }

    /// Resends the newest input to all replicas together, since only such copies are sure to match.
    pub(crate) fn resend_lost_input(
        &mut self,
        now: Micros,
        priority: Priority,
        outbox: &mut Outbox,
    ) {
        // Replicas ignore a fenced gateway, whose resends must not multiply its load.
        let pause_us = if priority == Priority::Routine {
            RESEND_TIMEOUT_US
        } else {
            0
        };
        (self.is_resent, self.last_sent_us) = (true, now + pause_us);
        if self.spend_report_credit(now, priority, outbox) {
            let replicas = outbox.connections.find_drained_replicas(self.group);
            self.resend_input(now, replicas, priority, outbox);
        }
    }

    /// Forgets the votes of `replica`, which may have been repaired since it sent them.
    pub(crate) fn discard_votes(&mut self, replica: ReplicaId) {
        for entry in self.outstanding.iter_mut().chain(&mut self.probes) {
            entry.tally.discard_votes(replica);
        }
        if let Some(tally) = &mut self.notifications {
            tally.discard_votes(replica);
        }
        if let Some(hints) = &mut self.hints {
            hints.retain(|vote| vote.0 != replica);
        }
    }

    /// Probes the session if the device has had no answer for long.
    #[inline]
    pub(crate) fn probe_if_unanswered(&mut self, now: Micros, outbox: &mut Outbox) {
        if now >= self.waiting_since_us + PROBE_DELAY_US
            && self.status == SessionStatus::Open
            && !self.outstanding.is_empty()
            && outbox.probe_budget.try_spend(now, self.is_taken_over)
        {
            self.send_probe(now, outbox);
        }
    }

    /// Replicas ignore the inputs of a session that is not the current one, which looks like an
    /// outage. A real open would find out too, but it would abandon the outstanding input in every
    /// outage, and two processes of one device would keep taking the session from each other.
    #[cold]
    pub(crate) fn send_probe(&mut self, now: Micros, outbox: &mut Outbox) {
        self.probes.clear();
        self.add_probe(now, outbox);
    }

    /// Sends a probe and keeps the earlier ones whose heights would still be in the window, since an
    /// answer can take longer than the interval between two probes.
    pub(crate) fn add_probe(&mut self, now: Micros, outbox: &mut Outbox) {
        (self.probes).retain(|probe| outbox.heights.is_in_window(now, probe.first_sent_us));
        let header = InputHeader {
            session: PROBE_SESSION,
            sequence: 0,
            ..self.create_header(InputKind::Open, 0, outbox.nonces.next_u64())
        };
        let input = Input::new(header, outbox.layout.get_tag(self.handle));
        (outbox.connections).send_input(now, self.group, ReplicaMask::ALL, &input, &self.keys);
        self.probes.reserve_exact(1);
        self.probes.push(Outstanding {
            tally: T::from(&input),
            input,
            ticket: Ticket::OPEN,
            first_sent_us: now,
        });
        self.waiting_since_us = now;
        if self.outstanding.is_empty() {
            self.schedule_resend(now, Priority::Urgent, outbox);
        }
    }

    /// Sends a probe for the next input, unless there is one.
    pub(crate) fn await_probe(&mut self, now: Micros, outbox: &mut Outbox) {
        if !self.is_probe_awaited || self.probes.is_empty() {
            self.send_probe(now, outbox);
            self.is_probe_awaited = true;
        }
    }

    /// Returns whether another process has had a session since this client's last one, given a
    /// certified answer that has not been applied yet.
    #[inline]
    pub(crate) fn detect_takeover(&mut self, outcome: Outcome, session_number: u32) -> bool {
        let previous_number = match outcome {
            Outcome::SessionOpened => session_number.saturating_sub(1),
            Outcome::SessionMismatch => session_number,
            _ => return false,
        };
        let previous = (self.keys.generation, previous_number);
        // A train continues its session into any later generation, which replicas refuse after a takeover.
        let is_rotation = |own_generation: u16| {
            previous.1 == 0 && (self.is_train() || previous.0 == own_generation.saturating_add(1))
        };
        let is_refused =
            outcome == Outcome::SessionMismatch && self.find_continued_session().is_some();
        self.is_taken_over |= is_refused
            || (self.own_session).is_some_and(|own| previous > own && !is_rotation(own.0));
        self.is_taken_over
    }

    /// Returns whether `opened_number` is this client's first session in the generation of its keys,
    /// and may follow one of another process. [`Self::detect_takeover`] cannot tell then.
    pub(crate) fn may_hide_takeover(&self, opened_number: u32) -> bool {
        (self.keys.generation, opened_number) != EARLIEST_SESSION
            && (self.own_session).is_none_or(|own| own.0 != self.keys.generation)
    }

    pub(crate) fn has_had_session(&self) -> bool {
        self.own_session.is_some()
    }

    /// Discards the votes on the input at `index` if it is an open that a later process has fenced,
    /// and returns whether it did. Such an open may have succeeded first, and stays unanswered.
    #[inline]
    pub(crate) fn discard_fenced_answer(
        &mut self,
        index: usize,
        outcome: Outcome,
        session_number: u32,
    ) -> bool {
        let is_fenced = outcome == Outcome::SessionMismatch
            && match self.number_source {
                NumberSource::Guess => false,
                NumberSource::Answer => session_number.saturating_sub(self.number) > 1,
                NumberSource::OwnSession { max_number } => session_number > max_number,
                NumberSource::Fenced => true,
            };
        if is_fenced {
            self.is_taken_over = true;
            let entry = &mut self.outstanding[index];
            entry.tally = T::from(&entry.input);
        }
        is_fenced
    }

    /// Returns whether the answer to a probe says that this session is the current one.
    pub(crate) fn is_confirmed_by(&self, outcome: Outcome, session_number: u32) -> bool {
        (outcome, session_number) == (Outcome::SessionMismatch, self.number)
    }

    /// Applies the certified answer to the probe at `index`, and removes the older probes. If the
    /// cluster no longer has this session and no other process has a later one, opens a new session
    /// and returns the abandoned newest input.
    ///
    /// The sequence continues. The new session can have the lost one's number, and a delayed input
    /// that executes in it would otherwise suppress all new ones up to its own sequence.
    #[cold]
    pub(crate) fn settle_probe(
        &mut self,
        now: Micros,
        index: usize,
        outcome: Outcome,
        session_number: u32,
        height: u64,
        outbox: &mut Outbox,
    ) -> Option<Outstanding<T>> {
        let probe = self.probes.drain(..=index).next_back()?;
        self.probes.shrink_to_fit();
        outbox
            .heights
            .record_answer(now, probe.first_sent_us, height);
        outbox.has_fenced_device |= self.detect_takeover(outcome, session_number);
        if outcome == Outcome::SessionMismatch && session_number >= self.number {
            return None;
        }
        let budget = &mut outbox.probe_budget;
        budget.extra_count = budget.extra_count.saturating_add(PROBES_PER_LOST_SESSION);
        let abandoned = self.outstanding.pop();
        self.outstanding.clear();
        (self.number, self.number_source) = (session_number, NumberSource::Answer);
        self.send_open(now, outbox);
        abandoned
    }

    /// Removes the certified input at `index` and all older ones, and returns the certified one.
    #[inline]
    pub(crate) fn settle_input(&mut self, now: Micros, index: usize) -> Outstanding<T> {
        let settled = self.outstanding.remove(index);
        self.waiting_since_us = now;
        if self.outstanding.spilled() {
            self.outstanding.drain(..index);
            self.outstanding.shrink_to_fit();
        }
        settled
    }

    /// Applies a certified `outcome`, after which the device's session is `session_number`.
    #[inline]
    pub(crate) fn apply_outcome(
        &mut self,
        now: Micros,
        outcome: Outcome,
        session_number: u32,
        outbox: &mut Outbox,
    ) {
        match outcome {
            Outcome::Executed => {}
            Outcome::SessionOpened => {
                self.number = session_number;
                self.status = SessionStatus::Open;
                self.own_session = Some((self.keys.generation, session_number));
                self.is_taken_over = false;
                self.number_source = NumberSource::Answer;
                outbox.layout.is_verified = true;
            }
            Outcome::SessionMismatch => {
                (self.number, self.number_source) = (session_number, NumberSource::Answer);
                self.send_open(now, outbox);
            }
            Outcome::KeysRevoked => self.status = SessionStatus::KeysRevoked,
            Outcome::LayoutMismatch => self.status = SessionStatus::LayoutMismatch,
        }
    }
}
