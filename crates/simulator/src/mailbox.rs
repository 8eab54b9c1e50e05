//! Items in transit to one recipient.

use crate::{Micros, NEVER};
use std::collections::VecDeque;

/// Ordered by arrival time, and then by the order of sending.
pub(crate) struct Mailbox<T>(VecDeque<(Micros, T)>);

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Mailbox<T> {
    pub(crate) fn push_item(&mut self, arrival: Micros, item: T) {
        if self.0.back().is_none_or(|(time, _)| *time <= arrival) {
            return self.0.push_back((arrival, item));
        }
        let index = self.0.partition_point(|(time, _)| *time <= arrival);
        self.0.insert(index, (arrival, item));
    }

    pub(crate) fn pop_arrived(&mut self, now: Micros) -> Option<T> {
        (self.0.pop_front_if(|(time, _)| *time <= now)).map(|(_, item)| item)
    }

    pub(crate) fn next_arrival(&self) -> Micros {
        self.0.front().map_or(NEVER, |(time, _)| *time)
    }

    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }
}
