//! The actions of one poll, and the effects that wait for the log to be durable.

use crate::log_size::LogSize;
use crate::message::Message;
use crate::{Action, ExecutionCommand, LogRecord, Micros};
use std::collections::VecDeque;
use std::sync::Arc;
use vumara_protocol::{BatchId, ReplicaId, ReplicaMask, TickStatement};

/// An effect that may take place only when everything appended before it is durable.
#[derive(Debug)]
pub(crate) enum Deferred {
    /// Count and send this replica's vote.
    Vote(Arc<TickStatement>),
    /// Sign sets and echoes up to this tick.
    Horizon(u64),
    /// State that this batch is final.
    Finalize(BatchId),
    /// Delete what precedes this stable checkpoint.
    Prune(BatchId),
}

#[derive(Debug)]
pub(crate) struct Outbox {
    peers: ReplicaMask,
    actions: Vec<Action>,
    /// The earliest timer of this poll.
    deadline: Micros,
    /// Each with the sequence number of the [`Action::Persist`] that releases it.
    deferred: VecDeque<(u64, Deferred)>,
    /// An effect that joins the next one of `deferred`, so that it causes no sync of its own.
    optional: Option<Deferred>,
    /// The sequence number of the next `Persist`.
    sequence: u64,
    persisted_sequence: u64,
    pub(crate) log_size: LogSize,
}

impl Outbox {
    pub(crate) fn new(own: ReplicaId) -> Self {
        Self {
            peers: ReplicaMask::of(own).complement(),
            actions: Vec::new(),
            deadline: 0,
            deferred: VecDeque::new(),
            optional: None,
            sequence: 1,
            persisted_sequence: 0,
            log_size: LogSize::default(),
        }
    }

    pub(crate) fn send_message(&mut self, recipients: ReplicaMask, message: Message) {
        let recipients = recipients.intersection(self.peers);
        if !recipients.is_empty() {
            self.actions.push(Action::Send {
                recipients,
                message,
            });
        }
    }

    pub(crate) fn broadcast(&mut self, message: Message) {
        self.send_message(self.peers, message);
    }

    pub(crate) fn append_record(&mut self, tick: u64, record: LogRecord) {
        self.log_size.add_record(tick, &record);
        self.actions.push(Action::Append { tick, record });
    }

    pub(crate) fn push_command(&mut self, command: ExecutionCommand) {
        self.actions.push(Action::Execution(command));
    }

    pub(crate) fn push_action(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub(crate) fn defer_until_persisted(&mut self, effect: Deferred) {
        let effects = [effect].into_iter().chain(self.optional.take());
        (self.deferred).extend(effects.map(|effect| (self.sequence, effect)));
    }

    /// Defers `effect` until a sync that something else needs, unless a later call replaces it.
    pub(crate) fn defer_until_next_sync(&mut self, effect: Deferred) {
        self.optional = Some(effect);
    }

    /// Returns whether this poll will end with a `Persist`.
    pub(crate) fn is_persist_due(&self) -> bool {
        (self.deferred.back()).is_some_and(|(sequence, _)| *sequence == self.sequence)
    }

    /// The effects that wait for the disk.
    pub(crate) fn count_deferred(&self) -> usize {
        self.deferred.len()
    }

    pub(crate) fn record_persisted(&mut self, sequence: u64) {
        assert!(
            sequence < self.sequence,
            "sequence={sequence} was never requested"
        );
        self.persisted_sequence = self.persisted_sequence.max(sequence);
    }

    /// Returns the oldest effect whose records are durable.
    pub(crate) fn take_released(&mut self) -> Option<Deferred> {
        let is_released = |entry: &mut (u64, Deferred)| entry.0 <= self.persisted_sequence;
        self.deferred.pop_front_if(is_released).map(|entry| entry.1)
    }

    /// Runs `send`, and returns the bytes of the messages that it sent.
    pub(crate) fn measure_sent_bytes(&mut self, send: impl FnOnce(&mut Self)) -> usize {
        let start = self.actions.len();
        send(self);
        let sizes = self.actions[start..].iter().map(|action| match action {
            Action::Send { message, .. } => borsh::object_length(message).unwrap_or(0),
            _ => 0,
        });
        sizes.sum()
    }

    pub(crate) fn clear_timers(&mut self) {
        self.deadline = Micros::MAX;
    }

    pub(crate) fn wake_at(&mut self, time: Micros) {
        self.deadline = self.deadline.min(time);
    }

    /// Returns whether `time` has come, and otherwise schedules a poll for it.
    pub(crate) fn is_due(&mut self, now: Micros, time: Micros) -> bool {
        if now < time {
            self.wake_at(time);
        }
        now >= time
    }

    pub(crate) fn get_deadline(&self) -> Micros {
        self.deadline
    }

    pub(crate) fn take_actions(&mut self) -> Vec<Action> {
        if self.is_persist_due() {
            self.actions.push(Action::Persist(self.sequence));
            self.sequence += 1;
        }
        std::mem::take(&mut self.actions)
    }
}
