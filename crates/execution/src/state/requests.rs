//! Executes the requests of one batch in chunks, each in two stages: the rules, and the [`Recorder`].
//!
//! Both run on one thread. A second one would miss its cache wherever the rules have, and was no
//! faster: see `journal/serial-threads.md`.

use super::admission::Admission;
use super::batch::Verdict;
use super::recorder::Recorder;
use crate::ExecutionError;
use crate::watcher::ExecutedRequest;
use vumara_authority::{
    Authority, HeldBlock, PREFETCH_LEVEL_COUNT, Request, SegmentId, TrainId, TrainReply,
};
use vumara_protocol::{Digest, HashList, Input, InputRef, REQUEST_TRAILER_FLAG};

/// Spreads the first position in the order of requests evenly over the trains.
const ROTATION_MULTIPLIER: u64 = 2_654_435_761;
/// The requests that pass each stage together. Their state then stays in the second-level cache.
const CHUNK_LENGTH: usize = 64;
/// The answers that are hashed together.
const HASHED_ANSWER_COUNT: usize = 64;

/// A train, the index of its input in the batch, and that input.
pub(super) type RequestInput<'a> = (TrainId, u32, InputRef<'a>);

/// The admitted requests of one chunk. The vectors have equal lengths.
#[derive(Default)]
struct Chunk<'a> {
    requests: Vec<(TrainId, Request)>,
    /// Each with its verdict and its timestamp.
    inputs: Vec<(InputRef<'a>, Verdict, u64)>,
    replies: Vec<TrainReply>,
}

/// The buffers of checked requests and their replies. The allocator's free blocks would be in no cache.
#[derive(Default)]
pub(super) struct RequestBuffers {
    paths: Vec<Vec<SegmentId>>,
    authorities: Vec<Vec<HeldBlock>>,
}

impl RequestBuffers {
    /// Empties `chunk`.
    fn recycle_chunk(&mut self, chunk: &mut Chunk<'_>) {
        chunk.inputs.clear();
        for (_, request) in chunk.requests.drain(..) {
            if let Request::Move { path, .. } = request {
                self.paths.push(path);
            }
        }
        (self.authorities).extend(chunk.replies.drain(..).map(|reply| reply.authority));
        self.paths.truncate(CHUNK_LENGTH);
        self.authorities.truncate(CHUNK_LENGTH);
    }
}

/// Executes `requests`, which are in train order.
pub(super) fn execute_requests(
    mut requests: Vec<RequestInput<'_>>,
    admission: &mut Admission<'_>,
    authority: &mut dyn Authority,
    recorder: &mut Recorder<'_>,
    buffers: &mut RequestBuffers,
) -> Result<(), ExecutionError> {
    let train_count = u64::from(recorder.roster.train_count.max(1));
    let offset = (admission.batch.height.wrapping_mul(ROTATION_MULTIPLIER) % train_count) as u32;
    let wrapped_count = requests.partition_point(|&(train, ..)| train.0 < offset);
    requests.rotate_left(wrapped_count);
    recorder.executed.answers.reserve(requests.len());
    recorder.executed.answered_indexes.reserve(requests.len());
    recorder.executed.leaves.reserve(requests.len());
    let mut stage = CheckStage {
        recorder,
        hash_list: HashList::default(),
        digests: Vec::new(),
    };
    let mut chunk = Chunk::default();
    for inputs in requests.chunks(CHUNK_LENGTH) {
        chunk.apply_rules(inputs, admission, authority, buffers);
        stage.check_chunk(&chunk)?;
        buffers.recycle_chunk(&mut chunk);
    }
    Ok(())
}

