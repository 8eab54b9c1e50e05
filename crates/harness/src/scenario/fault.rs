//! One `[[faults]]` entry.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};

use super::{MAX_DURATION_S, check_distinct, check_option, check_range};

/// What a fault does. `vumara_adversary` describes the Byzantine kinds.
///
/// - `crash`, `pause`: SIGKILL and a restart, or SIGSTOP and SIGCONT
/// - `throttle`: Those two signals let the process run for only `running_percent` (50) of every
///   `cycle_ms` (20), as on an oversubscribed host. It still counts as correct and running.
/// - `power_loss`: A crash that undoes unsynced writes. A file's last write may be torn, and a
///   prefix of the name changes may survive. `skip_syncs = true` disables syncs, so the test must
///   fail.
/// - `wipe_disk`, `rollback_disk`, `corrupt_disk`: A crash that empties the data directory,
///   restores it as before the measurement, or flips up to 16 bits per file
/// - `slow_disk`: Every sync takes at least `sync_ms` (20). Syncs share `operations_per_s`,
///   released every 100 ms, at ext4's costs.
/// - `full_disk`: Writes fail. The replica stops, and restarts at the end.
/// - `slow_execution`: Each batch takes `delay_ms` (20) longer.
/// - `clock_offset`: The wall clock is off by `offset_s`, also across restarts.
/// - `change_layout`: Adds a line and a train, and splits a block ahead of that train, which must
///   enter the new blocks.
/// - `replace_replica_key`: Replaces the listed replicas' keys in turn. A process with each old key
///   goes on lying, and no device may count it.
/// - `upgrade`: Stages the other of two releases, and switches to it. The listed replicas are
///   excused, and get it afterwards. `scripts/build_second_release.py` builds the second, with
///   another peer protocol and stored format.
/// - `recover`: Deletes the disks and keys of 3 or 4 replicas, and runs the recovery's commands.
///   Dispatchers lift the hold after `duration_s`, if any. The outage ends 2 s after the last
///   command, and `disasters` reports when every train was accepted.
/// - `flood_radios`: Each listed replica sends `bytes_per_s` (10,000) to the radio of each train that
///   started in its area. The packets exist only in the emulated links. The replica counts as faulty.
/// - `partition`: Drops traffic between the listed replicas and the others: with `one_way = true`
///   only what they send, with `isolate_devices = true` also their devices'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Crash,
    Pause,
    Throttle,
    PowerLoss,
    WipeDisk,
    RollbackDisk,
    CorruptDisk,
    SlowDisk,
    FullDisk,
    SlowExecution,
    Partition,
    ClockOffset,
    Equivocate,
    LateProposal,
    PartialProposal,
    FalseInputSets,
    Adaptive,
    WrongReplies,
    LyingStateTransfer,
    Flood,
    FloodRadios,
    DuplicateIdentity,
    ImplementationBug,
    FaultyDevices,
    ChangeLayout,
    ReplaceReplicaKey,
    Upgrade,
    Recover,
    FalseStatements,
}

impl FaultKind {
    /// Whether the replica's process is down while the fault is active.
    pub fn stops_process(self) -> bool {
        matches!(self, Self::Crash | Self::PowerLoss) || self.damages_disk()
    }

    /// Whether it is a configuration change, which the operators' commands make.
    pub fn is_change(self) -> bool {
        matches!(
            self,
            Self::ChangeLayout | Self::ReplaceReplicaKey | Self::Upgrade
        )
    }

    /// Whether the harness runs the operators' commands for it.
    pub fn needs_operator(self) -> bool {
        self.is_change() || self == Self::Recover
    }

    /// Whether synced data is lost.
    pub fn damages_disk(self) -> bool {
        matches!(
            self,
            Self::WipeDisk | Self::RollbackDisk | Self::CorruptDisk
        )
    }

    /// Whether the replica deviates from the protocol.
    pub fn is_byzantine(self) -> bool {
        matches!(
            self,
            Self::Equivocate
                | Self::LateProposal
                | Self::PartialProposal
                | Self::FalseInputSets
                | Self::Adaptive
                | Self::WrongReplies
                | Self::LyingStateTransfer
                | Self::Flood
                | Self::FloodRadios
                | Self::DuplicateIdentity
                | Self::ImplementationBug
                | Self::FalseStatements
        )
    }

    /// Whether the replica's key is available to the other faulty replicas.
    pub fn shares_keys(self) -> bool {
        self.is_byzantine()
            && !matches!(
                self,
                Self::LyingStateTransfer | Self::ImplementationBug | Self::FloodRadios
            )
    }

