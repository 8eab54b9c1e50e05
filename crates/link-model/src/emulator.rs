//! Carries datagrams and streams over the links, and orders their events by time.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::links::{Links, Route};
use crate::stream::{Endpoint, Packet, RESET_BYTES, Segment};
use crate::{
    Address, ClassId, DATAGRAM_HEADER_BYTES, Direction, LinkId, LinkProfile, Micros, SECOND,
    Source, Traffic,
};

/// A stream fails once one end has this many unsent bytes, which is the most that Linux buffers.
const MAX_UNSENT_BYTES: usize = 4 << 20;
/// It is within the burst of a limited source.
const FLOOD_PACKET_BYTES: usize = LinkProfile::SOURCE_BURST_BYTES as usize;

/// What arrives at one end of a link. `K` names the replica of a datagram, or a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(
    missing_docs,
    reason = "the fields repeat the arguments of the call that caused the event"
)]
pub enum Event<K> {
    /// `address` is that of the device when the datagram was sent.
    Datagram {
        key: K,
        direction: Direction,
        link: LinkId,
        address: Address,
        payload: Vec<u8>,
    },
    /// A handshake is complete: first `Down` at the device, and then `Up`, where the replica accepts.
    Connected { key: K, direction: Direction },
    /// The next bytes of a stream.
    Bytes {
        key: K,
        direction: Direction,
        bytes: Vec<u8>,
    },
    /// The stream has ended. `Up` follows each stream's last other event in that direction, even if
    /// the reset is lost.
    Closed { key: K, direction: Direction },
}

struct Stream {
    /// With the address at its start.
    route: Route,
    /// By the direction in which it sends. The replica's exists from the SYN's arrival on.
    ends: [Option<Endpoint>; 2],
    /// The earliest timer in the queue.
    timer_at: Option<Micros>,
}

enum Task<K> {
    Deliver(Event<K>),
    /// With the device's address when it was sent.
    ReceivePacket(K, Direction, Address, Packet),
    ReceiveReset(K),
    RunTimers(K),
    /// It repeats at the interval until the end.
    Flood {
        link: LinkId,
        source: Source,
        interval_us: Micros,
        end: Micros,
    },
}

/// Any number of links, and everything in transit on them. A stream's key must never be used
/// again, and `now` must not decrease from one sending call to the next.
pub struct Emulator<K> {
    links: Links,
    streams: FxHashMap<K, Stream>,
    /// By time, and then in the order of creation.
    tasks: BTreeMap<(Micros, u64), Task<K>>,
    task_count: u64,
    events: VecDeque<Event<K>>,
    /// The time of the last task that has run.
    task_time: Micros,
}

impl<K: Copy + Eq + Hash> Emulator<K> {
    /// `seed` determines the links' offsets and losses.
    pub fn new(seed: u64) -> Self {
        Self {
            links: Links::new(seed),
            streams: FxHashMap::default(),
            tasks: BTreeMap::new(),
            task_count: 0,
            events: VecDeque::new(),
            task_time: 0,
        }
    }

    /// # Panics
    ///
    /// Unless [`LinkProfile::validate`] succeeds.
    pub fn add_class(&mut self, profile: LinkProfile) -> ClassId {
        self.links.add_class(profile)
    }

    /// Adds a link to the newest cell of `class`, or to a new one if that is full.
    pub fn add_link(&mut self, class: ClassId) -> LinkId {
        self.links.add_link(class)
    }

    /// Lets no link of `class` carry anything during `interval`.
    pub fn add_blackout(&mut self, class: ClassId, interval: Range<Micros>) {
        self.links.add_blackout(class, interval);
    }

    /// Lets `source` send `bytes_per_s` of useless packets to the device of `link` during `interval`.
    pub fn add_flood(
        &mut self,
        link: LinkId,
        source: Source,
        bytes_per_s: u64,
        interval: Range<Micros>,
    ) {
        let interval_us = (FLOOD_PACKET_BYTES as u64 * SECOND / bytes_per_s.max(1)).max(1);
        let Range { start, end } = interval;
        self.add_task(
            start,
            Task::Flood {
                link,
                source,
                interval_us,
                end,
            },
        );
    }

    /// Returns the traffic of `class` since the last call, by [`Direction`].
    pub fn take_traffic(&mut self, class: ClassId) -> [Traffic; 2] {
        self.links.take_traffic(class)
    }

