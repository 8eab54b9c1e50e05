//! Checkpoints and state transfer.

use crate::support::*;
use std::cell::Cell;
use std::rc::Rc;
use vumara_adversary::Defect;
use vumara_consensus::Phase;
use vumara_consensus::message::{Heartbeat, Message, Request, Response};
use vumara_protocol::{Checkpoint, CheckpointVote, ReplicaId};
use vumara_simulator::{
    Config, Damage, Delivery, Effect, Fault, Healing, MILLISECOND, SECOND, Topology,
};

/// If replicas signed a checkpoint from memory, all would prune, and a power loss before the
/// snapshots are synced would leave neither log nor snapshot.
#[test]
fn power_loss_at_any_stage_of_a_checkpoint_leaves_a_log_or_a_snapshot() {
    let mut lost_snapshot_count = 0;
    for delay_ms in (0..400).step_by(50) {
        let mut cluster = Cluster::start(Config {
            snapshot_us: 200 * MILLISECOND,
            ..create_config()
        });
        cluster.wait_until(|cluster| cluster.get_status(A).stable_height > 1);
        cluster.simulation.run_for(delay_ms * MILLISECOND);
        cluster.stop_replicas(&[X, Y]);
        cluster.restart_replicas(&CORRECT);
        lost_snapshot_count += cluster
            .finish()
            .get_effect_count(Effect::UnsyncedSnapshotLoss);
    }
    assert!(lost_snapshot_count > 0);
}

/// A returns with an empty disk. X and Y answer first, with checkpoints that `falsify` alters in
/// the same way, with altered chunks, and with the highest possible applied tick.
fn catch_up_among_liars(falsify: fn(&mut Checkpoint)) -> Cluster {
    let mut cluster = Cluster::start(Config {
        spare_block_count: 390_000,
        ..create_config()
    });
    cluster.simulation.run_for(SECOND);
    let identities = [X, Y].map(|replica| cluster.simulation.get_faulty_identity(replica));
    cluster.set_filter(&[], move |from: ReplicaId, to, message| {
        match message.clone() {
            _ if to != A => Delivery::Deliver,
            Message::Checkpoint(_) | Message::Response(_) if !is_faulty(from) => {
                Delivery::Delay(10 * MILLISECOND)
            }
            _ if !is_faulty(from) => Delivery::Deliver,
            Message::Checkpoint(CheckpointVote { mut checkpoint, .. }) => {
                falsify(&mut checkpoint);
                let identity = &identities[from.index() - X.index()];
                replace_with(Message::Checkpoint(CheckpointVote::sign(
                    identity, checkpoint,
                )))
            }
            Message::Response(Response::Chunk {
                root,
                index,
                mut bytes,
            }) => {
                bytes.iter_mut().take(1).for_each(|byte| *byte ^= 1);
                replace_with(Message::Response(Response::Chunk { root, index, bytes }))
            }
            Message::Heartbeat(heartbeat) => replace_with(Message::Heartbeat(Heartbeat {
                applied_tick: u64::MAX,
                ..heartbeat
            })),
            _ => Delivery::Deliver,
        }
    });
    let start = cluster.simulation.now();
    cluster.simulation.damage_disk(A, Damage::Wipe);
    cluster.wait_until(|cluster| cluster.get_status(A).phase == Phase::Voting);
    assert!(cluster.simulation.now() < start + SECOND);
    assert_eq!(cluster.get_status(A).transfer_count, 1);
    cluster.stop_replicas(&[X, Y]);
    cluster.wait_for_batches(20);
    cluster
}

/// In BFT-SMaRt, state transfer counted replies without comparing them.
#[test]
fn state_transfer_compares_checkpoints_and_verifies_chunks() {
    let cluster = catch_up_among_liars(|checkpoint| checkpoint.root.0[0] ^= 1);
    let peers = cluster.get_status(A).peers;
    assert!(peers[X.index()].violation_count + peers[Y.index()].violation_count > 0);
    cluster.finish();
}

/// In CometBFT, a peer's unverified height stalled catch-up.
#[test]
fn uncertified_height_does_not_stall_catch_up() {
    let cluster = catch_up_among_liars(|checkpoint| {
        checkpoint.batch.height += 1_000_000;
        checkpoint.batch.tick += 1_000_000;
    });
    cluster.finish();
}

/// B and C lack the snapshot or refuse to serve it, and their refusals overlap.
#[test]
fn peers_that_refuse_a_chunk_do_not_keep_others_from_being_asked() {
    let mut cluster = Cluster::start(Config {
        faulty: to_mask(&[B, C]),
        topology: Topology::with_delay(10 * MILLISECOND),
        ..Config::default()
    });
    cluster.simulation.run_for(3 * SECOND);
    cluster.set_filter(&[], |from, _, message| match *message {
        Message::Response(Response::Chunk { root, index, .. }) if from == B || from == C => {
            replace_with(Message::Response(Response::Chunk {
                root,
                index,
                bytes: Vec::new(),
            }))
        }
        _ => Delivery::Deliver,
    });
    let outage = cluster.stop_replicas(&[A]);
    cluster.simulation.damage_disk(Y, Damage::Wipe);
    cluster.wait_until(|cluster| cluster.get_status(Y).transfer_count == 1);
    cluster.simulation.end_fault(outage);
    cluster.finish();
}

