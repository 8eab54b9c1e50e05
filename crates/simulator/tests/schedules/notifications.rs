//! Handovers, stops and tunnels on four sites, with devices that send only once a second by themselves.

use crate::support::*;
use vumara_adversary::ReplyFault;
use vumara_adversary::peer::{PeerFault, Strategy};
use vumara_authority::{BlockId, Command, Restriction, RestrictionId, TrainId};
use vumara_protocol::{ReplicaId, ReplicaMask};
use vumara_simulator::{
    Behaviour, Check, Config, Effect, Fault, MILLISECOND, Micros, SECOND, Simulation,
};

/// The longest wait for one answer on four sites beside any 2 liars. `docs/design.md` allows 120 ms.
const ROUND_US: Micros = 113 * MILLISECOND;
const PERMISSION_LIFETIME_MS: u64 = 6_000;
/// Both can reach position 5, whose sensor is on another client than theirs.
const LEADER: u32 = 1;
const FOLLOWER: u32 = 2;
const FOLLOWER_CLIENT_INDEX: usize = 1;

const LIES: [ReplyFault; 4] = [
    ReplyFault::WithheldNotifications,
    ReplyFault::ForgedNotifications,
    ReplyFault::FloodedNotifications,
    ReplyFault::Contents,
];

/// Runs until every session is open, every train is registered, and every client has ended its warm-up.
fn start_cluster(faulty: &[ReplicaId], lie: Option<ReplyFault>) -> Cluster {
    let config = Config {
        request_interval_us: SECOND,
        permission_lifetime_ms: PERMISSION_LIFETIME_MS,
        spare_block_count: 0,
        ..create_site_config(20, faulty)
    };
    let mut cluster = Cluster::create(Simulation::new(config).with_script());
    if let Some(lie) = lie {
        cluster.simulation.begin_fault(Fault::Byzantine {
            replicas: to_mask(faulty),
            behaviour: Behaviour::Replies(lie),
        });
    }
    let block = BlockId(0);
    (cluster.simulation).send_command(Command::ShowBlock { block });
    cluster.run_for_ms(3_000);
    cluster
}

/// Yields a cluster for each lie of X and Y, who also delay ordering as much as they can.
fn iter_attacked_clusters() -> impl Iterator<Item = Cluster> {
    LIES.into_iter().map(|lie| {
        println!("{lie:?}");
        let mut cluster = start_cluster(&[X, Y], Some(lie));
        cluster.begin_attack(&[X, Y], PeerFault::Adaptive(Strategy::LATE_ECHO));
        cluster
    })
}

impl Cluster {
    /// Asserts that `train` is permitted exactly `positions` within `round_count` rounds.
    #[track_caller]
    fn expect_permission(&mut self, train: u32, positions: &[u32], round_count: u64) {
        let wait_us =
            self.wait_until(|it| it.simulation.list_permitted_positions(train) == positions);
        println!("train={train} positions={positions:?} wait_us={wait_us}");
        assert!(
            wait_us <= round_count * ROUND_US,
            "wait_us={wait_us} exceeds round_count={round_count}"
        );
    }

    /// Lets the follower hold position 5, and the leader wait for it.
    fn grant_block_to_follower(&mut self) {
        self.simulation.set_destination(FOLLOWER, 5);
        self.wait_until(|it| it.simulation.list_permitted_positions(FOLLOWER) == [6, 5]);
        self.simulation.set_destination(LEADER, 5);
        self.run_for_ms(300);
    }

    /// Passes position 5 back and forth, at several phases of the devices' periods.
    fn check_handovers(&mut self, handover_count: u64) {
        let mut trains = [(FOLLOWER, 6), (LEADER, 4)];
        for index in 0..handover_count {
            let [(giver, giver_position), (taker, taker_position)] = trains;
            self.simulation.set_destination(giver, giver_position);
            // The release, a `Clear` after it, and the request.
            self.expect_permission(taker, &[taker_position, 5], 3);
            self.simulation.set_destination(giver, 5);
            self.run_for_ms(300 + 70 * index);
            trains.reverse();
        }
    }

    fn impose_restriction(&mut self, restriction: Restriction) {
        let id = RestrictionId(0);
        (self.simulation).send_command(Command::Impose { id, restriction });
    }

    /// Cuts the follower's radio for `duration_ms`, just after an answer.
    fn pass_tunnel(&mut self, duration_ms: u64) {
        self.simulation.set_destination(FOLLOWER, 5);
        self.simulation.run_for(ROUND_US);
        let tunnel = self.simulation.begin_fault(Fault::DeviceIsolation {
            client_index: FOLLOWER_CLIENT_INDEX,
            replicas: ReplicaMask::ALL,
        });
        self.expect_unchanged_permission(duration_ms);
        self.simulation.end_fault(tunnel);
    }

    #[track_caller]
    fn expect_unchanged_permission(&mut self, duration_ms: u64) {
        let has_changed = |it: &Simulation| it.list_permitted_positions(FOLLOWER) != [6, 5];
        assert!(
            !(self.simulation).run_until(duration_ms * MILLISECOND, has_changed),
            "positions={:?} at time_us={}",
            self.simulation.list_permitted_positions(FOLLOWER),
            self.simulation.now()
        );
    }
}

#[test]
fn handover_takes_3_rounds_beside_2_liars() {
    for mut cluster in iter_attacked_clusters() {
        cluster.grant_block_to_follower();
        cluster.check_handovers(6);
        cluster.finish();
    }
}

