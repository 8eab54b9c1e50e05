//! One replica's successive processes, and what they used and did.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use vumara_client::read_monotonic_us;
use vumara_launcher::{ChildProcess, Signal, build_replica_command};
use vumara_protocol::ReplicaMask;

use super::cluster::Release;
use super::throttle::Throttle;
use crate::replica::{Control, ControlChannel, PowerLossCounts, ReplicaPlan};
use crate::scenario::DutyCycle;

/// What a replica's process runs.
pub enum Program {
    /// `vumara replica`.
    Product {
        binary: PathBuf,
        config_file: PathBuf,
    },
    /// The harness binary, with the faults of the plan.
    Faulty { binary: PathBuf, plan: ReplicaPlan },
}

/// Resource use, summed over a replica's processes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub peer_sent_bytes: u64,
    pub device_sent_bytes: u64,
}

impl Usage {
    pub fn add(self, other: Self) -> Self {
        Self {
            cpu_s: self.cpu_s + other.cpu_s,
            peer_sent_bytes: self.peer_sent_bytes + other.peer_sent_bytes,
            device_sent_bytes: self.device_sent_bytes + other.device_sent_bytes,
        }
    }

    pub fn subtract(self, earlier: Self) -> Self {
        Self {
            cpu_s: self.cpu_s - earlier.cpu_s,
            peer_sent_bytes: self.peer_sent_bytes - earlier.peer_sent_bytes,
            device_sent_bytes: self.device_sent_bytes - earlier.device_sent_bytes,
        }
    }
}

struct Running {
    child: ChildProcess,
    control: Option<ControlChannel>,
    is_paused: bool,
    throttle: Option<Throttle>,
    usage: Usage,
    rss_bytes: u64,
}

pub struct ReplicaProcess {
    program: Program,
    log_file: PathBuf,
    cores: Vec<usize>,
    running: Option<Running>,
    ended_usage: Usage,
    /// When the process last started or resumed. An earlier status says nothing about it.
    pub resume_us: u64,
    /// When each process ended.
    pub stop_times_us: Vec<u64>,
    pub peak_rss_bytes: u64,
    /// The effects that ended processes reported, by fault index.
    effect_counts: BTreeMap<usize, u64>,
    pub power_losses: PowerLossCounts,
}

impl ReplicaProcess {
    pub fn new(program: Program, log_file: PathBuf, cores: Vec<usize>) -> Self {
        Self {
            program,
            log_file,
            cores,
            running: None,
            ended_usage: Usage::default(),
            resume_us: 0,
            stop_times_us: Vec::new(),
            peak_rss_bytes: 0,
            effect_counts: BTreeMap::new(),
            power_losses: PowerLossCounts::default(),
        }
    }

    pub fn exists(&self) -> bool {
        self.running.is_some()
    }

    /// Replaces the program that later processes start with.
    pub fn install_release(&mut self, release: &Release) {
        match &mut self.program {
            Program::Product { binary, .. } => binary.clone_from(&release.product),
            Program::Faulty { binary, .. } => binary.clone_from(&release.harness),
        }
    }

    pub fn has_injected_faults(&self) -> bool {
        matches!(self.program, Program::Faulty { .. })
    }

    pub fn is_running(&self) -> bool {
        self.running
            .as_ref()
            .is_some_and(|running| !running.is_paused)
    }

    pub fn start(&mut self) -> Result<()> {
        self.resume_us = read_monotonic_us();
        let command = match &self.program {
            Program::Product {
                binary,
                config_file,
            } => build_replica_command(binary, config_file),
            Program::Faulty { binary, .. } => {
                let mut command = Command::new(binary);
                command
                    .arg("serve-replica")
                    .stdin(Stdio::piped())
                    .stdout(Stdio::piped());
                command
            }
        };
        let mut child = ChildProcess::spawn(command, &self.log_file, &self.cores)?;
        let control = match &self.program {
            Program::Product { .. } => None,
            Program::Faulty { plan, .. } => {
                let pipes = child.take_pipes().context("the child has no pipes")?;
                Some(ControlChannel::open(pipes, plan))
            }
        };
        self.running = Some(Running {
            child,
            control,
            is_paused: false,
            throttle: None,
            usage: Usage::default(),
            rss_bytes: 0,
        });
        Ok(())
    }

    /// Tells this process, and any later one, which faults are active.
    pub fn set_active_faults(&mut self, indexes: Vec<usize>) {
        if let Program::Faulty { plan, .. } = &mut self.program
            && plan.active_faults != indexes
        {
            plan.active_faults.clone_from(&indexes);
            self.send_control(&Control::SetActiveFaults(indexes));
        }
    }

    /// Tells this process, and any later one, whose keys it may use.
    pub fn set_active_colluders(&mut self, colluders: ReplicaMask) {
        if let Program::Faulty { plan, .. } = &mut self.program
            && std::mem::replace(&mut plan.active_colluders, colluders.0) != colluders.0
        {
            self.send_control(&Control::SetActiveColluders(colluders.0));
        }
    }

