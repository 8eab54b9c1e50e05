//! Everything outside the replica and client processes.

use crate::deployment::Deployment;
use crate::device_network::DeviceNetwork;
use crate::fault::ActiveFaults;
use crate::host::throttled_core::{Thread, ThrottledCore};
use crate::load::Load;
use crate::mutation::Mutator;
use crate::network::Network;
use crate::operator::Operator;
use crate::oracle::{
    LivenessOracle, RepetitionOracle, SafetyOracle, SigningOracle, TimeOracle, UpgradeOracle,
};
use crate::simulation::CATCH_UP_LIMIT_US;
use crate::{
    Behaviour, Check, Config, Effect, FaultId, MILLISECOND, Micros, NEVER, Random, Report, Waits,
};
use rand::RngExt;
use std::ops::Range;
use std::sync::Arc;
use vumara_adversary::FaultSwitch;
use vumara_protocol::{REPLICA_COUNT, ReplicaId, ReplicaMask};

/// The true Unix time at virtual time 0.
const START_TIME_MS: u64 = 1_800_000_000_000;
/// Every replica may have a second process.
pub(crate) const HOST_COUNT: usize = 2 * REPLICA_COUNT;

/// A machine that runs one replica process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HostId {
    pub(crate) replica: ReplicaId,
    /// Whether this is the second process with the replica's key.
    pub(crate) is_twin: bool,
}

impl HostId {
    pub(crate) fn primary(replica: ReplicaId) -> Self {
        Self {
            replica,
            is_twin: false,
        }
    }

    pub(crate) fn index(self) -> usize {
        self.replica.index() + usize::from(self.is_twin) * REPLICA_COUNT
    }
}

/// A [`crate::Fault::Byzantine`] that has begun.
pub(crate) struct BehaviourEntry {
    pub(crate) id: FaultId,
    pub(crate) replicas: ReplicaMask,
    pub(crate) behaviour: Behaviour,
    pub(crate) switch: Arc<FaultSwitch>,
}

pub(crate) struct World {
    pub(crate) now: Micros,
    pub(crate) config: Config,
    pub(crate) random: Random,
    pub(crate) deployment: Deployment,
    pub(crate) hosts: Vec<HostId>,
    pub(crate) is_running: [bool; HOST_COUNT],
    /// Whether a host that was voting is between two releases. The deadline counts it as running.
    pub(crate) is_upgrading: [bool; HOST_COUNT],
    /// When each host ends the work of [`World::reserve_processor`].
    pub(crate) processor_idle_at: [Micros; HOST_COUNT],
    /// See [`crate::Simulation::throttle_replica`].
    pub(crate) throttled_cores: [Option<ThrottledCore>; HOST_COUNT],
    pub(crate) faults: ActiveFaults,
    pub(crate) behaviours: Vec<BehaviourEntry>,
    pub(crate) network: Network,
    pub(crate) device_network: DeviceNetwork,
    pub(crate) load: Load,
    pub(crate) mutator: Mutator,
    pub(crate) operator: Operator,
    pub(crate) safety: SafetyOracle,
    pub(crate) signing: SigningOracle,
    pub(crate) upgrades: UpgradeOracle,
    pub(crate) liveness: LivenessOracle,
    pub(crate) repetitions: RepetitionOracle,
    /// Since the last [`crate::Simulation::take_waits`].
    pub(crate) waits: Waits,
    pub(crate) report: Report,
    pub(crate) time: TimeOracle,
    /// From each start of a process until its new elapsed-time clock is certainly in the batches.
    pub(crate) restarts: Vec<(ReplicaId, Range<Micros>)>,
}

