//! Checkpoints, the start-up rule and state transfer.

use crate::support::*;
use std::cell::Cell;
use std::rc::Rc;
use vumara_adversary::Defect;
use vumara_consensus::Phase;
use vumara_consensus::message::{Heartbeat, Message, Response, StartAnswer};
use vumara_protocol::{Checkpoint, CheckpointVote, MATCH_QUORUM, ReplicaId, Statement, Vote};
use vumara_simulator::{
    Config, Damage, Delivery, Effect, Fault, FaultId, Healing, LinkSet, MILLISECOND, SECOND,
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

/// After a full restart, X shows each replica a genuine vote that it pruned long ago.
#[test]
fn pruned_vote_is_no_evidence_of_an_old_disk() {
    let mut cluster = Cluster::start(create_config());
    let old_votes = cluster.log.select_all(|signer, to, message| match message {
        Message::Vote(vote) if to == X => Some(Vote {
            statement: vote.statement,
            signer,
            signature: vote.signature,
        }),
        _ => None,
    });
    cluster.simulation.run_for(SECOND);
    let shown_count = Rc::new(Cell::new(0));
    let counter = shown_count.clone();
    cluster.set_filter(&[], move |from, to, message| match message {
        Message::StartAnswer(answer) if from == X => {
            let newest_vote = old_votes.iter().find(|vote| vote.signer == to).copied();
            counter.set(counter.get() + usize::from(newest_vote.is_some()));
            replace_with(Message::StartAnswer(Box::new(StartAnswer {
                newest_vote,
                ..(**answer).clone()
            })))
        }
        _ => drop_if(is_faulty(from)),
    });
    cluster.restart_replicas(&[A, B, C, D, E, X, Y]);
    cluster.finish();
    assert!(shown_count.get() >= CORRECT.len());
}

/// X and Y help to finalize the nonce of A, and fall silent. The other four cannot leave the next
/// view unless A may nullify it.
#[test]
fn rejoining_replica_nullifies_the_view_after_its_nonce() {
    let mut cluster = Cluster::start(create_config());
    let nonce_view = Rc::new(Cell::new(None));
    let found_view = nonce_view.clone();
    cluster.set_filter(&[], move |from, _, message| {
        if let Message::Proposal(proposal) = message
            && proposal
                .sets
                .iter()
                .filter(|set| !set.restart_nonces.is_empty())
                .count()
                >= MATCH_QUORUM
        {
            found_view.set(found_view.get().or(Some(proposal.batch.view)));
        }
        let is_needed = |view| get_vote(message).is_some_and(|vote| vote.view() <= view);
        drop_if(is_faulty(from) && !found_view.get().is_none_or(is_needed))
    });
    cluster.simulation.damage_disk(A, Damage::Wipe);
    cluster.simulation.run_for(20 * MILLISECOND);
    cluster.log.clear_messages();
    cluster.wait_until(|cluster| cluster.get_status(A).phase == Phase::Voting);
    cluster.wait_for_batches(5);
    let view = nonce_view.get().unwrap() + 1;
    let votes = cluster.log.list_votes(A);
    assert_eq!(votes[0], Statement::Nullify(view));
    assert!(
        votes
            .iter()
            .all(|vote| vote.view() > view || *vote == votes[0])
    );
    cluster.finish();
}

fn remove_evidence(answer: &StartAnswer) -> Delivery {
    replace_with(Message::StartAnswer(Box::new(StartAnswer {
        certificates: Vec::new(),
        newest_vote: None,
        ..*answer
    })))
}

/// A, B, C, X and Y finalize a view. A restarts with an old disk, and D, E, X and Y answer it
/// first. With A's vote, those four would nullify the final view.
#[test]
fn old_disk_does_not_vote_on_the_first_four_answers() {
    let mut cluster = Cluster::start(create_config());
    cluster.simulation.copy_disks();
    let links = LinkSet::between(to_mask(&[D, E]), to_mask(&[A, B, C, X, Y]));
    let partition = cluster.simulation.begin_fault(Fault::Partition {
        links,
        healing: Healing::Silent,
    });
    cluster.wait_for_batches(10);
    let crash = cluster.stop_replicas(&[A]);
    cluster.simulation.run_for(20 * MILLISECOND);
    cluster.set_filter(&CORRECT, |from, to, message| {
        let is_informed = |replica| [B, C].contains(&replica);
        match message {
            Message::StartAnswer(answer) if is_faulty(from) => remove_evidence(answer),
            _ if is_informed(from) && to == A => Delivery::Delay(300 * MILLISECOND),
            _ => drop_if(is_faulty(from) || is_informed(from)),
        }
    });
    cluster.simulation.end_fault(partition);
    cluster.simulation.damage_disk(A, Damage::Rollback);
    cluster.simulation.end_fault(crash);
    cluster.simulation.run_for(200 * MILLISECOND);
    let nullify = Statement::Nullify(cluster.get_status(D).view);
    assert!(cluster.log.list_votes(D).contains(&nullify));
    for sender in [X, Y] {
        let message = create_vote_message(&cluster.simulation.get_faulty_identity(sender), nullify);
        for recipient in [A, D, E] {
            cluster
                .simulation
                .inject_message(sender, recipient, message.clone());
        }
    }
    cluster.simulation.run_for(2 * SECOND);
    assert_eq!(cluster.get_status(A).phase, Phase::HistoryLost);
    assert_eq!(cluster.log.list_votes(A), []);
    cluster.clear_filter();
    cluster.finish();
}

/// In Sui, restoring an old snapshot bypassed the recovery for lost disks. Here the cluster needs
/// A, and A restarts a second time when no peer shows the evidence any more.
#[test]
fn restored_old_disk_stays_silent_across_restarts() {
    let mut cluster = Cluster::start(create_config());
    cluster.simulation.copy_disks();
    cluster.wait_for_batches(10);
    let outage = cluster.stop_replicas(&[X, Y]);
    cluster.simulation.damage_disk(A, Damage::Rollback);
    cluster.clear_filter();
    cluster.wait_until(|cluster| cluster.get_status(A).phase == Phase::HistoryLost);
    cluster.simulation.run_for(SECOND);
    assert_eq!(cluster.log.list_votes(A), []);

    cluster.set_filter(&[A], |_, to, message| match message {
        Message::StartAnswer(answer) => remove_evidence(answer),
        _ => drop_if(to == A),
    });
    cluster.restart_replicas(&[A]);
    cluster.simulation.run_for(2 * SECOND);
    assert_eq!(cluster.get_status(A).phase, Phase::HistoryLost);
    assert_eq!(cluster.log.list_votes(A), []);
    cluster.clear_filter();
    cluster.simulation.end_fault(outage);
    assert_eq!(cluster.finish().get_effect_count(Effect::RejoinByNonce), 1);
}

/// A returns with an empty disk. X and Y answer first, with checkpoints that `falsify` alters in
/// the same way, with altered chunks, and with the highest possible final view.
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
                final_view: u64::MAX,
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
        checkpoint.batch.view += 1_000_000;
    });
    cluster.finish();
}

