//! Executes the requests of one batch in chunks, each in two stages: the rules, and the [`Recorder`].
//!
//! The stages share no mutable state, so a large batch runs the second one on another thread. The
//! results are the same. `journal/execution-pipeline.md` has the measurements.

use super::admission::Admission;
use super::batch::Verdict;
use super::recorder::Recorder;
use crate::ExecutionError;
use crate::watcher::ExecutedRequest;
use std::panic::resume_unwind;
use std::sync::{Arc, LazyLock, mpsc};
use std::thread;
use vumara_authority::{Authority, Request, TrainId, TrainReply};
use vumara_protocol::prefetch::{prefetch_item, prefetch_value};
use vumara_protocol::{Digest, HashList, Input, REQUEST_TRAILER_FLAG};

/// Spreads the first position in the order of requests evenly over the trains.
const ROTATION_MULTIPLIER: u64 = 2_654_435_761;
/// The requests whose state is loaded together. Each reads about 30 cache lines.
const CHUNK_LENGTH: usize = 32;
/// The answers that are hashed together.
const HASHED_ANSWER_COUNT: usize = 128;
/// From this many requests on, the second stage takes about 2 ms, which is worth a thread.
const MIN_PIPELINED_REQUEST_COUNT: usize = 1_536;
/// The chunks that pass between the threads at once, since each message may have to wake one.
const CHUNKS_PER_MESSAGE: usize = 8;

static HAS_SEVERAL_CORES: LazyLock<bool> =
    LazyLock::new(|| thread::available_parallelism().is_ok_and(|count| count.get() > 1));

/// A train, the index of its input in the batch, and that input.
pub(super) type RequestInput<'a> = (TrainId, u32, &'a Input);

/// The admitted requests of one chunk. The vectors have equal lengths.
#[derive(Default)]
struct Chunk<'a> {
    requests: Vec<(TrainId, Request)>,
    /// Each with its verdict and its timestamp.
    inputs: Vec<(&'a Input, Verdict, u64)>,
    replies: Vec<TrainReply>,
}

/// Executes `requests`, which are in train order.
pub(super) fn execute_requests(
    mut requests: Vec<RequestInput<'_>>,
    admission: &mut Admission<'_>,
    authority: &mut dyn Authority,
    recorder: &mut Recorder<'_>,
) -> Result<(), ExecutionError> {
    let train_count = u64::from(recorder.roster.train_count.max(1));
    let offset = (admission.batch.height.wrapping_mul(ROTATION_MULTIPLIER) % train_count) as u32;
    let wrapped_count = requests.partition_point(|&(train, ..)| train.0 < offset);
    requests.rotate_left(wrapped_count);
    let mut stage = CheckStage {
        recorder,
        hash_list: HashList::default(),
        digests: Vec::new(),
    };
    if requests.len() >= MIN_PIPELINED_REQUEST_COUNT
        && *HAS_SEVERAL_CORES
        && let Some(result) = run_pipeline(&requests, admission, authority, &mut stage)
    {
        return result;
    }
    let mut chunk = Chunk::default();
    for inputs in requests.chunks(CHUNK_LENGTH) {
        stage.prefetch_trains(inputs.iter().map(|input| input.0));
        chunk.apply_rules(inputs, admission, authority);
        stage.check_chunk(&chunk)?;
    }
    Ok(())
}

/// Returns `None`, without any effect, if no thread can be started.
fn run_pipeline<'a>(
    requests: &[RequestInput<'a>],
    admission: &mut Admission<'_>,
    authority: &mut dyn Authority,
    stage: &mut CheckStage<'_, '_>,
) -> Option<Result<(), ExecutionError>> {
    type Message<'a> = [Chunk<'a>; CHUNKS_PER_MESSAGE];
    thread::scope(|scope| {
        let (full_sender, full_receiver) = mpsc::channel::<Message<'a>>();
        // The chunks return, so that this thread frees what it has allocated.
        let (used_sender, used_receiver) = mpsc::channel();
        let check_chunks = move || {
            for chunks in full_receiver {
                for (index, chunk) in chunks.iter().enumerate() {
                    let next_requests = chunks.get(index + 1).map_or(&[][..], |it| &it.requests);
                    stage.prefetch_trains(next_requests.iter().map(|request| request.0));
                    stage.check_chunk(chunk)?;
                }
                drop(used_sender.send(chunks));
            }
            Ok(())
        };
        let builder = thread::Builder::new().name("monitor".into());
        let checker = builder.spawn_scoped(scope, check_chunks).ok()?;
        for inputs in requests.chunks(CHUNKS_PER_MESSAGE * CHUNK_LENGTH) {
            let mut chunks: Message<'a> = used_receiver.try_recv().unwrap_or_default();
            let mut inputs = inputs.chunks(CHUNK_LENGTH);
            for chunk in &mut chunks {
                chunk.apply_rules(inputs.next().unwrap_or_default(), admission, authority);
            }
            if full_sender.send(chunks).is_err() {
                break;
            }
        }
        drop(full_sender);
        Some((checker.join()).unwrap_or_else(|payload| resume_unwind(payload)))
    })
}

