//! The cost of each implementation and of the safety monitor, on one thread:
//! `cargo run --release -p vumara-conformance --example throughput`.
//!
//! Trains follow each other round one ring, in an order unrelated to their identifiers. Every device
//! sends once per 2 s, in batches of 20 ms, and 5% of the blocks have a speed limit or stop. The
//! monitor checks every reply, and all implementations must produce the same bytes.

#[path = "../tests/support/mod.rs"]
mod support;

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use vumara_authority::*;
use vumara_conformance::Implementation;
use vumara_layout::{LayoutBuilder, Point};

const BLOCKS_PER_TRAIN: u32 = 15;
const REQUESTED_BLOCK_COUNT: u32 = 8;
const BATCHES_PER_PERIOD: usize = 100;
const BATCH_INTERVAL_MS: u64 = 20;
/// The first period registers the trains, the second makes their first grants, and neither is timed.
const UNTIMED_PERIOD_COUNT: u32 = 2;

/// Times every implementation on the same inputs.
#[derive(Parser)]
struct Arguments {
    /// The load, as a multiple of 4,000 trains and 60,000 blocks.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..=300))]
    load_factor: u32,
    /// Timed periods of 2 s of batch time.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    period_count: u32,
    /// How often to run each implementation, in turn.
    #[arg(long, default_value_t = 3)]
    run_count: u32,
}

struct Workload {
    configuration: Configuration,
    start: Snapshot,
    /// Per train: its first block.
    origins: Vec<u32>,
}

impl Workload {
    fn new(train_count: u32) -> Result<Self> {
        let block_count = train_count * BLOCKS_PER_TRAIN;
        let mut builder = LayoutBuilder::default();
        for _ in 0..block_count {
            builder.add_boundary(Point::default())?;
        }
        for block in 0..block_count {
            builder.add_block(
                &block.to_string(),
                500,
                &[(block, (block + 1) % block_count)],
            )?;
        }
        let configuration = Configuration {
            layout: Arc::new(builder.build()?),
            parameters: Parameters::default(),
            train_count,
            dispatcher_count: 128,
            guest_dispatchers: Vec::new(),
            controls_switches: false,
            controllers: Default::default(),
        };
        let mut start = Snapshot::genesis(&configuration);
        for id in 0..block_count / 200 {
            let blocks = (200 * id..200 * id + 10).map(BlockId).collect();
            start.restrictions.push(RestrictionRecord {
                id: RestrictionId(id),
                owner: DispatcherId(id % 128),
                restriction: Restriction::SpeedLimit {
                    blocks,
                    speed_kmh: 80,
                },
                creation: Creation {
                    serial: start.next_serial,
                    ..Creation::default()
                },
            });
            start.next_serial.number += 1;
        }
        start.validate(&configuration)?;
        let mut origins: Vec<_> = (0..block_count)
            .step_by(BLOCKS_PER_TRAIN as usize)
            .collect();
        origins.shuffle(&mut rand::rngs::ChaCha8Rng::seed_from_u64(1));
        Ok(Self {
            configuration,
            start,
            origins,
        })
    }

    /// Every train advances one block every second period.
    fn generate_batch(
        &self,
        period: u32,
        slot: usize,
        timestamp_ms: u64,
    ) -> (Vec<Report>, Vec<(TrainId, Request)>) {
        let (block_count, distance) = (self.configuration.layout.block_count(), period / 2);
        // Period 0 reports everything first, so that every train can register.
        let (first_block, block_step) = match period {
            0 if slot == 0 => (0, 1),
            _ => (slot as u32, BATCHES_PER_PERIOD),
        };
        let build_report = |block| {
            let is_occupied = block % BLOCKS_PER_TRAIN == distance % BLOCKS_PER_TRAIN;
            Report {
                block: BlockId(block),
                state: if is_occupied {
                    SensorState::Occupied
                } else {
                    SensorState::Clear
                },
                timestamp_ms,
            }
        };
        let build_request = |train: usize| {
            let rear = self.origins[train] + distance;
            let length = if period == 0 {
                1
            } else {
                REQUESTED_BLOCK_COUNT
            };
            let path = (rear..rear + length)
                .map(|block| SegmentId(2 * (block % block_count)))
                .collect();
            (
                TrainId(train as u32),
                if period == 0 {
                    Request::Register { path }
                } else {
                    Request::Move {
                        path,
                        marks: u64::MAX,
                    }
                },
            )
        };
        (
            (first_block..block_count)
                .step_by(block_step)
                .map(build_report)
                .collect(),
            (slot..self.origins.len())
                .step_by(BATCHES_PER_PERIOD)
                .map(build_request)
                .collect(),
        )
    }
}

