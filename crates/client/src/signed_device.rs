//! One train or dispatcher.

use vumara_authority::{
    AuthorityEnd, Command, CommandReply, Encoding, Request, SegmentId, TrainReply,
};
use vumara_protocol::frame::AnswerFrame;
use vumara_protocol::{
    Answer, DeviceKeys, InputKind, Outcome, REQUEST_TRAILER_FLAG, ReplicaId, ReplicaMask,
};

use crate::command_date::CommandDate;
use crate::permission::Permission;
use crate::rate_limit::RateLimit;
use crate::session::{Intent, Outbox, SessionStatus};
use crate::signed_session::{Certification, SettledAnswer, SignedSession};
use crate::timing::{REPETITION_INTERVAL_US, TICKET_RENEWAL_INTERVAL_US};
use crate::voter::{OccupationVote, SignatureChecker};
use crate::{ConnectionError, DeviceHandle, Event, GroupId, Micros, Ticket};

/// How far a train's repetitions may be ahead of their rate: 3 intervals, so 4 repetitions.
const REPETITION_BURST_US: Micros = 3 * REPETITION_INTERVAL_US;

pub(crate) struct SignedDevice {
    pub(crate) session: SignedSession,
    /// Stays empty for a dispatcher.
    pub(crate) permission: Permission,
    /// A network client sends its requests.
    pub(crate) is_in_network: bool,
    last_ticket: Ticket,
    /// The payload of `last_ticket`, while it waits for the session to open or for a height.
    deferred_payload: Option<Vec<u8>>,
    /// `last_ticket` was sent in an earlier session, where it may have executed.
    is_resent: bool,
    /// Present if `last_ticket` is a command that may need a second dispatcher.
    command_date: Option<CommandDate>,
    /// The date of every later command, instead of that of its call.
    pub(crate) fixed_date: Option<CommandDate>,
    /// Whether `last_ticket` is a `Register`.
    is_registration: bool,
    /// The request that repeats `last_ticket`, while that may be repeated.
    repeatable_payload: Option<Vec<u8>>,
    /// The last ticket that was repeated.
    repeated_ticket: Ticket,
    /// Every request since that repetition equals it, so none gives up a block that its reply lists.
    is_repetition_current: bool,
    repetition_limit: RateLimit,
    /// The replicas whose connection or session is newer than the last request. Their notifications
    /// of it may be lost, and they may send no later ones.
    reconnected: ReplicaMask,
    /// When a train that waits in the queue repeats its last request.
    queue_renewal_us: Micros,
    /// The time of the train's entry in `delayed_repetitions` that tests `queue_renewal_us`.
    queue_check_us: Micros,
}

/// Returns whether a request with `reply` can have a position in the queue (rule 25).
fn is_waiting_in_queue(reply: &TrainReply) -> bool {
    use AuthorityEnd::{PathEnd, Unmarked};
    matches!(reply.outcome, vumara_authority::Outcome::Accepted(end) if !matches!(end, PathEnd | Unmarked))
        && reply.find_recalled_block().is_none()
}

impl SignedDevice {
    pub(crate) fn new(handle: DeviceHandle, group: GroupId, keys: DeviceKeys) -> Self {
        let max_decision_bytes = match handle {
            DeviceHandle::Train(_) => TrainReply::MAX_BYTE_COUNT,
            _ => CommandReply::MAX_BYTE_COUNT,
        };
        Self {
            session: SignedSession::new(handle, group, keys, max_decision_bytes),
            permission: Permission::default(),
            is_in_network: false,
            last_ticket: Ticket::default(),
            deferred_payload: None,
            is_resent: false,
            command_date: None,
            fixed_date: None,
            is_registration: false,
            repeatable_payload: None,
            repeated_ticket: Ticket::default(),
            is_repetition_current: false,
            repetition_limit: RateLimit::default(),
            reconnected: ReplicaMask::default(),
            queue_renewal_us: 0,
            queue_check_us: 0,
        }
    }

    /// Keeps only the keys, the connections and the count of tickets.
    pub(crate) fn discard_state(&mut self) {
        let (handle, group) = (self.session.handle, self.session.group);
        *self = Self {
            last_ticket: self.last_ticket,
            ..Self::new(handle, group, DeviceKeys::clone(&self.session.keys))
        };
    }

    fn is_train(&self) -> bool {
        matches!(self.session.handle, DeviceHandle::Train(_))
    }

