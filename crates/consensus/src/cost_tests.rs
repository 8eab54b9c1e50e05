//! Measures what an input costs the pool and the ledger at 32x, without any other work in the caches.
//!
//! Usage: `cargo test --release -p vumara-consensus cost_tests -- --ignored --nocapture`

use crate::ledger::Ledger;
use crate::listing_window::SetBudget;
use crate::message::InputSet;
use crate::pool::{Pool, Share};
use crate::test_support::{create_identities, create_input, create_set, get_replica};
use crate::timing::FIRST_TICK;
use crate::{Limits, Micros};
use std::sync::Arc;
use vumara_protocol::{BatchId, DeviceRoster, Input, InputKind, InputList};

#[global_allocator]
static ALLOCATOR: vumara_allocator::Allocator = vumara_allocator::Allocator;

const SENSOR_COUNT: u32 = 1_920_000;
const TRAIN_COUNT: u32 = 128_000;
const REPORTS_PER_TICK: u64 = 8_400;
const REQUESTS_PER_TICK: u64 = 1_200;
const TICK_COUNT: u64 = 256;
const ROUND_COUNT: u64 = 4;
/// A prime, so that consecutive inputs come from distant devices.
const DEVICE_STRIDE: u64 = 1_299_709;

fn create_inputs(tick: u64) -> Vec<Input> {
    let create = |kind, first_device: u32, device_count: u32, number: u64| {
        let device = first_device + (number * DEVICE_STRIDE % u64::from(device_count)) as u32;
        let sequence = 1 + (number / u64::from(device_count)) as u32;
        let mut header = create_input(device, kind, 1, sequence).header;
        header.reference_height = tick + number % 29;
        let length = 12 + device % 9;
        let path = (0..length).flat_map(|index| (device + index + index / 5 * 90).to_le_bytes());
        let payload = [1].into_iter().chain(length.to_le_bytes()).chain(path);
        Input::new(
            header,
            &Vec::from_iter(payload.take(kind.max_payload_bytes())),
        )
    };
    let reports = (tick * REPORTS_PER_TICK..(tick + 1) * REPORTS_PER_TICK)
        .map(|number| create(InputKind::Report, 0, SENSOR_COUNT, number));
    let requests = (tick * REQUESTS_PER_TICK..(tick + 1) * REQUESTS_PER_TICK)
        .map(|number| create(InputKind::Request, SENSOR_COUNT, TRAIN_COUNT, number));
    reports.chain(requests).collect()
}

/// Returns the processor time of `run_round` per input, in nanoseconds. It counts in steps of 10 ms.
fn measure_rounds(mut run_round: impl FnMut()) -> u64 {
    let read_time_ns = || -> u64 {
        let status = std::fs::read_to_string("/proc/self/stat").unwrap();
        let fields = status.rsplit(')').next().unwrap().split_whitespace();
        fields
            .skip(11)
            .take(2)
            .map(|field| field.parse::<u64>().unwrap() * 10_000_000)
            .sum()
    };
    run_round();
    let start_ns = read_time_ns();
    (0..ROUND_COUNT).for_each(|_| run_round());
    (read_time_ns() - start_ns)
        / (ROUND_COUNT * TICK_COUNT * (REPORTS_PER_TICK + REQUESTS_PER_TICK))
}

#[test]
#[ignore = "a benchmark, which needs Linux"]
fn measure_cost_per_input() {
    vumara_allocator::configure_allocator();
    let roster = DeviceRoster {
        sensor_count: SENSOR_COUNT,
        train_count: TRAIN_COUNT,
        ..DeviceRoster::EMPTY
    };
    let (mut arrivals, mut headers, mut sets) = (Vec::new(), Vec::new(), Vec::new());
    for tick in 0..TICK_COUNT {
        let mut inputs = create_inputs(tick);
        arrivals.push(InputList::from_iter(&inputs));
        inputs.sort_by_key(|input| input.header.slot());
        headers.push(Vec::from_iter(inputs.iter().map(|input| input.header)));
        let create_owner_set = |owner: usize| {
            let is_listed = |input: &&Input| {
                input.header.kind == InputKind::Request
                    || (input.header.device.0 as usize + owner) % 7 < 3
            };
            Arc::new(create_set(
                owner,
                &Vec::from_iter(inputs.iter().filter(is_listed).cloned()),
            ))
        };
        sets.push(Vec::<Arc<InputSet>>::from_iter(
            (0..7).map(create_owner_set),
        ));
    }

    let budget = SetBudget {
        input_count: usize::MAX,
        byte_count: usize::MAX,
        admission_count: usize::MAX,
        admission_end: Micros::MAX,
        shedding_end: 0,
        is_overloaded: false,
    };
    let mut pool = Pool::new(
        roster,
        Limits::new(&roster),
        Some(Share::new(get_replica(0))),
    );
    let pool_ns = measure_rounds(|| {
        for tick in 10..TICK_COUNT {
            pool.add_inputs(&arrivals[tick as usize], tick);
            pool.record_arrival_time(tick);
            std::hint::black_box(pool.take_inputs(tick, budget));
            pool.mark_final(&headers[tick as usize - 4]);
            pool.end_turns(tick - 9, tick);
        }
        pool = Pool::new(
            roster,
            Limits::new(&roster),
            Some(Share::new(get_replica(0))),
        );
    });

    let tip = BatchId {
        view: FIRST_TICK,
        ..BatchId::default()
    };
    let (mut ledger, cluster) = (Ledger::new(tip, 1, false), &create_identities()[0].cluster);
    let ledger_ns = measure_rounds(|| {
        for sets in &sets {
            let applied = ledger.apply_tick(cluster, Some(get_replica(0)), &Vec::from_iter(sets));
            let input_count = applied.batch.unwrap().inputs().input_count;
            assert_eq!(u64::from(input_count), REPORTS_PER_TICK + REQUESTS_PER_TICK);
        }
    });
    println!("pool_ns={pool_ns} ledger_ns={ledger_ns}");
}
