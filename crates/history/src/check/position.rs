//! Positions in the total order of inputs.

use vumara_protocol::{DeviceClass, DeviceRoster, InputHeader, InputKind};

/// Within a batch: its start, opens, reports of sensors and controllers, commands, and then requests in rotated order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub height: u64,
    rank: u64,
}

const OPEN_RANK: u64 = 1;
const REPORT_RANK: u64 = 2;
const FIRST_COMMAND_RANK: u64 = 3;

impl Position {
    pub const START: Self = Self::before_batch(0);
    pub const END: Self = Self {
        height: u64::MAX,
        rank: u64::MAX,
    };

    pub const fn before_batch(height: u64) -> Self {
        Self { height, rank: 0 }
    }

    /// Where a configuration change takes effect.
    pub const fn after_batch(height: u64) -> Self {
        Self {
            height,
            rank: u64::MAX,
        }
    }

    /// The position of `input` if the batch at `height` executes it.
    pub fn from_input(roster: &DeviceRoster, input: &InputHeader, height: u64) -> Self {
        let rank = match (input.kind, roster.classify_device(input.device)) {
            (InputKind::Open, _) => OPEN_RANK,
            (InputKind::Request, Some(DeviceClass::Dispatcher(_))) => REPORT_RANK,
            (_, Some(DeviceClass::Dispatcher(index))) => FIRST_COMMAND_RANK + u64::from(index),
            (_, Some(DeviceClass::Train(index))) => {
                let train_count = u64::from(roster.train_count);
                let offset = height.wrapping_mul(2_654_435_761) % train_count;
                let rotated_index = (u64::from(index) + train_count - offset) % train_count;
                FIRST_COMMAND_RANK + u64::from(roster.dispatcher_count) + rotated_index
            }
            _ => REPORT_RANK,
        };
        Self { height, rank }
    }

    /// The greatest report index that precedes this position. The reports of the batch at height `h`
    /// have index `2h`, and those that take effect after its requests have index `2h + 1`.
    pub fn get_report_index(self) -> u64 {
        let is_before_reports = self.rank < REPORT_RANK;
        (self.height.checked_mul(2)).map_or(u64::MAX, |index| {
            index.saturating_sub(is_before_reports.into())
        })
    }
}

/// The first and last position at which something may have happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Window {
    pub from: Position,
    pub to: Position,
}

impl Window {
    pub fn new(from: Position, to: Position) -> Self {
        Self { from, to }
    }

    pub fn at(position: Position) -> Self {
        Self::new(position, position)
    }
}

#[cfg(test)]
mod tests {
    use super::Position;

    #[test]
    fn report_index_never_falls_with_the_position() {
        let heights = [0, 1, u64::MAX / 2, u64::MAX / 2 + 1, u64::MAX];
        let positions = heights.map(|it| [Position::before_batch(it), Position::after_batch(it)]);
        let indexes = positions
            .as_flattened()
            .iter()
            .map(|it| it.get_report_index());
        assert!(indexes.is_sorted());
    }
}
