//! The radios of client processes, between them and the [`crate::device_network`].

use crate::device_network::Segment;
use crate::{Micros, NEVER};
use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Range;
use vumara_link_model::{Direction, Emulator, Event, LinkId, LinkProfile, Source};

/// `K` names a connection. The process at each index has the link with that number.
pub(crate) struct DeviceLinks<K> {
    emulator: Emulator<K>,
    /// The connections that their processes have not closed.
    process_indexes: BTreeMap<K, usize>,
}

impl<K: Copy + Ord + Hash> DeviceLinks<K> {
    pub(crate) fn new(seed: u64, profile: LinkProfile, process_count: usize) -> Self {
        let mut emulator = Emulator::new(seed);
        let class = emulator.add_class(profile);
        (0..process_count).for_each(|_| _ = emulator.add_link(class));
        Self {
            emulator,
            process_indexes: BTreeMap::new(),
        }
    }

    pub(crate) fn measure_silence(&self, process_index: usize, interval: Range<Micros>) -> Micros {
        self.emulator
            .measure_silence(LinkId(process_index), interval)
    }

    pub(crate) fn send_up(
        &mut self,
        now: Micros,
        process_index: usize,
        source: Source,
        key: K,
        segment: Segment,
    ) {
        match segment {
            Segment::Connect => {
                self.process_indexes.insert(key, process_index);
                self.emulator
                    .connect_stream(now, LinkId(process_index), source, key);
            }
            Segment::Bytes(bytes) => self.emulator.write_stream(now, key, Direction::Up, &bytes),
            Segment::Reset => {
                self.process_indexes.remove(&key);
                self.emulator.close_stream(now, key, Direction::Up);
            }
        }
    }

    pub(crate) fn send_down(&mut self, now: Micros, key: K, segment: Segment) {
        match segment {
            Segment::Bytes(bytes) => self
                .emulator
                .write_stream(now, key, Direction::Down, &bytes),
            _ => self.emulator.close_stream(now, key, Direction::Down),
        }
    }

    /// Resets the connections of a process that has ended, as its kernel would.
    pub(crate) fn end_process(&mut self, now: Micros, process_index: usize) {
        for (key, _) in self
            .process_indexes
            .extract_if(.., |_, it| *it == process_index)
        {
            self.emulator.close_stream(now, key, Direction::Up);
        }
    }

    pub(crate) fn next_deadline(&self) -> Micros {
        self.emulator.next_deadline().unwrap_or(NEVER)
    }

    /// Removes the next segment that has crossed its link by `now`.
    pub(crate) fn poll_segment(&mut self, now: Micros) -> Option<(Direction, K, Segment)> {
        loop {
            return Some(match self.emulator.poll_event(now)? {
                Event::Connected {
                    direction: Direction::Down,
                    ..
                } => continue,
                Event::Connected { key, direction } => (direction, key, Segment::Connect),
                Event::Bytes {
                    key,
                    direction,
                    bytes,
                } => (direction, key, Segment::Bytes(bytes)),
                Event::Closed { key, direction } => (direction, key, Segment::Reset),
                Event::Datagram { .. } => unreachable!("the client sends no datagram"),
            });
        }
    }
}