    /// Returns the time within `interval` in which `link` carries nothing.
    pub fn measure_silence(&self, link: LinkId, interval: Range<Micros>) -> Micros {
        self.links.measure_silence(link, interval)
    }

    fn add_task(&mut self, time: Micros, task: Task<K>) {
        self.task_count += 1;
        self.tasks.insert((time, self.task_count), task);
    }

    /// Sends a datagram from the device of `link` to the replica `key`.
    pub fn send_datagram_up(&mut self, now: Micros, link: LinkId, key: K, payload: Vec<u8>) {
        let (address, source) = (self.links.get_address(now, link), Source(0));
        self.send_datagram(
            now,
            Route {
                link,
                address,
                source,
            },
            Direction::Up,
            key,
            payload,
        );
    }

    /// Sends a datagram from the replica `key` to `address`, at which it has seen the device of `link`.
    pub fn send_datagram_down(
        &mut self,
        now: Micros,
        (link, address): (LinkId, Address),
        (key, source): (K, Source),
        payload: Vec<u8>,
    ) {
        self.send_datagram(
            now,
            Route {
                link,
                address,
                source,
            },
            Direction::Down,
            key,
            payload,
        );
    }

    fn send_datagram(
        &mut self,
        now: Micros,
        route: Route,
        direction: Direction,
        key: K,
        payload: Vec<u8>,
    ) {
        self.run_tasks(now);
        let packet_bytes = DATAGRAM_HEADER_BYTES + payload.len();
        if let Some(arrival) = self
            .links
            .transmit_packet(now, route, direction, packet_bytes)
        {
            let Route { link, address, .. } = route;
            self.add_task(
                arrival,
                Task::Deliver(Event::Datagram {
                    key,
                    direction,
                    link,
                    address,
                    payload,
                }),
            );
        }
    }

    /// Lets the device of `link` connect to the replica `source`.
    pub fn connect_stream(&mut self, now: Micros, link: LinkId, source: Source, key: K) {
        self.run_tasks(now);
        let address = self.links.get_address(now, link);
        let stream = Stream {
            route: Route {
                link,
                address,
                source,
            },
            ends: [Some(Endpoint::new()), None],
            timer_at: None,
        };
        self.streams.insert(key, stream);
        self.send_packets(now, key);
    }

    fn find_end(&mut self, key: K, direction: Direction) -> Option<&mut Endpoint> {
        self.streams.get_mut(&key)?.ends[direction as usize].as_mut()
    }

    /// Sends `bytes` in `direction`, unless the stream has ended.
    pub fn write_stream(&mut self, now: Micros, key: K, direction: Direction, bytes: &[u8]) {
        self.run_tasks(now);
        match self.find_end(key, direction) {
            Some(end) if end.count_unsent_bytes() < MAX_UNSENT_BYTES => {
                end.write_bytes(bytes);
                self.send_packets(now, key);
            }
            Some(_) => self.fail_stream(now, key),
            None => {}
        }
    }

    /// Ends a stream. The replica does that after its last bytes, and the device at once, with a reset.
    pub fn close_stream(&mut self, now: Micros, key: K, direction: Direction) {
        self.run_tasks(now);
        if direction == Direction::Down {
            self.find_end(key, direction).map(Endpoint::finish);
            return self.send_packets(now, key);
        }
        if let Some(stream) = self.streams.get(&key) {
            if stream.ends[direction as usize]
                .as_ref()
                .is_some_and(Endpoint::is_established)
            {
                self.links
                    .transmit_packet(now, stream.route, direction, RESET_BYTES);
            }
            self.remove_stream(now, key);
        }
    }

    /// Packets that are in transit keep their time on the link, but no longer arrive.
    fn remove_stream(&mut self, now: Micros, key: K) {
        if let Some(stream) = self.streams.remove(&key) {
            let (arrival, direction) = (
                now + self.links.get_delay_us(stream.route.link),
                Direction::Up,
            );
            self.add_task(arrival, Task::Deliver(Event::Closed { key, direction }));
        }
    }

    fn fail_stream(&mut self, now: Micros, key: K) {
        if self.streams.contains_key(&key) {
            let direction = Direction::Down;
            self.add_task(now, Task::Deliver(Event::Closed { key, direction }));
            self.remove_stream(now, key);
        }
    }

