//! The order in which a device thread reads its connections.
//!
//! Only authenticated connections are limited per device. The others have their own queue and
//! budget, so that their number does not lengthen the turn of an authenticated one. So have
//! gateways: on a saturated thread all of them are always readable, and a train would wait for all.

use std::collections::VecDeque;

/// The budget of each queue. Inputs are handed over and answers written after each round.
const READS_PER_ROUND: usize = 128;
const BYTES_PER_ROUND: usize = 64 << 10;

/// The queues, in their order within a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReadClass {
    Device,
    Gateway,
    Unauthenticated,
}

impl ReadClass {
    const ALL: [Self; 3] = [Self::Device, Self::Gateway, Self::Unauthenticated];

    /// Classifies a connection on which `sender_count` devices have sent a valid input.
    pub fn from_sender_count(sender_count: usize) -> Self {
        match sender_count {
            0 => Self::Unauthenticated,
            1 => Self::Device,
            _ => Self::Gateway,
        }
    }
}

/// The connections that may have unread bytes.
pub(super) struct ReadQueue<T> {
    /// By class, each in turn order.
    queues: [VecDeque<T>; ReadClass::ALL.len()],
    queue_index: usize,
    read_count: usize,
    /// The round's byte count when the current queue was started.
    start_byte_count: usize,
}

impl<T> ReadQueue<T> {
    pub fn new() -> Self {
        Self {
            queues: Default::default(),
            queue_index: 0,
            read_count: 0,
            start_byte_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn push_connection(&mut self, connection: T, class: ReadClass) {
        self.queues[class as usize].push_back(connection);
    }

    pub fn start_round(&mut self) {
        (self.queue_index, self.read_count, self.start_byte_count) = (0, 0, 0);
    }

    /// Returns the next connection of the round, in which `byte_count` bytes have been read.
    pub fn pop_connection(&mut self, byte_count: usize) -> Option<(T, ReadClass)> {
        loop {
            let queue = self.queues.get_mut(self.queue_index)?;
            if self.read_count < READS_PER_ROUND
                && byte_count - self.start_byte_count < BYTES_PER_ROUND
                && let Some(connection) = queue.pop_front()
            {
                self.read_count += 1;
                return Some((connection, ReadClass::ALL[self.queue_index]));
            }
            self.queue_index += 1;
            (self.read_count, self.start_byte_count) = (0, byte_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_round_reads_all_queues_however_long_the_others_are() {
        for (read_bytes, expected_count) in [(1, READS_PER_ROUND), (BYTES_PER_ROUND / 2, 2)] {
            let mut queue = ReadQueue::new();
            for class in ReadClass::ALL.into_iter().rev() {
                (0..10_000).for_each(|_| queue.push_connection(class, class));
            }
            for _ in 0..2 {
                queue.start_round();
                let round: Vec<_> = (0..)
                    .map_while(|index| queue.pop_connection(index * read_bytes))
                    .collect();
                assert_eq!(
                    round,
                    ReadClass::ALL
                        .map(|class| vec![(class, class); expected_count])
                        .concat()
                );
            }
        }
    }
}
