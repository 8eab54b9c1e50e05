//! Measures the size and speed of both input encodings on one tick's share of the simulated load.
//!
//! Usage: `cargo run --release -p vumara-load --example input_packing_cost`

use std::error::Error;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_authority::{Encoding, Request};
use vumara_layout::{GeneratorConfig, generate_layout};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{DeviceId, Input, InputHeader, InputKind, InputList, PackedInputs};
use vumara_railway::{Plan, Railway};

/// Distinct sets per measurement, so that the branch predictor cannot learn one.
const SET_COUNT: usize = 100;

/// Returns the least time per input, in nanoseconds, over 20 passes through `sets`.
fn measure_time<T, R>(sets: &[T], input_count: usize, run: impl Fn(&T) -> R) -> f64 {
    let measure_pass = |_| {
        let start = Instant::now();
        sets.iter().for_each(|set| drop(black_box(run(set))));
        start.elapsed().as_secs_f64() * 1e9 / input_count as f64
    };
    (0..20).map(measure_pass).fold(f64::MAX, f64::min)
}

/// With `is_aged`, sessions and sequences are unrelated between devices, and 0.5% are opens.
fn create_input(
    random: &mut ChaCha8Rng,
    railway: &Railway,
    device: u32,
    sensor_count: u32,
    is_aged: bool,
) -> Input {
    let mut header = InputHeader {
        device: DeviceId(device),
        kind: InputKind::Report,
        value: u8::from(random.random_bool(0.1)) | u8::from(random.random_bool(0.02)) << 2,
        session: random.random_range(1..if is_aged { 30 } else { 2 }),
        sequence: random.random_range(if is_aged { 1..4_000_000 } else { 20..24 }),
        reference_height: 5_000_000 + random.random_range(0..32),
        ..InputHeader::default()
    };
    if is_aged && random.random_bool(0.005) {
        (header.kind, header.value, header.sequence) = (InputKind::Open, 0, 0);
        header.reference_height = random.random();
    } else if let Some(train) = device.checked_sub(sensor_count) {
        (header.kind, header.value) = (InputKind::Request, 0);
        let (path, marks): (_, Vec<_>) = railway.requested_path(train).unzip();
        let marks = (marks.iter().rev()).fold(0, |bits, &mark| bits << 1 | u64::from(mark));
        return Input::new(header, &Request::Move { path, marks }.encode());
    }
    Input::new(header, &[])
}

fn main() -> Result<(), Box<dyn Error>> {
    println!("load inputs aged | bytes, ns to encode and to decode: packed | stored batch");
    for (load_factor, set_length) in [(1, 64), (20, 3200)] {
        let (train_count, sensor_count) = (4000 * load_factor, 60_000 * load_factor);
        let layout = generate_layout(&GeneratorConfig {
            train_count,
            sensor_count,
            ..Default::default()
        })?;
        let plan = Arc::new(Plan::new(Arc::new(layout), train_count, 1)?);
        let railway = Railway::new(plan.clone(), &plan.split_regions(1)[0], 1.0)?;
        for is_aged in [false, true] {
            let random = &mut ChaCha8Rng::seed_from_u64(1);
            let device_count = (train_count + sensor_count) as usize;
            let sets = Vec::from_iter((0..SET_COUNT).map(|_| -> InputList {
                let mut devices =
                    rand::seq::index::sample(random, device_count, set_length).into_vec();
                devices.sort_unstable();
                let create =
                    |index| create_input(random, &railway, index as u32, sensor_count, is_aged);
                Vec::from_iter(devices.into_iter().map(create)).into()
            }));
            let count = SET_COUNT * set_length;
            let packed = Vec::from_iter(sets.iter().map(|set| PackedInputs::pack(set.iter())));
            let encoded = Vec::from_iter(sets.iter().map(EncodedInputs::from));
            println!(
                "{load_factor}x {set_length} {is_aged} | {:.2} {:.1} {:.1} | {:.2} {:.1} {:.1}",
                packed.iter().map(|set| set.bytes.len()).sum::<usize>() as f64 / count as f64,
                measure_time(&sets, count, |set| PackedInputs::pack(set.iter())),
                measure_time(&packed, count, |set| set.unpack(set_length)),
                encoded.iter().map(|set| set.bytes.len()).sum::<usize>() as f64 / count as f64,
                measure_time(&sets, count, |set| EncodedInputs::from(set)),
                measure_time(&encoded, count, |set| set.decode_list(|_| ())),
            );
        }
    }
    Ok(())
}
