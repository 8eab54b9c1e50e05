//! The start-up rule, with intact, old and lost disks.

use crate::support::*;
use std::cell::Cell;
use std::rc::Rc;
use vumara_adversary::peer::{FloodFault, PeerFault, Strategy};
use vumara_consensus::Phase;
use vumara_consensus::message::{Message, Response};
use vumara_consensus::participation::RecentStatements;
use vumara_consensus::timing::MAX_OPEN_TICKS;
use vumara_protocol::{Certificate, Claim, ReplicaMask, TickStatement, Vote};
use vumara_simulator::{
    Config, Damage, Delivery, Effect, Fault, Healing, LinkSet, MILLISECOND, SECOND, Stop,
};

fn remove_evidence(message: &Message) -> Option<Delivery> {
    let Message::StartAnswer { nonce, .. } = *message else {
        return None;
    };
    Some(replace_with(Message::StartAnswer {
        nonce,
        statements: RecentStatements::default(),
        aging_heights: Default::default(),
    }))
}

/// Every process that signs before its nonce is a window old counts, whatever it signs.
fn count_resumptions(cluster: &Cluster) -> u64 {
    (cluster.simulation.report()).get_effect_count(Effect::ResumeFromLog)
}

/// No vote is durable for a while, so the logs lack the last echoes, which X and Y show. As in
/// Malachite, a restarted replica could also send a second set, which the oracle would report.
#[test]
fn unsynced_echoes_are_no_evidence_of_an_old_disk() {
    let mut cluster = Cluster::start(create_config());
    let slow_disks = cluster.slow_down_disks(&CORRECT, 100);
    cluster.run_for_ms(50);
    let outage = cluster.stop_replicas(&CORRECT);
    cluster.simulation.end_fault(slow_disks);
    cluster.set_filter(&[], |from, _, message| {
        drop_if(is_faulty(from) && !matches!(message, Message::StartAnswer { .. }))
    });
    cluster.simulation.end_fault(outage);
    cluster.run_for_ms(600);
    let shown = cluster.log.select_all(|from, _, message| match message {
        Message::StartAnswer { statements, .. } if from == X => statements.last_echo.clone(),
        _ => None,
    });
    assert!(shown.len() >= CORRECT.len());
    assert!(
        cluster
            .log
            .list_statements(A)
            .iter()
            .any(|held| held.claim == Claim::Abstain)
    );
    assert!(
        cluster
            .finish()
            .get_effect_count(Effect::UnsyncedRecordLoss)
            > 0
    );
}

/// The oracle checks that nothing is contradicted, and that no horizon is lowered.
#[test]
fn crash_before_a_sync_and_then_a_power_loss_contradict_nothing() {
    for delay_ms in [0, 15, 190, 200, 215, 240] {
        let mut cluster = Cluster::start(create_config());
        cluster.stop_replicas(&[X, Y]);
        cluster.slow_down_disks(&CORRECT, 20);
        cluster.run_for_ms(100 + delay_ms % 20);
        let crash = cluster.crash_replicas(&[A, B], Stop::Kill);
        cluster.simulation.end_fault(crash);
        cluster.run_for_ms(delay_ms);
        cluster.restart_replicas(&CORRECT);
        assert!(
            cluster
                .finish()
                .get_effect_count(Effect::UnsyncedRecordLoss)
                > 0
        );
    }
}

/// Most ticks of the window are open, because their votes are lost.
#[test]
fn two_disks_that_are_lost_within_a_window_cause_no_conflict() {
    for damage in [Damage::Wipe, Damage::Rollback] {
        let mut cluster = Cluster::start(Config::default());
        cluster.simulation.copy_disks();
        cluster.set_filter(&ALL, |from, _, message| {
            drop_if(from > B && has_vote(message))
        });
        cluster.run_for_ms(100);
        [A, B]
            .into_iter()
            .for_each(|replica| cluster.simulation.damage_disk(replica, damage));
        cluster.run_for_ms(400);
        cluster.clear_filter();
        let duration_us =
            cluster.wait_for_phase(A, Phase::Voting) + cluster.wait_for_phase(B, Phase::Voting);
        assert!(duration_us < SECOND, "duration_us={duration_us}");
        cluster.run_for_ms(300);
        assert_eq!(cluster.finish().get_effect_count(Effect::RejoinByNonce), 2);
    }
}

