//! Wrong wall clocks, outages and silent sensors. The oracle judges each run in real time.

use vumara_adversary::peer::PeerFault;
use vumara_authority::{Detection, Encoding, TrainReply};
use vumara_protocol::{ReplicaId, ReplicaMask};
use vumara_simulator::{
    Behaviour, Config, Effect, Fault, FaultId, Healing, LinkSet, MILLISECOND, SECOND, Simulation,
    Stop,
};

const HOUR_MS: i64 = 3_600_000;

fn start_simulation() -> Simulation {
    let mut simulation = Simulation::new(Config::default());
    simulation.run_for(5 * SECOND);
    simulation
}

fn step_clocks(simulation: &mut Simulation, replica_count: usize, offset_ms: i64) -> FaultId {
    let replicas = ReplicaId::all().take(replica_count).collect();
    simulation.begin_fault(Fault::ClockStep {
        replicas,
        offset_ms,
    })
}

/// The detections in the replies to trains since answer `first_index`, with their blocks.
fn list_detections(simulation: &Simulation, first_index: usize) -> Vec<(u32, Detection)> {
    let answers = simulation.answers()[first_index..].iter();
    (answers.filter_map(|answer| TrainReply::decode(&answer.decision).ok()))
        .flat_map(|reply| reply.authority)
        .map(|held| (held.segment.0 / 2, held.detection))
        .collect()
}

/// Client 0 has the sensors of blocks 0, 3 and 6, and stays silent after the restart.
#[test]
fn report_from_before_a_restart_with_wrong_clocks_is_stale() {
    for (replica_count, offset_ms) in [(4, -HOUR_MS), (7, -10_000), (7, HOUR_MS)] {
        let mut simulation = Simulation::new(Config::default()).with_script();
        simulation.set_destination(0, 3);
        simulation.run_for(5 * SECOND);
        assert_eq!(simulation.list_permitted_positions(0), [1, 2, 3]);
        let (replicas, stop) = (ReplicaMask::ALL, Stop::PowerLoss);
        let isolation = simulation.begin_fault(Fault::DeviceIsolation {
            client_index: 0,
            replicas,
        });
        let crash = simulation.begin_fault(Fault::Crash {
            replicas,
            stop,
            action_count: 0,
        });
        simulation.run_for(10 * SECOND);
        step_clocks(&mut simulation, replica_count, offset_ms);
        simulation.end_fault(crash);
        let first_index = simulation.answers().len();
        simulation.run_for(5 * SECOND);
        let mut detections = list_detections(&simulation, first_index);
        detections.retain(|(_, detection)| *detection == Detection::Clear);
        assert!(
            !detections.is_empty() && detections.iter().all(|(block, _)| block % 3 != 0),
            "detections={detections:?}"
        );
        simulation.end_fault(isolation);
        assert_eq!(simulation.finish().violations, []);
    }
}

#[test]
fn working_sensors_are_never_unknown_whatever_the_wall_clocks() {
    let mut simulation = start_simulation();
    let first_index = simulation.answers().len();
    for offset_ms in [HOUR_MS, -HOUR_MS, 0] {
        step_clocks(&mut simulation, 7, offset_ms);
        simulation.run_for(4 * SECOND);
    }
    let detections = list_detections(&simulation, first_index);
    assert!(detections.len() > 100 && detections.iter().all(|it| it.1 != Detection::Unknown));
    assert_eq!(simulation.finish().violations, []);
}

#[test]
fn removal_takes_its_real_time_while_all_wall_clocks_race_or_stand_still() {
    for step_ms in [10_000, -100] {
        let mut simulation = start_simulation();
        let started_at = simulation.now();
        simulation.start_removal();
        for step_count in 1..100 {
            if simulation.is_removing() {
                step_clocks(&mut simulation, 7, step_count * step_ms);
                simulation.run_for(100 * MILLISECOND);
            }
        }
        assert!(simulation.now() > started_at + 3 * SECOND);
        let report = simulation.finish();
        assert_eq!(report.violations, []);
        assert_eq!(report.get_effect_count(Effect::CompletedRemoval), 1);
    }
}

#[test]
fn batch_time_returns_when_the_clocks_are_corrected_and_an_offset_is_reported() {
    let mut simulation = start_simulation();
    let get_offsets_s = |simulation: &Simulation| {
        let label_ms =
            simulation.get_final_batch().time_ms as i64 - simulation.read_true_time_ms() as i64;
        let own_ms = simulation
            .get_status(ReplicaId::FIRST)
            .unwrap()
            .clock_offset_ms;
        [label_ms, own_ms].map(|offset_ms| (offset_ms as f64 / 1000.0).round() as i64)
    };
    for (replica_count, expected) in [(7, [3_600, 0]), (1, [0, 3_600]), (0, [0, 0])] {
        let fault = step_clocks(&mut simulation, replica_count, HOUR_MS);
        simulation.run_for(SECOND);
        assert_eq!(get_offsets_s(&simulation), expected);
        simulation.end_fault(fault);
    }
    assert_eq!(simulation.finish().violations, []);
}

/// Every wall clock is correct. Replicas 5 and 6 state false times and aged heights, and the sets
/// that `outage` holds back are 30 s old when they arrive. Client 0 stays silent throughout.
fn check_old_sets(outage: Fault) {
    let (faulty, replicas) = (ReplicaId::all().skip(5).collect(), ReplicaMask::ALL);
    let mut simulation = Simulation::new(Config {
        faulty,
        topology: vumara_simulator::Topology::with_delay(10 * MILLISECOND),
        ..Config::default()
    });
    let behaviour = Behaviour::Peer(PeerFault::FalseInputSets(None));
    simulation.begin_fault(Fault::Byzantine {
        replicas: faulty,
        behaviour,
    });
    simulation.run_for(3 * SECOND);
    let isolation = simulation.begin_fault(Fault::DeviceIsolation {
        client_index: 0,
        replicas,
    });
    let outage = simulation.begin_fault(outage);
    simulation.run_for(30 * SECOND);
    simulation.end_fault(outage);
    simulation.run_for(2 * SECOND);
    simulation.end_fault(isolation);
    simulation.start_removal();
    assert!(simulation.run_until(10 * SECOND, |simulation| !simulation.is_removing()));
    let report = simulation.finish();
    assert_eq!(report.violations, []);
    assert_eq!(report.get_effect_count(Effect::CompletedRemoval), 1);
}

#[test]
fn old_sets_after_a_partition_neither_refresh_a_report_nor_shorten_a_removal() {
    let links = LinkSet::around(ReplicaId::all().take(3).collect());
    check_old_sets(Fault::Partition {
        links,
        healing: Healing::Retransmit,
    });
}

#[test]
fn rejoin_after_an_outage_neither_refreshes_a_report_nor_shortens_a_removal() {
    let (replicas, stop) = (ReplicaId::all().take(3).collect(), Stop::PowerLoss);
    check_old_sets(Fault::Crash {
        replicas,
        stop,
        action_count: 0,
    });
}