/// Each replica must skip most checkpoints, and pruning needs all 5 to sign the same one.
#[test]
fn replicas_that_cannot_save_every_checkpoint_agree_on_some() {
    let mut config = Config {
        snapshot_us: 200 * MILLISECOND,
        ..create_config()
    };
    config.settings.checkpoint_interval_ms = 50;
    let mut cluster = Cluster::start(config);
    cluster.stop_replicas(&[X, Y]);
    for _ in 0..5 {
        let stable_height = cluster.get_status(A).stable_height;
        cluster.simulation.run_for(2 * SECOND);
        assert!(cluster.get_status(A).stable_height > stable_height);
    }
    cluster.finish();
}

/// The seeded runs exempt such a replica from the comparison of snapshots and results.
#[test]
fn replica_with_a_transient_defect_returns_to_the_correct_state_and_keeps_it() {
    for &(name, defect) in Defect::VARIANTS {
        let mut cluster = Cluster::start(Config::default());
        let replicas = to_mask(&[A]);
        let fault = (cluster.simulation).begin_fault(Fault::Defect { replicas, defect });
        cluster.wait_until(|cluster| cluster.get_status(A).execution_alarm_count > 0);
        assert!(cluster.simulation.is_diverged(A), "defect={name}");
        cluster.simulation.end_fault(fault);
        cluster.wait_until(|cluster| !cluster.simulation.is_diverged(A));

        let repaired = cluster.get_status(A);
        let is_diverged = (cluster.simulation).run_until(2 * SECOND, |state| state.is_diverged(A));
        let later = cluster.get_status(A);
        assert!(
            !is_diverged && later.stable_height > repaired.stable_height,
            "defect={name}"
        );
        assert_eq!(
            later.execution_alarm_count, repaired.execution_alarm_count,
            "defect={name}"
        );
        cluster.finish();
    }
}

/// Every peer holds a lost request for the only chunk, and no newer checkpoint comes.
#[test]
fn lost_chunk_requests_are_repeated_soon() {
    let mut cluster = Cluster::start(disable_pacing(create_config_with_checkpoints(4_000)));
    cluster.simulation.run_for(3_200 * MILLISECOND);
    let lost_count = Rc::new(Cell::new(0));
    let counter = lost_count.clone();
    cluster.set_filter(&[], move |from, _, message| {
        let is_lost = from == A && matches!(message, Message::Request(Request::Chunk { .. }));
        counter.set(counter.get() + usize::from(is_lost));
        drop_if(is_lost)
    });
    cluster.simulation.damage_disk(A, Damage::Wipe);
    cluster.wait_until(|_| lost_count.get() == 6);
    cluster.clear_filter();
    cluster.simulation.run_for(200 * MILLISECOND);
    assert_eq!(cluster.get_status(A).transfer_count, 1);
    cluster.finish();
}

/// While A is cut off, the others prune its missing batches. Their checkpoint votes are lost, and
/// no tick stalls afterwards, so nothing prompts a resend.
#[test]
fn replica_that_missed_the_checkpoint_votes_asks_for_them() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(2_000));
    let partition = cluster.partition_replicas(&[A], Healing::Silent);
    cluster.simulation.run_for(5_200 * MILLISECOND);
    cluster.simulation.end_fault(partition);
    cluster.simulation.run_for(300 * MILLISECOND);
    assert_eq!(cluster.get_status(A).transfer_count, 1);
    cluster.finish();
}

/// The peers no longer hold the first snapshot that A asks for, and the next one is certified soon.
#[test]
fn transfer_leaves_a_snapshot_that_the_peers_lack() {
    let mut config = create_config_with_checkpoints(50);
    // A checkpoint needs the end of a period.
    config.settings.min_tick_interval_us = 750;
    let mut cluster = Cluster::start(config);
    let first_root = Rc::new(Cell::new(None));
    let found_root = first_root.clone();
    cluster.set_filter(&[], move |_, _, message| match *message {
        Message::Response(Response::Manifest { root, .. })
            if found_root.get().is_none_or(|first| first == root) =>
        {
            found_root.set(Some(root));
            replace_with(Message::Response(Response::Manifest {
                root,
                chunk_digests: Vec::new(),
            }))
        }
        _ => Delivery::Deliver,
    });
    cluster.simulation.damage_disk(A, Damage::Wipe);
    cluster.wait_until(|_| first_root.get().is_some());
    let duration_us = cluster.wait_until(|cluster| cluster.get_status(A).transfer_count > 0);
    assert_eq!(cluster.get_status(A).transfer_count, 1);
    assert!(
        duration_us <= 120 * MILLISECOND,
        "duration_us={duration_us}"
    );
    cluster.finish();
}

