//! Executes a batch apart from the executor, which relays results meanwhile.

use super::Executor;
use crate::{CheckpointJob, ExecutedBatch, ExecutionError, StateMachine};
use std::sync::Arc;
use vumara_consensus::{ExecutionEvent, Micros};
use vumara_protocol::{AnswerTree, Batch, HashList};

/// A batch, and the state that an [`Executor`] has lent for it.
pub struct BatchJob {
    state: StateMachine,
    batch: Arc<Batch>,
    is_checkpoint: bool,
}

/// The argument of [`Executor::finish_batch`].
pub struct FinishedJob {
    state: StateMachine,
    result: Result<(ExecutedBatch, Option<CheckpointJob>), ExecutionError>,
}

impl BatchJob {
    /// Executes the batch, on any thread.
    pub fn run(mut self) -> FinishedJob {
        let result = self.state.execute_batch(&self.batch).and_then(|executed| {
            let checkpoint = self.is_checkpoint.then(|| self.state.begin_checkpoint());
            Ok((executed, checkpoint.transpose()?))
        });
        FinishedJob {
            state: self.state,
            result,
        }
    }
}

impl Executor {
    /// Starts a [`vumara_consensus::ExecutionCommand::Execute`], unless there is no state. Until
    /// [`Self::finish_batch`], the executor takes arrivals and relay commands, and no other command.
    pub fn begin_batch(&mut self, batch: Arc<Batch>, is_checkpoint: bool) -> Option<BatchJob> {
        self.check_failure();
        let state = self.state.take()?;
        self.is_executing = true;
        (self.fork_detector).check_batch(
            &batch,
            self.replies.identity.replica,
            self.chain.current(),
        );
        let is_checkpoint = is_checkpoint || self.upgrade_tick == Some(batch.id().tick);
        Some(BatchJob {
            state,
            batch,
            is_checkpoint,
        })
    }

    /// Takes the state back, and answers the batch and what has waited for the state.
    pub fn finish_batch(&mut self, job: FinishedJob) {
        self.take_state(job);
        self.answer_executed_batch();
        self.answer_unchecked_devices();
    }

    /// Like [`Self::finish_batch`], but leaves the batch's answers to the next [`Self::poll`]. That
    /// may follow the next [`Self::begin_batch`], so that another thread answers during its job.
    pub fn finish_batch_without_answers(&mut self, now: Micros, job: FinishedJob) {
        self.take_state(job);
        self.answer_unchecked_devices();
        if let Some(state) = &mut self.state {
            self.notifier.select_notifications(now, state);
            self.responder.add_deferred_requests(now, state);
        }
    }

    /// Returns whether no [`Self::poll`] has followed [`Self::finish_batch_without_answers`].
    pub fn has_unanswered_batch(&self) -> bool {
        self.unanswered_batch.is_some()
    }

    fn take_state(&mut self, job: FinishedJob) {
        self.answer_executed_batch();
        (self.state, self.is_executing) = (Some(job.state), false);
        let Ok((executed, checkpoint_job)) = job.result else {
            return self.check_failure();
        };
        self.output.checkpoint_jobs.extend(checkpoint_job);
        self.follow_state();
        // Watches end with this process. The repetitions reach the next release, which so gets new ones.
        if self.upgrade_tick == Some(executed.batch.tick)
            && let Some(state) = &mut self.state
        {
            state.call_watcher(|watcher| watcher.outdate_all_trains());
        }
        self.unanswered_batch = Some(executed);
    }

    fn answer_unchecked_devices(&mut self) {
        let devices = std::mem::take(&mut self.unchecked_devices);
        self.answer_routes_of(devices.into_iter());
    }

    /// Reports and answers the last finished batch, unless that is done. It needs no state.
    pub(super) fn answer_executed_batch(&mut self) {
        let Some(mut executed) = self.unanswered_batch.take() else {
            return;
        };
        let answered_count = executed.sensor_verdicts.len() + executed.answers.len();
        self.statistics.batch_count += 1;
        self.statistics.input_count += executed.inputs.len() as u64;
        self.statistics.ignored_input_count += (executed.inputs.len() - answered_count) as u64;

        executed.compute_leaves(&mut HashList::default());
        let tree = AnswerTree::new(std::mem::take(&mut executed.leaves));
        let root_prefix = (tree.as_ref()).and_then(|tree| tree.root().0.first_chunk().copied());
        self.output.events.push(ExecutionEvent::Executed {
            batch: executed.batch,
            result: root_prefix.map(u64::from_le_bytes),
        });
        self.failed_opens.record_batch(&executed);
        self.has_missed_notifications |= !self.is_reply_enabled;
        if self.is_reply_enabled {
            self.responder.record_batch(&executed);
            let outboxes = &mut self.output.outboxes;
            (self.replies).answer_batch(executed, tree, &self.table, &mut self.routes, outboxes);
        }
    }
}
