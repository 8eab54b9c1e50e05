//! How soon ticks are decided after messages were late or lost.

use crate::agreement::{create_echo, create_votes, inject_set};
use crate::support::*;
use std::collections::{BTreeMap, BTreeSet};
use vumara_adversary::peer::{HeartbeatLies, PeerFault, Strategy};
use vumara_consensus::Phase;
use vumara_consensus::agreement::get_coordinator;
use vumara_consensus::coordination::FIRST_COORDINATED_BALLOT;
use vumara_consensus::message::Message;
use vumara_consensus::timing::TICKS_IN_FLIGHT;
use vumara_protocol::{Claim, InputKind, REPLICA_COUNT};
use vumara_simulator::{Config, Delivery, Fault, Healing, MILLISECOND, Report, Topology};

fn is_echo(message: &Message) -> bool {
    matches!(get_statements(message), [held] if matches!(held.claim, Claim::Echo(_)))
}

/// X and Y claim to be far away, so the extension could double the bound.
#[test]
fn sets_that_one_outage_excludes_extend_the_hop_bound_once() {
    let mut config = create_site_config(20, &[X, Y]);
    // Distance doubles it, and the outage then covers 15 ticks.
    config.settings.tick_interval_us = 4 * MILLISECOND;
    let mut cluster = Cluster::start(config);
    let strategy = Strategy {
        period_ticks: u16::MAX,
        // If they claimed to be starved, the ticks would wait until the outage has ended.
        heartbeats: HeartbeatLies {
            tick_interval_us: None,
            ..Strategy::LATE_ECHO.heartbeats
        },
        ..Strategy::LATE_ECHO
    };
    cluster.begin_attack(&[X, Y], PeerFault::Adaptive(strategy));
    let excluded_count = run_short_outage(&mut cluster);
    assert!(excluded_count > 10, "excluded_count={excluded_count}");
    cluster.finish();
}

/// Cuts A off for 120 ms, and limits its hop bound. Returns how many of its sets are excluded.
fn run_short_outage(cluster: &mut Cluster) -> u64 {
    cluster.run_for_ms(500);
    let hop_bound_us = cluster.get_status(A).hop_bound_us;
    let excluded_count = cluster.get_status(B).peers[A.index()].excluded_set_count;
    let partition = cluster.partition_replicas(&[A], Healing::Silent);
    cluster.run_for_ms(120);
    cluster.simulation.end_fault(partition);
    for _ in 0..50 {
        cluster.run_for_ms(10);
        assert!(cluster.get_status(A).hop_bound_us < hop_bound_us * 4 / 3);
    }
    cluster.get_status(B).peers[A.index()].excluded_set_count - excluded_count
}

/// The resumed replicas first return heartbeats from before the pause.
#[test]
fn round_trips_that_span_an_outage_do_not_raise_the_hop_bound() {
    let mut cluster = Cluster::start(Config {
        topology: Topology::NATIONAL,
        ..create_site_config(50, &[X, Y])
    });
    let hop_bound_us = cluster.get_status(A).hop_bound_us;
    let replicas = to_mask(&ALL);
    let pause = cluster.simulation.begin_fault(Fault::Pause { replicas });
    cluster.run_for_ms(2_000);
    cluster.simulation.end_fault(pause);
    for _ in 0..60 {
        cluster.run_for_ms(5);
        assert!((ALL.iter()).all(|id| cluster.get_status(*id).hop_bound_us < 3 * hop_bound_us));
    }
    cluster.finish();
}

/// All 5 are needed, and each round of one tick is lost once, so it takes 3 repairs in a row.
#[test]
fn repairs_follow_each_other_within_a_round_trip() {
    let mut cluster = Cluster::start(create_site_config(50, &[X, Y]));
    cluster.stop_replicas(&[X, Y]);
    let tick = cluster.find_future_tick();
    let mut lost_rounds = BTreeSet::new();
    cluster.set_filter(&[], move |from, to, message| {
        let round = (from, to, is_echo(message), has_vote(message));
        drop_if(get_tick(message) == Some(tick) && lost_rounds.insert(round))
    });
    cluster.wait_until(|cluster| cluster.get_status(A).tick > tick + 20);
    cluster.finish_within(350);
}

