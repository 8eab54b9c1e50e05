//! Schedules in which seeds missed the deadline, or nearly did. Each asserts a margin.

use crate::support::*;
use std::cell::Cell;
use std::rc::Rc;
use vumara_consensus::Phase;
use vumara_consensus::message::{Heartbeat, Message, Request, Response};
use vumara_protocol::{ReplicaId, ReplicaMask};
use vumara_simulator::{
    Config, Damage, Delivery, Fault, FaultId, Healing, LinkSet, MILLISECOND, Micros, SECOND,
};

impl Cluster {
    /// Lets the first client reach only A, B and C.
    fn isolate_client(&mut self) {
        let replicas = to_mask(&[D, E, X, Y]);
        self.simulation.begin_fault(Fault::DeviceIsolation {
            client_index: 0,
            replicas,
        });
    }

    fn slow_down_execution(&mut self, replica: ReplicaId) {
        let (replicas, delay_us) = (to_mask(&[replica]), 20 * MILLISECOND);
        self.simulation
            .begin_fault(Fault::SlowExecution { replicas, delay_us });
    }

    fn partition_replicas(&mut self, replicas: &[ReplicaId]) -> FaultId {
        let links = LinkSet::around(to_mask(replicas));
        self.simulation.begin_fault(Fault::Partition {
            links,
            healing: Healing::Silent,
        })
    }

    fn drop_faulty_messages_except_heartbeats(&mut self) {
        self.set_filter(&[], |from, _, message| {
            drop_if(is_faulty(from) && !matches!(message, Message::Heartbeat(_)))
        });
    }

    fn count_batches(&mut self, duration_us: Micros) -> u64 {
        let height = self.simulation.get_final_batch().height;
        self.simulation.run_for(duration_us);
        self.simulation.get_final_batch().height - height
    }

    /// Ends `slow_period` at the moment from which X and Y send only heartbeats.
    #[track_caller]
    fn finish_after_slow_period(mut self, slow_period: FaultId, limit_ms: u64) {
        self.drop_faulty_messages_except_heartbeats();
        self.simulation.end_fault(slow_period);
        self.simulation.run_for(2 * SECOND);
        self.finish_within(limit_ms);
    }

    #[track_caller]
    fn finish_within(self, limit_ms: u64) {
        let wait_ms = self.finish().max_counted_wait_us / MILLISECOND;
        assert!(
            wait_ms <= limit_ms,
            "wait_ms={wait_ms} exceeds limit_ms={limit_ms}"
        );
    }
}

fn create_config_with_checkpoints(interval_ms: u64) -> Config {
    let mut config = create_config();
    config.settings.checkpoint_interval_ms = interval_ms;
    config
}

/// X and Y tell `recipients` that they lag and have a starved input.
fn claim_lag(cluster: &mut Cluster, recipients: ReplicaMask) {
    cluster.set_filter(&[], move |from, to, message| match message {
        Message::Heartbeat(heartbeat) if is_faulty(from) && recipients.contains(to) => {
            replace_with(Message::Heartbeat(Heartbeat {
                is_lagging: true,
                has_starved_input: true,
                ..heartbeat.clone()
            }))
        }
        _ => Delivery::Deliver,
    });
}

/// No quorum needs C, so only the device's starved inputs can limit its lag.
#[test]
fn device_with_three_replicas_is_answered_while_one_executes_slowly() {
    for misled in [&[][..], &[C], &[A, B], &[A, D]] {
        let mut cluster = Cluster::start(create_config_with_checkpoints(8_000));
        claim_lag(&mut cluster, to_mask(misled));
        cluster.isolate_client();
        cluster.slow_down_execution(C);
        cluster.simulation.run_for(6 * SECOND);
        cluster.finish_within(600);
    }
}

#[test]
fn neither_a_lagging_replica_nor_two_liars_slow_views_unless_an_input_starves() {
    let mut cluster = Cluster::start(create_config());
    let batch_count = cluster.count_batches(SECOND);
    claim_lag(&mut cluster, ReplicaMask::ALL);
    assert!(cluster.count_batches(SECOND) >= batch_count * 9 / 10);
    cluster.clear_filter();
    cluster.slow_down_execution(C);
    cluster.simulation.run_for(SECOND);
    assert!(cluster.count_batches(SECOND) >= batch_count * 8 / 10);
    cluster.finish();
}

/// C returns too few batches behind for the fixed rule, but executing them would take a second.
#[test]
fn slow_replica_restores_a_checkpoint_instead_of_executing_its_backlog() {
    let mut cluster = Cluster::start(create_config());
    cluster.isolate_client();
    cluster.slow_down_execution(C);
    cluster.simulation.run_for(SECOND);
    let partition = cluster.partition_replicas(&[C]);
    cluster.wait_for_batches(55);
    cluster.simulation.end_fault(partition);
    cluster.simulation.run_for(2 * SECOND);
    cluster.finish_within(700);
}

/// Slow syncs inflate every measurement, and X and Y stop proposing when they end. What may remain is
/// one sync of 250 ms, one timeout of 300 ms while the round trip falls, and one of 150 ms.
#[test]
fn timeouts_of_a_slow_period_do_not_outlast_it() {
    for duration_ms in (4_000..8_000).step_by(200) {
        let mut cluster = Cluster::start(create_config());
        let (replicas, delay_us) = (to_mask(&[A, B, C, D]), 250 * MILLISECOND);
        let fault = (cluster.simulation).begin_fault(Fault::SlowDisk { replicas, delay_us });
        cluster.simulation.run_for(duration_ms * MILLISECOND);
        cluster.finish_after_slow_period(fault, 700);
    }
}

