//! Which key generations have been issued to each device. A recovery restores lost revocations from them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use vumara_protocol::{DeviceId, KeyRange};

/// By device, the range from the first generation that is not revoked to the last issued one. Files
/// hold runs of equal devices, and omit those that have only generation 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<KeyRange>", into = "Vec<KeyRange>")]
pub struct IssuedGenerations(BTreeMap<DeviceId, RangeInclusive<u16>>);

impl IssuedGenerations {
    /// Returns whether every device has only generation 0.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the range of `device`.
    pub fn get_range(&self, device: DeviceId) -> RangeInclusive<u16> {
        self.0.get(&device).cloned().unwrap_or(0..=0)
    }

    /// Iterates over the devices with a later generation, in ascending order.
    pub fn iter_ranges(&self) -> impl Iterator<Item = (DeviceId, RangeInclusive<u16>)> {
        self.0
            .iter()
            .map(|(device, range)| (*device, range.clone()))
    }

    /// Raises both ends of the range of `device` to those of `range`. Returns whether that changed it.
    pub fn raise_range(&mut self, device: DeviceId, range: RangeInclusive<u16>) -> bool {
        let old = self.get_range(device);
        let new = *old.start().max(range.start())..=*old.end().max(range.end());
        let is_changed = new != old;
        if is_changed {
            self.0.insert(device, new);
        }
        is_changed
    }
}

impl From<Vec<KeyRange>> for IssuedGenerations {
    fn from(runs: Vec<KeyRange>) -> Self {
        let mut issued = Self::default();
        for run in runs {
            for device in run.devices.map(DeviceId) {
                issued.raise_range(device, run.generations.clone());
            }
        }
        issued
    }
}

impl From<IssuedGenerations> for Vec<KeyRange> {
    fn from(issued: IssuedGenerations) -> Self {
        let mut runs = Self::new();
        for (DeviceId(device), generations) in issued.0 {
            match runs.last_mut() {
                Some(run) if run.generations == generations && run.devices.end() + 1 == device => {
                    run.devices = *run.devices.start()..=device;
                }
                _ => runs.push(KeyRange {
                    devices: device..=device,
                    generations,
                }),
            }
        }
        runs
    }
}