/// The fourth equal echo reaches A after its acceptance deadline. With 1 opposing echo that shows
/// 4 correct ones, and with 2 the votes of the others do.
#[test]
fn late_echo_does_not_split_the_first_ballot_on_a_correct_set() {
    for (opponents, late_replicas) in [(&[X][..], &[A, B, C, D][..]), (&[X, Y], &[A])] {
        let mut cluster = Cluster::start(create_site_config(20, &[X, Y]));
        let tick = cluster.find_future_tick();
        let delay_us = cluster.get_status(A).hop_bound_us * 3 / 4;
        cluster.set_filter(&[E], move |from, to, message| match message {
            _ if get_tick(message) != Some(tick) => Delivery::Deliver,
            _ if is_faulty(from) || get_statements(message).len() > 1 => Delivery::Drop,
            _ if from == E && is_echo(message) && late_replicas.contains(&to) => {
                Delivery::Delay(delay_us)
            }
            _ => Delivery::Deliver,
        });
        for signer in opponents {
            cluster.inject_claim(
                *signer,
                &CORRECT,
                tick,
                Claim::from_digests([None; REPLICA_COUNT]),
            );
        }
        cluster.wait_until(|cluster| !cluster.log.list_votes(A, tick, B).is_empty());
        assert_eq!(cluster.log.list_votes(A, tick, B), [(1, true)]);
        cluster.clear_filter();
        cluster.finish();
    }
}

/// X and Y split ballots 1 and 2. The first coordinator is one of them, and sends only heartbeats.
#[test]
fn silent_coordinator_costs_one_timeout_and_no_ballot() {
    let mut cluster = Cluster::start(create_site_config(20, &[X, Y]));
    let tick = (cluster.find_future_tick()..)
        .find(|tick| is_faulty(get_coordinator(*tick, FIRST_COORDINATED_BALLOT)))
        .unwrap();
    cluster.wait_until(|cluster| cluster.find_future_tick() >= tick);
    let set_filter = |cluster: &mut Cluster, hides_evidence: bool| {
        cluster.set_filter(&CORRECT, move |from, _, message| {
            let is_evidence = from == A && get_statements(message).len() > 1;
            drop_if(match message {
                Message::Proposal { .. } => is_faulty(from),
                Message::Repair(_) => hides_evidence,
                _ => {
                    get_tick(message) == Some(tick)
                        && (is_faulty(from) || (hides_evidence && is_evidence))
                }
            })
        })
    };
    let wait_for_votes = |cluster: &mut Cluster, ballot: u8| {
        cluster.wait_until(|cluster| {
            let list_votes = |voter| cluster.log.list_votes(voter, tick, X);
            (CORRECT.into_iter()).all(|voter| list_votes(voter).iter().any(|vote| vote.0 == ballot))
        })
    };
    set_filter(&mut cluster, true);
    let echo = create_echo(X, inject_set(&mut cluster, tick, &[A, B, C]));
    cluster.inject_claim(Y, &[A], tick, echo.clone());
    wait_for_votes(&mut cluster, 1);
    cluster.inject_claim(Y, &CORRECT, tick, echo);
    for signer in [X, Y] {
        cluster.inject_claim(signer, &[A], tick, create_votes(2, X, true));
    }
    cluster.inject_claim(Y, &[A], tick, create_votes(1, X, false));
    wait_for_votes(&mut cluster, 2);
    set_filter(&mut cluster, false);
    let duration_us = cluster.wait_until(|cluster| cluster.get_status(B).tick >= tick);
    let votes = cluster.log.list_votes(B, tick, X);
    assert_eq!(votes.iter().max(), Some(&(FIRST_COORDINATED_BALLOT, true)));
    // One repair, and one timeout each in ballots 3 and 4, take 50 ms each and their syncs.
    assert!(duration_us < 170 * MILLISECOND, "duration_us={duration_us}");
    cluster.finish();
}