/// The first client reaches only A, B and C, so its inputs wait until A lists them.
#[test]
fn restarted_replica_lists_inputs_within_the_deadline_on_a_national_network() {
    for damage in [None, Some(Damage::Wipe)] {
        let mut cluster = Cluster::start_loaded(create_site_config(50, &[]));
        cluster.isolate_client();
        let crash = cluster.crash_replicas(&[A], Stop::Kill);
        if let Some(damage) = damage {
            cluster.simulation.damage_disk(A, damage);
        }
        cluster.simulation.end_fault(crash);
        cluster.run_for_ms(2_000);
        cluster.finish_within(1_000);
    }
}

/// More ticks pass during one sync of A than may be open.
#[test]
fn replica_with_a_slow_disk_sends_its_sets_in_time() {
    let mut cluster = Cluster::start(Config::default());
    let interval_ms = cluster.get_status(A).tick_interval_us / MILLISECOND;
    cluster.slow_down_disks(&[A], MAX_OPEN_TICKS * interval_ms);
    cluster.run_for_ms(1_000);
    let count_exclusions = |cluster: &Cluster| cluster.get_status(B).peers[0].excluded_set_count;
    let (exclusion_count, tick) = (count_exclusions(&cluster), cluster.get_status(B).tick);
    cluster.run_for_ms(1_000);
    let tick_count = cluster.get_status(B).tick - tick;
    assert!(count_exclusions(&cluster) - exclusion_count < tick_count / 10);
    cluster.finish();
}

/// X and Y help to decide the nonce of A, and fall silent before A may sign.
#[test]
fn ordering_resumes_if_two_replicas_stop_just_after_a_nonce_is_included() {
    let mut cluster = Cluster::start(create_config());
    cluster.clear_filter();
    cluster.restart_replicas(&[A]);
    let find_nonce_tick = |cluster: &Cluster| {
        let ticks = cluster.log.select_all(|_, _, message| match message {
            Message::Set(set) if !set.restart_nonces.is_empty() => Some(set.tick),
            _ => None,
        });
        ticks.first().copied()
    };
    cluster.wait_until(|cluster| find_nonce_tick(cluster).is_some());
    let tick = find_nonce_tick(&cluster).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(A).tick > tick + 8);
    assert!(cluster.get_status(B).tick < tick + MAX_OPEN_TICKS);
    cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(1_000);
    cluster.finish_within(500);
}

/// The logs of X and Y lack their lies. Every quorum needs both before they can have rejoined.
#[test]
fn repaired_liars_resume_when_two_others_stop() {
    let flood = PeerFault::Flood {
        variant: Some(FloodFault::FarFuture),
        bytes_per_s: 2_000_000,
    };
    for (fault, stopped) in [
        (flood, [C, E]),
        (PeerFault::Equivocate, [C, D]),
        (PeerFault::PartialProposal, [B, C]),
        (PeerFault::LateProposal(None), [A, B]),
        (PeerFault::FalseInputSets(None), [A, B]),
        (PeerFault::Adaptive(Strategy::BEST_KNOWN), [D, E]),
    ] {
        for delay_ms in [0, 100] {
            println!("fault={fault:?} delay_ms={delay_ms}");
            let mut cluster = Cluster::start(create_site_config(20, &[X, Y]));
            let attack = cluster.begin_attack(&[X, Y], fault);
            cluster.run_for_ms(500);
            let crash = cluster.stop_replicas(&[X, Y]);
            cluster.simulation.end_fault(attack);
            cluster.simulation.end_fault(crash);
            cluster.run_for_ms(delay_ms);
            let outage = cluster.stop_replicas(&stopped);
            cluster.run_for_ms(1_200);
            cluster.simulation.end_fault(outage);
            cluster.finish_within(1_000);
        }
    }
}

/// X votes, so ticks are decided. But it echoes no correct set, so none holds the nonce of A.
#[test]
fn replica_resumes_while_a_faulty_one_excludes_every_set() {
    let mut cluster = Cluster::start(create_site_config(20, &[X, Y]));
    let identity = cluster.simulation.get_faulty_identity(X);
    // Earlier ticks get every vote, so that none of them stalls.
    let first_tick = cluster.find_future_tick();
    cluster.set_filter(&[], move |from, _, message| match get_tick(message) {
        Some(tick) if tick < first_tick => Delivery::Deliver,
        Some(tick) if from == X => {
            let (none, all) = (ReplicaMask::default(), ReplicaMask::ALL);
            let votes = [(1, none, all), (2, all, none)].map(|(ballot, yes, no)| Claim::Votes {
                ballot,
                yes,
                no,
            });
            let claims = votes.into_iter().chain([Claim::Abstain]);
            let sign = |claim| TickStatement::sign(&identity, tick, claim).into();
            replace_with(Message::Statements(claims.map(sign).collect()))
        }
        _ => drop_if(
            from == Y && !matches!(message, Message::Heartbeat(_) | Message::StartAnswer { .. }),
        ),
    });
    cluster.restart_replicas(&[A]);
    cluster.run_for_ms(3_000);
    cluster.finish_within(500);
}