/// The clients need the notifications of A, B and C, which have lost all that they watched.
#[test]
fn handover_takes_3_rounds_after_a_restart_of_3_replicas() {
    let mut cluster = start_cluster(&[X, Y], Some(ReplyFault::WithheldNotifications));
    cluster.grant_block_to_follower();
    cluster.restart_replicas(&[A, B, C]);
    cluster.run_for_ms(1_600);
    cluster.check_handovers(2);
    cluster.finish();
}

/// One round orders the command or the report, and one the request.
#[test]
fn stop_takes_2_rounds_beside_2_liars() {
    for mut cluster in iter_attacked_clusters() {
        cluster.grant_block_to_follower();
        let (train, blocks) = (TrainId(FOLLOWER), vec![BlockId(5)]);
        for (restriction, positions) in [
            (Restriction::StopTrain { train }, &[][..]),
            (Restriction::StopBlocks { blocks }, &[6][..]),
        ] {
            cluster.impose_restriction(restriction);
            cluster.expect_permission(FOLLOWER, positions, 2);
            cluster.run_for_ms(300);
            let id = RestrictionId(0);
            cluster.simulation.send_command(Command::Lift { id });
            // A lift without a serial waits for a probe.
            cluster.expect_permission(FOLLOWER, &[6, 5], 3);
            cluster.run_for_ms(400);
        }
        cluster.simulation.set_obstacle(Some(5));
        cluster.expect_permission(FOLLOWER, &[6], 2);
        cluster.finish();
    }
}

/// Returns the inputs that notifications cause in 5 s in which nothing changes.
fn count_idle_repetitions(faulty: &[ReplicaId], lie: ReplyFault) -> (u64, bool) {
    let mut cluster = start_cluster(faulty, Some(lie));
    let count_repetitions = |cluster: &Cluster| {
        let effects = [Effect::RepeatedRequest, Effect::RequestedObservation];
        let report = cluster.simulation.report();
        effects.map(|it| report.get_effect_count(it)).iter().sum()
    };
    let start_count: u64 = count_repetitions(&cluster);
    cluster.run_for_ms(5_000);
    let repetition_count = count_repetitions(&cluster) - start_count;
    let report = cluster.simulation.finish();
    assert!(report.get_effect_count(Effect::FalseNotifications) > 0);
    let has_failed = report.has_violation(Check::NotificationLoad);
    (repetition_count, has_failed)
}

#[test]
fn false_notifications_cause_load_only_from_3_replicas() {
    for lie in [
        ReplyFault::ForgedNotifications,
        ReplyFault::FloodedNotifications,
    ] {
        assert_eq!(count_idle_repetitions(&[X, Y], lie), (0, false), "{lie:?}");
        let (repetition_count, has_failed) = count_idle_repetitions(&[E, X, Y], lie);
        assert!(repetition_count > 0 && has_failed, "{lie:?}");
    }
}

/// Each change of the obstacle notifies the follower, whose application has hung.
#[test]
fn repetitions_end_with_the_lifetime_of_the_last_own_request() {
    let mut cluster = start_cluster(&[], None);
    cluster.grant_block_to_follower();
    cluster.simulation.set_destination(FOLLOWER, 5);
    cluster.run_for_ms(1);
    let clients = 1 << FOLLOWER_CLIENT_INDEX;
    (cluster.simulation).begin_fault(Fault::IdleApplications { clients });
    for index in 1..=40 {
        (cluster.simulation).set_obstacle((index % 2 == 1).then_some(5));
        cluster.run_for_ms(200);
        let positions = cluster.simulation.list_permitted_positions(FOLLOWER);
        let has_lapsed = index * 200 >= PERMISSION_LIFETIME_MS;
        assert_eq!(positions.is_empty(), has_lapsed, "index={index}");
    }
    let report = cluster.finish();
    let counts = [Effect::RepeatedRequest, Effect::AppliedOccupation]
        .map(|effect| report.get_effect_count(effect));
    assert!(counts.iter().all(|&count| count >= 13), "counts={counts:?}");
}

/// A sensor flaps 50 times a second. The follower still sees the last state within 3 rounds.
#[test]
fn flapping_sensor_causes_at_most_10_requests_a_second_per_train() {
    let mut cluster = start_cluster(&[], None);
    cluster.grant_block_to_follower();
    let count_requests =
        |cluster: &Cluster| (cluster.simulation.report()).get_effect_count(Effect::RepeatedRequest);
    let start_count = count_requests(&cluster);
    for index in 0..=150 {
        (cluster.simulation).set_obstacle((index % 2 == 0).then_some(5));
        cluster.run_for_ms(20);
    }
    // Both trains watch the block, and each has a burst of 4.
    let request_count = count_requests(&cluster) - start_count;
    assert!(
        request_count <= 2 * (30 + 4),
        "request_count={request_count}"
    );
    cluster.run_for_ms(3 * ROUND_US / MILLISECOND);
    assert_eq!(cluster.simulation.list_permitted_positions(FOLLOWER), [6]);
    cluster.finish();
}

#[test]
fn tunnel_never_shrinks_a_permission_over_working_track() {
    for mut cluster in iter_attacked_clusters() {
        cluster.grant_block_to_follower();
        for duration_ms in [1_500, 2_500, 5_000] {
            cluster.pass_tunnel(duration_ms);
            cluster.simulation.set_destination(FOLLOWER, 5);
            cluster.expect_unchanged_permission(PERMISSION_LIFETIME_MS + 500);
        }
        cluster.finish();
    }
}