    /// Sends what is due at both ends of a stream, and sets its timer.
    fn send_packets(&mut self, now: Micros, key: K) {
        let Some(stream) = self.streams.get_mut(&key) else {
            return;
        };
        let mut tasks = Vec::new();
        for (direction, end) in [Direction::Up, Direction::Down]
            .into_iter()
            .zip(&mut stream.ends)
        {
            while let Some(packet) = end.as_mut().and_then(|end| end.poll_packet(now)) {
                let address = self.links.get_address(now, stream.route.link);
                let arrival = (self.links).transmit_packet(
                    now,
                    stream.route,
                    direction,
                    packet.count_bytes(),
                );
                tasks.extend(
                    arrival
                        .map(|time| (time, Task::ReceivePacket(key, direction, address, packet))),
                );
            }
        }
        let deadline = stream
            .ends
            .iter()
            .flatten()
            .filter_map(Endpoint::next_deadline)
            .min();
        if let Some(time) = deadline.filter(|time| stream.timer_at.is_none_or(|it| *time < it)) {
            stream.timer_at = Some(time);
            tasks.push((time, Task::RunTimers(key)));
        }
        tasks
            .into_iter()
            .for_each(|(time, task)| self.add_task(time, task));
    }

    fn receive_packet(
        &mut self,
        now: Micros,
        key: K,
        direction: Direction,
        address: Address,
        packet: Packet,
    ) {
        let Some(stream) = self.streams.get_mut(&key) else {
            return;
        };
        let end = &mut stream.ends[direction.reverse() as usize];
        if end.is_none() {
            stream.route.address = address;
        } else if direction == Direction::Up && address != stream.route.address {
            // The replica's host has no connection from the new address.
            let route = Route {
                address,
                ..stream.route
            };
            if let Some(arrival) =
                self.links
                    .transmit_packet(now, route, Direction::Down, RESET_BYTES)
            {
                self.add_task(arrival, Task::ReceiveReset(key));
            }
            return;
        }
        let end = end.get_or_insert_with(Endpoint::new);
        let was_established = end.is_established();
        end.handle_packet(now, packet);
        if end.is_established() && !was_established {
            self.events.push_back(Event::Connected { key, direction });
        }
        while let Some(segment) = end.poll_segment() {
            match segment {
                Segment::Syn => {}
                Segment::Data(bytes) => self.events.push_back(Event::Bytes {
                    key,
                    direction,
                    bytes,
                }),
                Segment::Fin => return self.fail_stream(now, key),
            }
        }
        self.send_packets(now, key);
    }

    /// Returns when [`Self::poll_event`] must be called next. It may be in the past.
    pub fn next_deadline(&self) -> Option<Micros> {
        match self.events.is_empty() {
            true => self.tasks.first_key_value().map(|(key, _)| key.0),
            false => Some(self.task_time),
        }
    }

    /// Removes the next event that has occurred by `now`.
    pub fn poll_event(&mut self, now: Micros) -> Option<Event<K>> {
        self.run_tasks(now);
        self.events.pop_front()
    }

    /// Acknowledgements and retransmissions keep their times if the caller is late. So this must
    /// precede each new packet, or they would find it in the queue.
    fn run_tasks(&mut self, now: Micros) {
        while let Some(entry) = self.tasks.first_entry().filter(|it| it.key().0 <= now) {
            let ((time, _), task) = entry.remove_entry();
            self.task_time = time;
            match task {
                Task::Deliver(event) => self.events.push_back(event),
                Task::ReceivePacket(key, direction, address, packet) => {
                    self.receive_packet(time, key, direction, address, packet)
                }
                Task::ReceiveReset(key) => self.fail_stream(time, key),
                Task::RunTimers(key) => {
                    let timer_at = self.streams.get_mut(&key).map(|it| &mut it.timer_at);
                    if timer_at
                        .and_then(|it| it.take_if(|it| *it == time))
                        .is_some()
                    {
                        self.send_packets(time, key);
                    }
                }
                Task::Flood {
                    link,
                    source,
                    interval_us,
                    end,
                } if time < end => {
                    self.links
                        .transmit_flood_packet(time, link, source, FLOOD_PACKET_BYTES);
                    self.add_task(time + interval_us, task);
                }
                Task::Flood { .. } => {}
            }
        }
    }
}
