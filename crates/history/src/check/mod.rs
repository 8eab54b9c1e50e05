//! The checker. It never executes the movement-authority rules: it works out from the answers what
//! was certainly and what was possibly true at each position of the order, and tests each answer
//! against that. An answer is a violation only if no execution of the unanswered inputs explains it.
//!
//! A batch was decided after its inputs were sent and before its answers arrived, which bounds real
//! durations without any replica's clock.
//!
//! # Violations by promise
//!
//! - `certificate`: Fewer than 3 distinct valid signatures, or an answer that names no input
//! - `order`: One height with two batch times. An input executed at or below a height that a client
//!   had seen before it was sent, or out of version order.
//! - `exclusion`: Two holders of one block, also by reservation. A removal while the train may move
//!   in real time. A withheld block that is granted, shown as free, or taken in another position,
//!   within `removal_wait_ms` of the open.
//! - `durability`: A lost block, restriction, permit, passage, name, reason, removal, serial, yield
//!   order, ticket, proposal, revocation, session, clamp or switch command. A switch command that
//!   returns after its execution, or whose serial falls. An extension despite a stop. Two answers to
//!   one input.
//! - `freshness`: A detection that no possible report explains. A `Clear` whose report was sent
//!   over `report_max_age_ms` before the request. An unconfirmed block that is not `Unknown`, or
//!   whose report is not `Clear`, has expired, or is fresh for the request.
//! - `rules`: A grant without a clear report after the last release, a permit or a passage. A grant
//!   out of turn. A wrong refusal, a missing second dispatcher, a confirmation after the window in
//!   real time, a command with another serial or date than its object, or a session with another
//!   layout.
//! - `switches`: An `Execute` with positions while its block is not `Clear` since its last release,
//!   is withheld, or has been permitted to its holder. One that moves a trailed or clamped switch, or
//!   that neither the holder's segment nor a `MoveSwitch` asks for. A held segment without
//!   `is_stopped` while a command is pending, or without a clamp or a fresh report of each position.
//! - `justification`: A refusal, obstacle, recall, stop or limit whose stated cause did not exist,
//!   a wrong `is_in_force`, or a path that ends early
//! - `deadline`: A wait over `deadline_us` outside the `excluded_intervals`
//!
//! An input that a client repeats after a notification is an input like any other. Notifications
//! grant nothing, and are not recorded. Inputs under keys that may be revoked have no wait.
//!
//! # Unanswered inputs
//!
//! An unanswered input may have executed in a **window**: above the highest height seen before it
//! was sent, and below its device's next answer. An answer is a violation only if no choice of
//! executions explains it. Exclusion and durability use what is certain, and justification what is
//! possible.
//!
//! - **Report:** A candidate until the next acknowledged one. Once an answer needs a newer
//!   candidate, later answers may not use an older one.
//! - **Request:** Adds each result that its window allows to the train's candidate paths, up to
//!   1,024. The next reply must follow from one.
//! - **Command:** May or may not be in force until an answered command settles it.
//!
//! # Areas
//!
//! Each area has its own history. Every block belongs to one, so a network keeps its promises if
//! each area does.
//!
//! These answers are violations:
//!
//! - **Any, to a path with a gap, or whose first block is not held:** It is accepted without a
//!   border there, or for a `Move`
//! - **To a `Claim` or `Wait`:** It grants a block, or names one beyond the next mark
//! - `Ready`: A block up to the mark had an obstacle, or was certainly queued
//! - `Queued`, or `Held` by a waiting train: That train's ticket was paused or absent. The other
//!   ends of a claim cannot name a waiting train.
//! - `Due`: It names a closure, or a holder or occupancy that cannot have followed the train's
//!   ticket
//! - **To a guest's command:** Rule 30 demands `NotAuthorized` and the answer is another, or the
//!   reverse
//!
//! Neither checker demands `Due` in place of `Obstructed`. A dispatcher that a change has added
//! counts as a guest once it has been refused as one.
//!
//! # Limits
//!
//! - Candidates of different devices are chosen independently, and lost state is found only when an
//!   answer depends on it. A lost session shows only as a missed deadline.
//! - A history shows no movement of a switch, so it cannot show a controller that breaks rule 31.
//!   Under control, the serial of a restriction or removal is known only once a query has shown it.
//!   Shown serials must rise in the order of creation.
//! - Acknowledgements have no signatures, so the checker relies on the client for their count.
//! - Logical time is invisible. `Unknown` is accepted for a report over 6 s old. Both checkers
//!   count one step per 2 s outside the `excluded_intervals`. So a block may be withheld for about
//!   270 s by default, and two batches may share a time if the 999 batches before them, and those
//!   between, contain no such step.
//! - A proposal need not outlast one of the `excluded_intervals` or `restart_intervals`, since
//!   restarts expire it.
//! - A history cannot contain a change that a recovery has lost, or a key generation that it has
//!   raised.
//! - Unless `starts_at_genesis`, a device's state is unknown until its first answer, and refusals
//!   may cite any earlier restriction or passage. No earlier command may be in flight.
//! - `unrecorded_devices` may have sent anything, but two unrecorded dispatchers must not confirm
//!   each other.
//! - Both checkers follow changes, but accept a replaced key at any height, and the longest
//!   `report_max_age_ms` that the cluster has had.
//! - The checker's memory is bounded only if the history can be divided.

