//! What happens to one packet.

use std::ops::{AddAssign, Range};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::coverage::Coverage;
use crate::{LinkProfile, MILLISECOND, MTU_BYTES, Micros};

/// Links with one profile, whose traffic is counted together. Numbered from 0 in the order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClassId(pub usize);

/// One device's link. Numbered from 0 in the order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LinkId(pub usize);

/// Where replicas see a device. It increases with each change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address(pub u64);

/// Any number that tells the gateway one replica from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Source(pub u64);

/// Also the index in arrays by direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the device.
    Up,
    /// To the device.
    Down,
}

impl Direction {
    pub(crate) fn reverse(self) -> Self {
        match self {
            Self::Up => Self::Down,
            Self::Down => Self::Up,
        }
    }
}

/// The packets that were offered in one direction, and why some were lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// With headers and framing, including those of lost packets.
    pub byte_count: u64,
    /// Including lost ones.
    pub packet_count: u64,
    /// Lost to a full queue.
    pub overflow_count: u64,
    /// Lost at random, or while the link carried nothing.
    pub air_loss_count: u64,
    /// Over the MTU, to an outdated address, or over their source's limit.
    pub refused_count: u64,
    /// The packets of floods, which the other counts omit.
    pub flood_packet_count: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.byte_count += other.byte_count;
        self.packet_count += other.packet_count;
        self.overflow_count += other.overflow_count;
        self.air_loss_count += other.air_loss_count;
        self.refused_count += other.refused_count;
        self.flood_packet_count += other.flood_packet_count;
    }
}

/// The two ends of a packet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub(crate) link: LinkId,
    pub(crate) address: Address,
    pub(crate) source: Source,
}

enum Loss {
    Overflow,
    Air,
    Refusal,
}

struct Class {
    profile: LinkProfile,
    blackouts: Vec<Range<Micros>>,
    link_count: u32,
    newest_cell_index: usize,
    traffic: [Traffic; 2],
}

struct Link {
    class: ClassId,
    cell_index: usize,
    coverage: Coverage,
}

/// Microseconds would round the short packets of a fast link too coarsely.
type Nanos = u128;

fn compute_duration_ns(byte_count: u64, rate_bit_s: u64) -> Nanos {
    Nanos::from(byte_count) * 8_000_000_000 / Nanos::from(rate_bit_s)
}

pub(crate) struct Links {
    classes: Vec<Class>,
    links: Vec<Link>,
    /// By cell and direction, when its queue is empty.
    idle_times_ns: Vec<[Nanos; 2]>,
    /// When each source has its whole burst again.
    refill_times_ns: FxHashMap<(LinkId, Source), Nanos>,
    random: ChaCha8Rng,
}

impl Links {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            classes: Vec::new(),
            links: Vec::new(),
            idle_times_ns: Vec::new(),
            refill_times_ns: FxHashMap::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub(crate) fn add_class(&mut self, profile: LinkProfile) -> ClassId {
        profile
            .validate()
            .expect("the caller has validated the profile");
        self.classes.push(Class {
            profile,
            blackouts: Vec::new(),
            link_count: 0,
            newest_cell_index: 0,
            traffic: Default::default(),
        });
        ClassId(self.classes.len() - 1)
    }

    pub(crate) fn add_link(&mut self, id: ClassId) -> LinkId {
        let class = &mut self.classes[id.0];
        if class
            .link_count
            .is_multiple_of(class.profile.links_per_cell)
        {
            class.newest_cell_index = self.idle_times_ns.len();
            self.idle_times_ns.push([0; 2]);
        }
        class.link_count += 1;
        self.links.push(Link {
            class: id,
            cell_index: class.newest_cell_index,
            coverage: Coverage::draw(&class.profile, &mut self.random),
        });
        LinkId(self.links.len() - 1)
    }

    pub(crate) fn add_blackout(&mut self, class: ClassId, interval: Range<Micros>) {
        self.classes[class.0].blackouts.push(interval);
    }

    pub(crate) fn take_traffic(&mut self, class: ClassId) -> [Traffic; 2] {
        std::mem::take(&mut self.classes[class.0].traffic)
    }

    fn get_class(&self, link: LinkId) -> &Class {
        &self.classes[self.links[link.0].class.0]
    }

