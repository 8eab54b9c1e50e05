//! A replica that runs inside the harness binary, with faults injected through the server's hooks.

mod byzantine;
mod control;
mod faulty_disk;
mod power_loss;
mod standalone;

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use vumara_server::{Hooks, LogFormat, Shutdown, install_logger, run_replica};
use vumara_storage::{FileSystem, OsFileSystem};

use crate::scenario::{Fault, FaultKind};
use anyhow::Context;
use control::{Effects, report_effects};
use faulty_disk::{DiskFault, FaultyDisk, OperationLimit};
use power_loss::PowerLossFileSystem;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, thread};

/// A killed replica loses the effects of at most this interval.
const REPORT_INTERVAL: Duration = Duration::from_millis(20);

pub use control::{Control, ControlChannel, ReplicaPlan};
pub use power_loss::PowerLossCounts;
pub use standalone::{StandaloneArguments, run_standalone};
pub use vumara_adversary::FaultSwitch;

struct FaultyReplica {
    plan: ReplicaPlan,
    /// One per entry of `plan.faults`.
    switches: Vec<Arc<FaultSwitch>>,
    active_colluders: Arc<AtomicU8>,
    power_loss: Option<PowerLossFileSystem>,
    _log_guard: vumara_server::LogGuard,
}

impl FaultyReplica {
    fn prepare(plan: ReplicaPlan) -> Result<(Self, Hooks)> {
        let log_guard = install_logger(LogFormat::Text);
        let has_fault =
            |predicate: fn(&Fault) -> bool| plan.faults.iter().any(|(_, fault)| predicate(fault));
        let replica = Self {
            switches: plan.faults.iter().map(|_| Arc::default()).collect(),
            power_loss: has_fault(|fault| fault.kind == FaultKind::PowerLoss)
                .then(|| PowerLossFileSystem::new(has_fault(|fault| fault.skip_syncs))),
            active_colluders: Arc::new(plan.active_colluders.into()),
            plan,
            _log_guard: log_guard,
        };
        replica.set_active_faults(&replica.plan.active_faults);
        let mut hooks = Hooks {
            file_system: Some(replica.build_file_system()),
            ..Hooks::default()
        };
        let delays: Vec<_> = replica
            .iter_faults()
            .filter(|(fault, _)| fault.kind == FaultKind::SlowExecution)
            .map(|(fault, switch)| (fault.get_delay(), switch))
            .collect();
        hooks.before_execution = Some(Box::new(move |_| {
            for (delay, switch) in delays.iter().filter(|(_, switch)| switch.is_active()) {
                switch.record_effects((!delay.is_zero()).into());
                std::thread::sleep(*delay);
            }
        }));
        let offsets: Vec<_> = (replica.iter_faults())
            .filter_map(|(fault, switch)| Some(((fault.offset_s? * 1e3).round() as i64, switch)))
            .collect();
        hooks.adjust_wall_clock = Some(Box::new(move |time_ms| {
            let active = offsets.iter().filter(|(_, switch)| switch.is_active());
            active.fold(time_ms, |time_ms, (offset_ms, switch)| {
                switch.record_effects((*offset_ms != 0).into());
                time_ms.saturating_add_signed(*offset_ms)
            })
        }));
        let byzantine_faults = replica
            .iter_faults()
            .filter(|(fault, _)| fault.kind.is_byzantine());
        byzantine::install_faults(
            &replica.plan,
            byzantine_faults.collect(),
            Arc::clone(&replica.active_colluders),
            &mut hooks,
        )?;
        Ok((replica, hooks))
    }

    fn iter_faults(&self) -> impl Iterator<Item = (&Fault, Arc<FaultSwitch>)> {
        let faults = self.plan.faults.iter().map(|(_, fault)| fault);
        faults.zip(self.switches.iter().cloned())
    }

