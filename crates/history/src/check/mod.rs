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
mod epoch_exclusion;
mod holdings;
mod intervals;
mod lineage;
mod lists;
mod obstacles;
mod operations;
mod partition;
mod passage_candidates;
mod passages;
mod passes;
mod paths;
mod position;
mod proposals;
mod queries;
mod queue;
mod recovery_steps;
mod register;
mod replies;
mod report;
mod sensors;
mod serials;
mod sessions;
mod steps;
mod survey;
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
use report::ViolationCollector;
use sensors::{SensorShard, Sensors};
use sessions::Revocations;
use steps::StepBounds;
use survey::Survey;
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
    lineage::validate_epochs(history, &options.recoveries)?;
    if options.recoveries.is_empty() {
        return check_order(history, options);
    }
    let collector = ViolationCollector::new(header.roster, options.max_violation_count);
    epoch_exclusion::check_permissions(history, &options.recoveries, &collector)?;
    let mut statistics = Statistics::default();
    for lineage in lineage::list_lineages(history, options, &collector)? {
        let report = check_order(&lineage.history, &lineage.options)?;
        statistics = statistics.merge(collector.add_report(report));
    }
    Ok(collector.into_report(statistics))
}

/// Checks a history whose answers are all in one total order.
fn check_order(history: &History, options: &CheckOptions) -> Result<CheckReport, HistoryError> {
    let header = &history.header;
    let mut survey = Survey::build(history, options)?;
    let observations = std::mem::take(&mut survey.observations);
    let context = &Context {
        header,
        options,
        batches: BatchTable::build(&observations, &survey.collector),
        collector: &survey.collector,
    };
    drop(observations);

    let mut statistics = survey.statistics.clone();
    let partition = Partition::build(history, &survey, 0)?;
    let dispatchers = partition.join_dispatchers(context);
    let revocations = Revocations::collect(context, &dispatchers);
    let mut commands = Vec::new();
    for operations in dispatchers {
        let chain = sessions::check_device(context, &revocations, operations, &mut statistics);
        commands.extend(CommandStep::decode_chain(context, chain));
    }
    commands.extend(recovery_steps::list_steps(context, &commands));
    commands.sort_by_key(|step| step.window.from);

    let mut timelines = Timelines::build(context, partition, &revocations, &mut statistics);
    serials::match_objects(context, &timelines.steps, &mut commands);
    let is_stale = |step: &&CommandStep| step.serial.is_some() && step.is_mismatch == Some(true);
    statistics.stale_serial_count = commands.iter().filter(is_stale).count() as u64;
    let extensions = directives::list_extensions(context, &commands);
    let directives = &Directives::build(context, &commands, &extensions);
    for next_index in 1.. {
        let is_first = next_index == 1;
        statistics =
            check_pass(context, directives, &commands, timelines, is_first).merge(statistics);
        if next_index == survey.passes.count_passes() {
            break;
        }
        let partition = Partition::build(history, &survey, next_index)?;
        timelines = Timelines::build(context, partition, &revocations, &mut statistics);
    }
    deadline::check_drift(context, &mut statistics);
    Ok(survey.collector.into_report(statistics))
}

/// Checks the answers to the trains of one pass, and with `checks_commands` those to `commands`.
fn check_pass<'a>(
    context: &'a Context<'a>,
    directives: &'a Directives<'a>,
    commands: &'a [CommandStep],
    timelines: Timelines,
    checks_commands: bool,
) -> Statistics {
    let (steps, mut trains) = (&timelines.steps, timelines.trains);
    let sensors = Sensors::new(context, steps, timelines.sensor_shards);
    let holdings = Holdings::build(context, steps, &sensors, directives, &mut trains);
    let passages = Passages::build(context, directives, &holdings, &trains);
    let known_state = KnownState {
        context,
        steps,
        yield_orders: YieldOrders::build(context, directives, commands, &trains),
        tickets: Tickets::build(context, steps, directives, &trains),
        sensors,
        directives,
        holdings,
        passages,
    };
    if checks_commands {
        commands::check_commands(&known_state, &trains, commands);
    }
    let check_train = |train: Train| replies::check_replies(&known_state, &train);
    let statistics =
        (trains.into_par_iter().map(check_train)).reduce(Statistics::default, Statistics::merge);
    known_state.sensors.check_deferred_observations();
    Statistics {
        pass_count: 1,
        ..statistics
    }
}

/// The ordered inputs of every sensor and train. Those outside the pass have none.
struct Timelines {
    sensor_shards: Vec<SensorShard>,
    trains: Vec<Train>,
    /// What this pass and the earlier ones prove.
    steps: StepBounds,
}

impl Timelines {
    /// Checks the sessions and waits of sensors and trains, and orders their inputs.
    fn build(
        context: &Context<'_>,
        partition: Partition<'_>,
        revocations: &Revocations,
        total: &mut Statistics,
    ) -> Self {
        let process_shard = |shard_index| {
            let (mut sensors, mut trains) = (SensorShard::default(), Vec::new());
            let mut statistics = Statistics::default();
            for (class, operations) in partition.join_shard(context, shard_index) {
                let chain =
                    sessions::check_device(context, revocations, operations, &mut statistics);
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
        context.batches.accumulate_sent_times();
        Self {
            sensor_shards,
            trains,
            steps: StepBounds::build(&context.batches, &context.options.excluded_intervals),
        }
    }
}