mod batches;
mod certificates;
mod clamps;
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
mod proofs;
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
mod switch_answers;
mod switch_commands;
mod switch_reports;
mod switches;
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
use partition::{Partition, Role};
use passages::Passages;
use rayon::prelude::*;
use report::ViolationCollector;
use sensors::{SensorShard, Sensors};
use sessions::Revocations;
use steps::StepBounds;
use survey::Survey;
use switch_reports::Controller;
use switches::Switches;
use tickets::Tickets;
use trains::Train;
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
    let collector = ViolationCollector::new(header, options.max_violation_count);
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
        switches: Switches::build(context, commands, timelines.controllers, &trains),
        sensors,
        directives,
        holdings,
        passages,
    };
    if checks_commands {
        commands::check_commands(&known_state, &trains, commands);
    }
    let check_train = |train: Train| replies::check_replies(&known_state, &train);
    let controller_statistics = (known_state.switches.controllers.par_iter())
        .map(|(_, controller)| switch_answers::check_answers(&known_state, controller));
    let statistics = (trains.into_par_iter().map(check_train))
        .chain(controller_statistics)
        .reduce(Statistics::default, Statistics::merge);
    known_state.sensors.check_deferred_observations();
    Statistics {
        pass_count: 1,
        ..statistics
    }
}

/// The ordered inputs of every sensor, train and controller. Those outside the pass have none.
struct Timelines {
    sensor_shards: Vec<SensorShard>,
    trains: Vec<Train>,
    controllers: Vec<Controller>,
    /// What this pass and the earlier ones prove.
    steps: StepBounds,
}

impl Timelines {
    /// Checks the sessions and waits of sensors, trains and controllers, and orders their inputs.
    fn build(
        context: &Context<'_>,
        partition: Partition<'_>,
        revocations: &Revocations,
        total: &mut Statistics,
    ) -> Self {
        let process_shard = |shard_index| {
            let (mut sensors, mut trains) = (SensorShard::default(), Vec::new());
            let (mut controllers, mut statistics) = (Vec::new(), Statistics::default());
            for (role, operations) in partition.join_shard(context, shard_index) {
                let opens = sessions::list_unconfirmed_opens(&operations);
                let chain =
                    sessions::check_device(context, revocations, operations, &mut statistics);
                match role {
                    Role::Sensor(block) => sensors.add_sensor(context, block, &chain),
                    Role::Train(index) => {
                        trains.push(Train::decode_chain(context, index, chain, opens))
                    }
                    Role::Controller(block) => {
                        controllers.push(Controller::decode_chain(context, block, chain))
                    }
                    Role::Dispatcher => unreachable!("dispatchers have their own shard"),
                }
            }
            (sensors, (trains, controllers, statistics))
        };
        let (sensor_shards, results): (Vec<_>, Vec<_>) = (0..partition.shard_count)
            .into_par_iter()
            .map(process_shard)
            .unzip();
        let (mut trains, mut controllers) = (Vec::new(), Vec::new());
        for (shard_trains, shard_controllers, statistics) in results {
            controllers.extend(shard_controllers);
            trains.extend(shard_trains);
            *total = statistics.merge(std::mem::take(total));
        }
        trains.sort_unstable_by_key(|train| train.id);
        context.batches.accumulate_sent_times();
        Self {
            sensor_shards,
            trains,
            controllers,
            steps: StepBounds::build(&context.batches, &context.options.excluded_intervals),
        }
    }
}
