//! Properties of the queue (rule 25) in random traffic that cannot deadlock without it.
//!
//! Each train runs round its own ring, over shared crossings in ascending order. It may stop on a
//! crossing, so trains wait for each other in chains.

use std::sync::Arc;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_authority::*;

const CROSSING_COUNT: usize = 4;
const TRAIN_COUNT: u32 = 8;
const STEP_MS: u64 = 200;
const DURATION_MS: u64 = 900_000;
const MAX_PERIOD_MS: u64 = 2_000;
const MAX_RUNNING_TIME_MS: u64 = 4_000;

struct Train {
    /// Each segment, and whether the train may stop in it.
    ring: Vec<(SegmentId, bool)>,
    /// The index in `ring` at which the train's authority ends.
    index: usize,
    period_ms: u64,
    /// When it arrives there, and asks for more.
    arrival_ms: u64,
}

#[derive(Debug, Default)]
struct Waits {
    /// The longest time from a train's arrival to its next extension.
    max_wait_ms: u64,
    /// The longest time in which no train got an extension.
    max_standstill_ms: u64,
    extension_count: u64,
}

fn generate_railway(random: &mut ChaCha8Rng) -> (Layout, Vec<Train>) {
    let (mut blocks, mut boundary_count) = (vec![Vec::new(); CROSSING_COUNT], 0);
    let mut rings = Vec::new();
    for index in 0..TRAIN_COUNT {
        let mut ring = vec![blocks.len(), blocks.len() + 1];
        blocks.extend([Vec::new(), Vec::new()]);
        ring.extend((0..CROSSING_COUNT).filter(|_| index == 0 || random.random_bool(0.3)));
        if ring.len() == 2 {
            ring.push(random.random_range(0..CROSSING_COUNT));
        }
        let length = ring.len() as u32;
        rings.push(Vec::from_iter((0..).zip(ring).map(|(offset, block)| {
            blocks[block].push((
                boundary_count + offset,
                boundary_count + (offset + 1) % length,
            ));
            (block, blocks[block].len() - 1)
        })));
        boundary_count += length;
    }
    let layout = Layout::from_links(&Vec::from_iter(blocks.iter().map(Vec::as_slice))).unwrap();
    let trains = rings.into_iter().map(|ring| Train {
        ring: Vec::from_iter(ring.into_iter().map(|(block, link_index)| {
            let segment = layout
                .block_segments(BlockId(block as u32))
                .nth(2 * link_index);
            (
                segment.unwrap(),
                block >= CROSSING_COUNT || random.random_bool(0.3),
            )
        })),
        index: 0,
        period_ms: [STEP_MS, 1_000, MAX_PERIOD_MS][random.random_range(0..3)],
        arrival_ms: 0,
    });
    let trains = trains.collect();
    (layout, trains)
}

fn run_traffic(seed: u64, has_queue: bool) -> Waits {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (layout, mut trains) = generate_railway(&mut random);
    let configuration = Configuration {
        layout: Arc::new(layout),
        parameters: Parameters::default(),
        train_count: TRAIN_COUNT,
        dispatcher_count: 0,
        guest_dispatchers: Vec::new(),
        controls_switches: false,
        controllers: Default::default(),
    };
    let mut snapshot = Snapshot::genesis(&configuration);
    (snapshot.trains.iter_mut().zip(&trains))
        .for_each(|(record, it)| record.path.push(it.ring[0].0));
    let mut authority = vumara_authority_tables::restore(&configuration, &snapshot);
    let (mut waits, mut extended_at_ms) = (Waits::default(), 0);
    for time_ms in (0..DURATION_MS).step_by(STEP_MS as usize) {
        authority.begin_batch(time_ms);
        authority.apply_reports(&Vec::from_iter(configuration.layout.blocks().map(
            |block| Report {
                block,
                state: SensorState::Clear,
                timestamp_ms: time_ms,
            },
        )));
        waits.max_standstill_ms = waits.max_standstill_ms.max(time_ms - extended_at_ms);
        for (id, train) in (0..).map(TrainId).zip(&mut trains) {
            if time_ms < train.arrival_ms || time_ms % train.period_ms != 0 {
                continue;
            }
            waits.max_wait_ms = waits.max_wait_ms.max(time_ms - train.arrival_ms);
            let route = train.ring.iter().cycle().skip(train.index);
            let mark_index = 1 + route.clone().skip(1).position(|it| it.1).unwrap();
            let path = route.take(mark_index + 1).map(|it| it.0).collect();
            let request = Request::Move {
                path,
                marks: 1 << mark_index,
            };
            if authority
                .apply_request(id, time_ms, &request)
                .authority
                .len()
                > 1
            {
                train.index = (train.index + mark_index) % train.ring.len();
                train.arrival_ms = time_ms + random.random_range(0..MAX_RUNNING_TIME_MS);
                extended_at_ms = time_ms;
                waits.extension_count += 1;
            } else if !has_queue {
                let snapshot = Snapshot {
                    tickets: Vec::new(),
                    ..authority.export_snapshot()
                };
                authority = vumara_authority_tables::restore(&configuration, &snapshot);
            }
        }
    }
    waits
}

/// Far above what the trains ahead in a queue need, and far below the duration.
const STARVATION_MS: u64 = 120_000;

#[test]
fn queue_adds_no_deadlock_and_no_train_starves() {
    for seed in 0..300 {
        let waits = run_traffic(seed, true);
        println!("seed={seed} {waits:?}");
        assert!(waits.max_standstill_ms <= MAX_RUNNING_TIME_MS + 2 * MAX_PERIOD_MS);
        assert!(waits.max_wait_ms < STARVATION_MS);
    }
}

#[test]
fn the_same_traffic_starves_a_train_without_the_queue() {
    assert!((0..300).any(|seed| run_traffic(seed, false).max_wait_ms > 2 * STARVATION_MS));
}
