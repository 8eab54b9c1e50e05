//! Runs many seeds in parallel, and sums their reports.

use crate::report::FailureClass;
use crate::{Check, Effect, MILLISECOND, Micros, Report, SECOND, run_seed};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use strum::{EnumCount, IntoEnumIterator};

/// The width of one bucket in the histogram of each seed's longest counted wait.
const WAIT_BUCKET_US: Micros = 100 * MILLISECOND;
const LISTED_SLOW_SEED_COUNT: usize = 5;

/// Totals over the seeds of a campaign. They do not depend on the number of threads.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// The seeds that ran.
    pub seed_count: u64,
    /// Those with a violation, ascending.
    pub failed_seeds: Vec<u64>,
    /// Per check, the seeds in which it failed.
    pub failure_counts: BTreeMap<Check, u64>,
    /// Per [`FailureClass`], the seeds with a failure of it.
    class_counts: [u64; FailureClass::COUNT],
    /// The fewest ticks under faults in one seed.
    pub min_faulty_tick_count: Option<u64>,
    /// The sum of the seeds' trace hashes. A change that alters no run leaves it equal.
    trace_hash: u64,
    faulty_tick_count: u64,
    duration_us: Micros,
    input_count: u64,
    max_wait_us: Micros,
    max_recovery_us: Micros,
    /// By the start of a bucket, the seeds whose longest counted wait is in it.
    wait_histogram: BTreeMap<Micros, u64>,
    /// The longest counted waits with their seeds and end times, descending.
    slowest_seeds: Vec<(Micros, u64, Micros)>,
    /// Per effect, the seeds that had it, and its total count.
    effects: Vec<(u64, u64)>,
}

impl Summary {
    fn add_report(&mut self, report: &Report) {
        self.seed_count += 1;
        if !report.violations.is_empty() {
            let index = self
                .failed_seeds
                .partition_point(|seed| *seed < report.seed);
            self.failed_seeds.insert(index, report.seed);
        }
        for violation in &report.violations {
            *self.failure_counts.entry(violation.check).or_default() += 1;
        }
        for (class, count) in FailureClass::iter().zip(&mut self.class_counts) {
            let mut violations = report.violations.iter();
            *count += u64::from(violations.any(|it| it.check.get_failure_class() == class));
        }
        let tick_count = report.faulty_tick_count;
        self.min_faulty_tick_count = Some(
            self.min_faulty_tick_count
                .unwrap_or(u64::MAX)
                .min(tick_count),
        );
        self.trace_hash = self.trace_hash.wrapping_add(report.trace_hash);
        self.faulty_tick_count += tick_count;
        self.duration_us += report.duration_us;
        self.input_count += report.input_count;
        self.max_wait_us = self.max_wait_us.max(report.max_wait_us);
        self.max_recovery_us = self.max_recovery_us.max(report.max_recovery_us);
        let wait_us = report.max_counted_wait_us;
        let bucket_start_us = wait_us - wait_us % WAIT_BUCKET_US;
        *self.wait_histogram.entry(bucket_start_us).or_default() += 1;
        (self.slowest_seeds).push((wait_us, report.seed, report.max_counted_wait_ended_at));
        self.slowest_seeds
            .sort_unstable_by(|first, second| second.cmp(first));
        self.slowest_seeds.truncate(LISTED_SLOW_SEED_COUNT);
        self.effects.resize(Effect::COUNT, (0, 0));
        for (totals, count) in self.effects.iter_mut().zip(report.effect_counts) {
            *totals = (totals.0 + u64::from(count > 0), totals.1 + count);
        }
    }

    /// Returns one line with the number of seeds, and of those that failed: in all, per class and per check.
    pub fn format_totals(&self) -> String {
        let (seed_count, failed_count) = (self.seed_count, self.failed_seeds.len());
        let classes = FailureClass::iter().zip(self.class_counts);
        let checks = self.failure_counts.iter();
        std::iter::once(format!(
            "seed_count={seed_count} failed_count={failed_count}"
        ))
        .chain(classes.map(|(class, count)| format!(" {class}_count={count}")))
        .chain(checks.map(|(check, count)| format!(" {check}={count}")))
        .collect()
    }

    /// The effects that no seed had.
    pub fn list_uncovered_effects(&self) -> Vec<Effect> {
        let is_uncovered = |effect: &Effect| {
            self.effects
                .get(*effect as usize)
                .is_none_or(|totals| totals.0 == 0)
        };
        Effect::iter().filter(is_uncovered).collect()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<28}{:>10}{:>14}", "effect", "seeds", "count")?;
        for (effect, (seed_count, count)) in Effect::iter().zip(&self.effects) {
            writeln!(formatter, "{effect:<28}{seed_count:>10}{count:>14}")?;
        }
        writeln!(formatter, "{:<28}{:>10}", "longest counted wait", "seeds")?;
        for (start_us, seed_count) in &self.wait_histogram {
            let [start_ms, end_ms] =
                [*start_us, start_us + WAIT_BUCKET_US].map(|us| us / MILLISECOND);
            let range = format!("{start_ms}..{end_ms} ms");
            writeln!(formatter, "{range:<28}{seed_count:>10}")?;
        }
        for (wait_us, seed, ended_at) in &self.slowest_seeds {
            writeln!(
                formatter,
                "slow_seed={seed} counted_wait_us={wait_us} time_us={ended_at}"
            )?;
        }
        writeln!(
            formatter,
            "virtual_s={} input_count={} faulty_tick_count={} min_faulty_tick_count={} \
             max_wait_us={} max_recovery_us={} trace_hash={:016x}",
            self.duration_us / SECOND,
            self.input_count,
            self.faulty_tick_count,
            self.min_faulty_tick_count.unwrap_or(0),
            self.max_wait_us,
            self.max_recovery_us,
            self.trace_hash,
        )?;
        formatter.write_str(&self.format_totals())
    }
}

/// Iterates over the seeds of all `ranges`. Every prefix has about the same share of each range.
pub fn interleave_seeds(ranges: Vec<Range<u64>>) -> impl Iterator<Item = u64> + Send {
    let mut entries = Vec::from_iter(ranges.into_iter().map(|it| (it.end - it.start, it)));
    std::iter::from_fn(move || {
        let get_remaining_share =
            |(count, range): &(u64, Range<u64>)| (range.end - range.start) as f64 / *count as f64;
        (entries.iter_mut().filter(|entry| !entry.1.is_empty()))
            .max_by(|first, second| {
                get_remaining_share(first).total_cmp(&get_remaining_share(second))
            })
            .and_then(|entry| entry.1.next())
    })
}

/// Runs `seeds` on `thread_count` threads. It passes each report to `handle_report` when it is ready,
/// with the totals that include it.
pub fn run_campaign(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    handle_report: impl Fn(&Report, &Summary) + Sync,
) -> Summary {
    let state = Mutex::new((seeds, Summary::default()));
    let lock_state = || state.lock().expect("no holder of the lock panics");
    let take_seed = || lock_state().0.next();
    let run_seeds = || {
        while let Some(report) = take_seed().map(run_seed) {
            let summary = &mut lock_state().1;
            summary.add_report(&report);
            handle_report(&report, summary);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count.max(1) {
            // The history checker runs on the current pool, which must not be shared between seeds.
            let pool = rayon::ThreadPoolBuilder::new()
                .num_threads(1)
                .build()
                .expect("a thread starts");
            scope.spawn(move || pool.install(run_seeds));
        }
    });
    std::mem::take(&mut lock_state().1)
}