impl World {
    pub(crate) fn new(config: Config, deployment: Deployment, random: Random) -> Self {
        let twins = (config.faulty.iter().filter(|_| config.has_twins)).map(|replica| HostId {
            replica,
            is_twin: true,
        });
        Self {
            now: 0,
            random,
            hosts: ReplicaId::all().map(HostId::primary).chain(twins).collect(),
            processor_idle_at: [0; HOST_COUNT],
            throttled_cores: Default::default(),
            is_running: [false; HOST_COUNT],
            is_upgrading: [false; HOST_COUNT],
            faults: ActiveFaults::default(),
            behaviours: Vec::new(),
            network: Network::default(),
            device_network: DeviceNetwork::new(&config),
            load: Load::new(config.spare_block_count),
            waits: Waits::default(),
            operator: Operator::new(&deployment),
            mutator: Mutator::new(&deployment, config.faulty),
            safety: SafetyOracle::new(config.faulty),
            signing: SigningOracle::default(),
            upgrades: UpgradeOracle::default(),
            liveness: LivenessOracle::default(),
            repetitions: RepetitionOracle::default(),
            report: Report::new(config.seed),
            time: TimeOracle::default(),
            restarts: Vec::new(),
            deployment,
            config,
        }
    }

    pub(crate) fn record_start(&mut self, replica: ReplicaId) {
        self.restarts.push((replica, self.now..NEVER));
    }

    /// Notes that `replica` answers from a recent height.
    pub(crate) fn end_restarts(&mut self, replica: ReplicaId) {
        // A fault may keep the replica's sets out of the batches.
        if self.faults.0.is_empty() {
            for (_, interval) in self.restarts.iter_mut().filter(|it| it.0 == replica) {
                interval.end = interval.end.min(self.now + CATCH_UP_LIMIT_US);
            }
        }
    }

    pub(crate) fn has_twin(&self, replica: ReplicaId) -> bool {
        self.config.has_twins && self.config.faulty.contains(replica)
    }

    pub(crate) fn read_true_time_ms(&self) -> u64 {
        START_TIME_MS + self.now / MILLISECOND
    }

    /// What the wall clock of `replica` shows, without its skew.
    pub(crate) fn read_wall_clock_ms(&mut self, replica: ReplicaId) -> u64 {
        let step_ms = self.faults.find_newest(|fault| match fault {
            crate::Fault::ClockStep {
                replicas,
                offset_ms,
            } if replicas.contains(replica) => Some(*offset_ms),
            _ => None,
        });
        if let Some(step_ms) = step_ms {
            self.count_effect(Effect::ClockStep);
            self.safety.record_clock_step(replica, step_ms);
        }
        self.read_true_time_ms()
            .saturating_add_signed(step_ms.unwrap_or(0))
    }

    /// Draws from half to one and a half times `mean_us`.
    pub(crate) fn draw_duration(&mut self, mean_us: Micros) -> Micros {
        self.random.random_range(mean_us / 2..=mean_us * 3 / 2)
    }

    /// Converts processor time on a current server to virtual time.
    pub(crate) fn scale_cost(&self, cost_ns: u64) -> Micros {
        cost_ns * self.config.processor_percent / 100_000
    }

    /// Returns the time until `host` has done work of `cost_us`. A single core works in FIFO order.
    /// For a throttled one it is 0, and [`Self::compute_work_end`] applies.
    pub(crate) fn reserve_processor(
        &mut self,
        host: HostId,
        thread: Thread,
        cost_us: Micros,
    ) -> Micros {
        if let Some(core) = &mut self.throttled_cores[host.index()] {
            core.add_work(self.now, thread, cost_us);
            return 0;
        }
        let cost_us = cost_us * self.config.processor_slowdowns[host.replica.index()];
        if !self.config.has_single_core {
            return cost_us;
        }
        let idle_at = &mut self.processor_idle_at[host.index()];
        *idle_at = self.now.max(*idle_at) + cost_us;
        *idle_at - self.now
    }

    /// Returns when `thread` has done its work on a throttled core, or 0.
    pub(crate) fn compute_work_end(&self, host: HostId, thread: Thread) -> Micros {
        (self.throttled_cores[host.index()].as_ref())
            .map_or(0, |core| core.compute_end_time(thread))
    }

    pub(crate) fn count_effect(&mut self, effect: Effect) {
        self.report.count_effects(effect, 1);
    }

    pub(crate) fn add_violation(&mut self, check: Check, message: String) {
        self.report.add_violation(self.now, check, message);
    }
}
