//! Random traffic that cannot deadlock within one area. Each train runs round its own ring, over shared
//! blocks, and every block lies in a random area.

use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use vumara_authority::CLAIM_DURATION_MS;
use vumara_layout::NetworkSegment;

use crate::world::{Block, STEP_MS, World};

const SHARED_BLOCK_COUNT: usize = 4;
const OWN_BLOCK_COUNT: usize = 3;
const TRAIN_COUNT: usize = 6;
const DURATION_MS: u64 = 600_000;
const PERIOD_MS: u64 = 2_000;
const MAX_WAIT_MS: u64 = 150_000;

#[derive(Clone, Copy)]
struct Options {
    area_count: u32,
    /// Whether trains may stop in shared blocks, which they then pass in ascending order. Otherwise
    /// they pass them in any order, as opposing trains do on single track.
    has_chains: bool,
    has_faults: bool,
}

struct Journey {
    /// Each segment, and whether it is marked.
    ring: Vec<(NetworkSegment, bool)>,
    rear_index: usize,
    next_request_ms: u64,
    next_advance_ms: u64,
    advanced_at_ms: u64,
    /// The time since then in which no area was dead.
    wait_ms: u64,
}

#[derive(Debug, Default)]
struct Totals {
    max_wait_ms: u64,
    advance_count: u64,
}

fn generate_railway(random: &mut ChaCha8Rng, options: Options) -> (World, Vec<Journey>) {
    let mut blocks: Vec<Block> =
        vec![(0, Vec::new()); SHARED_BLOCK_COUNT + OWN_BLOCK_COUNT * TRAIN_COUNT];
    let (mut rings, mut boundary_count) = (Vec::new(), 0);
    for train in 0..TRAIN_COUNT {
        let mut ring = Vec::from_iter(
            (0..OWN_BLOCK_COUNT).map(|it| SHARED_BLOCK_COUNT + OWN_BLOCK_COUNT * train + it),
        );
        ring.extend((0..SHARED_BLOCK_COUNT).filter(|_| train == 0 || random.random_bool(0.4)));
        if !options.has_chains {
            ring[OWN_BLOCK_COUNT..].shuffle(random);
        }
        let boundaries = (boundary_count..).take(ring.len());
        let boundaries = Vec::from_iter(boundaries.chain([boundary_count]));
        for (&block, ends) in ring.iter().zip(boundaries.windows(2)) {
            blocks[block].1.push((ends[0], ends[1]));
        }
        boundary_count += ring.len() as u32;
        // A train that stops in its first block would leave its rear in a shared one.
        let marks = Vec::from_iter(ring.iter().enumerate().map(|(index, &block)| {
            let is_shared = block < SHARED_BLOCK_COUNT;
            (random.random_bool(0.3) && is_shared && options.has_chains)
                || (!is_shared && index > 0)
        }));
        rings.push((boundaries, marks));
    }
    for (index, block) in blocks.iter_mut().enumerate() {
        let area = [random.random_range(0..6), index as u32][usize::from(index < 3)];
        block.0 = area % options.area_count;
    }
    let mut world = World::new(&blocks, TRAIN_COUNT as u32);
    let journeys = rings
        .into_iter()
        .enumerate()
        .map(|(train, (boundaries, marks))| {
            let path = world.build_path(boundaries);
            world.register(train, &path[1..2]);
            Journey {
                ring: path.into_iter().zip(marks).collect(),
                rear_index: 1,
                next_request_ms: 0,
                next_advance_ms: 0,
                advanced_at_ms: world.time_ms,
                wait_ms: 0,
            }
        });
    let journeys = journeys.collect();
    (world, journeys)
}

impl Journey {
    /// Returns the path up to the first mark beyond the train's front.
    fn build_path(&self, occupied_count: usize) -> (Vec<NetworkSegment>, u64) {
        let (mut path, mut marks) = (Vec::new(), 0);
        let route = self.ring.iter().cycle().skip(self.rear_index);
        for (index, &(segment, is_marked)) in route.take(self.ring.len()).enumerate() {
            path.push(segment);
            marks |= u64::from(is_marked) << index;
            if is_marked && index >= occupied_count {
                break;
            }
        }
        (path, marks)
    }
}

