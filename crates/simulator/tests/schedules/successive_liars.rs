//! Liars that follow each other, each repaired before the next one fails.

use crate::support::*;
use vumara_protocol::ReplicaId;
use vumara_simulator::{Config, Damage, Fault, Healing, Report};

fn forge_votes(cluster: &mut Cluster, replicas: &[ReplicaId]) {
    let replicas = to_mask(replicas);
    let fault = (cluster.simulation).begin_fault(Fault::ForgedVotes { replicas });
    cluster.run_for_ms(200);
    cluster.simulation.end_fault(fault);
}

fn run_pairs(repair: fn(&mut Cluster, ReplicaId)) -> Report {
    let mut cluster = Cluster::start(Config::default());
    for pair in [[Y, X], [E, D], [C, B]] {
        forge_votes(&mut cluster, &pair);
        for replica in pair {
            repair(&mut cluster, replica);
        }
        cluster.run_for_ms(400);
    }
    cluster.wait_for_batches(100);
    cluster.finish()
}

#[test]
fn votes_of_replaced_liars_do_not_add_up() {
    run_pairs(|cluster, replica| cluster.simulation.damage_disk(replica, Damage::Wipe));
}

#[test]
fn votes_of_liars_that_only_stop_lying_do_not_add_up() {
    run_pairs(|_, _| {});
}

#[test]
fn votes_that_a_partition_delivers_together_do_not_add_up() {
    let mut cluster = Cluster::start(Config::default());
    let partition = cluster.partition_replicas(&[A], Healing::Retransmit);
    for pair in [[Y, X], [E, D], [C, B]] {
        forge_votes(&mut cluster, &pair);
        cluster.run_for_ms(1_000);
    }
    cluster.simulation.end_fault(partition);
    cluster.wait_for_batches(100);
    cluster.finish();
}

/// The forged votes are effective, so the schedules above test something.
#[test]
fn three_simultaneous_liars_break_the_checks() {
    let mut cluster = Cluster::start(Config::default());
    forge_votes(&mut cluster, &[E, X, Y]);
    assert_ne!(cluster.simulation.finish().violations, []);
}

/// B and D vote on without the decision of one tick. Only D skips it, by the checkpoint of A, X and Y.
#[test]
fn five_replicas_confirm_a_tick_that_one_of_them_has_skipped() {
    use vumara_consensus::message::{Message, Response};
    let mut cluster = Cluster::start(create_config_with_checkpoints(1));
    let partition = cluster.partition_replicas(&[C, E], vumara_simulator::Healing::Reconnect);
    let tick = cluster.find_future_tick();
    cluster.set_filter(&[B, D], move |_, to, message| {
        drop_if(match message {
            Message::Checkpoint(_)
            | Message::Finalize(_)
            | Message::Response(Response::Checkpoints(_)) => to == B,
            _ => [B, D].contains(&to) && has_vote(message) && get_tick(message) == Some(tick),
        })
    });
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.get_status(B).tick, tick - 1);
    assert!(cluster.get_status(D).tick > tick + 100);
    cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(1_000);
    cluster.clear_filter();
    cluster.simulation.end_fault(partition);
    cluster.wait_for_batches(20);
    cluster.finish();
}
