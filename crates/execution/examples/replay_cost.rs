//! Measures execution on the batches of a real run, which `vumara-harness run --keep` leaves in a replica's archive.
//!
//! `cargo run --release -p vumara-execution --example replay_cost -- CLUSTER_FILE ARCHIVE_DIRECTORY`
//!
//! Every input arrives just before its batch, and is answered. The digests cover all answers and the
//! final state, so they must be equal for every implementation, and before and after a change of speed.

use clap::Parser;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use vumara_config::ClusterConfig;
use vumara_consensus::{ExecutionCommand, ExecutionEvent};
use vumara_execution::{Arrival, DeviceEndpoint, Executor, Implementation};
use vumara_protocol::{
    Batch, Challenge, Identity, InputKind, MacKey, MasterSecret, ReplicaId, SigningKey,
};

#[global_allocator]
static ALLOCATOR: vumara_allocator::Allocator = vumara_allocator::Allocator;

const RECORD_HEADER_BYTES: usize = 16;
const CONNECTION_COUNT: u64 = 64;

#[derive(Parser)]
struct Arguments {
    cluster_file: PathBuf,
    /// It must begin with the first batch.
    archive_directory: PathBuf,
    /// The implementation of the movement-authority logic.
    #[arg(long, default_value = "tables", value_parser = Implementation::find)]
    implementation: Implementation,
    /// The share of the inputs that precede the measurement, since the first ones open the sessions.
    #[arg(long, default_value_t = 50)]
    warm_up_percent: u64,
}

fn read_batches(directory: &Path) -> std::io::Result<Vec<Arc<Batch>>> {
    let paths = std::fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<std::io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == "batches"));
    paths.sort();
    let mut batches = Vec::new();
    for path in paths {
        let mut bytes = &std::fs::read(path)?[..];
        while let Some((header, rest)) = bytes.split_first_chunk::<RECORD_HEADER_BYTES>()
            && let Some((run, rest)) =
                rest.split_at_checked(u32::from_le_bytes(header.as_chunks().0[2]) as usize)
        {
            batches.extend(vumara_service::decode_run(run)?.0);
            bytes = rest;
        }
    }
    Ok(batches)
}

/// Returns the CPU time of this process, or with `thread-self` of this thread. It is 0 without `/proc`.
fn read_cpu_time(task: &str) -> Duration {
    let text = std::fs::read_to_string(format!("/proc/{task}/stat")).unwrap_or_default();
    let fields = text.split(' ').skip(13).take(2);
    Duration::from_millis(10 * fields.flat_map(str::parse::<u64>).sum::<u64>())
}

fn main() -> Result<(), Box<dyn Error>> {
    vumara_allocator::configure_allocator();
    let arguments = Arguments::parse();
    let cluster = ClusterConfig::load(&arguments.cluster_file)?;
    let batches = read_batches(&arguments.archive_directory)?;
    let identity = Identity {
        cluster: cluster.to_cluster(),
        replica: ReplicaId::FIRST,
        signer: Arc::new(SigningKey::from_seed([1; 32])),
    };
    let device_count = u64::from(identity.cluster.roster.device_count());
    vumara_allocator::reserve_memory(512 * device_count as usize)?;
    let mut endpoint = DeviceEndpoint::new(identity.clone(), MasterSecret(MacKey([1; _])), 0);
    let connections = (0..CONNECTION_COUNT)
        .filter_map(|serial| endpoint.open_connection(serial, Challenge([7; 8])));
    let connections = Vec::from_iter(connections);
    let configuration = cluster.load_initial_configuration()?;
    let mut executor = Executor::new(identity, configuration, arguments.implementation, 1);
    executor.handle_command(ExecutionCommand::Restore(cluster.load_genesis()?.into()));
    executor.handle_command(ExecutionCommand::SetReplying(true));

    let count_inputs = |batch: &Arc<Batch>| u64::from(batch.inputs().input_count);
    let total_count: u64 = batches.iter().map(count_inputs).sum();
    let mut warm_up_count = total_count * arguments.warm_up_percent / 100;
    let (mut input_count, mut request_count, mut batch_count) = (0, 0, 0);
    let (mut duration, mut results_digest) = (Duration::ZERO, 0u64);
    let (mut arrivals, mut start_times) = (Vec::new(), None);
    let (mut preparation, mut pause) = (Duration::ZERO, Duration::ZERO);
    for (index, batch) in batches.iter().enumerate() {
        if warm_up_count == 0 && start_times.is_none() {
            start_times = Some(["self", "thread-self"].map(read_cpu_time));
            (input_count, request_count, batch_count) = (0, 0, 0);
            (duration, preparation) = (Duration::ZERO, Duration::ZERO);
        }
        warm_up_count = warm_up_count.saturating_sub(count_inputs(batch));
        (input_count, batch_count) = (input_count + count_inputs(batch), batch_count + 1);
        let start = Instant::now();
        batch.inputs().visit_inputs(|input| {
            let index = u64::from(input.header.device.0) * CONNECTION_COUNT / device_count;
            let (header, connection) = (input.header, connections[index as usize]);
            request_count += u64::from(header.kind == InputKind::Request);
            arrivals.push(Arrival { header, connection });
        })?;
        preparation += start.elapsed();

        let (start, is_checkpoint) = (Instant::now(), index + 1 == batches.len());
        executor.add_arrivals(&mut arrivals);
        executor.handle_command(ExecutionCommand::Execute {
            batch: batch.clone(),
            is_checkpoint,
        });
        let output = executor.poll(batch.id().time_ms * 1000);
        output.outboxes[0].clear();
        *(if is_checkpoint {
            &mut pause
        } else {
            &mut duration
        }) += start.elapsed();
        for event in output.events.drain(..) {
            match event {
                ExecutionEvent::Executed { result, .. } => {
                    results_digest = results_digest.rotate_left(5) ^ result.unwrap_or(0)
                }
                ExecutionEvent::Failed { reason, .. } => return Err(reason.into()),
                _ => {}
            }
        }
    }
    let [process_start, thread_start] = start_times.ok_or("no batch follows the warm-up")?;
    let [wall_ns, thread_ns, process_ns] = [
        duration,
        (read_cpu_time("thread-self") - thread_start).saturating_sub(preparation),
        (read_cpu_time("self") - process_start).saturating_sub(preparation),
    ]
    .map(|total| total.as_nanos() / u128::from(input_count));
    println!("inputs={input_count} requests={request_count} batches={batch_count}");
    println!("ns per input: wall={wall_ns} execution_thread={thread_ns} all_threads={process_ns}");
    let (job, start) = (executor.poll(0).checkpoint_jobs.remove(0), Instant::now());
    let checkpoint = job.run().ok_or("the export is invalid")?.checkpoint;
    println!("checkpoint: pause={pause:.1?} job={:.1?}", start.elapsed());
    println!("results={results_digest:016x} state={}", checkpoint.root);
    Ok(())
}