/// The view of `message`, if it proposes a batch that a checkpoint follows.
fn get_checkpoint_view(message: &Message) -> Option<u64> {
    let Message::Proposal(proposal) = message else {
        return None;
    };
    let interval_ms = create_config().settings.checkpoint_interval_ms;
    (proposal.batch.time_ms / interval_ms > proposal.parent.time_ms / interval_ms)
        .then_some(proposal.batch.view)
}

/// Stalls ordering after the next checkpoint's batch. Then X and Y stop, A to D restart, and
/// `outage` ends. Until then `is_dropped` gets that batch's view, or `u64::MAX` before it is
/// proposed, and the recipient of each message.
#[track_caller]
fn restart_after_checkpoint(
    mut cluster: Cluster,
    outage: FaultId,
    is_dropped: fn(u64, ReplicaId, &Message) -> bool,
) {
    let last_view = Rc::new(Cell::new(u64::MAX));
    let found_view = last_view.clone();
    cluster.set_filter(&CORRECT, move |_, to, message| {
        let view = (found_view.get()).min(get_checkpoint_view(message).unwrap_or(u64::MAX));
        found_view.set(view);
        let is_later_set = matches!(message, Message::InputSet(set) if set.view > view);
        drop_if(is_later_set || is_dropped(view, to, message))
    });
    cluster.wait_until(|cluster| cluster.simulation.get_final_batch().view == last_view.get());
    cluster.simulation.run_for(15 * MILLISECOND);
    cluster.stop_replicas(&[X, Y]);
    cluster.restart_replicas(&[A, B, C, D]);
    cluster.simulation.end_fault(outage);
    cluster.clear_filter();
    cluster.finish();
}

