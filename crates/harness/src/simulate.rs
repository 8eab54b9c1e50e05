//! `simulate`: deterministic simulation of many seeds.

use std::num::{NonZeroU64, NonZeroUsize};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tracing_subscriber::filter::LevelFilter;
use vumara_simulator::{interleave_seeds, run_campaign};

/// The totals so far are printed this often, so that a search can be ended early.
const TOTALS_INTERVAL_S: u64 = 10;

#[derive(Args)]
pub struct SimulateArguments {
    /// The first seed, or that of each of several ranges, which then advance together
    #[arg(long, default_value = "0", value_delimiter = ',')]
    seed: Vec<u64>,
    /// The number of consecutive seeds to run, for each range
    #[arg(long, default_value = "1", value_delimiter = ',')]
    count: Vec<NonZeroU64>,
    /// The number of threads [default: one per core]
    #[arg(long)]
    thread_count: Option<NonZeroUsize>,
    /// Log to standard error: info (faults), debug (batches and timeouts) or trace (messages)
    #[arg(long, default_value = "off")]
    log_level: LevelFilter,
}

pub fn run_simulation(arguments: SimulateArguments) -> Result<ExitCode> {
    let (seeds, counts) = (arguments.seed, arguments.count);
    ensure!(
        seeds.len() == counts.len(),
        "seed={seeds:?} and count={counts:?} must have equally many values"
    );
    let create_range = |(&seed, count): (&u64, &NonZeroU64)| {
        let end = (seed.checked_add(count.get()))
            .with_context(|| format!("seed={seed} plus count={count} must be less than 2^64"))?;
        Ok(seed..end)
    };
    let ranges = seeds
        .iter()
        .zip(&counts)
        .map(create_range)
        .collect::<Result<_>>()?;
    let thread_count = match arguments.thread_count {
        Some(thread_count) => thread_count,
        None => std::thread::available_parallelism()?,
    };
    tracing_subscriber::fmt()
        .with_max_level(arguments.log_level)
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .with_target(false)
        .without_time()
        .init();
    // Injected defects panic on purpose, and any other panic is reported with its seed.
    std::panic::set_hook(Box::new(|information| tracing::error!("{information}")));
    let (start, printed_count) = (Instant::now(), AtomicU64::new(0));
    let seeds = interleave_seeds(ranges);
    let summary = run_campaign(seeds, thread_count.get(), |report, summary| {
        for violation in &report.violations {
            println!("seed={}: {violation}", report.seed);
        }
        let elapsed_s = start.elapsed().as_secs();
        let interval_count = elapsed_s / TOTALS_INTERVAL_S;
        if printed_count.swap(interval_count, Ordering::Relaxed) < interval_count {
            println!("so far: {} elapsed_s={elapsed_s}", summary.format_totals());
        }
    });
    println!("{summary} elapsed_s={:.1}", start.elapsed().as_secs_f64());
    let Some(seed) = summary.failed_seeds.first() else {
        return Ok(ExitCode::SUCCESS);
    };
    println!("reproduce with: vumara-harness simulate --seed {seed} --log-level debug");
    Ok(ExitCode::FAILURE)
}