    /// Whether the fault acts inside the replica, which then runs in the harness binary.
    pub fn is_injected(self) -> bool {
        (self.is_byzantine() && !matches!(self, Self::DuplicateIdentity | Self::FloodRadios))
            || matches!(
                self,
                Self::PowerLoss
                    | Self::SlowDisk
                    | Self::FullDisk
                    | Self::SlowExecution
                    | Self::ClockOffset
            )
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What a fault must have caused before it ends, so that a slow machine does not weaken it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct EndCondition {
    /// The effects of all of the fault's occurrences.
    pub effect_count: u64,
    /// The sets of each of its replicas that every correct replica has excluded.
    pub excluded_set_count: u64,
    /// The execution alarms of each of its replicas.
    pub alarm_count: u64,
    /// The trains' border crossings since the start of the measurement.
    pub border_crossing_count: u64,
    /// The movements of switches since then.
    pub switch_move_count: u64,
    /// The failed switches that were clamped and repaired.
    pub repaired_switch_count: u64,
    /// The trains that have derailed.
    pub derailment_count: u64,
}

/// A fault as the scenario file states it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// The index of the area of `replicas`.
    #[serde(default, skip_serializing_if = "is_first_area")]
    pub area: u32,
    #[serde(default)]
    pub replicas: Vec<ReplicaId>,
    #[serde(default)]
    pub at_s: f64,
    /// `None` lasts until the end.
    pub duration_s: Option<f64>,
    /// The schedule waits for this before the fault or the measured interval ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub until: Option<EndCondition>,
    /// The schedule waits until these replicas vote before the fault starts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub after_voting: Vec<ReplicaId>,

    /// The number of occurrences, `period_s` apart.
    pub repeat_count: Option<u32>,
    pub period_s: Option<f64>,
    /// Each occurrence starts up to this much later.
    pub jitter_s: Option<f64>,
    /// Each occurrence affects this many of `replicas` (of all 7 if that is empty), drawn anew.
    pub random_replica_count: Option<usize>,

    sync_ms: Option<f64>,
    /// Limits the operations of a `slow_disk`, which all of a replica's syncs share.
    pub operations_per_s: Option<u32>,
    delay_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    running_percent: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cycle_ms: Option<f64>,
    device_count: Option<u32>,
    /// What a `clock_offset` adds to the wall clock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset_s: Option<f64>,
    /// What a `flood` offers each correct replica, or a `flood_radios` each radio.
    pub bytes_per_s: Option<u64>,
    #[serde(default)]
    pub one_way: bool,
    #[serde(default)]
    pub isolate_devices: bool,
    /// With `isolate_devices`, the area's own devices stay on its side of the partition.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_local_devices: bool,
    /// Makes every sync a no-op, to show that a `power_loss` scenario detects missing syncs.
    #[serde(default)]
    pub skip_syncs: bool,
    /// Selects one form of a Byzantine kind.
    pub variant: Option<String>,
}

/// How long a throttled process is stopped, and how long it then runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DutyCycle {
    pub stopped: Duration,
    pub running: Duration,
}

/// The harness of an earlier release refuses the field.
fn is_first_area(area: &u32) -> bool {
    *area == 0
}

impl Fault {
    const DEFAULT_DELAY_MS: f64 = 20.0;
    const DEFAULT_CYCLE_MS: f64 = 20.0;
    const DEFAULT_RUNNING_PERCENT: f64 = 50.0;
    const DEFAULT_DEVICE_COUNT: u32 = 100;

    /// Returns `sync_ms` of `slow_disk`, or `delay_ms` of `slow_execution`.
    pub fn get_delay(&self) -> Duration {
        let delay_ms = self.sync_ms.or(self.delay_ms);
        Duration::from_secs_f64(delay_ms.unwrap_or(Self::DEFAULT_DELAY_MS) / 1e3)
    }

    /// Returns the cycle of a `throttle`.
    pub fn get_duty_cycle(&self) -> Option<DutyCycle> {
        let cycle = Duration::from_secs_f64(self.cycle_ms.unwrap_or(Self::DEFAULT_CYCLE_MS) / 1e3);
        let running = cycle.mul_f64(
            self.running_percent
                .unwrap_or(Self::DEFAULT_RUNNING_PERCENT)
                / 100.0,
        );
        let stopped = cycle - running;
        (self.kind == FaultKind::Throttle).then_some(DutyCycle { stopped, running })
    }

    /// Returns the number of extra devices that the fault runs.
    pub fn get_device_count(&self) -> u32 {
        match self.kind {
            FaultKind::FaultyDevices => self.device_count.unwrap_or(Self::DEFAULT_DEVICE_COUNT),
            _ => 0,
        }
    }

