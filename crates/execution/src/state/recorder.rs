//! All that follows a call of the rules: the monitor's check, the notifications and the stored answer.

use super::LastAnswers;
use super::batch::{ExecutedBatch, Verdict};
use super::last_answer::LastAnswer;
use super::session::is_state_change;
use super::table::DeviceTable;
use crate::ExecutionError;
use crate::watcher::{Context, Watcher, WatcherGuard};
use std::sync::Arc;
use vumara_authority::{Encoding, Layout, SafetyMonitor, prefetch_counts, prefetch_value};
use vumara_protocol::frame::MAX_DECISION_BYTES;
use vumara_protocol::{Answer, DeviceRoster, Digest, InputKind, InputRef};

pub(super) struct Recorder<'a> {
    pub(super) roster: DeviceRoster,
    pub(super) layout: &'a Layout,
    pub(super) table: &'a DeviceTable,
    /// In logical time.
    pub(super) time_ms: u64,
    pub(super) last_answers: &'a mut LastAnswers,
    pub(super) monitor: &'a mut SafetyMonitor,
    pub(super) watcher: &'a mut WatcherGuard,
    pub(super) executed: &'a mut ExecutedBatch,
    /// The encoded reply that the next answer carries.
    pub(super) decision: Vec<u8>,
}

impl Recorder<'_> {
    #[inline]
    pub(super) fn call_watcher(&mut self, call: impl FnOnce(&mut Watcher, &Context<'_>)) {
        let context = Context {
            layout: self.layout,
            roster: &self.roster,
            table: self.table,
            monitor: self.monitor,
            time_ms: self.time_ms,
        };
        self.watcher.call_watcher(|watcher| call(watcher, &context));
    }

    /// Prefetches `level` of the stored answer at `index`: see [`vumara_authority::PREFETCH_LEVEL_COUNT`].
    #[inline(always)]
    pub(super) fn prefetch_last_answer(&self, level: usize, index: usize) {
        let last_answer = &self.last_answers[index];
        let find_answer = || last_answer.as_ref()?.as_complete();
        if level == 0 {
            prefetch_value(last_answer);
        } else if level == 2
            && let Some(answer) = find_answer()
        {
            prefetch_counts(answer);
            prefetch_value(&**answer);
        } else if level == 3
            && let Some(answer) = find_answer()
        {
            prefetch_value(answer.decision.as_slice());
        }
    }

    pub(super) fn encode_reply<Reply: Encoding>(
        &mut self,
        reply: &Reply,
    ) -> Result<(), ExecutionError> {
        const { assert!(Reply::MAX_BYTE_COUNT <= MAX_DECISION_BYTES) };
        reply.encode_into(&mut self.decision);
        if self.decision.len() > Reply::MAX_BYTE_COUNT {
            return Err(ExecutionError::OversizedReply {
                byte_count: self.decision.len(),
                max_byte_count: Reply::MAX_BYTE_COUNT,
            });
        }
        Ok(())
    }

    /// Encodes the reply to a command. If `is_query` and the reply is too long, it encodes `refusal`.
    /// A query changes nothing, and all replicas would fail on the same long list.
    pub(super) fn encode_command_reply<Reply: Encoding>(
        &mut self,
        reply: &Reply,
        is_query: bool,
        refusal: Reply,
    ) -> Result<(), ExecutionError> {
        match self.encode_reply(reply) {
            Err(_) if is_query => {
                self.decision.clear();
                self.encode_reply(&refusal)
            }
            result => result,
        }
    }

    /// Takes `self.decision`. The device's previous answer is overwritten where it is not shared:
    /// freeing it would hand the allocator a cold block, and each reuse would miss the cache.
    pub(super) fn record_answer(
        &mut self,
        input: InputRef<'_>,
        input_digest: Digest,
        verdict: Verdict,
    ) {
        let index = (input.header.device.0 - self.roster.initial_counts()[0]) as usize;
        let mut stored = is_state_change(verdict.outcome).then(|| &mut self.last_answers[index]);
        let mut answer = Answer {
            device: input.header.device,
            input_digest,
            outcome: verdict.outcome,
            session: verdict.session,
            height: self.executed.batch.height,
            batch_time_ms: self.executed.batch.time_ms,
            decision: Vec::new(),
        };
        let answer = if let Some(Some(LastAnswer::Complete(stored))) = &mut stored
            && input.header.kind != InputKind::Open
            && let Some(previous) = Arc::get_mut(stored)
        {
            answer.decision = std::mem::take(&mut previous.decision);
            answer.decision.clone_from(&self.decision);
            *previous = answer;
            stored.clone()
        } else {
            answer.decision.clone_from(&self.decision);
            let answer = Arc::new(answer);
            if let Some(stored) = stored {
                *stored = LastAnswer::find_idle_open(input, &self.decision)
                    .or_else(|| Some(LastAnswer::Complete(answer.clone())));
            }
            answer
        };
        self.decision.clear();
        self.executed.answered_indexes.push(verdict.input_index);
        self.executed.answers.push(answer);
    }
}
