//! Disks with slow syncs, and disks that are limited in operations per second.

use crate::support::*;
use vumara_adversary::peer::PeerFault;
use vumara_consensus::message::Message;
use vumara_protocol::{ReplicaMask, Statement};
use vumara_simulator::{Behaviour, Config, Delivery, Fault, FaultId, MILLISECOND, SECOND, Stop};

/// Exactly 5 replicas run, so that every vote is needed.
fn start_slow_cluster() -> Cluster {
    let mut cluster = Cluster::start(create_config());
    cluster.stop_replicas(&[X, Y]);
    cluster.simulation.begin_fault(Fault::SlowDisk {
        replicas: to_mask(&CORRECT),
        delay_us: 20 * MILLISECOND,
    });
    cluster.simulation.run_for(2 * SECOND);
    cluster
}

#[test]
fn finalize_votes_share_the_next_sync_and_none_is_lost() {
    let mut cluster = start_slow_cluster();
    // E's own vote then completes the next notarization while its finalize vote is still waiting.
    cluster.set_filter(&[E], |_, to, message| match message {
        Message::Proposal(proposal) if to == E && proposal.batch.view % 2 == 0 => {
            Delivery::Delay(30 * MILLISECOND)
        }
        _ => Delivery::Deliver,
    });
    cluster.simulation.run_for(3 * SECOND);
    for voter in CORRECT {
        let votes = cluster.log.list_votes(voter);
        let last_view = votes.iter().map(Statement::view).max().unwrap();
        let mut shared_count = 0;
        for vote in votes.iter().filter(|vote| vote.view() + 1 < last_view) {
            let Statement::Notarize(batch) = *vote else {
                continue;
            };
            let index = (votes.iter())
                .position(|other| *other == Statement::Finalize(batch))
                .unwrap_or_else(|| panic!("voter={voter} did not finalize view={}", batch.view));
            shared_count += usize::from(votes[..index].iter().any(|it| it.view() > batch.view));
        }
        assert!(shared_count > 0, "voter={voter}");
    }
    cluster.clear_filter();
    cluster.finish();
}

#[test]
fn a_batch_is_finalized_before_a_missing_proposal_times_out() {
    let mut cluster = start_slow_cluster();
    let view = cluster.find_future_view(C);
    cluster.set_filter(&CORRECT, move |_, _, message| {
        drop_if(matches!(message, Message::Proposal(proposal) if proposal.batch.view == view))
    });
    cluster.wait_until(|cluster| cluster.simulation.get_final_batch().view >= view - 1);
    assert!(!cluster.log.has_voted(A, view));
    cluster.clear_filter();
    cluster.finish();
}

/// Four sites that are 20 ms apart, where the disks of `replicas` have had 50 operations a second for 3 s.
fn start_limited_cluster(seed: u64, replicas: ReplicaMask) -> (Cluster, FaultId) {
    let mut config = Config {
        seed,
        site_delay_us: 10 * MILLISECOND,
        device_delay_us: 5 * MILLISECOND,
        ..create_config()
    };
    config.settings.checkpoint_interval_ms = 8_000;
    let mut cluster = Cluster::start(config);
    let fault = cluster.simulation.begin_fault(Fault::LimitedDisk {
        replicas,
        operations_per_s: 50,
    });
    cluster.simulation.run_for(3 * SECOND);
    (cluster, fault)
}

/// The fault of X and Y spans two checkpoints, and their restart a third.
#[test]
fn limited_disks_and_two_faulty_replicas_leave_a_margin_to_the_deadline() {
    let replicas = to_mask(&[X, Y]);
    let faults = [
        Fault::Crash {
            replicas,
            stop: Stop::Kill,
            action_count: 0,
        },
        Fault::Pause { replicas },
        Fault::Byzantine {
            replicas,
            behaviour: Behaviour::Peer(PeerFault::LateProposal(None)),
        },
    ];
    for limited in [
        to_mask(&[D, E, X, Y]),
        to_mask(&[A, B, C, D]),
        ReplicaMask::ALL,
    ] {
        for (seed, fault) in (0..2).flat_map(|seed| faults.iter().map(move |fault| (seed, fault))) {
            let (mut cluster, _) = start_limited_cluster(seed, limited);
            let fault_id = cluster.simulation.begin_fault(fault.clone());
            cluster.simulation.run_for(16 * SECOND);
            cluster.simulation.end_fault(fault_id);
            cluster.restart_replicas(&[X, Y]);
            cluster.simulation.run_for(8 * SECOND);
            let wait_ms = cluster.finish().max_counted_wait_us / MILLISECOND;
            assert!(
                wait_ms <= 850,
                "wait_ms={wait_ms} seed={seed} limited={limited:?} fault={fault:?}"
            );
        }
    }
}

#[test]
fn views_are_paced_only_while_disks_stall() {
    let (mut cluster, fault) = start_limited_cluster(0, ReplicaMask::ALL);
    cluster.simulation.end_fault(fault);
    let mut count_batches_after = |delay_us| {
        cluster.simulation.run_for(delay_us);
        let height = cluster.simulation.get_final_batch().height;
        cluster.simulation.run_for(SECOND);
        cluster.simulation.get_final_batch().height - height
    };
    let (paced_count, unpaced_count) = (count_batches_after(0), count_batches_after(5 * SECOND));
    assert!(paced_count <= 16, "paced_count={paced_count}");
    assert!(unpaced_count >= 35, "unpaced_count={unpaced_count}");
    cluster.finish();
}

/// Every correct replica votes notarize in such a leader's view, but no batch gets a quorum.
#[test]
fn equivocating_leaders_do_not_exhaust_the_deadline_on_limited_disks() {
    for seed in 0..3 {
        let (mut cluster, _) = start_limited_cluster(seed, ReplicaMask::ALL);
        cluster.simulation.begin_fault(Fault::Byzantine {
            replicas: to_mask(&[X, Y]),
            behaviour: Behaviour::Peer(PeerFault::Equivocate),
        });
        cluster.simulation.run_for(16 * SECOND);
        cluster.finish();
    }
}
