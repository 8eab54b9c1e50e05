//! Executes a batch apart from the executor, which relays results meanwhile.

use super::Executor;
use super::replies::build_tree;
use crate::{CheckpointJob, ExecutedBatch, ExecutionError, StateMachine};
use std::sync::Arc;
use vumara_consensus::ExecutionEvent;
use vumara_protocol::Batch;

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
        let is_checkpoint = is_checkpoint || self.upgrade_tick == Some(batch.id().view);
        Some(BatchJob {
            state,
            batch,
            is_checkpoint,
        })
    }

    /// Takes the state back, and answers the batch and what has waited for the state.
    pub fn finish_batch(&mut self, job: FinishedJob) {
        (self.state, self.is_executing) = (Some(job.state), false);
        let unchecked_devices = std::mem::take(&mut self.unchecked_devices);
        let Ok((executed, checkpoint_job)) = job.result else {
            return self.check_failure();
        };
        self.output.checkpoint_jobs.extend(checkpoint_job);
        self.follow_state();
        let answered_count = executed.sensor_verdicts.len() + executed.answers.len();
        self.statistics.batch_count += 1;
        self.statistics.input_count += executed.inputs.len() as u64;
        self.statistics.ignored_input_count += (executed.inputs.len() - answered_count) as u64;

        let tree = build_tree(&executed.answers);
        let root_prefix = (tree.as_ref()).and_then(|tree| tree.root().0.first_chunk().copied());
        self.output.events.push(ExecutionEvent::Executed {
            batch: executed.batch,
            result: root_prefix.map(u64::from_le_bytes),
        });
        self.failed_opens.record_batch(&executed);
        if self.is_reply_enabled {
            self.responder.record_batch(&executed);
            let outboxes = &mut self.output.outboxes;
            (self.replies).answer_batch(executed, tree, &self.table, &mut self.routes, outboxes);
            self.answer_routes_of(unchecked_devices.into_iter());
        }
    }
}