/// E is needed, and its log reserves ticks that it must abstain from. X and Y look healthy.
fn resume_needed_replica(index: u64) -> Report {
    let (phase_index, config) = (index / 2, create_site_config(50, &[X, Y]));
    let mut cluster = match index % 2 {
        0 => Cluster::start(config),
        _ => Cluster::start_scripted(config),
    };
    cluster.silence_faulty_replicas();
    cluster.run_for_ms(1_000 + 97 * phase_index);
    let outage = cluster.stop_replicas(&[E]);
    cluster.run_for_ms(2_000);
    cluster.set_filter(&[], |from, _, message| {
        drop_if(is_faulty(from) && !matches!(message, Message::Heartbeat(_)))
    });
    cluster.simulation.end_fault(outage);
    cluster.run_for_ms(2_000);
    let statements = cluster.log.list_statements(E);
    let abstained_count = (statements.iter())
        .filter(|it| it.claim == Claim::Abstain)
        .count();
    println!("abstained_count={abstained_count}");
    assert!((1..=2 * TICKS_IN_FLIGHT as usize).contains(&abstained_count));
    cluster.finish()
}

#[test]
fn resumed_replica_abstains_from_few_ticks_beyond_its_stop() {
    check_seeds(0..32, |index| {
        let report = resume_needed_replica(index);
        // E waits 500 ms for the answers of X and Y. The open ticks and one ordering then take up to 175 ms each.
        assert!(report.max_recovery_us <= 825 * MILLISECOND, "{report:?}");
        // This counts from the first answer of E, which precedes the open ticks if its own vote decides one.
        assert!(
            report.max_counted_wait_us <= 300 * MILLISECOND,
            "{report:?}"
        );
    });
}

#[test]
#[should_panic(expected = "limit_ms=200")]
fn inputs_wait_at_most_200_ms_from_the_first_answer_of_a_resumed_replica() {
    for index in 0..32 {
        let wait_us = resume_needed_replica(index).max_counted_wait_us;
        assert!(
            wait_us <= 200 * MILLISECOND,
            "wait_us={wait_us} limit_ms=200"
        );
    }
}

/// X and Y also claim to be starved, so the ticks wait for the outage's end.
#[test]
fn short_outage_beside_liars_that_claim_starvation_extends_the_hop_bound_once() {
    let mut cluster = Cluster::start(create_site_config(20, &[X, Y]));
    let strategy = Strategy {
        period_ticks: u16::MAX,
        ..Strategy::LATE_ECHO
    };
    cluster.begin_attack(&[X, Y], PeerFault::Adaptive(strategy));
    run_short_outage(&mut cluster);
    cluster.finish();
}

/// X and Y look healthy, so only the peers' clocks show E that they have waited for it.
#[test]
fn needed_replica_resumes_without_timing_the_stall_itself() {
    let mut cluster = Cluster::start(create_site_config(50, &[X, Y]));
    cluster
        .simulation
        .set_filter(to_mask(&[]), |from, _, message| {
            drop_if(is_faulty(from) && get_tick(message).is_some())
        });
    let outage = cluster.stop_replicas(&[E]);
    cluster.run_for_ms(3_000);
    cluster.simulation.end_fault(outage);
    cluster.run_for_ms(1);
    let duration_us = cluster.wait_for_phase(E, Phase::Voting);
    assert!(duration_us < 350 * MILLISECOND, "duration_us={duration_us}");
    cluster.finish();
}