/// The others restart from snapshots whose finalization they never synced, and the quorum needs E,
/// which is far behind. Only the checkpoint's signatures can show E the way.
#[test]
fn certified_checkpoint_replaces_a_lost_finalization() {
    let mut cluster = Cluster::start(create_config());
    let outage = cluster.stop_replicas(&[E]);
    restart_after_checkpoint(cluster, outage, |_, _, message| {
        matches!(message, Message::Checkpoint(_))
    });
}

/// B and C lack the snapshot or refuse to serve it, and their refusals overlap.
#[test]
fn peers_that_refuse_a_chunk_do_not_keep_others_from_being_asked() {
    let mut cluster = Cluster::start(Config {
        faulty: to_mask(&[B, C]),
        site_delay_us: 10 * MILLISECOND,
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
    cluster.simulation.damage_disk(Y, Damage::CorruptSnapshot);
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

/// E hears the votes but has no batch, as just after a partition. Its views would time out.
#[test]
fn replica_that_is_catching_up_asks_to_be_skipped() {
    let mut cluster = Cluster::start(create_config());
    let (is_voting, is_starved) = (Rc::new(Cell::new(true)), Rc::new(Cell::new(true)));
    let (reported, is_dropping) = (is_voting.clone(), is_starved.clone());
    cluster.set_filter(&[E], move |from, to, message| {
        if let Message::Heartbeat(heartbeat) = message
            && from == E
        {
            reported.set(heartbeat.is_voting);
        }
        let has_batch = matches!(message, Message::Proposal(_) | Message::Response(_));
        drop_if(to == E && has_batch && is_dropping.get())
    });
    cluster.simulation.run_for(1_000 * MILLISECOND);
    assert!(!is_voting.get());
    is_starved.set(false);
    cluster.wait_until(|_| is_voting.get());
    cluster.clear_filter();
    cluster.finish();
}

/// A checkpoint's view is both notarized and nullified, and the next leader has seen only the
/// nullification. A lagging replica learns of the checkpoint while it holds that leader's proposal.
#[test]
fn proposal_that_skips_a_checkpoint_does_not_get_its_leader_banned() {
    let mut cluster = Cluster::start(Config::default());

    let checkpoint_view = Rc::new(Cell::new(None));
    let found_view = checkpoint_view.clone();
    let get_lagging_replica = |view: u64| ReplicaId::leader_of(view + 5);
    cluster.set_filter(&[A, B, C, D, E, X, Y], move |_, to, message| {
        found_view.set(found_view.get().or(get_checkpoint_view(message)));
        let Some(view) = found_view.get() else {
            return Delivery::Deliver;
        };
        match message {
            Message::Proposal(proposal) if proposal.batch.view == view + 1 => drop_if(to != get_lagging_replica(view)),
            Message::Proposal(proposal) if proposal.batch.view == view => Delivery::Deliver,
            Message::Checkpoint(_) => Delivery::Deliver,
            _ if to == get_lagging_replica(view) => Delivery::Drop,
            Message::Vote(vote) if matches!(vote.statement, Statement::Notarize(batch) if batch.view == view) => {
                Delivery::Delay(60 * MILLISECOND)
            }
            _ => Delivery::Deliver,
        }
    });
    cluster.wait_until(|_| checkpoint_view.get().is_some());
    let view = checkpoint_view.get().unwrap();
    let lagging = get_lagging_replica(view);
    cluster.wait_until(|cluster| cluster.get_status(lagging).view > view);
    assert_eq!(cluster.get_status(lagging).view, view + 1);
    let parent_views = cluster.log.select_all(|_, to, message| match message {
        Message::Proposal(proposal) if (to, proposal.batch.view) == (lagging, view + 1) => {
            Some(proposal.parent.view)
        }
        _ => None,
    });
    assert_eq!(parent_views, [view - 1]);
    cluster.simulation.run_for(20 * MILLISECOND);
    cluster.clear_filter();
    cluster.finish();
}

/// Only A and B learn that a checkpoint is final, and they restart from its snapshot. C and D keep
/// the previous one, so neither has 3 signatures. The quorum needs E, whose batches are pruned.
#[test]
fn snapshot_is_never_synced_before_its_finalization() {
    let mut cluster = Cluster::start(create_config());
    let outage = cluster.stop_replicas(&[E]);
    cluster.simulation.run_for(SECOND);
    restart_after_checkpoint(cluster, outage, |view, to, message| match message {
        Message::Checkpoint(vote) => vote.checkpoint.batch.view >= view,
        _ => {
            to > B
                && matches!(get_statement(message), Some(Statement::Finalize(batch)) if batch.view >= view)
        }
    });
}