/// The clocks of the four others have reached the end of the window, and their sets are all sent.
#[test]
fn restarted_replicas_do_not_turn_the_other_clocks_back() {
    let mut cluster = Cluster::start(create_site_config(10, &[]));
    let first_outage = cluster.stop_replicas(&[C]);
    cluster.run_for_ms(500);
    let second_outage = cluster.stop_replicas(&[A, B]);
    for replica in [A, B] {
        cluster.simulation.damage_disk(replica, Damage::CorruptLog);
    }
    cluster.run_for_ms(3_000);
    cluster.simulation.end_fault(first_outage);
    cluster.simulation.end_fault(second_outage);
    cluster.run_for_ms(1_000);
    cluster.finish_recovery_within(200);
}

#[test]
fn pair_that_restarts_every_300_ms_keeps_the_deadline_and_the_hop_bound() {
    let mut cluster = Cluster::start_loaded(create_site_config(20, &[]));
    let hop_bound_us = cluster.get_status(Y).hop_bound_us;
    for pair in [[A, B], [C, D], [E, X]].iter().cycle().take(29) {
        let crash = cluster.crash_replicas(pair, Stop::Kill);
        cluster.run_for_ms(50);
        cluster.simulation.end_fault(crash);
        cluster.run_for_ms(250);
        assert!(cluster.get_status(Y).hop_bound_us < 2 * hop_bound_us);
    }
    cluster.run_for_ms(1_000);
    cluster.finish_within(1_000);
}

/// Five processes run at all times, but no 5 run together for over 300 ms. A new process waits for
/// the answers of the pair that stops just after its start, which may show that its disk is old.
#[test]
#[should_panic(expected = "limit_ms=1000")]
fn pairs_that_stop_30_ms_after_the_last_pair_starts_keep_the_deadline() {
    let mut config = Config::default();
    config.settings.min_tick_interval_us = 16_000;
    config.settings.min_hop_bound_us = 40_000;
    let mut cluster = Cluster::start_loaded(config);
    for index in (0..60).step_by(2) {
        let pair = [ALL[index % 7], ALL[(index + 1) % 7]];
        let crash = cluster.crash_replicas(&pair, Stop::Kill);
        cluster.run_for_ms(270);
        cluster.simulation.end_fault(crash);
        cluster.run_for_ms(30);
    }
    cluster.run_for_ms(1_500);
    cluster.finish_within(1_000);
}

/// After a full restart, X shows each replica a genuine vote that it pruned long ago.
#[test]
fn pruned_vote_is_no_evidence_of_an_old_disk() {
    let mut cluster = Cluster::start(create_config());
    cluster.clear_filter();
    cluster.run_for_ms(20);
    let old_votes = ALL.map(|id| {
        cluster
            .log
            .list_statements(id)
            .into_iter()
            .find(|held| is_vote(&held.claim))
            .unwrap()
    });
    cluster.run_for_ms(1_000);
    let shown_count = Rc::new(Cell::new(0));
    let counter = shown_count.clone();
    cluster.set_filter(&[], move |from, to, message| match *message {
        Message::StartAnswer { nonce, .. } if from == X => {
            counter.set(counter.get() + 1);
            let mut statements = RecentStatements::default();
            statements.record_statement(&old_votes[to.index()]);
            replace_with(Message::StartAnswer {
                nonce,
                statements,
                aging_heights: Default::default(),
            })
        }
        _ => drop_if(is_faulty(from)),
    });
    cluster.restart_replicas(&ALL);
    cluster.finish();
    assert!(shown_count.get() >= CORRECT.len());
}

