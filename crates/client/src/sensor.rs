//! One sensor: rule 1, and its half of rule 2.

use vumara_authority::SensorState;
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::prefetch::prefetch_value;
use vumara_protocol::{
    DeviceKeys, InputHeader, InputKind, MacKey, MacTag, Outcome, REPORT_CHANGED_FLAG,
    REPORT_CLEAR_AFTER_OCCUPIED, REPORT_STATE_MASK, ReplicaId,
};

use crate::session::{Intent, Outbox, Outstanding, Session};
use crate::voter::{AcknowledgedResult, AcknowledgementTally};
use crate::{ConnectionId, DeviceHandle, Event, GroupId, Micros, SensorHandle, Ticket};

/// Covers a report, an acknowledgement and the first frame of a connection.
pub(crate) const MAX_FRAME_BYTES: usize = 48;

/// One call of [`crate::Client::report_state`].
#[derive(Clone, Copy)]
struct Observation {
    /// `None` before the first call, and once the observation is abandoned.
    state: Option<SensorState>,
    observed_us: Micros,
    /// The newest certified height at `observed_us`, or 0.
    reference_height: u64,
    ticket: Ticket,
    /// Another process may have reported a later state, so no height may date this one.
    is_expired: bool,
}

/// How far a sensor has responded to its notifications.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NotificationState {
    Idle,
    /// The next report is the response.
    ReportDue,
    /// The next acknowledgement decides whether another report is needed.
    AwaitingAcknowledgement,
    /// The same, unless 3 replicas match in a higher height. A faulty one may have chosen the sent one.
    AwaitingMatch,
}

/// An acknowledgement whose tag has not been checked.
pub(crate) struct ReceivedAcknowledgement {
    pub(crate) sensor_index: usize,
    pub(crate) contents: Acknowledgement,
    pub(crate) tag: MacTag,
    /// An input for which `tag` is already known to be valid.
    pub(crate) verified_input: Option<InputHeader>,
}

/// Four of 7 acknowledgements arrive after the quorum. They read only the first cache line.
#[repr(C, align(64))]
pub(crate) struct Sensor {
    /// The sequence number, state and contents of the last acknowledged report.
    acknowledged: Option<(u32, u8, AcknowledgedResult)>,
    pub(crate) session: Session<AcknowledgementTally>,
    /// Its ticket is 0 until the first call.
    newest: Observation,
    /// Whether `newest` has not been sent in the current session.
    pub(crate) is_deferred: bool,
    /// Whether `newest` was observed again without a report.
    is_renewed: bool,
    /// Whether `newest` was sent with a stale height, which its acknowledgement can replace.
    is_repeat_due: bool,
    /// The newest `Occupied` observation, until an acknowledgement covers it.
    unacknowledged_occupied: Option<Ticket>,
    /// The newest observation that differs from the one before, until an acknowledgement covers it.
    unacknowledged_change: Option<Ticket>,
    /// The reference height of the newest report that was sent.
    sent_height: u64,
    notification_state: NotificationState,
}

impl Sensor {
    pub(crate) fn new(handle: SensorHandle, group: GroupId, keys: DeviceKeys) -> Self {
        Self {
            session: Session::new(DeviceHandle::Sensor(handle), group, keys),
            newest: Observation {
                state: None,
                observed_us: 0,
                reference_height: 0,
                ticket: Ticket::default(),
                is_expired: false,
            },
            is_deferred: false,
            is_renewed: false,
            is_repeat_due: false,
            unacknowledged_occupied: None,
            unacknowledged_change: None,
            sent_height: 0,
            notification_state: NotificationState::Idle,
            acknowledged: None,
        }
    }

    #[inline]
    pub(crate) fn report_state(
        &mut self,
        now: Micros,
        state: SensorState,
        outbox: &mut Outbox,
    ) -> Ticket {
        let ticket = self.newest.ticket.advance();
        if state != self.newest.state.unwrap_or(SensorState::Clear) {
            self.unacknowledged_change = Some(ticket);
        }
        self.newest = Observation {
            state: Some(state),
            observed_us: now,
            reference_height: outbox.heights.get_report_height(),
            ticket,
            is_expired: false,
        };
        if state == SensorState::Occupied {
            self.unacknowledged_occupied = Some(ticket);
        }
        (self.is_deferred, self.is_renewed) = (true, false);
        self.send_deferred(now, outbox);
        ticket
    }

