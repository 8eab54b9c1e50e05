//! The devices of a cluster, and their identifiers.
//!
//! The initial devices have dense identifiers: sensors first, then trains, then dispatchers. After
//! them the three classes alternate, so an identifier depends only on the initial counts, however
//! many changes have added devices.

use crate::DeviceId;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const CLASS_COUNT: u32 = 3;

/// The class of a device, with its index within that class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DeviceClass {
    /// The sensor of the block with this index.
    Sensor(u32),
    /// A train.
    Train(u32),
    /// A dispatcher console or a switch controller. The configuration says which.
    Dispatcher(u32),
}

impl DeviceClass {
    const ALL: [fn(u32) -> Self; CLASS_COUNT as usize] =
        [Self::Sensor, Self::Train, Self::Dispatcher];

    /// The position of the class in [`Self::ALL`], and the device's index.
    #[inline]
    const fn split(self) -> (usize, u32) {
        match self {
            Self::Sensor(index) => (0, index),
            Self::Train(index) => (1, index),
            Self::Dispatcher(index) => (2, index),
        }
    }
}

/// How many devices of each class a cluster has. Its encodings describe an initial roster.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct DeviceRoster {
    /// Equal to the layout's block count.
    pub sensor_count: u32,
    /// Includes spare train identifiers.
    pub train_count: u32,
    /// The number of dispatcher consoles and switch controllers.
    pub dispatcher_count: u32,
    /// How many of those sensors, trains and dispatchers [`Self::grow_to`] has added.
    #[borsh(skip)]
    #[serde(skip)]
    pub added_counts: [u32; CLASS_COUNT as usize],
}

impl DeviceRoster {
    /// The largest [`Self::device_count`]. Replicas and checkers allocate memory per identifier.
    pub const MAX_DEVICE_COUNT: u32 = 50_000_000;

    /// No devices. An initial roster takes its `added_counts` from it.
    pub const EMPTY: Self = Self {
        sensor_count: 0,
        train_count: 0,
        dispatcher_count: 0,
        added_counts: [0; CLASS_COUNT as usize],
    };

    /// The numbers of sensors, trains and dispatchers.
    #[inline]
    pub const fn counts(&self) -> [u32; 3] {
        [self.sensor_count, self.train_count, self.dispatcher_count]
    }

    /// The numbers of sensors, trains and dispatchers before any were added.
    #[inline]
    pub const fn initial_counts(&self) -> [u32; 3] {
        [
            self.sensor_count - self.added_counts[0],
            self.train_count - self.added_counts[1],
            self.dispatcher_count - self.added_counts[2],
        ]
    }

    #[inline]
    const fn initial_device_count(&self) -> u32 {
        let [sensor_count, train_count, dispatcher_count] = self.initial_counts();
        (sensor_count.saturating_add(train_count)).saturating_add(dispatcher_count)
    }

    /// An exclusive upper bound on identifiers. Until devices are added, it is their number.
    pub const fn device_count(&self) -> u32 {
        let [sensors, trains, dispatchers] = self.added_counts;
        let most = if sensors > trains { sensors } else { trains };
        let most = if most > dispatchers {
            most
        } else {
            dispatchers
        };
        (self.initial_device_count()).saturating_add(most.saturating_mul(CLASS_COUNT))
    }

    /// Returns the roster with `counts` sensors, trains and dispatchers, in which every device keeps
    /// its identifier. Returns `None` if a class shrinks, or above [`Self::MAX_DEVICE_COUNT`].
    pub fn grow_to(&self, counts: [u32; 3]) -> Option<Self> {
        let (current, initial) = (self.counts(), self.initial_counts());
        let is_growth = counts.iter().zip(current).all(|(&new, old)| new >= old);
        let grown = is_growth.then(|| Self {
            sensor_count: counts[0],
            train_count: counts[1],
            dispatcher_count: counts[2],
            added_counts: std::array::from_fn(|class| counts[class] - initial[class]),
        });
        grown.filter(|roster| roster.device_count() <= Self::MAX_DEVICE_COUNT)
    }

    /// Returns `None` for an identifier outside the roster.
    #[inline]
    pub fn classify_device(&self, device: DeviceId) -> Option<DeviceClass> {
        let initial = self.initial_counts();
        let Some(train_index) = device.0.checked_sub(initial[0]) else {
            return Some(DeviceClass::Sensor(device.0));
        };
        let Some(dispatcher_index) = train_index.checked_sub(initial[1]) else {
            return Some(DeviceClass::Train(train_index));
        };
        let Some(offset) = dispatcher_index.checked_sub(initial[2]) else {
            return Some(DeviceClass::Dispatcher(dispatcher_index));
        };
        let (class, added_index) = ((offset % CLASS_COUNT) as usize, offset / CLASS_COUNT);
        (added_index < self.added_counts[class])
            .then(|| DeviceClass::ALL[class](initial[class] + added_index))
    }

    /// Like [`Self::classify_device`], also for an identifier that a change may add.
    pub fn predict_device_class(&self, device: DeviceId) -> Option<DeviceClass> {
        let Some(offset) = device.0.checked_sub(self.initial_device_count()) else {
            return self.classify_device(device);
        };
        let (class, added_index) = ((offset % CLASS_COUNT) as usize, offset / CLASS_COUNT);
        (device.0 < Self::MAX_DEVICE_COUNT)
            .then(|| DeviceClass::ALL[class](self.initial_counts()[class] + added_index))
    }

    /// The inverse of [`Self::classify_device`]. Returns `None` for an index outside its class.
    #[inline]
    pub fn get_device_id(&self, class: DeviceClass) -> Option<DeviceId> {
        let ((class, index), initial) = (class.split(), self.initial_counts());
        if index >= self.counts()[class] {
            return None;
        }
        let device = match index.checked_sub(initial[class]) {
            None => (initial[..class].iter()).try_fold(index, |sum, &count| sum.checked_add(count)),
            Some(added_index) => (added_index.checked_mul(CLASS_COUNT)?)
                .checked_add(self.initial_device_count())?
                .checked_add(class as u32),
        };
        device.map(DeviceId)
    }

    /// Iterates over all devices, in ascending order of their identifiers.
    pub fn iter_devices(&self) -> impl Iterator<Item = (DeviceId, DeviceClass)> + Clone + use<> {
        let roster = *self;
        (0..self.device_count())
            .map(DeviceId)
            .filter_map(move |device| Some((device, roster.classify_device(device)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_keeps_every_identifier_and_is_independent_of_its_steps() {
        let initial = DeviceRoster {
            sensor_count: 4,
            train_count: 2,
            dispatcher_count: 1,
            ..DeviceRoster::EMPTY
        };
        let first = initial.grow_to([4, 5, 1]).unwrap();
        let second = first.grow_to([6, 5, 2]).unwrap();
        assert_eq!(Some(second), initial.grow_to([6, 5, 2]));
        for roster in [initial, first, second] {
            let device_count = roster.iter_devices().count() as u32;
            assert_eq!(device_count, roster.counts().iter().sum::<u32>());
            for (device, class) in roster.iter_devices() {
                assert_eq!(second.classify_device(device), Some(class));
                assert_eq!(roster.get_device_id(class), Some(device));
            }
        }
        let added_train = second.get_device_id(DeviceClass::Train(3));
        assert_eq!(added_train, Some(DeviceId(11)));
        assert_eq!(first.get_device_id(DeviceClass::Sensor(4)), None);
        assert_eq!(second.grow_to([6, 4, 2]), None);
        assert_eq!(second.grow_to([6, 20_000_000, 2]), None);
    }
}
