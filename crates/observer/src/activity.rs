//! Counts the devices that the cluster serves, from executed batches instead of replicas' reports.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use vumara_config::ClusterConfig;
use vumara_execution::ExecutedBatch;
use vumara_protocol::{DeviceClass, DeviceId, DeviceRoster, Outcome};

use crate::changes::list_retired_blocks;

const COUNT_INTERVAL: Duration = Duration::from_secs(1);

/// The devices with an input that was executed within the age limit of a report.
#[derive(Clone, Copy, Debug, Default)]
pub struct ActiveDevices {
    pub sensor_count: u64,
    pub train_count: u64,
}

pub struct ActivityCounter {
    roster: DeviceRoster,
    retired_blocks: BTreeSet<u32>,
    window: Duration,
    seen_at: HashMap<DeviceId, Instant>,
    /// A new segment repeats batches up to this height.
    last_height: u64,
    counted: (Instant, ActiveDevices),
}

impl ActivityCounter {
    pub fn new(config: &ClusterConfig) -> Self {
        Self {
            roster: config.roster,
            retired_blocks: list_retired_blocks(config),
            window: Duration::from_millis(config.parameters.report_max_age_ms),
            seen_at: HashMap::new(),
            last_height: 0,
            counted: (Instant::now(), ActiveDevices::default()),
        }
    }

    /// Inputs of a fenced session are ordered too, but have no outcome.
    pub fn record_batch(&mut self, executed: &ExecutedBatch, now: Instant) {
        if executed.batch.height <= self.last_height {
            return;
        }
        self.last_height = executed.batch.height;
        let sensors = (executed.iter_acknowledgements()).map(|(_, it)| (it.device, it.outcome));
        let others = (executed.iter_answers()).map(|(_, it)| (it.device, it.outcome));
        let served = (sensors.chain(others)).filter(|(_, outcome)| *outcome == Outcome::Executed);
        self.seen_at.extend(served.map(|(device, _)| (device, now)));
    }

    pub fn count_devices(&mut self, now: Instant) -> ActiveDevices {
        if now >= self.counted.0 + COUNT_INTERVAL {
            self.seen_at
                .retain(|_, seen_at| now < *seen_at + self.window);
            let mut active = ActiveDevices::default();
            for &device in self.seen_at.keys() {
                match self.roster.classify_device(device) {
                    Some(DeviceClass::Sensor(block)) if !self.retired_blocks.contains(&block) => {
                        active.sensor_count += 1
                    }
                    Some(DeviceClass::Train(_)) => active.train_count += 1,
                    _ => {}
                }
            }
            self.counted = (now, active);
        }
        self.counted.1
    }
}
