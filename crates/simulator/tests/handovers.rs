//! Passages and reservations survive power losses, as the history checker and the monitor judge.

use vumara_authority::{Encoding, TrainReply};
use vumara_protocol::ReplicaMask;
use vumara_simulator::{Config, Fault, SECOND, Simulation, Stop};

#[test]
fn handovers_survive_power_losses_of_all_replicas() {
    let mut simulation = Simulation::new(Config::default());
    simulation.start_handovers();
    for _ in 0..6 {
        simulation.run_for(5 * SECOND);
        let outage = simulation.begin_fault(Fault::Crash {
            replicas: ReplicaMask::ALL,
            stop: Stop::PowerLoss,
            action_count: 0,
        });
        simulation.run_for(SECOND / 2);
        simulation.end_fault(outage);
    }
    let on_sight_count = (simulation.answers().iter())
        .filter_map(|answer| TrainReply::decode(&answer.decision).ok())
        .filter(|reply| reply.authority.iter().any(|held| held.is_on_sight))
        .count();
    assert!(on_sight_count > 0);
    assert_eq!(simulation.finish().violations, []);
}
