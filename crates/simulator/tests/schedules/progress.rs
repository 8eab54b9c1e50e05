//! Liars that attack progress beside a correct replica that is slow, distant or absent.

use crate::support::*;
use vumara_adversary::peer::{Obstruction, PeerFault, SetFault};
use vumara_consensus::message::{Heartbeat, Message};
use vumara_protocol::{Ballot, Claim, EchoEntry, ReplicaId, TickStatement};
use vumara_simulator::{
    Config, Delivery, Fault, FaultId, Healing, LinkSet, MILLISECOND, MessageKind, Topology,
};

/// E is alone at a distant site, and the others are 0.2 ms apart.
fn create_distant_config(round_trip_ms: u64) -> Config {
    Config {
        topology: Topology {
            sites: [0, 0, 0, 0, 1, 0, 0],
            ..Topology::with_delay(round_trip_ms * MILLISECOND / 2)
        },
        ..create_site_config(0, &[X, Y])
    }
}

fn create_slow_disk_config(sync_ms: u64) -> Config {
    let mut config = create_distant_config(0);
    config.extra_sync_us[E.index()] = sync_ms * MILLISECOND;
    config
}

fn begin_obstruction(cluster: &mut Cluster, liars: &[ReplicaId], variant: Obstruction) -> FaultId {
    cluster.begin_attack(liars, PeerFault::Obstruction(Some(variant)))
}

fn find_highest_ballot(cluster: &Cluster) -> Ballot {
    let statements = cluster.log.list_statements(A).into_iter();
    let ballots = statements.filter_map(|statement| match statement.claim {
        Claim::Votes { ballot, .. } => Some(ballot),
        _ => None,
    });
    ballots.max().unwrap_or(0)
}

/// The attack covers every order of the coordinators.
#[test]
fn liars_cannot_use_up_ballots_beside_a_slow_disk() {
    for (sync_ms, limit_ms) in [(20, 300), (100, 1_000)] {
        let mut cluster = Cluster::start_scripted(create_slow_disk_config(sync_ms));
        cluster.clear_filter();
        begin_obstruction(&mut cluster, &[X, Y], Obstruction::Ballots);
        cluster.run_for_ms(4_000);
        let ballot = find_highest_ballot(&cluster);
        assert!((3..=9).contains(&ballot), "ballot={ballot}");
        cluster.finish_within(limit_ms);
    }
}

/// Y has crashed, and E is paused while X races the votes of the other 4.
#[test]
fn liar_cannot_lengthen_ballot_timeouts_during_an_outage() {
    for start_ms in (0..7).map(|index| index * 512) {
        let mut cluster = Cluster::start_scripted(create_distant_config(0));
        cluster.stop_replicas(&[Y]);
        cluster.run_for_ms(start_ms);
        cluster.clear_filter();
        let replicas = to_mask(&[E]);
        let pause = cluster.simulation.begin_fault(Fault::Pause { replicas });
        begin_obstruction(&mut cluster, &[X], Obstruction::Ballots);
        cluster.run_for_ms(5_000);
        let ballot = find_highest_ballot(&cluster);
        assert!((4..=11).contains(&ballot), "ballot={ballot}");
        cluster.stop_replicas(&[X]);
        cluster.simulation.end_fault(pause);
        // The crash of X costs the first ticks Δ.
        cluster.finish_recovery_within(300);
    }
}

#[track_caller]
fn check_obstruction(variant: Obstruction, round_trip_ms: u64, limit_ms: u64) {
    let mut cluster = Cluster::start_scripted(create_distant_config(round_trip_ms));
    begin_obstruction(&mut cluster, &[X, Y], variant);
    cluster.run_for_ms(2_000);
    println!("variant={variant:?} round_trip_ms={round_trip_ms}");
    cluster.finish_within(limit_ms);
}

/// Each ballot that the liars force takes 1 or 2 round trips to E.
#[test]
fn near_liars_cannot_exclude_correct_sets_beside_a_replica_60_ms_away() {
    check_obstruction(Obstruction::Exclusions, 60, 300);
    check_obstruction(Obstruction::Ballots, 60, 600);
}

#[test]
fn exclusions_beside_a_replica_150_ms_away_take_at_most_600_ms() {
    check_obstruction(Obstruction::Exclusions, 150, 600);
}