/// The horizon follows the duration of the syncs, and a successor abstains up to it.
#[test]
fn crash_right_after_a_disk_stall_does_not_halt_the_quorum() {
    for stalled in [&[E][..], &CORRECT] {
        for delay_ms in [0, 5] {
            let mut cluster = Cluster::start_loaded(create_site_config(20, &[X, Y]));
            cluster.silence_faulty_replicas();
            let stall = cluster.slow_down_disks(stalled, 3_000);
            cluster.run_for_ms(3_000);
            cluster.simulation.end_fault(stall);
            cluster.run_for_ms(delay_ms);
            cluster.restart_replicas(&[E]);
            cluster.run_for_ms(2_000);
            cluster.finish_recovery_within(1_000);
        }
    }
}

/// C loses the votes of one tick, which would be overdue there only after 400 ms, or 10 ticks behind.
#[test]
fn tick_that_peers_have_applied_is_repaired_before_its_timeout() {
    let mut config = create_config();
    (
        config.settings.min_hop_bound_us,
        config.settings.min_tick_interval_us,
    ) = (100 * MILLISECOND, 32 * MILLISECOND);
    let mut cluster = Cluster::start_scripted(config);
    let tick = cluster.find_future_tick();
    cluster.set_filter(&[C], move |_, to, message| {
        drop_if(to == C && get_tick(message) == Some(tick) && has_vote(message))
    });
    cluster.wait_until(|cluster| cluster.get_status(A).tick >= tick);
    cluster.run_for_ms(10);
    cluster.clear_filter();
    let duration_us = cluster.wait_until(|cluster| cluster.get_status(C).tick >= tick);
    assert!(duration_us < 300 * MILLISECOND, "duration_us={duration_us}");
    cluster.finish();
}

#[test]
fn requests_in_the_sets_of_an_outage_are_listed_again_before_those_are_excluded() {
    let mut cluster = Cluster::start_scripted(create_site_config(20, &[X, Y]));
    cluster.clear_filter();
    let outage = cluster.stop_replicas(&[E, X, Y]);
    cluster.run_for_ms(1_500);
    let sets = cluster.log.select_all(|from, to, message| match message {
        Message::Set(set) if (from, to) == (A, B) => Some((set.tick, set.clone())),
        _ => None,
    });
    let mut listing_counts = BTreeMap::new();
    for set in BTreeMap::from_iter(sets).values() {
        for input in set.inputs.unpack(usize::MAX).unwrap().iter() {
            if input.header.kind == InputKind::Request {
                *listing_counts.entry(input.header.to_bytes()).or_insert(0) += 1;
            }
        }
    }
    assert!(
        listing_counts.values().any(|count| *count > 1),
        "{listing_counts:?}"
    );
    cluster.simulation.end_fault(outage);
    cluster.finish();
}

/// Once the last delayed heartbeat has arrived, the hop bound must not wait for 13 further ones.
#[test]
fn hop_bound_falls_soon_after_a_delay_of_the_links() {
    let mut cluster = Cluster::start_scripted(create_site_config(20, &[X, Y]));
    cluster.set_filter(&ALL, |_, _, _| Delivery::Delay(100 * MILLISECOND));
    cluster.run_for_ms(3_000);
    assert!(cluster.get_status(A).hop_bound_us > 150 * MILLISECOND);
    cluster.clear_filter();
    let duration_us = cluster.wait_until(|it| it.get_status(A).hop_bound_us < 50 * MILLISECOND);
    assert!(duration_us < 400 * MILLISECOND, "duration_us={duration_us}");
    cluster.finish();
}

/// The 32 ticks of a rejoin would take over 1 s, and a client needs the listings of C.
#[test]
fn restarted_replica_resumes_if_the_ticks_are_too_long_for_a_rejoin() {
    let mut config = create_config();
    config.settings.min_tick_interval_us = 32 * MILLISECOND;
    let mut cluster = Cluster::start_scripted(config);
    cluster.isolate_client();
    cluster.restart_replicas(&[C]);
    cluster.run_for_ms(2_000);
    cluster.finish_within(1_000);
}