    /// Returns whether a request or command has no certified answer yet.
    pub(crate) fn is_busy(&self) -> bool {
        self.deferred_payload.is_some()
            || self
                .session
                .outstanding
                .iter()
                .any(|entry| entry.ticket != Ticket::OPEN)
    }

    /// Sends `request`, whose encoding is `payload`.
    pub(crate) fn send_request(
        &mut self,
        now: Micros,
        request: &Request,
        payload: Vec<u8>,
        outbox: &mut Outbox,
    ) -> Ticket {
        self.permission.restrict_to_request(request);
        self.is_repetition_current &= self.repeatable_payload.as_ref() == Some(&payload);
        self.is_registration = matches!(request, Request::Register { .. });
        self.repeatable_payload = match request {
            Request::Register { path } => {
                let path = path.clone();
                Some(match self.is_in_network {
                    // The path may have a gap.
                    true => Request::Enter { path, marks: 0 }.encode(),
                    false => Request::Move { path, marks: 0 }.encode(),
                })
            }
            _ => (!request.get_path().is_empty()).then(|| payload.clone()),
        };
        self.send_payload(now, payload, outbox)
    }

    /// Repeats the newest request as a new input, if a notification has outdated the last answer or
    /// its position in the queue would expire, and it was accepted or the train still has a permission.
    pub(crate) fn repeat_notified_request(&mut self, now: Micros, outbox: &mut Outbox) {
        let (Some(payload), DeviceHandle::Train(train)) =
            (&self.repeatable_payload, self.session.handle)
        else {
            return;
        };
        let is_waiting = self.session.outstanding.is_empty()
            && self.session.has_free_sequence()
            && (self.permission.reply.as_ref()).is_some_and(is_waiting_in_queue);
        if is_waiting && (self.queue_check_us..self.queue_renewal_us).contains(&now) {
            self.queue_check_us = self.queue_renewal_us;
            (outbox.delayed_repetitions).insert((self.queue_check_us, train));
        }
        let is_due = (is_waiting && now >= self.queue_renewal_us)
            || (!outbox.connections.omits_notifications
                && self.session.is_repetition_due(self.reconnected));
        if !is_due || now >= self.permission.get_request_deadline() {
            return;
        }
        if !(self.repetition_limit).try_spend(now, REPETITION_INTERVAL_US, REPETITION_BURST_US) {
            let due_us = (self.repetition_limit).get_admission_time(REPETITION_BURST_US);
            outbox.delayed_repetitions.insert((due_us, train));
            return;
        }
        (self.repeated_ticket, self.reconnected) = (self.last_ticket, ReplicaMask::default());
        // A network client's planner adopts no superseded reply.
        self.is_repetition_current = !self.is_in_network;
        self.permission.record_repetition();
        self.queue_renewal_us = now + TICKET_RENEWAL_INTERVAL_US;
        let intent = Intent {
            kind: InputKind::Request,
            value: REQUEST_TRAILER_FLAG,
            payload,
            reference_height: outbox.heights.find_oldest_height(now),
            ticket: self.last_ticket,
        };
        self.session.send_intent(now, intent, outbox);
    }

    /// Records that `replica` has a new connection.
    pub(crate) fn handle_connection(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        outbox: &mut Outbox,
    ) {
        self.reconnected.insert(replica);
        self.repeat_notified_request(now, outbox);
    }

    /// Counts `vote`. Beyond its replica's limit, it counts as a notification.
    pub(crate) fn handle_occupation(
        &mut self,
        now: Micros,
        vote: OccupationVote,
        outbox: &mut Outbox,
    ) {
        let certified_height = self.session.get_certified_height();
        let tally = self.session.notifications.get_or_insert_default();
        if !tally.add_occupation(vote) {
            tally.add_vote(vote.replica, vote.height, true);
            self.repeat_notified_request(now, outbox);
        } else if tally.is_occupied_after(vote.segment, certified_height) {
            self.apply_occupation(vote.segment, outbox);
        }
    }

    /// Applies the occupations that overtook the reply which was just adopted.
    fn apply_later_occupations(&mut self, outbox: &mut Outbox) {
        let Some(tally) = &self.session.notifications else {
            return;
        };
        let segments = (tally.iter_stated_segments()).filter(|&segment| {
            tally.is_occupied_after(segment, self.session.get_certified_height())
        });
        for segment in Vec::from_iter(segments) {
            self.apply_occupation(segment, outbox);
        }
    }

    fn apply_occupation(&mut self, segment: SegmentId, outbox: &mut Outbox) {
        if let DeviceHandle::Train(train) = self.session.handle
            && self.permission.mark_occupied(segment)
        {
            (outbox.events).push_back(Event::BlockOccupied { train, segment });
        }
    }