/// A, B, C, X and Y decide some ticks. A restarts with an old disk, and D, E, X and Y answer it
/// first. With A's votes, those four would exclude sets that are included.
#[test]
fn old_disk_does_not_vote_on_the_first_four_answers() {
    let mut cluster = Cluster::start(create_config());
    let resumption_count = count_resumptions(&cluster);
    cluster.simulation.copy_disks();
    let partition = cluster.partition_replicas(&[D, E], Healing::Silent);
    cluster.wait_for_batches(10);
    let crash = cluster.stop_replicas(&[A]);
    cluster.run_for_ms(20);
    cluster.set_filter(&CORRECT, |from, to, message| {
        let is_informed = [B, C].contains(&from);
        match remove_evidence(message) {
            Some(delivery) if is_faulty(from) => delivery,
            _ if is_informed && to == A => Delivery::Delay(300 * MILLISECOND),
            _ => drop_if(is_faulty(from) || is_informed),
        }
    });
    cluster.simulation.end_fault(partition);
    cluster.simulation.damage_disk(A, Damage::Rollback);
    cluster.simulation.end_fault(crash);
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.get_status(A).phase, Phase::HistoryLost);
    assert_eq!(count_resumptions(&cluster), resumption_count);
    cluster.clear_filter();
    cluster.finish();
}

/// In Sui, restoring an old snapshot bypassed the recovery for lost disks. Here the cluster needs
/// A, and A restarts a second time when no peer shows the evidence any more.
#[test]
fn restored_old_disk_stays_silent_across_restarts() {
    let mut cluster = Cluster::start(create_config());
    let resumption_count = count_resumptions(&cluster);
    cluster.simulation.copy_disks();
    cluster.wait_for_batches(10);
    let outage = cluster.stop_replicas(&[X, Y]);
    cluster.simulation.damage_disk(A, Damage::Rollback);
    cluster.clear_filter();
    cluster.wait_for_phase(A, Phase::HistoryLost);
    cluster.run_for_ms(1_000);
    assert_eq!(count_resumptions(&cluster), resumption_count);

    cluster.set_filter(&[A], |_, to, message| {
        remove_evidence(message).unwrap_or(drop_if(to == A))
    });
    cluster.restart_replicas(&[A]);
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.get_status(A).phase, Phase::HistoryLost);
    assert_eq!(count_resumptions(&cluster), resumption_count);
    cluster.clear_filter();
    cluster.simulation.end_fault(outage);
    cluster.wait_for_phase(A, Phase::Voting);
    cluster.finish();
}

/// E starts behind a partition, and the quorum needs it. What it learns when the partition ends
/// is new to it, but no sign of progress.
#[test]
fn old_progress_does_not_restart_the_wait_of_a_starting_replica() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(8_000));
    let partition = cluster.partition_replicas(&[E], Healing::Silent);
    cluster.wait_for_batches(5);
    cluster.stop_replicas(&[X, Y]);
    cluster.restart_replicas(&[E]);
    cluster.run_for_ms(2_000);
    cluster.simulation.end_fault(partition);
    cluster.run_for_ms(300);
    assert_eq!(cluster.get_status(E).phase, Phase::Voting);
    cluster.finish();
}

/// E returns after an outage, the quorum needs it, and X sends it the certificates that it missed,
/// one every 100 ms.
#[test]
fn old_finalizations_do_not_delay_a_restart() {
    for outage_ms in [2_000, 10_000] {
        let mut cluster = Cluster::start(create_config_with_checkpoints(8_000));
        let outage = cluster.stop_replicas(&[E]);
        cluster.clear_filter();
        cluster.run_for_ms(outage_ms);
        let votes: Vec<Vote> = cluster.log.select_all(|_, to, message| match message {
            Message::Finalize(vote) if to == Y => Some(*vote),
            _ => None,
        });
        let create_certificate = |first: &Vote| {
            let equal = votes
                .iter()
                .filter(|vote| vote.statement == first.statement);
            let signatures = equal.map(|vote| (vote.signer, vote.signature)).collect();
            Certificate {
                statement: first.statement,
                signatures,
            }
        };
        let mut certificates = votes
            .iter()
            .filter(|vote| vote.signer == A)
            .map(create_certificate);
        cluster.silence_faulty_replicas();
        cluster.simulation.end_fault(outage);
        let start = cluster.simulation.now();
        while cluster.get_status(E).phase != Phase::Voting {
            assert!(
                cluster.simulation.now() < start + SECOND,
                "outage_ms={outage_ms}"
            );
            let response = Response::Certificates(vec![certificates.next().unwrap()]);
            (cluster.simulation).inject_message(X, E, Message::Response(response));
            cluster.run_for_ms(100);
        }
        assert_eq!(cluster.get_status(E).peers[X.index()].violation_count, 0);
        cluster.finish_within(1_000);
    }
}

