//! How long the views of failed leaders last.

use crate::support::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use vumara_consensus::message::{Heartbeat, Message, Proposal, VoteMessage};
use vumara_consensus::{Micros, Phase};
use vumara_protocol::{ReplicaMask, Signature, Statement};
use vumara_simulator::{Config, Delivery, MILLISECOND, SECOND};

fn start_distant_cluster() -> Cluster {
    let mut cluster = Cluster::start(Config {
        site_delay_us: 10 * MILLISECOND,
        ..create_config()
    });
    cluster.simulation.run_for(2 * SECOND);
    cluster
}

/// Returns the time from A entering `view` to A leaving it.
fn measure_view(cluster: &mut Cluster, view: u64) -> Micros {
    cluster.wait_until(|cluster| cluster.get_status(A).view >= view);
    let start = cluster.simulation.now();
    cluster.wait_until(|cluster| cluster.get_status(A).view > view);
    cluster.simulation.now() - start
}

fn drop_proposals(cluster: &mut Cluster, leaders: ReplicaMask) {
    cluster.set_filter(&[], move |from, _, message| {
        drop_if(leaders.contains(from) && matches!(message, Message::Proposal(_)))
    });
}

#[test]
fn views_without_a_proposal_end_sooner_than_twice_a_normal_view() {
    let mut cluster = start_distant_cluster();
    let view = cluster.find_future_view(X);
    cluster.wait_until(|cluster| cluster.get_status(A).view >= view - 1);
    drop_proposals(&mut cluster, to_mask(&[X, Y]));
    for view in [view, view + 1] {
        let duration = measure_view(&mut cluster, view);
        assert!(duration < 80 * MILLISECOND, "duration={duration}");
    }
    let duration = measure_view(&mut cluster, view + 2);
    assert!(
        duration < 26 * MILLISECOND,
        "the sets were not early: duration={duration}"
    );
    cluster.finish();
}

#[test]
fn exactly_five_replicas_keep_the_full_timeout() {
    let mut cluster = start_distant_cluster();
    cluster.stop_replicas(&[X, Y]);
    cluster.simulation.run_for(SECOND);
    let view = cluster.find_future_view(C);
    cluster.wait_until(|cluster| cluster.get_status(A).view >= view - 1);
    drop_proposals(&mut cluster, to_mask(&[C]));
    let duration = measure_view(&mut cluster, view);
    assert!(duration > 85 * MILLISECOND, "duration={duration}");
    cluster.finish();
}

/// D and E still hear X, so X is never skipped.
#[test]
fn a_leader_that_three_replicas_lost_costs_no_timeout() {
    let mut cluster = Cluster::start(create_config());
    cluster.set_filter(&[], |from, to, message| {
        let is_cut = |first, second| first == X && [A, B, C].contains(&second);
        let is_helping =
            is_faulty(from) && matches!(get_vote(message), Some(Statement::Nullify(_)));
        drop_if(is_cut(from, to) || is_cut(to, from) || is_helping)
    });
    cluster.simulation.run_for(200 * MILLISECOND);
    let count_timeouts =
        |cluster: &Cluster| CORRECT.map(|replica| cluster.get_status(replica).timeout_count);
    let timeout_counts = count_timeouts(&cluster);
    cluster.simulation.run_for(5 * SECOND);
    assert_eq!(count_timeouts(&cluster), timeout_counts);
    cluster.finish();
}

/// X alternates between voting and starting, which changes the suspects of A each time.
#[test]
fn a_peer_cannot_make_a_replica_flood_the_others_with_heartbeats() {
    let mut cluster = Cluster::start(create_config());
    let heartbeat_count = Arc::new(AtomicUsize::new(0));
    let counter = heartbeat_count.clone();
    cluster.set_filter(&[], move |from, to, message| {
        if (from, to) == (A, B) && matches!(message, Message::Heartbeat(_)) {
            counter.fetch_add(1, Ordering::Relaxed);
        }
        Delivery::Deliver
    });
    for index in 0..2_000 {
        let heartbeat = Heartbeat {
            is_voting: index % 2 == 0,
            ..Heartbeat::default()
        };
        (cluster.simulation).inject_message(X, A, Message::Heartbeat(heartbeat));
        cluster.simulation.run_for(100);
    }
    let heartbeat_count = heartbeat_count.load(Ordering::Relaxed);
    assert!(heartbeat_count <= 101, "heartbeat_count={heartbeat_count}");
    cluster.finish();
}

#[test]
fn leaders_that_receive_nothing_are_skipped_without_further_timeouts() {
    let mut cluster = Cluster::start(create_config());
    cluster.set_filter(&[], |_, to, _| drop_if(is_faulty(to)));
    cluster.simulation.run_for(200 * MILLISECOND);
    let timeout_count = cluster.get_status(A).timeout_count;
    cluster.simulation.run_for(5 * SECOND);
    assert_eq!(cluster.get_status(A).timeout_count, timeout_count);
    cluster.finish();
}

#[test]
fn a_restarted_replica_is_not_blamed_for_what_it_sent_ahead() {
    let mut cluster = Cluster::start(create_config());
    let mut proposal = (cluster.log)
        .select_all(|from, _, message| match message {
            Message::Proposal(proposal) if from == X => Some(Proposal::clone(proposal)),
            _ => None,
        })
        .remove(0);
    proposal.batch.view = cluster.find_future_view(X) + 7 * 50;
    proposal.parent.view = proposal.batch.view;
    let view = proposal.batch.view;
    let forgery = Message::Vote(VoteMessage {
        statement: Statement::Nullify(u64::MAX),
        signature: Signature([0; 64]),
        leader_signature: None,
        suspected: ReplicaMask::default(),
    });
    for message in [Message::Proposal(Arc::new(proposal)), forgery] {
        for replica in CORRECT {
            cluster
                .simulation
                .inject_message(X, replica, message.clone());
        }
    }
    cluster.wait_for_batches(2);
    cluster.restart_replicas(&[X]);
    cluster.wait_until(|cluster| cluster.get_status(A).view > view);
    assert_eq!(cluster.get_status(X).phase, Phase::Voting);
    for (replica, peer) in CORRECT.into_iter().flat_map(|id| [(id, X), (X, id)]) {
        assert_eq!(
            cluster.get_status(replica).peers[peer.index()].violation_count,
            0
        );
    }
    cluster.finish();
}