    /// Prepares a new session, in which the `unanswered` input is sent again. A repetition must
    /// renew no permission, so it follows as another repetition.
    fn defer_unanswered_input(&mut self, unanswered: Option<(Ticket, Vec<u8>)>) {
        if let Some((ticket, payload)) = unanswered
            && ![Ticket::OPEN, self.repeated_ticket].contains(&ticket)
        {
            self.is_resent |= ticket == self.last_ticket;
            self.deferred_payload.get_or_insert(payload);
        }
        self.reconnected = ReplicaMask::ALL;
    }

    /// Sends the command in `payload`, which the application passed at `called_us`.
    pub(crate) fn send_command(
        &mut self,
        now: Micros,
        called_us: Micros,
        payload: Vec<u8>,
        outbox: &mut Outbox,
    ) -> Ticket {
        let date = (self.fixed_date).unwrap_or(CommandDate::new(now, called_us, &outbox.heights));
        self.command_date = date.adapt_to_command(&payload);
        self.send_payload(now, payload, outbox)
    }

    /// Sends the newest command, which rule 24 may have refused for its wait, with the height of its call.
    pub(crate) fn repeat_command(
        &mut self,
        now: Micros,
        payload: Vec<u8>,
        outbox: &mut Outbox,
    ) -> Option<Ticket> {
        self.command_date = Some(self.command_date?.fix_at_call()?);
        Some(self.send_payload(now, payload, outbox))
    }

    fn send_payload(&mut self, now: Micros, payload: Vec<u8>, outbox: &mut Outbox) -> Ticket {
        (self.deferred_payload, self.is_resent) = (Some(payload), false);
        self.last_ticket.advance();
        self.session.skip_number_query();
        self.send_deferred(now, outbox);
        self.last_ticket
    }

    /// Opens a session with `keys`. An unanswered request is sent again in it. An unanswered
    /// command is abandoned, since it may have executed.
    pub(crate) fn replace_keys(&mut self, now: Micros, keys: DeviceKeys, outbox: &mut Outbox) {
        if !self.is_train() {
            self.deferred_payload = None;
        } else {
            self.defer_newest_input();
        }
        self.session.replace_keys(now, keys, outbox);
    }

    pub(crate) fn abandon_command(&mut self, now: Micros, outbox: &mut Outbox) {
        self.deferred_payload = None;
        self.session.reopen_own_session(now, outbox);
    }

    /// Ends the permission, and opens a session in the adopted epoch. An unanswered request or query is
    /// sent again in it. Any other command is abandoned, since it may have executed.
    pub(crate) fn begin_epoch(&mut self, now: Micros, outbox: &mut Outbox) {
        self.permission.revoke();
        self.fixed_date = self.fixed_date.map(CommandDate::discard_height);
        self.defer_newest_input();
        if !self.is_train() {
            let is_query =
                |payload: &Vec<u8>| Command::decode(payload).is_ok_and(|it| it.is_query());
            self.deferred_payload = self.deferred_payload.take().filter(is_query);
            self.command_date = None;
        }
        self.session.begin_epoch(now, outbox);
    }

    fn defer_newest_input(&mut self) {
        let newest = self.session.outstanding.last();
        self.defer_unanswered_input(newest.map(|it| (it.ticket, it.input.payload().to_vec())));
    }

    /// Returns when [`Self::send_deferred`] is due, if a command waits only for a height.
    pub(crate) fn get_date_check_time(&self) -> Option<Micros> {
        let is_waiting =
            self.deferred_payload.is_some() && self.session.status == SessionStatus::Open;
        self.command_date
            .filter(|_| is_waiting)
            .map(|date| date.get_deadline())
    }

    /// Returns the header's `reference_height` and `value`, or `None` while the deferred command
    /// waits for the answer to a probe.
    fn obtain_reference_height(&mut self, now: Micros, outbox: &mut Outbox) -> Option<(u64, u8)> {
        let Some(date) = &self.command_date else {
            let value = if self.is_train() {
                REQUEST_TRAILER_FLAG
            } else {
                0
            };
            return Some((outbox.heights.find_oldest_height(now), value));
        };
        let height = date.find_height(now, &outbox.heights);
        if height.is_none() {
            self.session.await_probe(now, outbox);
        }
        height
    }