/// E logs a certificate that its peers have pruned up to, and restarts before it logs a horizon.
#[test]
fn logged_certificate_lets_a_restarted_replica_skip_pruned_ticks() {
    let mut cluster = Cluster::start(create_config_with_checkpoints(60_000));
    let outage = cluster.stop_replicas(&[E]);
    cluster.run_for_ms(600);
    cluster.stop_replicas(&[X, Y]);
    let tick = cluster.get_status(A).tick;
    // Without answers E is not admitted, so it logs no horizon.
    cluster.set_filter(&[E], |_, _, message| {
        drop_if(matches!(message, Message::StartAnswer { .. }))
    });
    cluster.simulation.end_fault(outage);
    cluster.wait_until(|cluster| cluster.get_status(E).tick >= tick);
    for _ in 0..3 {
        let crash = cluster.crash_replicas(&[E], Stop::Kill);
        cluster.simulation.end_fault(crash);
        cluster.run_for_ms(300);
    }
    cluster.clear_filter();
    cluster.finish();
}

/// Devices probe their sessions in a long outage, and no ticks pile up.
#[test]
fn partition_of_ten_minutes_leaves_no_backlog() {
    let mut cluster = Cluster::start(create_config());
    let links = LinkSet::between(ReplicaMask::ALL, ReplicaMask::ALL);
    let outage = (cluster.simulation).begin_fault(Fault::Partition {
        links,
        healing: Healing::Reconnect,
    });
    cluster.run_for_ms(10_000);
    let pause = (cluster.simulation).begin_fault(Fault::Pause {
        replicas: ReplicaMask::ALL,
    });
    cluster.run_for_ms(589_000);
    cluster.simulation.end_fault(pause);
    cluster.run_for_ms(1_000);
    let tick = cluster.get_status(A).tick;
    cluster.simulation.end_fault(outage);
    cluster.run_for_ms(1_000);
    assert!(cluster.get_status(A).tick <= tick + MAX_OPEN_TICKS + 500);
    cluster.simulation.take_waits();
    cluster.run_for_ms(2_000);
    cluster.finish_within(200);
}

/// Starts all replicas from copies that are `age_ms` old, while no device reaches them for `isolation_ms`.
fn restore_all_disks(age_ms: u64, isolation_ms: u64) -> Cluster {
    let mut cluster = Cluster::start(Config::default());
    cluster.simulation.copy_disks();
    cluster.run_for_ms(age_ms);
    let outage = cluster.stop_replicas(&ALL);
    (ALL.iter()).for_each(|replica| cluster.simulation.damage_disk(*replica, Damage::Rollback));
    let isolations = Vec::from_iter((0..vumara_simulator::CLIENT_COUNT).map(|client_index| {
        let replicas = to_mask(&ALL);
        (cluster.simulation).begin_fault(Fault::DeviceIsolation {
            client_index,
            replicas,
        })
    }));
    cluster.simulation.end_fault(outage);
    cluster.run_for_ms(isolation_ms);
    (isolations.into_iter()).for_each(|it| cluster.simulation.end_fault(it));
    cluster
}

/// No replica can tell its copy from its current disk. See `journal/rollback-and-forged-addresses.md`.
#[test]
#[should_panic(expected = "check: Agreement")]
fn restoring_all_data_directories_from_copies_keeps_one_history() {
    let mut cluster = restore_all_disks(1_000, 0);
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.simulation.report().violations, []);
}

/// Three stopped replicas end the ordering. In the last case, the devices' heights have been used again.
#[test]
fn restored_cluster_stops_within_3_s_of_a_certificate_that_it_lacks() {
    for (age_ms, isolation_ms) in [(1_000, 0), (20_000, 0), (20_000, 5_000), (300, 60_000)] {
        let mut cluster = restore_all_disks(age_ms, isolation_ms);
        let count_stopped = |it: &Cluster| {
            ALL.iter()
                .filter(|replica| it.simulation.is_forked(**replica))
                .count()
        };
        assert_eq!(count_stopped(&cluster), 0);
        let duration_us = cluster.wait_until(|it| count_stopped(it) >= 3);
        println!("age_ms={age_ms} isolation_ms={isolation_ms} duration_us={duration_us}");
        assert!(duration_us < 3 * SECOND);
        cluster.run_for_ms(1_000);
        let answer_count = cluster.simulation.answers().len();
        cluster.run_for_ms(5_000);
        assert_eq!(cluster.simulation.answers().len(), answer_count);
    }
}