#[test]
fn abstentions_beside_a_replica_150_ms_away_take_at_most_600_ms() {
    check_obstruction(Obstruction::Abstentions, 150, 600);
}

#[test]
fn rotating_exclusions_beside_a_replica_150_ms_away_take_at_most_600_ms() {
    check_obstruction(Obstruction::Rotation, 150, 600);
}

#[test]
fn returning_liars_beside_a_replica_150_ms_away_take_at_most_800_ms() {
    check_obstruction(Obstruction::Returns, 150, 800);
}

/// Lets the liars attack for 15 s, with 8 seeds.
fn check_long_obstruction(variant: Obstruction) {
    check_seeds(0..8, |seed| {
        let mut cluster = Cluster::start_scripted(Config {
            seed,
            ..create_distant_config(150)
        });
        begin_obstruction(&mut cluster, &[X, Y], variant);
        cluster.run_for_ms(15_000);
        cluster.finish_within(1_000);
    });
}

#[test]
fn forced_ballots_beside_a_replica_150_ms_away_keep_the_deadline() {
    check_long_obstruction(Obstruction::Ballots);
}

#[test]
fn long_exclusions_beside_a_replica_150_ms_away_keep_the_deadline() {
    check_long_obstruction(Obstruction::Exclusions);
}

#[test]
fn long_rotating_exclusions_beside_a_replica_150_ms_away_keep_the_deadline() {
    check_long_obstruction(Obstruction::Rotation);
}

#[test]
fn liars_that_behave_until_the_hop_bound_has_fallen_gain_nothing() {
    let mut cluster = Cluster::start_scripted(create_distant_config(150));
    for _ in 0..2 {
        let attack = begin_obstruction(&mut cluster, &[X, Y], Obstruction::Exclusions);
        cluster.run_for_ms(1_000);
        cluster.simulation.end_fault(attack);
        cluster.wait_until(|cluster| cluster.get_status(A).hop_bound_us < 10 * MILLISECOND);
    }
    cluster.finish_within(600);
}

#[test]
fn liars_beside_a_replica_300_ms_away_delay_no_input_by_1_500_ms() {
    for (_, variant) in Obstruction::VARIANTS {
        let mut cluster = Cluster::start_scripted(Config {
            deadline_us: 1_500 * MILLISECOND,
            ..create_distant_config(300)
        });
        cluster.run_for_ms(1_000);
        begin_obstruction(&mut cluster, &[X, Y], *variant);
        cluster.run_for_ms(15_000);
        cluster.finish_within(1_500);
    }
}

/// The round trip to E is over 3Δ, so the liars exclude its echoes until the timeout has grown.
#[test]
fn cluster_slows_down_and_does_not_halt_beyond_its_longest_hop() {
    for variant in [Obstruction::Exclusions, Obstruction::Rotation] {
        let mut config = Config {
            deadline_us: 15_000 * MILLISECOND,
            ..create_distant_config(300)
        };
        config.settings.max_hop_ms = 40;
        let mut cluster = Cluster::start_scripted(config);
        cluster.run_for_ms(1_000);
        begin_obstruction(&mut cluster, &[X, Y], variant);
        cluster.run_for_ms(15_000);
        cluster.simulation.take_waits();
        cluster.run_for_ms(5_000);
        cluster.finish_within(1_500);
    }
}

/// The heartbeats of E are prompt, so no round trip shows that its echoes take 100 ms.
#[test]
fn liars_cannot_exclude_correct_sets_beside_late_echoes() {
    let mut cluster = Cluster::start_scripted(create_distant_config(0));
    cluster.set_filter(&[], |from, _, message| match get_statements(message) {
        [_, ..] if from == E => Delivery::Delay(100 * MILLISECOND),
        _ => Delivery::Deliver,
    });
    begin_obstruction(&mut cluster, &[X, Y], Obstruction::Exclusions);
    cluster.run_for_ms(5_000);
    cluster.finish_within(1_000);
}