    pub(crate) fn send_deferred(&mut self, now: Micros, outbox: &mut Outbox) {
        if self.session.ensure_open(now, outbox)
            && let Some((reference_height, value)) = self.obtain_reference_height(now, outbox)
            && let Some(payload) = self.deferred_payload.take()
        {
            let kind = if self.is_train() {
                InputKind::Request
            } else {
                InputKind::Command
            };
            let intent = Intent {
                kind,
                value,
                payload: &payload,
                reference_height,
                ticket: self.last_ticket,
            };
            let lifetime_us = 1_000 * outbox.parameters.permission_lifetime_ms;
            match self.is_in_network {
                true => self.permission.record_area_request(),
                false => self.permission.record_request(now, lifetime_us),
            }
            self.reconnected = ReplicaMask::default();
            self.queue_renewal_us = now + TICKET_RENEWAL_INTERVAL_US;
            self.session.send_intent(now, intent, outbox);
        }
    }

    pub(crate) fn handle_answer(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        frame: &AnswerFrame<'_>,
        checker: &mut SignatureChecker,
        outbox: &mut Outbox,
    ) -> Result<(), ConnectionError> {
        match (self.session).count_vote(now, replica, frame, checker, outbox)? {
            None => {}
            Some(Certification::FencedOpen) => self.permission.revoke(),
            Some(Certification::Probe {
                is_confirmed,
                abandoned,
            }) => {
                if !is_confirmed {
                    self.permission.revoke();
                }
                if let Some(abandoned) = abandoned {
                    let payload = abandoned.input.payload().to_vec();
                    self.defer_unanswered_input(Some((abandoned.ticket, payload)));
                }
                if self.get_date_check_time().is_some() {
                    self.send_deferred(now, outbox);
                }
            }
            Some(Certification::Answer(settled)) => {
                self.update_permission(now, &settled);
                self.convert_executed_registration(&settled.certificate.answer);
                self.session.publish_answer(now, settled, outbox);
                self.apply_later_occupations(outbox);
                if self.deferred_payload.is_some() {
                    // The reply to an open may have shown blocks that the deferred request omits.
                    self.permission.restrict_to_path();
                    self.send_deferred(now, outbox);
                }
                self.repeat_notified_request(now, outbox);
            }
        }
        Ok(())
    }

    /// Replaces a `Register` that waits to be sent again by its repetition, if `answer` opens the
    /// session and shows that the train holds its path. A second `Register` would be refused.
    fn convert_executed_registration(&mut self, answer: &Answer) {
        if self.is_resent
            && !self.session.is_taken_over
            && answer.outcome == Outcome::SessionOpened
            && let Some(repetition) = &self.repeatable_payload
            && let Some(payload) = &mut self.deferred_payload
            && let Ok(Request::Register { path }) = Request::decode(payload)
            && let Ok(reply) = TrainReply::decode(&answer.decision)
            && reply.authority.iter().map(|held| held.segment).eq(path)
        {
            payload.clone_from(repetition);
        }
    }

    fn update_permission(&mut self, now: Micros, settled: &SettledAnswer) {
        let is_superseded = settled.is_superseded;
        let Answer {
            outcome,
            session,
            ref decision,
            ..
        } = settled.certificate.answer;
        if matches!(outcome, Outcome::KeysRevoked | Outcome::LayoutMismatch) {
            self.permission.discard_replies();
        } else if self.session.detect_takeover(outcome, session) {
            self.permission.revoke();
        }
        if self.is_train()
            && let Ok(reply) = TrainReply::decode(decision)
        {
            let is_refusal = outcome == Outcome::Executed
                && !is_superseded
                && settled.ticket != self.repeated_ticket
                && !matches!(reply.outcome, vumara_authority::Outcome::Accepted(_));
            let is_current = self.is_repetition_current && settled.ticket == self.repeated_ticket;
            match outcome {
                Outcome::Executed if is_superseded && is_current => {
                    self.permission.adopt_superseded_repetition(reply)
                }
                Outcome::Executed if is_superseded => self.permission.restrict_to_reply(&reply),
                _ if is_superseded => {}
                Outcome::Executed => self.permission.adopt_reply(reply),
                _ => self.permission.adopt_description(reply),
            }
            // Only a repetition shows a stop to a train that keeps a permission. It is refused again,
            // unlike a `Move` in place of a `Register`, which would release blocks.
            if is_refusal {
                let has_permission = self.permission.permits_any_block(now);
                self.repeatable_payload.take_if(|_| !has_permission);
                if has_permission && self.is_registration {
                    let path = self.permission.path.clone();
                    self.repeatable_payload = Some(Request::Register { path }.encode());
                }
            }
        }
    }
}