    fn build_file_system(&self) -> Arc<dyn FileSystem> {
        let base: Arc<dyn FileSystem> = match &self.power_loss {
            Some(file_system) => Arc::new(file_system.clone()),
            None => Arc::new(OsFileSystem),
        };
        self.iter_faults().fold(base, |inner, (fault, switch)| {
            let fault = match fault.kind {
                FaultKind::SlowDisk => DiskFault::Slow(
                    fault.get_delay(),
                    fault
                        .operations_per_s
                        .map(OperationLimit::new)
                        .map(Arc::new),
                ),
                FaultKind::FullDisk => DiskFault::Full,
                _ => return inner,
            };
            Arc::new(FaultyDisk {
                inner,
                fault,
                switch,
            })
        })
    }

    fn set_active_faults(&self, indexes: &[usize]) {
        for ((index, _), switch) in self.plan.faults.iter().zip(&self.switches) {
            switch.set_active(indexes.contains(index));
        }
    }

    fn get_effects(&self) -> Effects {
        let indexes = self.plan.faults.iter().map(|(index, _)| *index);
        Effects {
            counts: indexes
                .zip(self.switches.iter().map(|switch| switch.get_effect_count()))
                .collect(),
            ..Effects::default()
        }
    }

    /// Runs the replica, and exits with its result.
    fn run(&self, hooks: Hooks) -> ! {
        let result = Shutdown::on_signals()
            .and_then(|shutdown| run_replica(&self.plan.config_file, hooks, shutdown));
        self.exit(result.map(|()| None))
    }

    fn cut_power(&self, seed: u64) -> ! {
        let file_system = self
            .power_loss
            .as_ref()
            .expect("the plan has a power_loss fault");
        let result = file_system.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        self.exit(result.map(Some).map_err(Into::into))
    }

    /// Holds the output lock to the end, so that this report is the last one.
    fn exit(&self, power_loss: Result<Option<PowerLossCounts>>) -> ! {
        let _output = std::io::stdout().lock();
        let result = power_loss.inspect_err(|error| eprintln!("error: {error:#}"));
        let _ = report_effects(|| Effects {
            power_loss: *result.as_ref().unwrap_or(&None),
            ..self.get_effects()
        });
        std::process::exit(result.is_err().into())
    }
}

/// The replica's end of the control channel. Exits when the replica stops or the harness closes the channel.
/// As a successor, it gets the plan and all later lines again.
pub fn serve_control(is_successor: bool) -> Result<()> {
    if is_successor {
        let needs_plan = true;
        report_effects(|| Effects {
            needs_plan,
            ..Effects::default()
        })?;
    }
    let mut lines = io::stdin().lines().map_while(Result::ok);
    let plan = lines.find_map(|line| serde_json::from_str::<ReplicaPlan>(&line).ok());
    drop(lines);
    let (replica, mut hooks) = FaultyReplica::prepare(plan.context("standard input has no plan")?)?;
    let successors = replica.plan.successors.clone();
    hooks.create_successor = Some(Box::new(move |program| {
        let entry = successors.iter().find(|(name, _)| program.ends_with(name));
        let mut command = Command::new(&entry.expect("the harness has staged it").1);
        command.args(["serve-replica", "--successor"]);
        command
    }));
    thread::scope(|scope| {
        scope.spawn(|| {
            for line in io::stdin().lines().map_while(Result::ok) {
                match serde_json::from_str(&line).expect("the harness writes valid lines") {
                    Control::SetActiveFaults(indexes) => replica.set_active_faults(&indexes),
                    Control::SetActiveColluders(mask) => {
                        replica.active_colluders.store(mask, Ordering::Relaxed)
                    }
                    Control::CutPower { seed } => replica.cut_power(seed),
                }
            }
            std::process::exit(0);
        });
        scope.spawn(|| {
            while report_effects(|| replica.get_effects()).is_ok() {
                thread::sleep(REPORT_INTERVAL);
            }
        });
        replica.run(hooks)
    })
}