#[derive(Default)]
struct Timings {
    reports: Duration,
    requests: Duration,
    clone: Duration,
    export: Duration,
    restore: Duration,
}

fn measure<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    *total += start.elapsed();
    result
}

/// Returns the implementation's timings, the monitor's timings and a hash of all results.
fn run_workload(
    workload: &Workload,
    implementation: &Implementation,
    period_count: u32,
) -> Result<(Timings, Timings, u64)> {
    let configuration = &workload.configuration;
    let mut authority = (implementation.restore)(configuration, &workload.start);
    let mut monitor = SafetyMonitor::restore(configuration, &workload.start);
    let (mut timings, mut monitor_timings) = (Timings::default(), Timings::default());
    let mut hasher = DefaultHasher::new();
    let mut time_ms = 1_800_000_000_000;
    for period in 0..UNTIMED_PERIOD_COUNT + period_count {
        if period == UNTIMED_PERIOD_COUNT {
            (timings, monitor_timings) = Default::default();
        }
        for slot in 0..BATCHES_PER_PERIOD {
            time_ms += BATCH_INTERVAL_MS;
            let (reports, requests) = workload.generate_batch(period, slot, time_ms);
            measure(&mut timings.reports, || {
                authority.begin_batch(time_ms);
                authority.apply_reports(&reports);
            });
            let replies: Vec<_> = measure(&mut timings.requests, || {
                requests
                    .iter()
                    .map(|(train, request)| authority.apply_request(*train, time_ms, request))
                    .collect()
            });
            measure(&mut monitor_timings.reports, || {
                monitor.begin_batch(time_ms);
                monitor.apply_reports(&reports);
            });
            measure(&mut monitor_timings.requests, || {
                requests
                    .iter()
                    .zip(&replies)
                    .try_for_each(|((train, request), reply)| {
                        monitor.check_request(*train, time_ms, request, reply)
                    })
            })?;
            for reply in replies {
                ensure!(
                    reply.outcome == Outcome::Accepted(AuthorityEnd::PathEnd),
                    "period={period}: expected a full grant, got {reply:?}"
                );
                hasher.write(&reply.encode());
            }
        }
    }
    let clone = measure(&mut timings.clone, || authority.clone_box());
    let snapshot = measure(&mut timings.export, || clone.export_snapshot());
    measure(&mut timings.restore, || {
        (implementation.restore)(configuration, &snapshot)
    });
    let monitor_clone = measure(&mut monitor_timings.clone, || monitor.clone());
    measure(&mut monitor_timings.export, || {
        monitor_clone.check_snapshot(&snapshot)
    })?;
    measure(&mut monitor_timings.restore, || {
        SafetyMonitor::restore(configuration, &snapshot)
    });
    hasher.write(&snapshot.encode());
    Ok((timings, monitor_timings, hasher.finish()))
}

fn main() -> Result<()> {
    let Arguments {
        load_factor,
        period_count,
        run_count,
    } = Arguments::parse();
    let workload = Workload::new(4000 * load_factor)?;
    let request_count = f64::from(workload.configuration.train_count) * f64::from(period_count);
    let print_row = |name: &str, timings: &Timings| {
        println!(
            "{name:<10}{:>11.1}{:>12.0}{:>8.1}{:>10.1}{:>11.1}{:>12.1}",
            timings.reports.as_secs_f64() * 1e9 / request_count / f64::from(BLOCKS_PER_TRAIN),
            timings.requests.as_secs_f64() * 1e9 / request_count,
            (timings.reports + timings.requests).as_secs_f64() * 100.0
                / f64::from(2 * period_count),
            timings.clone.as_secs_f64() * 1e3,
            timings.export.as_secs_f64() * 1e3,
            timings.restore.as_secs_f64() * 1e3,
        );
    };
    println!("name        ns/report  ns/request  core %  clone ms  export ms  restore ms");
    let mut first_hash = None;
    for _ in 0..run_count {
        for (index, implementation) in support::IMPLEMENTATIONS.iter().enumerate() {
            let (timings, monitor_timings, hash) =
                run_workload(&workload, implementation, period_count)?;
            ensure!(
                *first_hash.get_or_insert(hash) == hash,
                "the results of {} differ from the first run's",
                implementation.name
            );
            if index == 0 {
                print_row("monitor", &monitor_timings);
            }
            print_row(implementation.name, &timings);
        }
    }
    Ok(())
}