    pub(super) fn validate(&self, run_duration_s: f64) -> Result<()> {
        self.validate_replicas()?;
        self.validate_times(run_duration_s)?;
        for (name, is_set, kind) in [
            ("sync_ms", self.sync_ms.is_some(), FaultKind::SlowDisk),
            (
                "operations_per_s",
                self.operations_per_s.is_some(),
                FaultKind::SlowDisk,
            ),
            (
                "delay_ms",
                self.delay_ms.is_some(),
                FaultKind::SlowExecution,
            ),
            (
                "running_percent",
                self.running_percent.is_some(),
                FaultKind::Throttle,
            ),
            ("cycle_ms", self.cycle_ms.is_some(), FaultKind::Throttle),
            (
                "bytes_per_s",
                self.bytes_per_s.is_some() && self.kind != FaultKind::FloodRadios,
                FaultKind::Flood,
            ),
            (
                "device_count",
                self.device_count.is_some(),
                FaultKind::FaultyDevices,
            ),
            ("offset_s", self.offset_s.is_some(), FaultKind::ClockOffset),
            ("one_way", self.one_way, FaultKind::Partition),
            (
                "isolate_devices",
                self.isolate_devices,
                FaultKind::Partition,
            ),
            ("skip_syncs", self.skip_syncs, FaultKind::PowerLoss),
        ] {
            ensure!(
                !is_set || self.kind == kind,
                "{name} applies only to kind={kind}"
            );
        }
        ensure!(
            !self.keep_local_devices
                || (self.isolate_devices && self.replicas.len() == REPLICA_COUNT),
            "keep_local_devices requires isolate_devices and all {REPLICA_COUNT} replicas"
        );
        self.parse_behaviour()?;
        ensure!(
            self.kind != FaultKind::ClockOffset || self.offset_s.is_some(),
            "offset_s is required"
        );
        check_option("offset_s", self.offset_s, -1e10..=1e10)?;
        check_option("sync_ms", self.sync_ms, 0.0..=60_000.0)?;
        check_option("operations_per_s", self.operations_per_s, 1..=1_000_000)?;
        check_option("delay_ms", self.delay_ms, 0.0..=60_000.0)?;
        check_option("running_percent", self.running_percent, 1.0..=99.0)?;
        check_option("cycle_ms", self.cycle_ms, 1.0..=60_000.0)?;
        check_option("bytes_per_s", self.bytes_per_s, 1 << 10..=1 << 30)?;
        check_option("device_count", self.device_count, 1..=1_000_000)
    }

    fn validate_replicas(&self) -> Result<()> {
        let listed_count = check_distinct("replicas", &self.replicas)?.len();
        let candidate_count = match listed_count {
            0 => REPLICA_COUNT,
            count => count,
        };
        check_option(
            "random_replica_count",
            self.random_replica_count,
            1..=candidate_count,
        )?;
        let affected_count = self.random_replica_count.unwrap_or(listed_count);
        ensure!(
            affected_count > 0
                || matches!(
                    self.kind,
                    FaultKind::FaultyDevices | FaultKind::ChangeLayout | FaultKind::Upgrade
                ),
            "replicas=[] must list at least one replica"
        );
        match self.kind {
            FaultKind::Upgrade => check_range("replica_count", affected_count, 0..=2)?,
            // With more, a train may have entered a block whose grant is lost, and cannot go on.
            FaultKind::Recover => check_range("replica_count", affected_count, 3..=4)?,
            _ => {}
        }
        ensure!(
            self.kind != FaultKind::Partition
                || affected_count < REPLICA_COUNT
                || self.isolate_devices,
            "replicas lists all {REPLICA_COUNT} replicas, so no traffic crosses the partition"
        );
        Ok(())
    }

    fn validate_times(&self, run_duration_s: f64) -> Result<()> {
        check_range("at_s", self.at_s, 0.0..=MAX_DURATION_S)?;
        check_option("duration_s", self.duration_s, 0.0..=MAX_DURATION_S)?;
        check_option("repeat_count", self.repeat_count, 1..=10_000)?;
        check_option("period_s", self.period_s, 0.01..=MAX_DURATION_S)?;
        check_option("jitter_s", self.jitter_s, 0.0..=MAX_DURATION_S)?;
        let repetition_s = match (self.repeat_count, self.period_s) {
            (None, None) => 0.0,
            (Some(repeat_count), Some(period_s)) => f64::from(repeat_count - 1) * period_s,
            (Some(repeat_count), None) => bail!("repeat_count={repeat_count} needs period_s"),
            (None, Some(period_s)) => bail!("period_s={period_s} needs repeat_count"),
        };
        let last_start_s = self.at_s + repetition_s + self.jitter_s.unwrap_or(0.0);
        ensure!(
            last_start_s < run_duration_s,
            "at_s={} can start the fault at {last_start_s} s, which must be before the scenario's \
             duration_s={run_duration_s}",
            self.at_s
        );
        Ok(())
    }
}
