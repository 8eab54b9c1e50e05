//! Runs one generated history on the model, the safety monitor and any number of implementations.

use std::fmt::Debug;

use vumara_authority::{
    Authority, AuthorityEnd, Constructor, DispatcherId, Encoding, Outcome, Recovery, Request,
    SafetyMonitor, Snapshot, TrainId, Violation,
};

use crate::Coverage;
use crate::generator::Generator;
use crate::model::Model;

const BATCH_COUNT: u32 = 400;

/// An implementation under test.
#[derive(Clone, Copy)]
pub struct Implementation {
    /// Its name in a [`Disagreement`].
    pub name: &'static str,
    /// Its constructor.
    pub restore: Constructor,
}

/// The first point at which a history's results differ from the model's.
#[derive(Debug, thiserror::Error)]
#[error("seed={seed}, batch_index={batch_index}, batch_time_ms={batch_time_ms}: {description}")]
pub struct Disagreement {
    seed: u64,
    batch_index: u32,
    batch_time_ms: u64,
    description: String,
}

/// Runs the history of `seed`, comparing every reply, and the snapshot at random
/// points. At some of those points an implementation is replaced by its clone, or restored from a
/// random implementation's snapshot.
pub fn run_history(
    seed: u64,
    implementations: &[Implementation],
    coverage: &mut Coverage,
) -> Result<(), Disagreement> {
    let mut generator = Generator::new(seed);
    let configuration = generator.generate_configuration();
    let genesis = Snapshot::genesis(&configuration);
    let mut run = Run {
        opening_probability: generator.choose(&[0.0, 0.005, 0.02, 0.2]),
        change_probability: generator.choose(&[0.0, 0.0, 0.005, 0.03]),
        generator,
        implementations,
        instances: implementations
            .iter()
            .map(|implementation| (implementation.restore)(&configuration, &genesis))
            .collect(),
        monitor: SafetyMonitor::restore(&configuration, &genesis),
        model: Model {
            configuration,
            state: genesis,
        },
        coverage,
    };
    // Some histories never restore, because a restore discards stale derived data.
    let restore_probability = run.generator.choose(&[0.0, 0.05, 0.5]);
    for batch_index in 0..BATCH_COUNT {
        let exports = batch_index + 1 == BATCH_COUNT || run.generator.draw_bool(0.2);
        let result = run.run_batch().and_then(|()| {
            if exports {
                run.exchange_snapshots(restore_probability)
            } else {
                Ok(())
            }
        });
        let batch_time_ms = run.model.state.batch_time_ms;
        result.map_err(|description| Disagreement {
            seed,
            batch_index,
            batch_time_ms,
            description,
        })?;
    }
    Ok(())
}

struct Run<'a> {
    /// The probability of a session opening in a batch, which withholds blocks for many batches.
    opening_probability: f64,
    /// The probability of a change in a batch. A recovery has a third of it.
    change_probability: f64,
    generator: Generator,
    implementations: &'a [Implementation],
    instances: Vec<Box<dyn Authority>>,
    model: Model,
    monitor: SafetyMonitor,
    coverage: &'a mut Coverage,
}