/// Each pause of E makes some ticks short.
#[test]
fn abstentions_in_advance_do_not_outrun_a_slow_disk() {
    let mut cluster = Cluster::start_scripted(create_slow_disk_config(100));
    begin_obstruction(&mut cluster, &[X, Y], Obstruction::Abstentions);
    let first_tick = cluster.get_status(A).tick;
    for _ in 0..4 {
        let replicas = to_mask(&[E]);
        let pause = cluster.simulation.begin_fault(Fault::Pause { replicas });
        cluster.run_for_ms(100);
        cluster.simulation.end_fault(pause);
        cluster.run_for_ms(1_400);
    }
    let tick_count = cluster.get_status(A).tick - first_tick;
    assert!(tick_count <= 6 * 160, "tick_count={tick_count}");
    cluster.finish_within(600);
}

/// While E is cut off, the liars look like distant correct replicas, and every tick is short.
#[test]
fn timeout_that_liars_extended_in_an_outage_ends_with_it() {
    let mut cluster = Cluster::start_scripted(create_distant_config(0));
    begin_obstruction(&mut cluster, &[X, Y], Obstruction::Exclusions);
    let partition = cluster.partition_replicas(&[E], Healing::Reconnect);
    cluster.run_for_ms(20_000);
    assert!(cluster.get_status(A).extended_timeout_us > 500 * MILLISECOND);
    cluster.simulation.end_fault(partition);
    cluster.run_for_ms(1_000);
    assert!(cluster.get_status(A).extended_timeout_us < 50 * MILLISECOND);
    cluster.finish_recovery_within(400);
}

/// Three correct replicas hear all others throughout. In the second case, all heartbeats continue.
#[test]
fn timeout_that_liars_extended_ends_with_the_fault_of_one_link() {
    let links = LinkSet::one_way(to_mask(&[B]), to_mask(&[D]));
    let cut = Fault::Partition {
        links,
        healing: Healing::Reconnect,
    };
    let loss = Fault::SelectiveLoss {
        links,
        kinds: vec![MessageKind::Echo, MessageKind::Set, MessageKind::Relay],
    };
    for fault in [cut, loss] {
        let mut cluster = Cluster::start_scripted(create_distant_config(0));
        begin_obstruction(&mut cluster, &[X, Y], Obstruction::Exclusions);
        println!("fault={fault:?}");
        let fault = cluster.simulation.begin_fault(fault);
        cluster.run_for_ms(30_000);
        assert!(cluster.get_status(A).extended_timeout_us > 800 * MILLISECOND);
        cluster.simulation.end_fault(fault);
        cluster.run_for_ms(2_000);
        cluster.finish_recovery_within(1_000);
    }
}

/// After the outage, X and Y send no sets to B, whose echoes then follow the decisions. To A they seem far away.
#[test]
fn liars_cannot_keep_the_hop_bound_raised_after_an_outage() {
    let mut cluster = Cluster::start_scripted(create_distant_config(0));
    let attack = begin_obstruction(&mut cluster, &[X, Y], Obstruction::Exclusions);
    let partition = cluster.partition_replicas(&[E], Healing::Reconnect);
    cluster.set_filter(&[], |from, to, message| match message {
        Message::Heartbeat(heartbeat) if is_faulty(from) => {
            let delay_us = u64::from(to == A) * 500 * MILLISECOND;
            replace_with(Message::Heartbeat(Heartbeat {
                returned_at: heartbeat.returned_at.saturating_sub(delay_us),
                hop_bound_us: u32::MAX,
                ..heartbeat.clone()
            }))
        }
        _ => drop_if(is_faulty(from) && to == B && matches!(message, Message::Set(_))),
    });
    cluster.run_for_ms(12_000);
    cluster.simulation.end_fault(attack);
    cluster.run_for_ms(2_000);
    cluster.simulation.end_fault(partition);
    cluster.run_for_ms(4_000);
    let hop_bound_us = cluster.get_status(A).hop_bound_us;
    assert!(
        hop_bound_us < 20 * MILLISECOND,
        "hop_bound_us={hop_bound_us}"
    );
    cluster.finish();
}

