//! What the links do to datagrams.

use vumara_link_model::{
    Address, ClassId, Emulator, Event, LinkId, LinkProfile, Micros, Source, Traffic,
};

const SECOND: Micros = 1_000_000;
/// 600 bytes a second, and 400 ms each way.
const CLEAN_GSM_R: LinkProfile = LinkProfile {
    gap_period_s: 0,
    lost_call_period_s: 0,
    ..LinkProfile::GSM_R
};

fn create_emulator(profile: LinkProfile, link_count: usize) -> Emulator<u64> {
    let mut emulator = Emulator::new(7);
    let class = emulator.add_class(profile);
    (0..link_count).for_each(|_| _ = emulator.add_link(class));
    emulator
}

/// Returns the time, the key and the address of each datagram that arrives by `end`.
fn run_until(emulator: &mut Emulator<u64>, end: Micros) -> Vec<(Micros, u64, Address)> {
    let mut arrivals = Vec::new();
    while let Some(now) = emulator.next_deadline().filter(|time| *time <= end) {
        while let Some(Event::Datagram { key, address, .. }) = emulator.poll_event(now) {
            arrivals.push((now, key, address));
        }
    }
    arrivals
}

fn list_times_ms(emulator: &mut Emulator<u64>) -> Vec<Micros> {
    Vec::from_iter(
        run_until(emulator, Micros::MAX)
            .iter()
            .map(|it| it.0.div_euclid(1_000)),
    )
}

#[test]
fn headers_and_framing_take_time_and_each_direction_has_its_own_queue() {
    let mut emulator = create_emulator(
        LinkProfile {
            overhead_bytes: 12,
            ..CLEAN_GSM_R
        },
        1,
    );
    emulator.send_datagram_up(0, LinkId(0), 0, vec![0; 20]);
    emulator.send_datagram_up(0, LinkId(0), 1, vec![0; 80]);
    emulator.send_datagram_down(0, (LinkId(0), Address(0)), (2, Source(2)), vec![0; 50]);
    assert_eq!(list_times_ms(&mut emulator), [500, 550, 700]);
    let traffic = emulator.take_traffic(ClassId(0));
    assert_eq!(
        traffic.map(|it| (it.byte_count, it.packet_count)),
        [(180, 2), (90, 1)]
    );
}

#[test]
fn full_queue_drops_the_newest_packets_and_oversized_ones_are_refused() {
    let mut emulator = create_emulator(CLEAN_GSM_R, 1);
    for (key, byte_count) in (0..).zip([1_473, 1_472, 1_472, 1_472, 1_068, 0]) {
        emulator.send_datagram_up(0, LinkId(0), key, vec![0; byte_count]);
    }
    let keys = Vec::from_iter(run_until(&mut emulator, Micros::MAX).iter().map(|it| it.1));
    assert_eq!(keys, [1, 2, 4]);
    let Traffic {
        overflow_count,
        refused_count,
        ..
    } = emulator.take_traffic(ClassId(0))[0];
    assert_eq!((overflow_count, refused_count), (2, 1));
}

#[test]
fn only_the_links_of_one_cell_share_its_rate() {
    let mut emulator = create_emulator(
        LinkProfile {
            links_per_cell: 3,
            ..CLEAN_GSM_R
        },
        5,
    );
    (0..5).for_each(|index| emulator.send_datagram_up(0, LinkId(index), 0, vec![0; 32]));
    assert_eq!(list_times_ms(&mut emulator), [500, 500, 600, 600, 700]);
}

#[test]
fn random_losses_have_the_stated_rate_and_depend_only_on_the_seed() {
    let list_arrivals = || {
        let mut emulator = create_emulator(
            LinkProfile {
                loss_percent: 5.0,
                ..CLEAN_GSM_R
            },
            1,
        );
        (0..20_000).for_each(|key| emulator.send_datagram_up(key * SECOND, LinkId(0), key, vec![]));
        run_until(&mut emulator, Micros::MAX)
    };
    assert!((18_850..19_150).contains(&list_arrivals().len()));
    assert_eq!(list_arrivals(), list_arrivals());
}

