//! The time from a request to the permission over a switch, and from a lost detection to the stop, on four sites.

use crate::support::*;
use vumara_adversary::ReplyFault;
use vumara_adversary::peer::{PeerFault, Strategy};
use vumara_simulator::{
    Behaviour, Config, Effect, Fault, MILLISECOND, Micros, SECOND, Simulation, SwitchConfig,
};

const MOVEMENT_US: Micros = 10 * MILLISECOND;
/// The longest unlocking and movement of a simulated switch.
const MAX_MOVEMENT_US: Micros = 50 * MILLISECOND + MOVEMENT_US * 3 / 2;
/// The bound of `docs/design.md` on one answer, for four sites and any 2 liars.
const ROUND_US: Micros = 113 * MILLISECOND;

/// Lets 2 liars delay ordering and send `lie`, while trains send only once a second by themselves.
fn start_cluster(lie: ReplyFault) -> Cluster {
    let config = Config {
        request_interval_us: SECOND,
        permission_lifetime_ms: 6_000,
        spare_block_count: 0,
        switches: Some(SwitchConfig {
            is_controlled: true,
            movement_us: MOVEMENT_US,
            ..SwitchConfig::default()
        }),
        ..create_site_config(20, &[X, Y])
    };
    let mut cluster = Cluster::create(Simulation::new(config).with_script());
    cluster.simulation.begin_fault(Fault::Byzantine {
        replicas: to_mask(&[X, Y]),
        behaviour: Behaviour::Replies(lie),
    });
    cluster.run_for_ms(3_000);
    cluster.begin_attack(&[X, Y], PeerFault::Adaptive(Strategy::LATE_ECHO));
    cluster
}

#[test]
fn a_switch_is_set_in_4_rounds_and_its_lost_detection_stops_the_train_in_2() {
    for lie in [ReplyFault::Contents, ReplyFault::WithheldNotifications] {
        let mut cluster = start_cluster(lie);
        cluster.simulation.select_leg(0, 2, 2);
        cluster.simulation.set_destination(0, 2);
        let wait_us = cluster.wait_until(|it| it.simulation.list_permitted_positions(0) == [1, 2]);
        assert!(
            wait_us <= 4 * ROUND_US + MAX_MOVEMENT_US,
            "the permission has wait_us={wait_us} with {lie:?}"
        );
        cluster.run_for_ms(500);
        cluster.simulation.fail_detection(2, SECOND);
        let wait_us = cluster.wait_until(|it| it.simulation.list_permitted_positions(0) == [1]);
        assert!(
            wait_us <= 2 * ROUND_US,
            "the stop has wait_us={wait_us} with {lie:?}"
        );
        cluster.wait_until(|it| it.simulation.list_permitted_positions(0) == [1, 2]);
        assert_eq!(cluster.finish().get_effect_count(Effect::SwitchMovement), 2);
    }
}
