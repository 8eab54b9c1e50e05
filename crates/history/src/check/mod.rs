//! The checker. It never executes the movement-authority rules: it works out from the answers what
//! was certainly and what was possibly true at each position of the order, and tests each answer
//! against that. An answer is a violation only if no execution of the unanswered inputs explains it.

mod batches;
mod certificates;
mod command_step;
mod commands;
mod context;
mod deadline;
mod directives;
mod holdings;
mod intervals;
mod lists;
mod obstacles;
mod operations;
mod partition;
mod passage_candidates;
mod passages;
mod paths;
mod position;
mod proposals;
mod queries;
mod queue;
mod register;
mod replies;
mod report;
mod sensors;
mod serials;
mod sessions;
mod steps;
mod takeovers;
mod texts;
mod tickets;
mod trains;
mod yield_orders;

pub use context::CheckOptions;
pub use report::{CheckReport, Promise, Statistics, Violation};

use crate::{History, HistoryError};
use batches::BatchTable;
use command_step::CommandStep;
use commands::KnownState;
use context::{Context, MAX_LOGICAL_LEAD_MS};
use directives::Directives;
use holdings::Holdings;
use partition::Partition;
use passages::Passages;
use rayon::prelude::*;
use sensors::{SensorShard, Sensors};
use sessions::Revocations;
use steps::StepBounds;
use tickets::Tickets;
use trains::Train;
use vumara_protocol::DeviceClass;
use yield_orders::YieldOrders;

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
    let steps = &StepBounds::build(&context.batches, &options.excluded_intervals);
    let sensors = Sensors::new(context, steps, sensor_shards);
    serials::match_objects(context, steps, &mut commands);
    let is_stale = |step: &&CommandStep| step.serial.is_some() && step.is_mismatch == Some(true);
    statistics.stale_serial_count = commands.iter().filter(is_stale).count() as u64;
    let extensions = directives::list_extensions(context, &commands);
    let directives = Directives::build(context, &commands, &extensions);
    let holdings = Holdings::build(context, steps, &sensors, &directives, &mut trains);
    let passages = Passages::build(context, &directives, &holdings, &trains);
    let known_state = KnownState {
        context,
        steps,
        yield_orders: YieldOrders::build(context, &directives, &commands, &trains),
        tickets: Tickets::build(context, steps, &directives, &trains),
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