#[test]
fn exactly_the_packets_that_overlap_a_silence_are_lost() {
    let profile = LinkProfile {
        lost_call_period_s: 100,
        ..LinkProfile::GSM_R
    };
    let mut emulator = create_emulator(profile, 2);
    emulator.add_blackout(ClassId(0), 1_000 * SECOND..1_060 * SECOND);
    let start_times = Vec::from_iter((0..12_000).map(|index| index * 100_000));
    (start_times.iter())
        .for_each(|&time| emulator.send_datagram_up(time, LinkId(0), time, vec![0; 2]));
    let keys = Vec::from_iter(run_until(&mut emulator, Micros::MAX).iter().map(|it| it.1));
    let list_clear_times = |link| {
        let is_clear = |time: &Micros| emulator.measure_silence(link, *time..time + 50_000) == 0;
        Vec::from_iter(start_times.iter().copied().filter(is_clear))
    };
    assert_eq!(keys, list_clear_times(LinkId(0)));
    assert_ne!(keys, list_clear_times(LinkId(1)));
    // 6 lost calls, and 10 gaps, of which at most 2 are within those.
    let silence_ms = emulator.measure_silence(LinkId(0), 300 * SECOND..900 * SECOND) / 1_000;
    assert!(
        (53_400..=54_000).contains(&silence_ms),
        "silence_ms={silence_ms}"
    );
    assert_eq!(
        emulator.measure_silence(LinkId(1), 1_010 * SECOND..1_050 * SECOND),
        40 * SECOND
    );
}

#[test]
fn replica_reaches_a_device_only_at_its_current_address() {
    let mut emulator = create_emulator(
        LinkProfile {
            address_period_s: 10,
            ..CLEAN_GSM_R
        },
        1,
    );
    let addresses = [0, 10 * SECOND].map(|time| {
        emulator.send_datagram_up(time, LinkId(0), 0, vec![]);
        run_until(&mut emulator, Micros::MAX)[0].2
    });
    assert!(addresses[0] < addresses[1]);
    for (key, address) in (0..).zip(addresses) {
        emulator.send_datagram_down(10 * SECOND, (LinkId(0), address), (key, Source(0)), vec![]);
    }
    let arrivals = run_until(&mut emulator, Micros::MAX);
    assert!(matches!(arrivals[..], [(_, 1, _)]), "{arrivals:?}");
}

/// Two replicas each flood at 10 times the link's rate, while 3 send 122 bytes every 2 s.
#[test]
fn flood_fills_the_link_unless_the_gateway_limits_each_source() {
    let measure_delays_ms = |source_limit_percent| {
        let mut emulator = create_emulator(
            LinkProfile {
                source_limit_percent,
                ..CLEAN_GSM_R
            },
            1,
        );
        (0..2)
            .for_each(|index| emulator.add_flood(LinkId(0), Source(index), 6_000, 0..200 * SECOND));
        let mut arrivals = Vec::new();
        for time in (1..100).map(|index| index * 2 * SECOND + 1) {
            arrivals.extend(run_until(&mut emulator, time));
            for source in (2..5).map(Source) {
                emulator.send_datagram_down(
                    time,
                    (LinkId(0), Address(0)),
                    (time, source),
                    vec![0; 94],
                );
            }
        }
        arrivals.extend(run_until(&mut emulator, Micros::MAX));
        assert_eq!(
            emulator.take_traffic(ClassId(0))[1].flood_packet_count,
            2_000
        );
        Vec::from_iter(arrivals.iter().map(|it| (it.0 - it.1) / 1_000))
    };
    assert!(
        measure_delays_ms(0)
            .iter()
            .all(|delay_ms| *delay_ms > 4_000)
    );
    let delays_ms = measure_delays_ms(20);
    assert_eq!(delays_ms.len(), 3 * 99);
    // Both bursts take 4 s, the answers 610 ms, and the path 400 ms.
    assert_eq!(delays_ms.iter().max(), Some(&5_009));
}

#[test]
fn presets_are_valid_and_errors_name_the_field() {
    for profile in [
        LinkProfile::METRO,
        LinkProfile::FRMCS,
        LinkProfile::GSM_R,
        LinkProfile::TRACKSIDE,
    ] {
        assert_eq!(profile.validate(), Ok(()));
    }
    let error = LinkProfile {
        gap_ms: 60_001,
        ..LinkProfile::FRMCS
    }
    .validate();
    assert_eq!(
        error.unwrap_err().to_string(),
        "gap_ms=60001 must be from 0 to 60000"
    );
    assert!(
        LinkProfile {
            loss_percent: f64::NAN,
            ..LinkProfile::METRO
        }
        .validate()
        .is_err()
    );
}
