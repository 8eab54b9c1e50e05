//! Compares the model of TCP with measurements of Linux. `journal/real-links.md` has the method.

use std::collections::BTreeSet;
use std::ops::Range;

use vumara_link_model::Direction::{Down, Up};
use vumara_link_model::{Emulator, Event, LinkProfile, Micros, Source};

const STREAM_COUNT: usize = 7;
const ROUND_COUNT: u64 = 40;
/// Of a request and of its answer.
const MESSAGE_BYTES: [usize; 2] = [130, 350];
const ANSWER_DELAY_US: Micros = 60_000;

fn get_request_time(round_index: u64) -> Micros {
    4_000_000 + 2_000_000 * round_index
}

/// Returns the median and the longest wait in milliseconds, and the bytes up and down.
fn run_workload(
    [rate_bit_s, round_trip_ms, queue_bytes]: [u64; 3],
    blackout: Range<Micros>,
) -> [u64; 4] {
    let mut emulator = Emulator::new(0);
    let profile = LinkProfile {
        rate_bit_s,
        round_trip_ms,
        queue_bytes,
        loss_percent: 0.0,
        ..LinkProfile::METRO
    };
    let class = emulator.add_class(profile);
    let link = emulator.add_link(class);
    emulator.add_blackout(class, blackout);
    // Each has its time, its stream, and whether it is an answer.
    let mut writes = BTreeSet::new();
    for key in 0..STREAM_COUNT {
        emulator.connect_stream(0, link, Source(0), key);
        writes.extend((0..ROUND_COUNT).map(|index| (get_request_time(index), key, false)));
    }
    let (mut byte_counts, mut waits_ms) = ([[0; 2]; STREAM_COUNT], Vec::new());
    let mut idle_times = [0; STREAM_COUNT];
    while let Some(now) = writes
        .first()
        .map(|it| it.0)
        .into_iter()
        .chain(emulator.next_deadline())
        .min()
    {
        for (_, key, is_answer) in writes.extract_if(..(now + 1, 0, false), |_| true) {
            let direction = if is_answer { Down } else { Up };
            emulator.write_stream(
                now,
                key,
                direction,
                &vec![0; MESSAGE_BYTES[direction as usize]],
            );
        }
        while let Some(event) = emulator.poll_event(now) {
            let Event::Bytes {
                key,
                direction,
                bytes,
            } = event
            else {
                continue;
            };
            let (count, length) = (
                &mut byte_counts[key][direction as usize],
                MESSAGE_BYTES[direction as usize],
            );
            for index in *count / length..(*count + bytes.len()) / length {
                if direction == Up {
                    idle_times[key] = now.max(idle_times[key]) + ANSWER_DELAY_US;
                    writes.insert((idle_times[key], key, true));
                } else {
                    waits_ms.push((now - get_request_time(index as u64)) / 1_000);
                }
            }
            *count += bytes.len();
        }
    }
    waits_ms.sort_unstable();
    assert_eq!(waits_ms.len(), STREAM_COUNT * ROUND_COUNT as usize);
    let [up, down] = emulator.take_traffic(class).map(|it| it.byte_count);
    [
        waits_ms[waits_ms.len() / 2 - 1],
        waits_ms[waits_ms.len() - 1],
        up,
        down,
    ]
}

#[test]
fn waits_and_bytes_are_within_an_eighth_of_those_of_linux() {
    for (link, blackout, expected) in [
        ([64_000, 60, 16_384], 0..0, [378, 583, 67_590, 128_498]),
        ([20_000, 600, 16_384], 0..0, [1_460, 2_221, 67_650, 129_936]),
        ([14_400, 800, 4_096], 0..0, [1_959, 2_785, 67_126, 127_984]),
        (
            [20_000, 600, 16_384],
            30_900_000..39_400_000,
            [1_809, 19_078, 72_474, 135_558],
        ),
    ] {
        let actual = run_workload(link, blackout);
        let is_close =
            |(actual, expected): (&u64, &u64)| actual.abs_diff(*expected) * 8 <= *expected;
        assert!(
            actual.iter().zip(&expected).all(is_close),
            "link={link:?} actual={actual:?} expected={expected:?}"
        );
    }
}