    pub(crate) fn get_delay_us(&self, link: LinkId) -> Micros {
        self.get_class(link).profile.round_trip_ms * MILLISECOND / 2
    }

    pub(crate) fn get_address(&self, now: Micros, link: LinkId) -> Address {
        self.links[link.0].coverage.get_address(now)
    }

    pub(crate) fn measure_silence(&self, link: LinkId, interval: Range<Micros>) -> Micros {
        (self.links[link.0].coverage).measure_silence(interval, &self.get_class(link).blackouts)
    }

    fn get_traffic(&mut self, link: LinkId, direction: Direction) -> &mut Traffic {
        &mut self.classes[self.links[link.0].class.0].traffic[direction as usize]
    }

    /// Returns when an IPv4 packet of `packet_bytes` arrives, unless it is lost.
    pub(crate) fn transmit_packet(
        &mut self,
        now: Micros,
        route: Route,
        direction: Direction,
        packet_bytes: usize,
    ) -> Option<Micros> {
        let result = self.schedule_packet(now, route, direction, packet_bytes);
        let overhead_bytes = self.get_class(route.link).profile.overhead_bytes;
        let traffic = self.get_traffic(route.link, direction);
        traffic.byte_count += packet_bytes as u64 + overhead_bytes;
        traffic.packet_count += 1;
        match result {
            Ok(_) => {}
            Err(Loss::Overflow) => traffic.overflow_count += 1,
            Err(Loss::Air) => traffic.air_loss_count += 1,
            Err(Loss::Refusal) => traffic.refused_count += 1,
        }
        result.ok()
    }

    /// The device drops the packet, so only its time in the queue matters.
    pub(crate) fn transmit_flood_packet(
        &mut self,
        now: Micros,
        link: LinkId,
        source: Source,
        packet_bytes: usize,
    ) {
        let address = self.get_address(now, link);
        let route = Route {
            link,
            address,
            source,
        };
        let _ = self.schedule_packet(now, route, Direction::Down, packet_bytes);
        self.get_traffic(link, Direction::Down).flood_packet_count += 1;
    }

    /// Returns whether the source of `route` is within its limit, and if so charges it `byte_count`.
    fn admit_packet(&mut self, now_ns: Nanos, route: Route, byte_count: u64) -> bool {
        let profile = self.get_class(route.link).profile;
        let rate_bit_s = profile.rate_bit_s * profile.source_limit_percent / 100;
        if rate_bit_s == 0 {
            return true;
        }
        let refill_ns = (self.refill_times_ns.entry((route.link, route.source))).or_default();
        let end_ns = now_ns.max(*refill_ns) + compute_duration_ns(byte_count, rate_bit_s);
        let burst_bytes = LinkProfile::SOURCE_BURST_BYTES.max(byte_count);
        let is_admitted = end_ns <= now_ns + compute_duration_ns(burst_bytes, rate_bit_s);
        if is_admitted {
            *refill_ns = end_ns;
        }
        is_admitted
    }

    fn schedule_packet(
        &mut self,
        now: Micros,
        route: Route,
        direction: Direction,
        packet_bytes: usize,
    ) -> Result<Micros, Loss> {
        let (profile, now_ns) = (self.get_class(route.link).profile, Nanos::from(now) * 1_000);
        let byte_count = packet_bytes as u64 + profile.overhead_bytes;
        if packet_bytes > MTU_BYTES
            || direction == Direction::Down
                && (route.address != self.get_address(now, route.link)
                    || !self.admit_packet(now_ns, route, byte_count))
        {
            return Err(Loss::Refusal);
        }
        let idle_ns =
            &mut self.idle_times_ns[self.links[route.link.0].cell_index][direction as usize];
        let start_ns = now_ns.max(*idle_ns);
        let end_ns = start_ns + compute_duration_ns(byte_count, profile.rate_bit_s);
        if end_ns > now_ns + compute_duration_ns(profile.queue_bytes, profile.rate_bit_s) {
            return Err(Loss::Overflow);
        }
        *idle_ns = end_ns;
        let [start, end] = [start_ns / 1_000, end_ns.div_ceil(1_000)].map(|it| it as Micros);
        if self.measure_silence(route.link, start..end) > 0
            || self.random.random_bool(profile.loss_percent / 100.0)
        {
            return Err(Loss::Air);
        }
        Ok(end + self.get_delay_us(route.link))
    }
}