    /// Records that the newest state still holds at `now`, and sends nothing.
    pub(crate) fn renew_observation(&mut self, now: Micros) {
        self.newest.observed_us = now;
        self.is_renewed = true;
    }

    /// The report that made a renewal unnecessary may have been replaced by another process. That
    /// is unsafe unless the renewed state is `Clear`.
    pub(crate) fn has_unsent_renewal(&self) -> bool {
        self.is_renewed && (self.newest.state).is_some_and(|state| state != SensorState::Clear)
    }

    fn defer_renewal(&mut self) {
        if self.has_unsent_renewal() {
            (self.is_deferred, self.is_renewed) = (true, false);
        }
    }

    pub(crate) fn send_renewal(&mut self, now: Micros, outbox: &mut Outbox) {
        self.defer_renewal();
        self.send_deferred(now, outbox);
    }

    /// Repeats a `Clear` that was sent with a height below the notified one, or asks the application
    /// for an observation if the last one is too old for that height.
    pub(crate) fn repeat_notified_report(&mut self, now: Micros, outbox: &mut Outbox) {
        let is_outdated = self.newest.state == Some(SensorState::Clear)
            && self.sent_height < self.session.get_notified_height()
            && self.session.has_free_sequence();
        let may_repeat = match self.notification_state {
            NotificationState::AwaitingAcknowledgement => false,
            NotificationState::AwaitingMatch => self.is_notified_height_matched(),
            _ => true,
        };
        if !is_outdated || !may_repeat {
            return;
        }
        if self.unacknowledged_occupied.is_some() {
            // A repetition would state that occupancy again, after the block's release.
            self.notification_state = NotificationState::AwaitingAcknowledgement;
            return;
        }
        let previous =
            std::mem::replace(&mut self.notification_state, NotificationState::ReportDue);
        if self.is_observation_current(now, outbox) {
            self.is_deferred = true;
            self.send_deferred(now, outbox);
        } else if let (NotificationState::Idle, DeviceHandle::Sensor(sensor)) =
            (previous, self.session.handle)
        {
            (outbox.events).push_back(Event::ObservationRequested { sensor });
        }
    }

    fn is_notified_height_matched(&self) -> bool {
        (self.session.notifications.as_ref()).is_some_and(|it| it.is_height_matched())
    }

    /// Opens a session with `keys`, in which an unacknowledged observation is sent again.
    ///
    /// Another generation's session numbers do not show a takeover in this one, so a change of
    /// generation abandons a `Clear`.
    pub(crate) fn replace_keys(&mut self, now: Micros, keys: DeviceKeys, outbox: &mut Outbox) {
        if keys.generation != self.session.keys.generation {
            self.handle_takeover();
        }
        self.defer_unacknowledged();
        self.session.replace_keys(now, keys, outbox);
    }

    /// Opens a session in the adopted epoch, in which an unacknowledged observation is sent again. No
    /// height of that epoch dates an earlier `Clear`.
    pub(crate) fn begin_epoch(&mut self, now: Micros, outbox: &mut Outbox) {
        self.defer_unacknowledged();
        (self.acknowledged, self.notification_state) = (None, NotificationState::Idle);
        (self.newest.reference_height, self.sent_height) = (0, 0);
        self.newest.is_expired = self.newest.state == Some(SensorState::Clear);
        self.session.begin_epoch(now, outbox);
    }

    fn defer_unacknowledged(&mut self) {
        self.defer_renewal();
        self.is_deferred |=
            (self.session.outstanding.iter()).any(|entry| entry.ticket != Ticket::OPEN);
    }

    /// Another process has replaced the stored report, possibly by an `Occupied` that is later than
    /// a `Clear` from before the new session.
    #[cold]
    fn handle_takeover(&mut self) {
        self.acknowledged = None;
        (self.newest.state).take_if(|state| *state == SensorState::Clear);
    }

    /// Another process may have reported before the first session of a key generation, so a `Clear`
    /// must count as expired. After a key rotation an unchanged one is abandoned, which keeps the
    /// stored report.
    #[cold]
    fn handle_first_session(&mut self) {
        if self.session.has_had_session() && self.unacknowledged_change.is_none() {
            self.handle_takeover();
        }
        if self.newest.state == Some(SensorState::Clear) {
            (self.newest.reference_height, self.newest.is_expired) = (0, true);
        }
    }