impl<'a> Chunk<'a> {
    /// Fills this empty chunk with `inputs`, and the replies of the rules.
    fn apply_rules(
        &mut self,
        inputs: &[RequestInput<'a>],
        admission: &mut Admission<'_>,
        authority: &mut dyn Authority,
        buffers: &mut RequestBuffers,
    ) {
        self.requests.reserve(inputs.len());
        self.inputs.reserve(inputs.len());
        self.replies.reserve(inputs.len());
        let table = admission.table;
        for &(train, input_index, input) in
            table.iter_prefetched(inputs.iter(), |it| it.2.header.device)
        {
            if let Ok(request) = Request::decode_with_buffers(input.payload, &mut buffers.paths)
                && let Some(verdict) = admission.admit_input(input_index, input)
            {
                let timestamp_ms =
                    (admission.timestamps).date_request(input.header.reference_height);
                self.requests.push((train, request));
                self.inputs.push((input, verdict, timestamp_ms));
            }
        }
        for step in 0..self.requests.len() + PREFETCH_LEVEL_COUNT {
            for level in 0..PREFETCH_LEVEL_COUNT {
                if let Some((train, request)) = self.requests.get(step.wrapping_sub(level)) {
                    authority.prefetch_request(level, *train, request);
                }
            }
            if let Some(index) = step.checked_sub(PREFETCH_LEVEL_COUNT) {
                let ((train, request), (.., timestamp_ms)) =
                    (&self.requests[index], self.inputs[index]);
                let buffer = buffers.authorities.pop().unwrap_or_default();
                (self.replies).push(authority.apply_request_with_buffer(
                    *train,
                    timestamp_ms,
                    request,
                    buffer,
                ));
            }
        }
    }
}

struct CheckStage<'a, 'b> {
    recorder: &'a mut Recorder<'b>,
    hash_list: HashList,
    digests: Vec<Digest>,
}

impl CheckStage<'_, '_> {
    /// Checks and records the replies of `chunk`.
    fn check_chunk(&mut self, chunk: &Chunk<'_>) -> Result<(), ExecutionError> {
        let inputs = chunk.inputs.iter().map(|&(input, ..)| input);
        self.digests.clear();
        Input::compute_digests(inputs, &mut self.hash_list, &mut self.digests);
        for step in 0..chunk.requests.len() + PREFETCH_LEVEL_COUNT {
            const { assert!(PREFETCH_LEVEL_COUNT == 4) };
            self.prefetch_request(chunk, step, 0);
            self.prefetch_request(chunk, step, 1);
            self.prefetch_request(chunk, step, 2);
            self.prefetch_request(chunk, step, 3);
            if let Some(index) = step.checked_sub(PREFETCH_LEVEL_COUNT) {
                self.check_request(chunk, index)?;
            }
        }
        // Only an executor's state has a watcher, and needs the leaves.
        let executed = &mut *self.recorder.executed;
        let unhashed_count = executed.answers.len() - executed.leaves.len();
        if self.recorder.watcher.is_running() && unhashed_count >= HASHED_ANSWER_COUNT {
            executed.compute_leaves(&mut self.hash_list);
        }
        Ok(())
    }

    /// Prefetches `level` for the request that reaches it in `step`.
    #[inline(always)]
    fn prefetch_request(&mut self, chunk: &Chunk<'_>, step: usize, level: usize) {
        let (recorder, index) = (&mut *self.recorder, step.wrapping_sub(level));
        let (Some((train, request)), Some(reply)) =
            (chunk.requests.get(index), chunk.replies.get(index))
        else {
            return;
        };
        recorder.prefetch_last_answer(level, train.0 as usize);
        recorder.monitor.prefetch_request(level, *train, request);
        recorder.call_watcher(|it, context| it.prefetch_request(context, level, *train, reply));
    }

    fn check_request(&mut self, chunk: &Chunk<'_>, index: usize) -> Result<(), ExecutionError> {
        let (recorder, reply) = (&mut *self.recorder, &chunk.replies[index]);
        let (train, ref request) = chunk.requests[index];
        let (input, verdict, timestamp_ms) = chunk.inputs[index];
        recorder.call_watcher(|watcher, context| watcher.record_path(context.monitor, train));
        recorder
            .monitor
            .check_request(train, timestamp_ms, request, reply)?;
        if input.header.value == REQUEST_TRAILER_FLAG {
            recorder.encode_reply(reply)?;
        } else {
            // The device decodes no trailer, and treats these blocks as any that are `Unknown`.
            recorder.encode_reply(&TrainReply {
                unconfirmed_mask: 0,
                ..reply.clone()
            })?;
        }
        let decision = std::mem::take(&mut recorder.decision);
        let executed = ExecutedRequest {
            train,
            input,
            request,
            reply,
            decision: &decision,
        };
        recorder.call_watcher(|watcher, context| watcher.handle_request(context, &executed));
        recorder.decision = decision;
        recorder.record_answer(input, self.digests[index], verdict);
        Ok(())
    }
}
