//! What the model of TCP does on the links.

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_link_model::Direction::{Down, Up};
use vumara_link_model::{ClassId, Emulator, Event, LinkId, LinkProfile, Micros, Source};

const SECOND: Micros = 1_000_000;
/// One byte takes 1 µs, and each way 50 ms.
const FAST: LinkProfile = LinkProfile {
    rate_bit_s: 8_000_000,
    round_trip_ms: 100,
    loss_percent: 0.0,
    ..LinkProfile::METRO
};

fn connect_stream(profile: LinkProfile, seed: u64) -> Emulator<()> {
    let mut emulator = Emulator::new(seed);
    let class = emulator.add_class(profile);
    let link = emulator.add_link(class);
    emulator.connect_stream(0, link, Source(0), ());
    emulator
}

/// Returns each event until `end`, with its time in milliseconds.
fn run_until(emulator: &mut Emulator<()>, end: Micros) -> Vec<(u64, Event<()>)> {
    let mut events = Vec::new();
    while let Some(now) = emulator.next_deadline().filter(|time| *time <= end) {
        events.extend(std::iter::from_fn(|| emulator.poll_event(now)).map(|it| (now / 1_000, it)));
    }
    events
}

fn count_traffic(emulator: &mut Emulator<()>) -> [(u64, u64); 2] {
    (emulator.take_traffic(ClassId(0))).map(|it| (it.byte_count, it.packet_count))
}

#[test]
fn handshake_bytes_and_acknowledgements_have_the_sizes_of_linux() {
    let mut emulator = connect_stream(FAST, 0);
    let expected = [(100, Down), (150, Up)]
        .map(|(time_ms, direction)| (time_ms, Event::Connected { key: (), direction }));
    assert_eq!(run_until(&mut emulator, SECOND), expected);
    assert_eq!(count_traffic(&mut emulator), [(112, 2), (60, 1)]);
    emulator.write_stream(SECOND, (), Up, &[1; 100]);
    let event = Event::Bytes {
        key: (),
        direction: Up,
        bytes: vec![1; 100],
    };
    assert_eq!(run_until(&mut emulator, Micros::MAX), [(1_050, event)]);
    assert_eq!(count_traffic(&mut emulator), [(152, 1), (52, 1)]);
}

#[test]
fn lost_segment_is_sent_again_after_a_timeout_that_doubles() {
    let mut emulator = connect_stream(FAST, 0);
    run_until(&mut emulator, SECOND);
    emulator.add_blackout(ClassId(0), SECOND..2 * SECOND);
    emulator.write_stream(SECOND, (), Up, &[1]);
    // The timeouts are 300, 600 and 1,200 ms.
    let events = run_until(&mut emulator, Micros::MAX);
    assert!(
        matches!(events[..], [(3_150..3_160, Event::Bytes { .. })]),
        "{events:?}"
    );
}

#[test]
fn lost_segment_is_sent_again_once_a_later_one_is_acknowledged() {
    let mut emulator = connect_stream(FAST, 0);
    run_until(&mut emulator, SECOND);
    emulator.add_blackout(ClassId(0), SECOND..SECOND + 1);
    emulator.write_stream(SECOND, (), Up, &[1]);
    emulator.write_stream(SECOND + 1_000, (), Up, &[2]);
    let expected = [1, 2].map(|byte| {
        (
            1_151,
            Event::Bytes {
                key: (),
                direction: Up,
                bytes: vec![byte],
            },
        )
    });
    assert_eq!(run_until(&mut emulator, Micros::MAX), expected);
}