/// The quorum needs E, whose batches are pruned. The others restart from a snapshot that A and B,
/// or all of them, have just synced, and whose votes they never received.
#[test]
fn replica_far_behind_catches_up_after_all_others_restart_at_a_checkpoint() {
    for slow in [&[][..], &[C, D]] {
        let mut cluster = Cluster::start(create_config());
        let outage = cluster.stop_replicas(&[E]);
        cluster.simulation.run_for(SECOND);
        let faults: Vec<_> = (slow.iter())
            .map(|replica| cluster.slow_down_execution(*replica, 500))
            .collect();
        cluster.set_filter(&CORRECT, |_, _, message| {
            drop_if(matches!(
                message,
                Message::Checkpoint(_) | Message::Finalize(_) | Message::Response(_)
            ))
        });
        cluster.wait_until(|cluster| {
            let is_vote = |from, _, message: &Message| {
                matches!(message, Message::Checkpoint(_)).then_some(from)
            };
            let signers = cluster.log.select_all(is_vote);
            [A, B, C, D]
                .iter()
                .all(|signer| slow.contains(signer) || signers.contains(signer))
        });
        cluster.stop_replicas(&[X, Y]);
        cluster.restart_replicas(&[A, B, C, D]);
        (faults.into_iter().chain([outage])).for_each(|fault| cluster.simulation.end_fault(fault));
        cluster.clear_filter();
        cluster.finish();
    }
}

/// A and B restart with a snapshot that C and D have not reached, and E needs a snapshot.
#[test]
fn restarted_replicas_also_vote_for_their_stable_snapshot() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(1_000));
    let absence = cluster.stop_replicas(&[E]);
    for _ in 0..3 {
        let height = cluster.get_status(A).stable_height;
        cluster.wait_until(|cluster| cluster.get_status(A).stable_height > height);
    }
    cluster.run_for_ms(100);
    let faults = [C, D].map(|replica| cluster.slow_down_execution(replica, 1_000));
    cluster.run_for_ms(1_500);
    cluster.stop_replicas(&[X, Y]);
    cluster.restart_replicas(&[A, B]);
    cluster.simulation.end_fault(absence);
    cluster.run_for_ms(500);
    assert_eq!(cluster.get_status(E).transfer_count, 1);
    (faults.into_iter()).for_each(|fault| cluster.simulation.end_fault(fault));
    cluster.finish();
}

/// A state of 12 chunks, of which each peer serves 4 a second. A transfer spans several checkpoints.
fn start_slow_transfer() -> Cluster {
    let mut config = create_config_with_checkpoints(100);
    config.spare_block_count = 390_000;
    config.settings.serving_bytes_per_s = 1 << 18;
    let mut cluster = Cluster::start(config);
    cluster.simulation.damage_disk(A, Damage::Wipe);
    cluster
}

/// Calls `step` every 100 ms until A votes, which must take under 10 s and few snapshots.
#[track_caller]
fn finish_slow_transfer(mut cluster: Cluster, mut step: impl FnMut(&mut Cluster)) {
    let start = cluster.simulation.now();
    while cluster.get_status(A).phase != Phase::Voting || cluster.get_status(A).is_transferring {
        let transfer_count = cluster.get_status(A).transfer_count;
        assert!(
            cluster.simulation.now() < start + 10 * SECOND,
            "the replica never catches up: transfer_count={transfer_count}"
        );
        step(&mut cluster);
        cluster.run_for_ms(100);
    }
    cluster.run_for_ms(1_000);
    let status = cluster.get_status(A);
    assert!(status.transfer_count <= 2 && !status.is_transferring);
    assert!(status.stable_height + 64 > cluster.get_status(B).stable_height);
}

/// All peers pause at the same times, for longer than a stalled transfer is otherwise kept.
#[test]
fn transfer_from_rate_limited_peers_completes() {
    finish_slow_transfer(start_slow_transfer(), |_| {});
}

/// The chunks queue on the link of A for longer than any timeout of their requests.
#[test]
fn transfer_uses_chunks_that_arrive_after_their_timeout() {
    let mut cluster = start_slow_transfer();
    cluster.set_filter(&[A], |_, _, message| match message {
        Message::Response(Response::Chunk { .. }) => Delivery::Delay(1_300 * MILLISECOND),
        _ => Delivery::Deliver,
    });
    finish_slow_transfer(cluster, |_| {});
}

#[test]
fn requests_for_other_snapshots_do_not_displace_the_one_that_a_replica_fetches() {
    let mut cluster = start_slow_transfer();
    cluster.set_filter(&[A], |_, _, message| match message {
        Message::Response(Response::Chunk { .. }) => Delivery::Delay(400 * MILLISECOND),
        _ => Delivery::Deliver,
    });
    finish_slow_transfer(cluster, |cluster| {
        let checkpoints = cluster.log.select_all(|from, to, message| match message {
            Message::Checkpoint(vote) if (from, to) == (B, X) => Some(vote.checkpoint),
            _ => None,
        });
        for checkpoint in checkpoints.iter().rev().take(4) {
            for recipient in [B, C, D, E, Y] {
                let request = Message::Request(Request::Manifest(*checkpoint));
                cluster.simulation.inject_message(X, recipient, request);
            }
        }
    });
}
