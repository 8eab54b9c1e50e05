//! A replica's machine: applies the faults of its own replica, and prints what that used.

use std::net::SocketAddr;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use vumara_launcher::Interrupt;
use vumara_protocol::ReplicaId;

use crate::run::cluster::{Binaries, TestCluster};
use crate::run::injector::Injector;
use crate::scenario::{FaultKind, Scenario};

const POLL_INTERVAL_S: f64 = 0.02;
const STATUS_TIMEOUT: Duration = Duration::from_millis(250);
/// The replica outlasts the drain by this much, because the machines' clocks differ.
const STOP_MARGIN_S: f64 = 1.0;

/// The counters of `/status`, in a form that every release provides.
#[derive(Default, Deserialize)]
struct Traffic {
    input_count: u64,
    peer_sent_bytes: u64,
    device_sent_bytes: u64,
    device_received_bytes: Option<u64>,
}

impl Traffic {
    fn fetch(address: SocketAddr) -> Option<Self> {
        let config = ureq::Agent::config_builder()
            .timeout_global(Some(STATUS_TIMEOUT))
            .proxy(None);
        let request = config
            .build()
            .new_agent()
            .get(format!("http://{address}/status"));
        serde_json::from_reader(request.call().ok()?.into_body().into_reader()).ok()
    }

    fn describe_since(&self, initial: &Self) -> String {
        let input_count = (self.input_count - initial.input_count).max(1) as f64;
        let format_ratio = |bytes: u64| format!("{:.1}", bytes as f64 / input_count);
        let received_bytes = (self.device_received_bytes)
            .map(|bytes| bytes - initial.device_received_bytes.unwrap_or(0));
        format!(
            "bytes per input: {} from devices, {} to devices, {} to peers",
            received_bytes.map_or("-".into(), format_ratio),
            format_ratio(self.device_sent_bytes - initial.device_sent_bytes),
            format_ratio(self.peer_sent_bytes - initial.peer_sent_bytes)
        )
    }
}

struct ReplicaMachine<'a> {
    cluster: TestCluster,
    injector: Injector<'a>,
    start_unix_s: u32,
    interrupt: &'a Interrupt,
}

impl ReplicaMachine<'_> {
    fn read_elapsed_s(&self) -> Result<f64> {
        Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64() - f64::from(self.start_unix_s))
    }

    /// Supervises the replica until `offset_s` after the start time.
    fn wait_until(&mut self, offset_s: f64) -> Result<()> {
        loop {
            self.interrupt.check()?;
            if let Some((replica, description)) = self
                .injector
                .collect_exits(&mut self.cluster, vumara_protocol::ReplicaMask::default())
                .pop()
            {
                bail!("replica={replica} exited unscheduled with {description}");
            }
            let remaining_s = offset_s - self.read_elapsed_s()?;
            if remaining_s <= 0.0 {
                return Ok(());
            }
            thread::sleep(Duration::from_secs_f64(remaining_s.min(POLL_INTERVAL_S)));
        }
    }

    fn follow_schedule(&mut self, duration_s: f64) -> Result<()> {
        while let Some(event_s) =
            (self.injector.get_next_event_s()).filter(|&event_s| event_s <= duration_s)
        {
            self.wait_until(event_s)?;
            let started = self.injector.advance_schedule(event_s, &self.cluster);
            self.injector.apply_faults(&started, &mut self.cluster)?;
        }
        self.wait_until(duration_s)
    }

    fn read_cpu_s(&mut self, replica: ReplicaId) -> f64 {
        let process = self.cluster.get_process(replica);
        process.sample_usage();
        process.get_usage().cpu_s
    }
}

pub fn run_replica(
    scenario: &Scenario,
    cluster: TestCluster,
    replica: ReplicaId,
    binaries: &Binaries,
    start_unix_s: u32,
    interrupt: &Interrupt,
) -> Result<ExitCode> {
    let address = cluster.config.get_replica(replica).addresses.http;
    let mut machine = ReplicaMachine {
        injector: Injector::new(scenario, &cluster.occurrences),
        cluster,
        start_unix_s,
        interrupt,
    };
    let elapsed_s = machine.read_elapsed_s()?;
    ensure!(
        elapsed_s < 0.0,
        "start_unix_s={start_unix_s} was {elapsed_s:.1} s ago"
    );
    machine.cluster.start_replica(scenario, replica, binaries)?;
    machine.wait_until(0.0)?;
    let (initial_cpu_s, initial_traffic) = (machine.read_cpu_s(replica), Traffic::fetch(address));
    machine.follow_schedule(scenario.duration_s)?;
    let core_count = (machine.read_cpu_s(replica) - initial_cpu_s) / scenario.duration_s;
    // The counters restart with the process.
    let initial_traffic = initial_traffic.filter(|_| machine.cluster.restarts.is_empty());
    let traffic = Traffic::fetch(address).map_or("no status".into(), |traffic| {
        traffic.describe_since(&initial_traffic.unwrap_or_default())
    });
    machine.wait_until(scenario.duration_s + scenario.drain_s + STOP_MARGIN_S)?;

    let ReplicaMachine {
        mut cluster,
        injector,
        ..
    } = machine;
    let peak_mib = cluster.get_process(replica).peak_rss_bytes >> 20;
    let mut effects = vec![None; scenario.faults.len()];
    let mut exit_code = ExitCode::SUCCESS;
    for (occurrence, count) in cluster.occurrences.iter().zip(injector.finish(&cluster)) {
        // A partition acts on the load machines.
        let kind = scenario.faults[occurrence.fault_index].kind;
        if occurrence.replicas.contains(replica) && kind != FaultKind::Partition {
            *effects[occurrence.fault_index].get_or_insert(0) += count;
            if count == 0 {
                let fault = &scenario.faults[occurrence.fault_index];
                println!("invalid: {}", occurrence.describe_missing_effect(fault));
                exit_code = ExitCode::FAILURE;
            }
        }
    }
    let effects: String = (scenario.faults.iter().zip(effects))
        .filter_map(|(fault, count)| Some(format!("; {}: {} effects", fault.kind, count?)))
        .collect();
    println!("replica {replica}: {core_count:.2} cores, {peak_mib} MiB; {traffic}{effects}");
    Ok(exit_code)
}