#[test]
fn bytes_arrive_once_and_in_order_before_the_end_on_a_bad_link() {
    let profile = LinkProfile {
        loss_percent: 10.0,
        // The longest timeout is no multiple of these.
        gap_period_s: 61,
        lost_call_period_s: 47,
        ..LinkProfile::GSM_R
    };
    for seed in 0..200 {
        let (mut emulator, mut random) = (
            connect_stream(profile, seed),
            ChaCha8Rng::seed_from_u64(seed),
        );
        let (mut now, mut sent, mut events) = (0, [vec![], vec![]], Vec::new());
        for _ in 0..60 {
            now += random.random_range(0..3 * SECOND);
            events.extend(run_until(&mut emulator, now));
            let is_accepted = events.iter().any(|it| {
                it.1 == Event::Connected {
                    key: (),
                    direction: Up,
                }
            });
            let direction = if is_accepted && random.random() {
                Down
            } else {
                Up
            };
            let bytes =
                Vec::from_iter((0..random.random_range(1..3_000)).map(|_| random.random::<u8>()));
            emulator.write_stream(now, (), direction, &bytes);
            sent[direction as usize].extend(bytes);
        }
        now += 100_000 * SECOND;
        events.extend(run_until(&mut emulator, now));
        emulator.write_stream(now, (), Down, b"last");
        sent[1].extend(b"last");
        emulator.close_stream(now, (), Down);
        events.extend(run_until(&mut emulator, Micros::MAX));
        let ends = Vec::from_iter(
            events
                .split_off(events.len() - 2)
                .into_iter()
                .map(|it| it.1),
        );
        assert_eq!(
            ends,
            [Down, Up].map(|direction| Event::Closed { key: (), direction })
        );
        let mut received = [vec![], vec![]];
        for (_, event) in events {
            if let Event::Bytes {
                direction, bytes, ..
            } = event
            {
                received[direction as usize].extend(bytes);
            }
        }
        assert!(received == sent, "seed={seed}");
    }
}

#[test]
fn long_transfer_uses_most_of_the_rate() {
    let mut emulator = connect_stream(LinkProfile::METRO, 0);
    emulator.write_stream(0, (), Up, &vec![0; 800_000]);
    let end_ms = run_until(&mut emulator, Micros::MAX).last().unwrap().0;
    assert!((103_000..115_000).contains(&end_ms), "end_ms={end_ms}");
}

#[test]
fn new_address_silences_a_stream_until_the_device_sends_and_is_reset() {
    let mut emulator = connect_stream(
        LinkProfile {
            address_period_s: 100,
            ..FAST
        },
        0,
    );
    assert_eq!(run_until(&mut emulator, SECOND).len(), 2);
    emulator.write_stream(101 * SECOND, (), Down, &[1]);
    assert_eq!(run_until(&mut emulator, 110 * SECOND), []);
    emulator.write_stream(110 * SECOND, (), Up, &[1]);
    let expected = [(110_100, Down), (110_150, Up)]
        .map(|(time_ms, direction)| (time_ms, Event::Closed { key: (), direction }));
    assert_eq!(run_until(&mut emulator, Micros::MAX), expected);
}

#[test]
fn replica_learns_of_a_close_by_the_device_and_an_unbounded_backlog_ends_the_stream() {
    let mut emulator = connect_stream(FAST, 0);
    run_until(&mut emulator, SECOND);
    emulator.close_stream(SECOND, (), Up);
    assert_eq!(
        run_until(&mut emulator, Micros::MAX),
        [(
            1_050,
            Event::Closed {
                key: (),
                direction: Up
            }
        )]
    );
    emulator.connect_stream(2 * SECOND, LinkId(0), Source(0), ());
    (0..6).for_each(|_| emulator.write_stream(2 * SECOND, (), Up, &vec![0; 1 << 20]));
    assert_eq!(
        run_until(&mut emulator, Micros::MAX)[0].1,
        Event::Closed {
            key: (),
            direction: Down
        }
    );
}

#[test]
fn late_caller_causes_no_loss() {
    let mut emulator = connect_stream(FAST, 0);
    for time in (1..10).map(|index| index * SECOND) {
        emulator.write_stream(time, (), Up, &[1]);
        emulator.write_stream(time, (), Down, &[1]);
        while emulator.poll_event(time).is_some() {}
    }
    let traffic = emulator.take_traffic(ClassId(0));
    assert_eq!(traffic.map(|it| it.overflow_count), [0, 0]);
}