/// All 7 replicas are slow, and X and Y lead the next views.
#[test]
fn timeouts_of_a_slow_cluster_do_not_outlast_it() {
    let mut cluster = Cluster::start(create_config());
    let (replicas, delay_us) = (ReplicaMask::ALL, 250 * MILLISECOND);
    let fault = (cluster.simulation).begin_fault(Fault::SlowDisk { replicas, delay_us });
    cluster.simulation.run_for(8 * SECOND);
    cluster.wait_until(|cluster| ReplicaId::leader_of(cluster.get_status(A).view) == E);
    cluster.finish_after_slow_period(fault, 450);
}

/// With X and Y down, one nullify vote prevents a view's finalization.
#[test]
fn late_proposal_gets_no_nullify_vote_while_two_other_replicas_are_silent() {
    let mut cluster = Cluster::start(create_config());
    cluster.stop_replicas(&[X, Y]);
    cluster.simulation.run_for(SECOND);
    let view = cluster.find_future_view(B);
    let timeout_count = cluster.get_status(A).timeout_count;
    cluster.set_filter(&[], move |_, _, message| match message {
        Message::Proposal(proposal) if proposal.batch.view == view => {
            Delivery::Delay(220 * MILLISECOND)
        }
        _ => Delivery::Deliver,
    });
    cluster.wait_until(|cluster| cluster.get_status(A).view > view);
    assert_eq!(cluster.get_status(A).timeout_count, timeout_count);
    cluster.finish();
}

/// E starts behind a partition, and the quorum needs it. What it learns when the partition ends
/// is new to it, but no sign of progress.
#[test]
fn old_finalization_does_not_restart_the_wait_of_a_starting_replica() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(8_000));
    let partition = cluster.partition_replicas(&[E]);
    cluster.wait_for_batches(5);
    cluster.stop_replicas(&[X, Y]);
    cluster.restart_replicas(&[E]);
    cluster.simulation.run_for(2 * SECOND);
    cluster.simulation.end_fault(partition);
    cluster.simulation.run_for(300 * MILLISECOND);
    assert_eq!(cluster.get_status(E).phase, Phase::Voting);
    cluster.finish();
}

/// Every peer holds a lost request for the only chunk, and no newer checkpoint comes.
#[test]
fn lost_chunk_requests_are_repeated_soon() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(4_000));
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
/// no view stalls afterwards, so nothing prompts a resend.
#[test]
fn replica_that_missed_the_checkpoint_votes_asks_for_them() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(2_000));
    let partition = cluster.partition_replicas(&[A]);
    cluster.simulation.run_for(5_200 * MILLISECOND);
    cluster.simulation.end_fault(partition);
    cluster.simulation.run_for(300 * MILLISECOND);
    assert_eq!(cluster.get_status(A).transfer_count, 1);
    cluster.finish();
}

/// X and Y look healthy but never vote, so every view waits for the slow replicas' syncs.
#[test]
fn backoff_lets_views_finalize_while_needed_replicas_stay_slow() {
    for slow in [&[E][..], &CORRECT] {
        let mut cluster = Cluster::start(create_config());
        cluster.drop_faulty_messages_except_heartbeats();
        let (replicas, delay_us) = (to_mask(slow), 250 * MILLISECOND);
        let fault = (cluster.simulation).begin_fault(Fault::SlowDisk { replicas, delay_us });
        cluster.simulation.run_for(10 * SECOND);
        let batch_count = cluster.count_batches(30 * SECOND);
        assert!(batch_count > 0, "slow={slow:?}");
        cluster.simulation.end_fault(fault);
        cluster.finish();
    }
}

/// Every checkpoint of the slow period is worth restoring, but only the last one is needed.
#[test]
fn restores_do_not_queue_behind_slow_batches() {
    let mut cluster = Cluster::start(Config {
        snapshot_us: 100 * MILLISECOND,
        ..create_config_with_checkpoints(200)
    });
    let (replicas, delay_us) = (to_mask(&[C]), 250 * MILLISECOND);
    let fault = (cluster.simulation).begin_fault(Fault::SlowExecution { replicas, delay_us });
    cluster.simulation.run_for(3 * SECOND);
    assert!(cluster.get_status(C).transfer_count <= 3);
    cluster.simulation.end_fault(fault);
    cluster.finish();
}

/// The peers no longer hold the first snapshot that A asks for, and the next one is certified soon.
#[test]
fn transfer_leaves_a_snapshot_that_the_peers_lack() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(50));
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
    cluster.simulation.run_for(120 * MILLISECOND);
    assert_eq!(cluster.get_status(A).transfer_count, 1);
    cluster.finish();
}

/// A sensor's changed report can need two answers in a row, and each waits for the whole backlog.
#[test]
fn frequent_checkpoints_keep_the_backlog_of_a_slow_replica_short() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(50));
    cluster.slow_down_execution(C);
    let max_lag = (0..300)
        .map(|_| {
            cluster.simulation.run_for(10 * MILLISECOND);
            let status = cluster.get_status(C);
            status.final_height - status.executed_height
        })
        .max();
    assert!(max_lag <= Some(22), "max_lag={max_lag:?}");
    cluster.finish();
}
