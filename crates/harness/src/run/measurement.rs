//! The phases of a run while the load is on: start-up, the measured interval and the drain.

use std::io::IsTerminal;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use vumara_client::read_monotonic_us;
use vumara_launcher::Interrupt;
use vumara_load::{LoadGenerator, LoadResult, Progress, convert_to_us};

use super::area::{AreaRun, Observations};
use crate::load::wait_until_ready;
use crate::report::outage::ScheduleClock;
use crate::scenario::{FaultKind, Scenario, find_affected_replicas};

const TICK_US: u64 = 20_000;
const SAMPLE_INTERVAL_US: u64 = 1_000_000;
/// The longest total time for which the schedule waits for the faults' `until` and `after_voting`.
const MAX_SCHEDULE_DELAY_US: u64 = 120_000_000;

pub struct Measurement<'a> {
    pub scenario: &'a Scenario,
    pub areas: Vec<AreaRun<'a>>,
    pub interrupt: &'a Interrupt,
}

impl Measurement<'_> {
    /// Runs all phases, and returns the observations by area. The replicas are still running afterwards.
    pub fn run(mut self, mut generator: LoadGenerator) -> Result<(LoadResult, Vec<Observations>)> {
        self.complete_startup(&mut generator)?;
        self.copy_early_disks(&mut generator)?;
        let initial_usages = Vec::from_iter(self.areas.iter_mut().map(AreaRun::sample_usages));
        let start_us = read_monotonic_us();
        generator.begin_measurement(start_us)?;
        let clock = self.follow_schedule(&mut generator, start_us)?;
        for (area, initial_usages) in self.areas.iter_mut().zip(initial_usages) {
            area.observations.outages = area.cluster.find_outages(self.scenario, &clock);
            let usages = area.sample_usages().into_iter().zip(initial_usages);
            area.observations.usages = usages
                .map(|(usage, initial)| usage.subtract(initial))
                .collect();
        }

        let change_effects: Vec<_> = (self.areas.iter_mut())
            .map(|area| finish_changes(area, self.interrupt))
            .collect::<Result<_>>()?;
        let result = generator.finish(Duration::from_secs_f64(self.scenario.drain_s))?;
        let areas = self.areas.into_iter().zip(change_effects);
        Ok((
            result,
            areas.map(|(area, effects)| area.finish(effects)).collect(),
        ))
    }

    /// Waits until every device is served, and every replica has executed what was final then. A
    /// distant replica is always some batches behind, so that height must not move.
    fn complete_startup(&mut self, generator: &mut LoadGenerator) -> Result<()> {
        self.wait_for_heights(generator, &vec![0; self.areas.len()])?;
        let heights = Vec::from_iter(self.areas.iter().map(|area| area.final_height));
        self.wait_for_heights(generator, &heights)
    }

    /// Waits until every device is served, and every replica answers and has executed its area's height.
    fn wait_for_heights(&mut self, generator: &mut LoadGenerator, heights: &[u64]) -> Result<()> {
        wait_until_ready(generator, self.scenario, self.interrupt, || {
            (self.areas.iter_mut().zip(heights)).try_fold(true, |is_ready, (area, &height)| {
                Ok(area.has_executed(height)? && is_ready)
            })
        })
    }

    fn copy_early_disks(&mut self, generator: &mut LoadGenerator) -> Result<()> {
        for index in 0..self.areas.len() {
            let occurrences = &self.areas[index].cluster.occurrences;
            let replicas = find_affected_replicas(self.scenario, occurrences, |fault| {
                fault.kind == FaultKind::RollbackDisk
            });
            for replica in replicas.iter() {
                self.areas[index].copy_disk(replica)?;
                self.complete_startup(generator)?;
            }
        }
        Ok(())
    }

    fn follow_schedule(
        &mut self,
        generator: &mut LoadGenerator,
        start_us: u64,
    ) -> Result<ScheduleClock> {
        let mut clock = ScheduleClock::new(start_us);
        let (mut sample_us, mut delay_us, mut progress) = (start_us, 0, Progress::default());
        loop {
            self.interrupt.check()?;
            let now_us = read_monotonic_us();
            let duration_s = self.scenario.duration_s;
            let event_s = (self
                .areas
                .iter()
                .filter_map(|area| area.injector.get_next_event_s()))
            .min_by(f64::total_cmp)
            .filter(|&event_s| event_s <= duration_s);
            let scheduled_us = start_us + convert_to_us(event_s.unwrap_or(duration_s));
            if now_us >= scheduled_us + delay_us {
                if delay_us < MAX_SCHEDULE_DELAY_US
                    && !self.areas.iter().all(|area| {
                        area.may_end_faults(event_s.unwrap_or(f64::INFINITY), &progress)
                            && event_s.is_none_or(|event_s| area.may_start_faults(event_s))
                    })
                {
                    delay_us = now_us + TICK_US - scheduled_us;
                } else if let Some(event_s) = event_s {
                    (self.areas.iter_mut()).try_for_each(|area| area.apply_event(event_s))?;
                    clock.record_event(event_s, read_monotonic_us());
                    continue;
                } else {
                    return Ok(clock);
                }
            }
            for area in &mut self.areas {
                area.observe_replicas();
                area.serve_operator()?;
            }
            if now_us >= sample_us {
                progress = generator.get_progress()?;
                self.take_sample(&progress, now_us, start_us);
                sample_us += SAMPLE_INTERVAL_US;
            }
            let wake_us = (scheduled_us + delay_us).min(now_us + TICK_US);
            thread::sleep(Duration::from_micros(
                wake_us.saturating_sub(read_monotonic_us()),
            ));
        }
    }

    fn take_sample(&mut self, progress: &Progress, time_us: u64, start_us: u64) {
        for area in &mut self.areas {
            area.take_sample(progress.certified_count);
        }
        let waits = progress.recent_waits.summarize();
        if std::io::stderr().is_terminal() {
            let running_count = (self.areas.iter().flat_map(|area| &area.cluster.processes))
                .filter(|process| process.is_running())
                .count();
            eprint!(
                "\x1b[K{} s of {} s: {running_count} replicas running, wait p50 {:.1} ms, max {:.1} ms\r",
                (time_us - start_us) / 1_000_000,
                self.scenario.duration_s,
                waits.p50_ms,
                waits.max_ms
            );
        }
    }
}

/// Keeps the load on until every change has been made, and every train has had the time to send a
/// request to a recovered epoch. Returns the changes' effects by occurrence.
fn finish_changes(area: &mut AreaRun<'_>, interrupt: &Interrupt) -> Result<Vec<(usize, u64)>> {
    /// An adoption, and over two of the 2 s periods at which a train requests.
    const MIN_EPOCH_LOAD_US: u64 = 6_000_000;
    let mut effects = None;
    loop {
        if effects.is_none() {
            effects = area.operator.poll_end()?;
        }
        let installed_us = (area.cluster.disasters.last()).and_then(|it| it.installed_us);
        let is_epoch_loaded =
            installed_us.is_none_or(|it| read_monotonic_us() >= it + MIN_EPOCH_LOAD_US);
        if let Some(effects) = effects.take_if(|_| is_epoch_loaded) {
            return Ok(effects);
        }
        interrupt.check()?;
        area.observe_replicas();
        area.serve_operator()?;
        thread::sleep(Duration::from_millis(1));
    }
}