fn run_traffic(seed: u64, options: Options) -> Totals {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut world, mut journeys) = generate_railway(&mut random, options);
    let mut totals = Totals::default();
    for step in 0..DURATION_MS / STEP_MS {
        world.run_steps(1);
        let time_ms = world.time_ms;
        if options.has_faults && step < DURATION_MS / STEP_MS / 2 && random.random_bool(0.005) {
            match random.random_range(0..TRAIN_COUNT + 3) {
                train @ ..TRAIN_COUNT => world.restart_train(train),
                index => {
                    let outage_ms = random.random_range(0..30_000);
                    world.areas[index - TRAIN_COUNT].dead_until_ms = time_ms + outage_ms;
                }
            }
        }
        let is_outage = world.areas.iter().any(|it| time_ms < it.dead_until_ms);
        let mut used_blocks = Vec::new();
        for (train, journey) in journeys.iter_mut().enumerate() {
            let permitted = world.list_permitted_segments(train);
            used_blocks.extend(permitted.iter().map(|&it| world.get_block_index(it)));
            let occupied = &mut world.trains[train].occupied;
            if let Some(last) = permitted.last()
                && !options.has_faults
            {
                assert!(journey.ring.contains(&(*last, true)), "seed={seed}");
            }
            journey.wait_ms += STEP_MS * u64::from(!is_outage);
            assert!(journey.wait_ms < MAX_WAIT_MS, "seed={seed} train={train}");
            totals.max_wait_ms = totals.max_wait_ms.max(journey.wait_ms);
            let mut beyond_front = permitted.iter().skip_while(|it| occupied.contains(it));
            if time_ms >= journey.next_advance_ms {
                if occupied.len() > 1 {
                    occupied.remove(0);
                    journey.rear_index += 1;
                    journey.next_request_ms = time_ms;
                } else if let Some(&next) = beyond_front.next() {
                    occupied.push(next);
                    journey.next_advance_ms = time_ms + random.random_range(0..2_000);
                    (journey.advanced_at_ms, journey.wait_ms) = (time_ms, 0);
                    totals.advance_count += 1;
                }
            }
            if time_ms >= journey.next_request_ms {
                let (path, marks) = journey.build_path(1);
                world.send_move(train, &path, marks);
                journey.next_request_ms = time_ms + PERIOD_MS;
            }
        }
        used_blocks.sort_unstable();
        assert!(
            used_blocks.is_sorted_by(|it, next| it < next),
            "seed={seed}"
        );
    }
    for (train, journey) in journeys.iter().enumerate() {
        assert!(
            world.time_ms - journey.advanced_at_ms < MAX_WAIT_MS,
            "seed={seed}"
        );
        world.send_move(train, &[], 0);
    }
    world.run_steps(2);
    assert!(
        options.has_faults || world.refusal_count == 0,
        "seed={seed}"
    );
    for train in 0..TRAIN_COUNT {
        assert!(
            world.count_held_blocks(train).iter().all(|&it| it == 0),
            "seed={seed}"
        );
    }
    totals
}

fn sum_traffic(area_count: u32, has_chains: bool, has_faults: bool) -> Totals {
    let options = Options {
        area_count,
        has_chains,
        has_faults,
    };
    let totals = (0..40).fold(Totals::default(), |sum, seed| {
        let totals = run_traffic(seed, options);
        Totals {
            max_wait_ms: sum.max_wait_ms.max(totals.max_wait_ms),
            advance_count: sum.advance_count + totals.advance_count,
        }
    });
    println!("area_count={area_count} has_chains={has_chains} {totals:?}");
    totals
}

/// Compares 3 areas with one, on the same railways.
fn compare_traffic(has_chains: bool, max_wait_ms: u64) {
    let [single, divided] = [1, 3].map(|count| sum_traffic(count, has_chains, false));
    assert!(10 * divided.advance_count >= 9 * single.advance_count);
    assert!(divided.max_wait_ms < max_wait_ms);
}

#[test]
fn opposing_trains_neither_deadlock_nor_starve() {
    compare_traffic(false, CLAIM_DURATION_MS);
}

#[test]
fn chains_of_waiting_trains_neither_deadlock_nor_starve() {
    compare_traffic(true, MAX_WAIT_MS);
}

#[test]
fn traffic_resumes_after_restarts_and_outages() {
    for has_chains in [false, true] {
        sum_traffic(3, has_chains, true);
    }
}

/// Earlier policies starved a train on these railways: see `journal/crossing.md`.
#[test]
fn train_whose_stretch_returns_to_an_area_does_not_starve() {
    let options = Options {
        area_count: 3,
        has_chains: true,
        has_faults: false,
    };
    for seed in [111, 117, 144, 209, 340, 360, 573, 574, 654, 830, 2_230] {
        run_traffic(seed, options);
    }
}