impl<'a> Chunk<'a> {
    /// Replaces the contents by `inputs`, and the replies of the rules.
    fn apply_rules(
        &mut self,
        inputs: &[RequestInput<'a>],
        admission: &mut Admission<'_>,
        authority: &mut dyn Authority,
    ) {
        for (_, _, input) in inputs {
            admission.table.prefetch_record(input.header.device);
            prefetch_value(input.payload());
        }
        self.requests.clear();
        self.inputs.clear();
        self.replies.clear();
        for &(train, input_index, input) in inputs {
            if let Some(request) = admission.version.decode_request(input.payload())
                && let Some(verdict) = admission.admit_input(input_index, input)
            {
                let timestamp_ms =
                    (admission.timestamps).date_request(input.header.reference_height);
                self.requests.push((train, request));
                self.inputs.push((input, verdict, timestamp_ms));
            }
        }
        authority.prefetch_requests(&self.requests);
        for ((train, request), &(_, _, timestamp_ms)) in self.requests.iter().zip(&self.inputs) {
            (self.replies).push(authority.apply_request(*train, timestamp_ms, request));
        }
    }
}

struct CheckStage<'a, 'b> {
    recorder: &'a mut Recorder<'b>,
    hash_list: HashList,
    digests: Vec<Digest>,
}

impl CheckStage<'_, '_> {
    fn prefetch_trains(&mut self, trains: impl Iterator<Item = TrainId>) {
        for train in trains {
            prefetch_item(self.recorder.last_answers, train.0 as usize);
            (self.recorder.watcher).call_watcher(|watcher| watcher.prefetch_train(train));
        }
    }

    /// Checks and records the replies of `chunk`. The steps before the loop each prefetch one level
    /// of pointers, and the work between them hides the latency.
    fn check_chunk(&mut self, chunk: &Chunk<'_>) -> Result<(), ExecutionError> {
        let recorder = &mut *self.recorder;
        let last_answers = (chunk.requests.iter()).filter_map(|(train, _)| {
            recorder.last_answers[train.0 as usize]
                .as_ref()?
                .as_complete()
        });
        (last_answers.clone()).for_each(|answer| prefetch_value(&**answer));
        let inputs = chunk.inputs.iter().map(|&(input, ..)| input);
        Input::compute_digests(inputs, &mut self.hash_list, &mut self.digests);
        for answer in last_answers {
            std::hint::black_box(Arc::strong_count(answer));
            prefetch_value(answer.decision.as_slice());
        }
        (recorder.monitor.iter()).for_each(|monitor| monitor.prefetch_requests(&chunk.requests));
        recorder
            .call_watcher(|watcher, context| watcher.prefetch_requests(context, &chunk.requests));
        let requests = (chunk.requests.iter().zip(&chunk.inputs)).zip(&chunk.replies);
        for ((((train, request), admitted), reply), digest) in requests.zip(self.digests.drain(..))
        {
            let (train, (input, verdict, timestamp_ms)) = (*train, *admitted);
            recorder.call_watcher(|watcher, context| watcher.record_path(context.monitor, train));
            recorder.call_monitor(|it| it.check_request(train, timestamp_ms, request, reply))?;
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
            recorder.record_answer(input, digest, verdict);
        }
        // Only an executor's state has a watcher, and needs the leaves.
        let unhashed_count = recorder.executed.answers.len() - recorder.executed.leaves.len();
        if recorder.watcher.is_running() && unhashed_count >= HASHED_ANSWER_COUNT {
            recorder.executed.compute_leaves();
        }
        Ok(())
    }
}