    /// Returns whether the newest observation was abandoned or counts as expired.
    pub(crate) fn needs_observation(&self) -> bool {
        self.newest.state.is_none() || self.newest.is_expired
    }

    /// Sends the newest observation. A `Clear` states an unacknowledged `Occupied` along with it,
    /// and a `Disturbed` waits for that acknowledgement.
    #[inline]
    fn send_deferred(&mut self, now: Micros, outbox: &mut Outbox) {
        if !self.is_deferred || !self.session.ensure_open(now, outbox) {
            return;
        }
        let observation = self.newest;
        let (state, ticket) = match (observation.state, self.unacknowledged_occupied) {
            (Some(SensorState::Clear), Some(_)) => {
                (REPORT_CLEAR_AFTER_OCCUPIED, observation.ticket)
            }
            (Some(SensorState::Disturbed) | None, Some(ticket)) => {
                if (self.session.outstanding.last()).is_some_and(|last| last.ticket == ticket) {
                    return;
                }
                (SensorState::Occupied as u8, ticket)
            }
            (Some(state), _) => (state as u8, observation.ticket),
            (None, None) => {
                self.is_deferred = false;
                return;
            }
        };
        self.is_deferred = ticket != observation.ticket;
        // A first `Clear` has no priority, or a gateway's start would flood the queue of requests.
        let last_state =
            (self.acknowledged).map_or(SensorState::Clear as u8, |(_, state, _)| state);
        let mut is_changed = state != last_state || self.unacknowledged_change.is_some();
        let heights = &outbox.heights;
        self.is_repeat_due =
            observation.state == Some(SensorState::Clear) && heights.is_newest_stale(now);
        if self.notification_state == NotificationState::ReportDue {
            self.notification_state = match self.is_notified_height_matched() {
                true => NotificationState::AwaitingAcknowledgement,
                false => NotificationState::AwaitingMatch,
            };
            self.is_repeat_due = false;
            is_changed |= (self.session.notifications.as_mut()).is_some_and(|it| it.take_urgency());
        }
        self.sent_height = match self.is_observation_current(now, outbox) {
            true => heights.get_report_height(),
            false => observation.reference_height,
        };
        let intent = Intent {
            kind: InputKind::Report,
            value: if is_changed {
                state | REPORT_CHANGED_FLAG
            } else {
                state
            },
            payload: &[],
            reference_height: self.sent_height,
            ticket,
        };
        self.session.send_intent(now, intent, outbox);
    }

    /// Returns whether a height that is known at `now` may still date the newest observation.
    #[inline]
    fn is_observation_current(&self, now: Micros, outbox: &Outbox) -> bool {
        now <= self.newest.observed_us + outbox.heights.observation_lifetime_us
            && !self.newest.is_expired
    }

    /// Prefetches the first cache line, which is all that a late acknowledgement reads.
    #[inline]
    pub(crate) fn prefetch_state(&self) {
        prefetch_value(&self.acknowledged);
    }

    /// Returns whether `acknowledgement` repeats the last certified one, height included.
    #[inline]
    pub(crate) fn is_repetition(&self, acknowledgement: &Acknowledgement) -> bool {
        self.acknowledged.is_some_and(|(sequence, _, certified)| {
            sequence == acknowledgement.sequence && certified == acknowledgement.into()
        })
    }

    /// Returns the outstanding input with `sequence`, and the key that `replica` acknowledges it
    /// with.
    #[inline]
    pub(crate) fn find_input(
        &self,
        replica: ReplicaId,
        sequence: u32,
    ) -> Option<(&InputHeader, MacKey)> {
        let mut inputs = (self.session.outstanding.iter()).map(|entry| &entry.input.header);
        let input = inputs.find(|input| input.sequence == sequence)?;
        Some((input, self.session.keys.keys[replica.index()]))
    }