impl Run<'_> {
    fn run_monitor(
        &mut self,
        check: impl FnOnce(&mut SafetyMonitor) -> Result<(), Violation>,
    ) -> Result<(), String> {
        check(&mut self.monitor)
            .map_err(|violation| format!("the safety monitor vetoed the model: {violation}"))
    }

    /// Calls `operation` on the model and every instance, and returns the common result.
    fn compare<T: PartialEq + Debug>(
        &mut self,
        input: &dyn Debug,
        operation: impl Fn(&mut dyn Authority) -> T,
    ) -> Result<T, String> {
        let expected = operation(&mut self.model);
        for (implementation, instance) in self.implementations.iter().zip(&mut self.instances) {
            let actual = operation(instance.as_mut());
            if actual != expected {
                return Err(format!(
                    "{} differs from the model\n   input: {input:?}\n  actual: {actual:?}\nexpected: {expected:?}",
                    implementation.name
                ));
            }
        }
        Ok(expected)
    }

    fn run_batch(&mut self) -> Result<(), String> {
        let time_ms = self.generator.generate_batch_time(&self.model);
        let count_entries = |state: &Snapshot| (state.withholdings.len(), state.tickets.len());
        let (withholding_count, ticket_count) = count_entries(&self.model.state);
        self.model.begin_batch(time_ms);
        let counts = count_entries(&self.model.state);
        self.coverage
            .count_if(counts.0 < withholding_count, "23: withholding expired");
        self.coverage
            .count_if(counts.1 < ticket_count, "25: ticket expired");
        self.coverage.count_if(
            self.model
                .state
                .tickets
                .iter()
                .any(|it| it.expiry_count > 0),
            "25: claim expired",
        );
        self.monitor.begin_batch(time_ms);
        self.instances
            .iter_mut()
            .for_each(|instance| instance.begin_batch(time_ms));
        let (train_count, dispatcher_count) = (
            self.model.configuration.train_count,
            self.model.configuration.dispatcher_count,
        );
        let offset = self.generator.draw_below(train_count);
        if self.generator.draw_bool(0.03) {
            self.run_expiry()?;
        }
        if self.generator.draw_bool(self.opening_probability) {
            let train = TrainId(offset);
            let reply = self.compare(&("session opening", train), |authority| {
                authority.open_session(train)
            })?;
            self.run_monitor(|monitor| monitor.check_opening(train, &reply))?;
            self.coverage.record_train_reply(&reply);
        }
        if self.generator.draw_bool(0.02) {
            let train = TrainId(offset);
            let reply = self.compare(&("session continuation", train), |authority| {
                authority.continue_session(train)
            })?;
            self.run_monitor(|monitor| monitor.check_continuation(train, &reply))?;
        }
        self.run_reports();
        for _ in 0..self.generator.draw_switch_report_count() {
            self.run_switch_report()?;
        }
        for dispatcher in (0..dispatcher_count).map(DispatcherId) {
            if self.generator.draw_bool(0.6) {
                self.run_command(dispatcher)?;
            }
        }
        for index in 0..train_count.min(12) {
            if self.generator.draw_bool(0.8) {
                self.run_request(TrainId((index + offset) % train_count))?;
            }
        }
        if self.generator.draw_bool(self.change_probability) {
            self.run_change()?;
        }
        if self.generator.draw_bool(self.change_probability / 3.0) {
            self.run_recovery()?;
        }
        Ok(())
    }

    fn run_expiry(&mut self) -> Result<(), String> {
        let time_ms = self.model.state.batch_time_ms;
        let dated_before_ms = (self.generator.generate_timestamp(&self.model).min(time_ms))
            .saturating_add(self.generator.choose(&[0, 1]));
        let proposal_count = self.model.state.proposals.len();
        self.compare(&"expiry", |authority| {
            authority.expire_commands(dated_before_ms)
        })?;
        self.coverage.count_if(
            self.model.state.proposals.len() < proposal_count,
            "19: proposal expired in real time",
        );
        Ok(())
    }

    fn run_change(&mut self) -> Result<(), String> {
        let (next, successions) = self.generator.generate_change(&self.model);
        let fence_count = self.model.state.fences.len();
        let result = self.compare(&("change", next.parameters, &successions), |authority| {
            authority.apply_change(&next, &successions)
        })?;
        self.coverage.record_change(!successions.is_empty(), result);
        self.coverage.count_if(
            self.model.state.fences.len() > fence_count,
            "28: fence of a successor",
        );
        if result.is_ok() {
            self.run_monitor(|monitor| monitor.check_change(&next, &successions))?;
        }
        self.exchange_snapshots(0.0)
    }

    fn run_recovery(&mut self) -> Result<(), String> {
        let recovery = Recovery {
            epoch: self.model.state.next_serial.epoch + self.generator.choose(&[1, 2]),
            may_have_lost_answers: self.generator.draw_bool(0.7),
            fence_duration_ms: self.generator.choose(&[0, 0, 1, 1_000, 20_000]),
        };
        let restriction_count = self.model.state.restrictions.len();
        self.compare(&recovery, |authority| authority.apply_recovery(recovery))?;
        self.coverage.count_if(
            self.model.state.restrictions.len() > restriction_count + 1,
            "28: stop of blocks held on sight",
        );
        self.run_monitor(|monitor| {
            monitor.apply_recovery(recovery);
            Ok(())
        })?;
        self.exchange_snapshots(0.0)
    }

    fn run_reports(&mut self) {
        let reports = self.generator.generate_reports(&self.model);
        let withholding_count = self.model.state.withholdings.len();
        let fence_count = self.model.state.fences.len();
        self.model.apply_reports(&reports);
        self.coverage.count_if(
            self.model.state.fences.len() < fence_count,
            "28: fence ended by a report",
        );
        self.coverage.count_if(
            self.model.state.withholdings.len() < withholding_count,
            "23: withholding ended by a report",
        );
        self.monitor.apply_reports(&reports);
        self.instances
            .iter_mut()
            .for_each(|instance| instance.apply_reports(&reports));
        for report in &reports {
            self.coverage.record_report(
                report,
                self.model.state.batch_time_ms,
                self.model.configuration.parameters.report_max_lead_ms,
            );
        }
    }

    fn run_switch_report(&mut self) -> Result<(), String> {
        let (header, report) = self.generator.generate_switch_report(&self.model);
        let before = self.model.clone();
        (0..vumara_authority::PREFETCH_LEVEL_COUNT)
            .for_each(|level| self.monitor.prefetch_switch_report(level, header.block));
        let reply = self.compare(&(header, &report), |authority| {
            authority.apply_switch_report(&header, &report)
        })?;
        (self.coverage).record_switch_report(&before, &self.model, header.block, &reply);
        self.run_monitor(|monitor| monitor.check_switch_report(&header, &report, &reply))
    }

    fn run_command(&mut self, dispatcher: DispatcherId) -> Result<(), String> {
        let header = self.generator.generate_header(&self.model, dispatcher);
        let command = self.generator.generate_command(&self.model);
        let before = self.model.clone();
        let reply = self.compare(&(header, &command), |authority| {
            authority.apply_command(&header, &command)
        })?;
        self.coverage
            .record_command(&command, &reply, self.model.state.batch_time_ms);
        self.coverage
            .record_passage_command(&before, &self.model, command.split_serial().0);
        self.coverage.record_serial_check(&before, &command, &reply);
        self.run_monitor(|monitor| monitor.check_command(dispatcher, &command, &reply))
    }

    fn run_request(&mut self, train: TrainId) -> Result<(), String> {
        let timestamp_ms = self.generator.generate_timestamp(&self.model);
        let request = self.generator.generate_request(&self.model, train);
        let before = self.model.clone();
        let old_record = before.get_train(train);
        let is_grantable = self.compare(&("ticket", train), |authority| {
            authority.is_ticket_grantable(train)
        })?;
        (self.coverage).count_if(is_grantable, "25: ticket grantable");
        // A replica prefetches before any validation, so no request may cause a panic here.
        for level in 0..vumara_authority::PREFETCH_LEVEL_COUNT {
            self.monitor.prefetch_request(level, train, &request);
            (self.instances.iter()).for_each(|it| it.prefetch_request(level, train, &request));
        }
        let reply = self.compare(&(train, timestamp_ms, &request, &old_record), |authority| {
            authority.apply_request(train, timestamp_ms, &request)
        })?;
        self.coverage.record_train_reply(&reply);
        if let Outcome::Accepted(end) = reply.outcome {
            let obstacle_index = match (end, &request) {
                (AuthorityEnd::Obstructed { block, .. }, Request::Move { path, .. }) => path
                    .iter()
                    .position(|&segment| self.model.get_block(segment) == block),
                _ => None,
            };
            let is_ahead = timestamp_ms > self.model.state.batch_time_ms;
            self.coverage.record_transition(
                &old_record.path,
                &request,
                &reply,
                is_ahead,
                obstacle_index,
            );
        }
        self.coverage
            .record_passage_request(&before, &self.model, train, &reply);
        self.coverage
            .record_claim_request(&before, &self.model, train, &reply);
        self.coverage
            .record_border_request(&before, &self.model, train, &request, &reply);
        (self.coverage).record_switch_request(&before, &self.model, train, &reply);
        self.run_monitor(|monitor| monitor.check_request(train, timestamp_ms, &request, &reply))
    }

    fn exchange_snapshots(&mut self, restore_probability: f64) -> Result<(), String> {
        let snapshot = self.compare(&"export_snapshot", |authority| authority.export_snapshot())?;
        (snapshot.validate(&self.model.configuration)).map_err(|error| error.to_string())?;
        self.run_monitor(|monitor| monitor.check_snapshot(&snapshot))?;
        if !self.generator.draw_bool(restore_probability) {
            return Ok(());
        }
        let configuration = &self.model.configuration;
        // The number of draws is independent of the instance count, so a seed names one history.
        let [target, source] =
            [(); 2].map(|()| self.generator.draw_below(1 << 16) as usize % self.instances.len());
        if self.generator.draw_bool(0.2) {
            self.instances[target] = self.instances[target].clone_box();
            return Ok(());
        }
        let bytes = self.instances[source]
            .clone_box()
            .export_snapshot()
            .encode();
        let imported = Snapshot::decode(&bytes).map_err(|error| error.to_string())?;
        self.instances[target] = (self.implementations[target].restore)(configuration, &imported);
        self.monitor = SafetyMonitor::restore(configuration, &imported);
        *self
            .coverage
            .exchange_counts
            .entry((target, source))
            .or_default() += 1;
        self.compare(&"export_snapshot after a restore", |authority| {
            authority.export_snapshot()
        })
        .map(drop)
    }
}