    fn send_control(&mut self, control: &Control) {
        if let Some(channel) = self
            .running
            .as_mut()
            .and_then(|running| running.control.as_mut())
        {
            channel.send_control(control);
        }
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        if let Some(running) = &mut self.running
            && running.is_paused != is_paused
        {
            running.is_paused = is_paused;
            running.throttle = None;
            self.resume_us = read_monotonic_us();
            let signal = if is_paused {
                Signal::STOP
            } else {
                Signal::CONT
            };
            running.child.send_signal(signal);
        }
    }

    /// Throttles the current process until it is paused. Returns whether it is throttled.
    pub fn set_throttle(&mut self, cycle: Option<DutyCycle>) -> Result<bool> {
        let Some(running) = self.running.as_mut().filter(|it| !it.is_paused) else {
            return Ok(false);
        };
        if running.throttle.as_ref().map(|it| it.cycle) != cycle {
            // The old one's last signal must precede the new one's first.
            running.throttle = None;
            if let Some(cycle) = cycle.filter(|_| running.child.poll_exit().is_none()) {
                let throttle = Throttle::start(running.child.get_id(), cycle);
                running.throttle = Some(throttle.context("cannot throttle a replica")?);
            }
        }
        Ok(running.throttle.is_some())
    }

    /// Starts a power loss. [`Self::is_losing_power`] tells when it is complete.
    pub fn cut_power(&mut self, seed: u64) {
        self.send_control(&Control::CutPower { seed });
        self.set_paused(false);
    }

    pub fn is_losing_power(&mut self) -> bool {
        self.running.as_mut().is_some_and(|running| {
            let has_lost_power = running
                .control
                .as_ref()
                .is_some_and(ControlChannel::has_lost_power);
            !has_lost_power && running.child.poll_exit().is_none()
        })
    }

    /// Sends SIGKILL without waiting, so that several replicas can die at the same moment.
    pub fn kill(&mut self) {
        if let Some(running) = &mut self.running {
            running.child.send_signal(Signal::KILL);
        }
    }

    /// Kills the process and waits until it has released its files. Returns whether it had
    /// completed a power loss.
    pub fn reap(&mut self) -> bool {
        let Some(Running {
            child,
            control,
            usage,
            ..
        }) = self.running.take()
        else {
            return false;
        };
        drop(child);
        self.stop_times_us.push(read_monotonic_us());
        self.ended_usage = self.ended_usage.add(usage);
        let effects = control.map(ControlChannel::finish).unwrap_or_default();
        for (fault_index, count) in effects.counts {
            *self.effect_counts.entry(fault_index).or_default() += count;
        }
        (self.power_losses).add_counts(effects.power_loss.unwrap_or_default());
        effects.power_loss.is_some()
    }

    /// If the process has exited by itself, reaps it and describes the exit.
    pub fn poll_exit(&mut self) -> Option<String> {
        let child = &mut self.running.as_mut()?.child;
        let description = format!("{}: {}", child.poll_exit()?, child.read_log_tail());
        self.reap();
        Some(description)
    }

    /// Reads the CPU time and memory use. An exiting process keeps its previous reading.
    pub fn sample_usage(&mut self) {
        let Some(running) = &mut self.running else {
            return;
        };
        let Ok(process) = procfs::process::Process::new(running.child.get_id() as i32) else {
            return;
        };
        if let (Ok(stat), Ok(status)) = (process.stat(), process.status()) {
            running.usage.cpu_s =
                (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
            running.rss_bytes = status.vmrss.unwrap_or(0) * 1_024;
            self.peak_rss_bytes = self.peak_rss_bytes.max(status.vmhwm.unwrap_or(0) * 1_024);
        }
    }

    /// Records the current process's counters.
    pub fn record_traffic(&mut self, peer_sent_bytes: u64, device_sent_bytes: u64) {
        if let Some(Running { usage, .. }) = &mut self.running {
            usage.peer_sent_bytes = usage.peer_sent_bytes.max(peer_sent_bytes);
            usage.device_sent_bytes = usage.device_sent_bytes.max(device_sent_bytes);
        }
    }

    /// Returns the effects of a fault that all processes have reported so far.
    pub fn count_effects(&self, fault_index: usize) -> u64 {
        let control = self
            .running
            .as_ref()
            .and_then(|running| running.control.as_ref());
        self.effect_counts.get(&fault_index).unwrap_or(&0)
            + control.map_or(0, |control| control.count_effects(fault_index))
    }

    pub fn get_usage(&self) -> Usage {
        let current = self.running.as_ref().map(|running| running.usage);
        self.ended_usage.add(current.unwrap_or_default())
    }

    pub fn get_rss_bytes(&self) -> u64 {
        self.running.as_ref().map_or(0, |running| running.rss_bytes)
    }
}