    #[cold]
    fn handle_probe_answer(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        epoch: u32,
        acknowledgement: &Acknowledgement,
        tag: MacTag,
        outbox: &mut Outbox,
    ) {
        let session = &mut self.session;
        let (key, result) = (&session.keys.keys[replica.index()], acknowledgement.into());
        // A sensor has at most one probe.
        let is_certified = session.probes.first_mut().is_some_and(|probe| {
            acknowledgement.compute_tag(key, epoch, &probe.input.header) == tag
                && probe
                    .tally
                    .add_vote(replica, result, InputKind::Open)
                    .is_some()
        });
        if is_certified {
            let input = session.settle_probe(
                now,
                0,
                result.outcome,
                result.session,
                result.height,
                outbox,
            );
            self.is_deferred |= input.is_some();
        }
    }

    #[inline]
    pub(crate) fn handle_acknowledgement(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        epoch: u32,
        received: &ReceivedAcknowledgement,
        outbox: &mut Outbox,
    ) {
        // Votes are discarded by group, so another group's connection must not cast any.
        if connection.group != self.session.group {
            return;
        }
        let (replica, acknowledgement) = (connection.replica, &received.contents);
        let result = AcknowledgedResult::from(acknowledgement);
        let outstanding = &mut self.session.outstanding;
        let Some(index) = (outstanding.iter())
            .position(|entry| entry.input.header.sequence == acknowledgement.sequence)
        else {
            if let Some((sequence, _, certified)) = self.acknowledged
                && sequence == acknowledgement.sequence
            {
                let (is_matching, batch) = (
                    certified == result,
                    (certified.height, certified.batch_time_ms),
                );
                let monitor = &mut outbox.connections.monitor;
                monitor.record_late_vote(replica, is_matching, batch, &mut outbox.events);
            } else if !self.session.probes.is_empty() {
                self.handle_probe_answer(
                    now,
                    replica,
                    epoch,
                    acknowledgement,
                    received.tag,
                    outbox,
                );
            }
            return;
        };
        let entry = &mut outstanding[index];
        let input = entry.input.header;
        let key = &self.session.keys.keys[replica.index()];
        // A correct replica fails this too, with a late answer to an open that had another nonce.
        if received.verified_input != Some(input)
            && acknowledgement.compute_tag(key, epoch, &input) != received.tag
        {
            return;
        }
        let Some(verdict) = entry.tally.add_vote(replica, result, input.kind) else {
            return;
        };
        if (self.session).discard_fenced_answer(index, result.outcome, result.session) {
            return;
        }
        let Outstanding {
            ticket,
            first_sent_us,
            ..
        } = self.session.settle_input(now, index);
        if let DeviceHandle::Sensor(sensor) = self.session.handle {
            outbox.events.push_back(Event::Acknowledged {
                sensor,
                ticket,
                input,
                acknowledgement: *acknowledgement,
                voters: verdict.matching,
            });
        }
        let AcknowledgedResult {
            height,
            batch_time_ms,
            outcome,
            session,
        } = result;
        let monitor = &mut outbox.connections.monitor;
        monitor.record_votes(
            verdict.matching,
            verdict.outvoted,
            (height, batch_time_ms),
            &mut outbox.events,
        );
        if self.session.detect_takeover(outcome, session) {
            self.handle_takeover();
        }
        if outcome == Outcome::SessionOpened && self.session.may_hide_takeover(session) {
            self.handle_first_session();
        }
        let mut is_repeating = false;
        if input.kind == InputKind::Report && outcome == Outcome::Executed {
            let state = match input.value & REPORT_STATE_MASK {
                REPORT_CLEAR_AFTER_OCCUPIED => SensorState::Clear as u8,
                state => state,
            };
            self.acknowledged = Some((input.sequence, state, result));
            self.unacknowledged_occupied
                .take_if(|occupied| *occupied <= ticket);
            (self.unacknowledged_change).take_if(|change| *change <= ticket);
            is_repeating = self.is_repeat_due
                && ticket == self.newest.ticket
                && self.is_observation_current(now, outbox);
            self.is_deferred |= is_repeating;
        }
        outbox.heights.record_answer(now, first_sent_us, height);
        self.session.apply_outcome(now, outcome, session, outbox);
        self.send_deferred(now, outbox);
        self.is_repeat_due &= !is_repeating;
        if matches!(
            self.notification_state,
            NotificationState::AwaitingAcknowledgement | NotificationState::AwaitingMatch
        ) && self.session.outstanding.is_empty()
        {
            self.notification_state = NotificationState::Idle;
            self.repeat_notified_report(now, outbox);
        }
    }
}
