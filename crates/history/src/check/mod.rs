//! The checker. It never executes the movement-authority rules: it works out from the answers what
//! was certainly and what was possibly true at each position of the order, and tests each answer
//! against that. An answer is a violation only if no execution of the unanswered inputs explains it.

mod batches;
mod certificates;
mod commands;
mod deadline;
mod directives;
mod holdings;
mod intervals;
mod lists;
mod operations;
mod partition;
mod passages;
mod paths;
mod position;
mod proposals;
mod queries;
mod register;
mod replies;
mod report;
mod sensors;
mod sessions;
mod texts;
mod trains;

pub use report::{CheckReport, Promise, Statistics, Violation};

use crate::{Header, History, HistoryError, Micros};
use batches::BatchTable;
use commands::CommandStep;
use directives::Directives;
use holdings::Holdings;
use partition::Partition;
use passages::Passages;
use rayon::prelude::*;
use report::{Subject, ViolationCollector};
use sensors::{SensorShard, Sensors};
use sessions::Revocations;
use std::ops::Range;
use std::sync::Arc;
use trains::Train;
use vumara_protocol::{DeviceClass, Verifier};

/// The most by which the logical time of the rules can outrun real time.
const MAX_LOGICAL_LEAD_MS: u64 = 2_000;

/// What to demand of a history beyond safety.
#[derive(Clone)]
pub struct CheckOptions {
    /// The longest allowed wait: 1 s by default. `None` disables the check.
    pub deadline_us: Option<Micros>,
    /// Outages with their recovery, and start-up. A wait that overlaps one has no deadline.
    pub excluded_intervals: Vec<Range<Micros>>,
    /// The limit for [`Statistics::batch_time_drift_ms`]. `None` by default, because batch time
    /// follows the replicas' wall clocks. Set it if they are correct.
    pub max_batch_time_drift_ms: Option<u64>,
    /// How many disaster recoveries the history spans. Each raises the epoch and imposes a
    /// restriction that no stream records.
    pub recovery_count: u32,
    /// Replaces Ed25519 under the header's public keys, for simulations with another scheme.
    pub verifier: Option<Arc<dyn Verifier>>,
    /// The most violations to list per promise: 20 by default.
    pub max_violation_count: usize,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            deadline_us: Some(1_000_000),
            excluded_intervals: Vec::new(),
            max_batch_time_drift_ms: None,
            recovery_count: 0,
            verifier: None,
            max_violation_count: 20,
        }
    }
}

/// What every stage reads.
struct Context<'a> {
    header: &'a Header,
    options: &'a CheckOptions,
    batches: BatchTable,
    collector: &'a ViolationCollector,
}

impl Context<'_> {
    /// Whether restrictions may exist that no dispatcher imposed during the history.
    fn has_unknown_restrictions(&self) -> bool {
        !self.header.starts_at_genesis || self.options.recovery_count > 0
    }

    fn report_violation(
        &self,
        promise: Promise,
        subject: &Subject,
        reason: impl std::fmt::Display,
    ) {
        self.collector.report_violation(promise, subject, reason);
    }
}

/// Everything that is known about the replicated state at each position.
struct KnownState<'a> {
    context: &'a Context<'a>,
    sensors: Sensors<'a>,
    directives: Directives<'a>,
    holdings: Holdings,
    passages: Passages,
}

/// Verifies every certificate of `history` and checks the promises, on rayon's current pool.
pub fn check_history(
    history: &History,
    options: &CheckOptions,
) -> Result<CheckReport, HistoryError> {
    let header = &history.header;
    if header.roster.sensor_count != header.layout.block_count() {
        let (sensors, blocks) = (header.roster.sensor_count, header.layout.block_count());
        let reason = format!("sensor_count={sensors} must equal block_count={blocks}");
        return Err(HistoryError::from_reason("header", reason));
    }
    let (partition, collector) = Partition::build(history, options)?;
    let context = &Context {
        header,
        options,
        batches: BatchTable::build(&partition.observations, &collector),
        collector: &collector,
    };

    let mut statistics = partition.statistics.clone();
    let dispatchers = partition.join_dispatchers(context);
    let revocations = Revocations::collect(context, &dispatchers);
    let mut commands = Vec::new();
    for operations in dispatchers {
        let chain = sessions::check_device(context, &revocations, operations, &mut statistics);
        commands.extend(CommandStep::decode_chain(context, chain));
    }
    commands.sort_by_key(|step| step.window.from);

    let (sensor_shards, mut trains) =
        build_timelines(context, &partition, &revocations, &mut statistics);
    drop(partition);
    context.batches.accumulate_sent_times();
    let sensors = Sensors::new(context, sensor_shards);
    let extensions = directives::list_extensions(context, &commands);
    let directives = Directives::build(context, &commands, &extensions);
    let holdings = Holdings::build(context, &sensors, &directives, &mut trains);
    let passages = Passages::build(context, &directives, &holdings, &trains);
    let known_state = KnownState {
        context,
        sensors,
        directives,
        holdings,
        passages,
    };
    commands::check_commands(&known_state, &trains, &commands);
    let check_train = |train: Train| replies::check_replies(&known_state, &train);
    statistics = (trains.into_par_iter().map(check_train))
        .reduce(Statistics::default, Statistics::merge)
        .merge(statistics);
    known_state.sensors.check_deferred_observations();
    deadline::check_drift(context, &mut statistics);
    Ok(collector.into_report(statistics))
}

/// Checks the sessions and waits of sensors and trains, and orders their inputs.
fn build_timelines(
    context: &Context<'_>,
    partition: &Partition<'_>,
    revocations: &Revocations,
    total: &mut Statistics,
) -> (Vec<SensorShard>, Vec<Train>) {
    let process_shard = |shard_index| {
        let (mut sensors, mut trains) = (SensorShard::default(), Vec::new());
        let mut statistics = Statistics::default();
        for (class, operations) in partition.join_shard(context, shard_index) {
            let chain = sessions::check_device(context, revocations, operations, &mut statistics);
            match class {
                DeviceClass::Sensor(block) => sensors.add_sensor(context, block, &chain),
                DeviceClass::Train(index) => {
                    trains.push(Train::decode_chain(context, index, chain))
                }
                DeviceClass::Dispatcher(_) => unreachable!("dispatchers have their own shard"),
            }
        }
        (sensors, (trains, statistics))
    };
    let (sensor_shards, results): (Vec<_>, Vec<_>) = (0..partition.shard_count)
        .into_par_iter()
        .map(process_shard)
        .unzip();
    let mut trains = Vec::new();
    for (shard_trains, statistics) in results {
        trains.extend(shard_trains);
        *total = statistics.merge(std::mem::take(total));
    }
    trains.sort_unstable_by_key(|train| train.id);
    (sensor_shards, trains)
}