/// The liars exclude only the sets of `owners`, so 5 remain. A client reaches A, B and C.
fn exclude_sets_of_reached_replicas(round_trip_ms: u64, owners: &[ReplicaId]) -> Cluster {
    let denied = to_mask(owners);
    let mut cluster = Cluster::start_scripted(create_distant_config(round_trip_ms));
    cluster.isolate_client();
    let identities = [X, Y].map(|liar| cluster.simulation.get_faulty_identity(liar));
    cluster.set_filter(&[], move |from, _, message| {
        let identity = identities.iter().find(|it| it.replica == from);
        let (Some(identity), [held]) = (identity, get_statements(message)) else {
            return Delivery::Deliver;
        };
        let claim = match held.claim.clone() {
            Claim::Echo(mut digests) => {
                denied
                    .iter()
                    .for_each(|owner| digests[owner.index()] = EchoEntry::Absent);
                Claim::Echo(digests)
            }
            Claim::Votes { ballot: 1, yes, no } => Claim::Votes {
                ballot: 1,
                yes: yes.difference(denied),
                no: no.union(denied),
            },
            claim => claim,
        };
        let statement = TickStatement::sign(identity, held.tick, claim);
        replace_with(Message::Statements(vec![statement.into()]))
    });
    cluster.run_for_ms(2_000);
    cluster
}

#[test]
fn device_that_reaches_3_replicas_is_served_while_liars_exclude_their_sets() {
    for owners in [&[A][..], &[A, B]] {
        let cluster = exclude_sets_of_reached_replicas(60, owners);
        assert!(cluster.get_status(C).peers[A.index()].excluded_set_count > 100);
        cluster.finish_within(300);
    }
}

#[test]
fn device_that_reaches_3_replicas_keeps_the_deadline_at_150_ms_while_liars_exclude_one() {
    exclude_sets_of_reached_replicas(150, &[A]).finish_within(1_000);
}

#[test]
fn device_that_reaches_3_replicas_keeps_the_deadline_at_150_ms_while_liars_exclude_two() {
    exclude_sets_of_reached_replicas(150, &[A, B]).finish_within(1_000);
}

/// The sets of B and C arrive long after their ticks are applied. X and Y list nothing.
#[test]
fn device_that_reaches_3_replicas_is_served_while_2_of_their_sets_arrive_after_their_ticks() {
    let mut cluster = Cluster::start_scripted(create_config());
    cluster.isolate_client();
    cluster.begin_attack(&[X, Y], PeerFault::FalseInputSets(Some(SetFault::Omit)));
    cluster.set_filter(&[B, C], |_, _, message| match message {
        Message::Set(set) if [B, C].contains(&set.owner) => Delivery::Delay(95 * MILLISECOND),
        _ => Delivery::Deliver,
    });
    cluster.run_for_ms(4_000);
    assert!(cluster.get_status(A).peers[B.index()].excluded_set_count > 100);
    cluster.finish_within(1_000);
}

/// A replica is ready only while its sets are included. E is 150 ms away, and X and Y echo its sets as
/// absent. Their high hop bound makes it send those too late for the others.
#[test]
fn liars_do_not_keep_a_distant_replica_from_being_ready() {
    let mut cluster = Cluster::start_scripted(create_distant_config(150));
    cluster.run_for_ms(1_000);
    cluster.set_filter(&[], |from, to, message| match message {
        Message::Set(set) => drop_if(set.owner == E && is_faulty(to)),
        Message::Heartbeat(heartbeat) if is_faulty(from) => {
            let bound_us = if to == E { u32::MAX } else { 0 };
            replace_with(Message::Heartbeat(Heartbeat {
                hop_bound_us: bound_us,
                applied_bound_us: bound_us,
                ..heartbeat.clone()
            }))
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for_ms(4_000);
    let status = cluster.get_status(E);
    assert!(
        status.tick - status.included_tick < 128,
        "no recent set is included: {status:?}"
    );
}

/// B to E echo the set of A, and lose power before their votes are synced. The first copies that
/// they request are lost, and the yes of A prevents a rejection.
#[test]
fn set_that_only_its_owner_holds_is_requested_again() {
    let mut cluster = Cluster::start_scripted(create_config());
    cluster.stop_replicas(&[X, Y]);
    cluster.run_for_ms(500);
    let stall = cluster.slow_down_disks(&[B, C, D, E], 1_000);
    cluster.run_for_ms(100);
    cluster.simulation.end_fault(stall);
    cluster.set_filter(&[A], |from, _, message| {
        drop_if(from == A && matches!(message, Message::Set(_)))
    });
    cluster.restart_replicas(&[B, C, D, E]);
    cluster.run_for_ms(1_000);
    cluster.clear_filter();
    cluster.finish_recovery_within(500);
}
