//! Which connections wait for the answer to which input.
//!
//! A device has one route per connection, key generation and pool slot, which holds the newest
//! input that arrived there. So nothing that arrives on one connection, or under other keys,
//! replaces the route of another, and a probe does not replace that of a request. The last route to
//! arrive is in the device's record, and the rare earlier ones are in a map.
//!
//! An answered route stays in the record as the device's listener, which gets its notifications.

use crate::state::table::{DeviceTable, Record};
use crate::{Arrival, ConnectionId};
use foldhash::HashMap;
use std::cmp::Reverse;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use vumara_protocol::{DeviceId, InputHeader, InputKind};

/// A further route evicts the one with the lowest key generation, and then the oldest connection.
pub const MAX_ROUTES_PER_DEVICE: usize = 4;

/// Set in `route_connection` if the device has earlier routes for inputs that are no opens.
const EARLIER_ROUTES_FLAG: u64 = 1 << 63;
/// Set in `route_connection` if the record's route waits for no answer.
const ANSWERED_FLAG: u64 = 1 << 62;

pub(super) struct Routes {
    table: Arc<DeviceTable>,
    /// The map's iteration order reaches no result.
    earlier_routes: HashMap<DeviceId, Vec<Arrival>>,
    /// Per device, the listener with the newest input that is not in the record. So neither an open
    /// nor an older input, such as one under revoked keys, diverts notifications.
    displaced_listeners: HashMap<DeviceId, Arrival>,
}

/// Returns the record's route, also if it is answered.
#[inline]
fn load_arrival(record: &Record, device: DeviceId) -> Option<Arrival> {
    let bits = record.route_connection.load(Relaxed) & !(EARLIER_ROUTES_FLAG | ANSWERED_FLAG);
    Some(Arrival {
        connection: ConnectionId(NonZeroU64::new(bits)?),
        header: record.route_input.load(device),
    })
}

/// Returns the record's route, unless it is answered.
#[inline]
fn load_route(record: &Record, device: DeviceId) -> Option<Arrival> {
    let is_waiting = record.route_connection.load(Relaxed) & ANSWERED_FLAG == 0;
    is_waiting.then(|| load_arrival(record, device))?
}

#[inline]
fn mark_answered(record: &Record) {
    let bits = record.route_connection.load(Relaxed);
    record.route_connection.store(bits | ANSWERED_FLAG, Relaxed);
}

/// Makes `arrival` the record's route. The previous one remains a listener unless it is superseded.
#[inline]
fn store_arrival(record: &Record, arrival: &Arrival, listeners: &mut HashMap<DeviceId, Arrival>) {
    if let Some(previous) = load_arrival(record, arrival.header.device)
        && previous != *arrival
        && (arrival.header.kind == InputKind::Open
            || arrival.header.version() <= previous.header.version())
    {
        keep_listener(listeners, &previous);
    }
    let flag = record.route_connection.load(Relaxed) & EARLIER_ROUTES_FLAG;
    record.route_input.store(&arrival.header);
    (record.route_connection).store(arrival.connection.0.get() | flag, Relaxed);
}

#[cold]
fn keep_listener(listeners: &mut HashMap<DeviceId, Arrival>, arrival: &Arrival) {
    if arrival.header.kind != InputKind::Open {
        let kept = listeners.entry(arrival.header.device).or_insert(*arrival);
        if (kept.header.version(), kept.connection) < (arrival.header.version(), arrival.connection)
        {
            *kept = *arrival;
        }
    }
}

#[inline]
fn get_priority(route: &Arrival) -> (u16, ConnectionId) {
    (route.header.generation, route.connection)
}

/// A route waits for its own input, and for the earlier ones of that session which it replaced.
/// Otherwise a device that sends faster than the cluster answers would never be answered.
#[inline]
fn is_waiting(route: &Arrival, input: &InputHeader) -> bool {
    let header = &route.header;
    header == input
        || ((header.generation, header.session) == (input.generation, input.session)
            && input.kind != InputKind::Open
            && header.sequence > input.sequence)
}

impl Routes {
    pub(super) fn new(table: Arc<DeviceTable>) -> Self {
        Self {
            table,
            earlier_routes: HashMap::default(),
            displaced_listeners: HashMap::default(),
        }
    }

    /// Continues in `table`, which has no routes yet.
    pub(super) fn set_table(&mut self, table: Arc<DeviceTable>) {
        for device in (0..table.device_count().min(self.device_count())).map(DeviceId) {
            let (old, new) = (self.table.get_record(device), table.get_record(device));
            new.route_input.store(&old.route_input.load(device));
            (new.route_connection).store(old.route_connection.load(Relaxed), Relaxed);
        }
        (self.earlier_routes).retain(|device, _| device.0 < table.device_count());
        self.table = table;
    }

    pub(super) fn device_count(&self) -> u32 {
        self.table.device_count()
    }

    /// Returns the route of `device` that arrived last, unless it is answered.
    pub(super) fn find_last_route(&self, device: DeviceId) -> Option<Arrival> {
        load_route(self.table.get_record(device), device)
    }

    /// Iterates over the route of each device that arrived last.
    pub(super) fn iter_last_routes(&self) -> impl Iterator<Item = Arrival> {
        let devices = (0..self.device_count()).map(DeviceId);
        devices.filter_map(|device| self.find_last_route(device))
    }

    /// Returns whether the same input was already waiting on the same connection.
    #[inline]
    pub(super) fn add_route(&mut self, arrival: &Arrival) -> bool {
        let header = &arrival.header;
        let record = self.table.get_record(header.device);
        let previous = load_route(record, header.device);
        let is_same_source = |route: &Arrival| {
            get_priority(route) == get_priority(arrival) && route.header.slot() == header.slot()
        };
        if let Some(previous) = previous.filter(is_same_source)
            && header.kind != InputKind::Open
            && header.version() < previous.header.version()
        {
            return false;
        }
        let mut is_resent = previous == Some(*arrival);
        store_arrival(record, arrival, &mut self.displaced_listeners);
        let displaced = previous.filter(|route| !is_same_source(route));
        if displaced.is_some() || self.has_earlier_routes(record, header) {
            self.edit_earlier_routes(header.device, |routes| {
                is_resent |= routes.contains(arrival);
                routes.extend(displaced);
                routes.retain(|route| !is_same_source(route));
                routes.sort_by_key(|route| Reverse(get_priority(route)));
                routes.truncate(MAX_ROUTES_PER_DEVICE - 1);
            });
        }
        is_resent
    }

    /// Makes the connection of `arrival`, whose input is already executed, a listener.
    #[inline]
    pub(super) fn add_answered_route(&mut self, arrival: &Arrival) {
        let record = self.table.get_record(arrival.header.device);
        match load_route(record, arrival.header.device) {
            Some(_) => keep_listener(&mut self.displaced_listeners, arrival),
            None => {
                store_arrival(record, arrival, &mut self.displaced_listeners);
                mark_answered(record);
            }
        }
    }

    /// Iterates over at most 2 connections that have carried the newest input of `device`, opens aside.
    pub(super) fn iter_listeners(&self, device: DeviceId) -> impl Iterator<Item = ConnectionId> {
        let last = load_arrival(self.table.get_record(device), device)
            .filter(|arrival| arrival.header.kind != InputKind::Open);
        let displaced = self.displaced_listeners.get(&device).copied();
        let get_version = |arrival: Option<Arrival>| arrival.map(|it| it.header.version());
        let newest_version = get_version(last).max(get_version(displaced));
        let [last, displaced] = [last, displaced].map(|arrival| {
            (arrival.filter(|_| get_version(arrival) == newest_version)).map(|it| it.connection)
        });
        last.into_iter()
            .chain(displaced.filter(|_| displaced != last))
    }

    #[inline]
    pub(super) fn prefetch_listener(&self, device: DeviceId) {
        self.table.prefetch_record(device);
    }

    /// Calls `deliver` for each route that waits for the answer to `input`. If `input`
    /// `is_executed`, also removes its routes and those that it supersedes. A failed open keeps
    /// its routes, because it can be ordered again.
    #[inline]
    pub(super) fn resolve_routes(
        &mut self,
        input: &InputHeader,
        is_executed: bool,
        mut deliver: impl FnMut(&Arrival),
    ) {
        let is_finished = |route: &Arrival| {
            let is_superseded = || {
                route.header.kind != InputKind::Open && route.header.version() <= input.version()
            };
            is_executed && (route.header == *input || is_superseded())
        };
        let record = self.table.get_record(input.device);
        if let Some(route) = &load_route(record, input.device) {
            if is_waiting(route, input) {
                deliver(route);
            }
            if is_finished(route) {
                mark_answered(record);
            }
        }
        if self.has_earlier_routes(record, input) {
            self.edit_earlier_routes(input.device, |routes| {
                (routes.iter())
                    .filter(|route| is_waiting(route, input))
                    .for_each(&mut deliver);
                routes.retain(|route| !is_finished(route));
            });
        }
    }

    /// Only opens search the map, so the lasting route of a failed open does not slow other inputs.
    #[inline]
    fn has_earlier_routes(&self, record: &Record, input: &InputHeader) -> bool {
        match input.kind {
            InputKind::Open => self.earlier_routes.contains_key(&input.device),
            _ => record.route_connection.load(Relaxed) & EARLIER_ROUTES_FLAG != 0,
        }
    }

    #[cold]
    fn edit_earlier_routes(&mut self, device: DeviceId, edit: impl FnOnce(&mut Vec<Arrival>)) {
        let mut routes = self.earlier_routes.remove(&device).unwrap_or_default();
        edit(&mut routes);
        let connection = &self.table.get_record(device).route_connection;
        if (routes.iter()).any(|route| route.header.kind != InputKind::Open) {
            connection.fetch_or(EARLIER_ROUTES_FLAG, Relaxed);
        } else {
            connection.fetch_and(!EARLIER_ROUTES_FLAG, Relaxed);
        }
        if !routes.is_empty() {
            self.earlier_routes.insert(device, routes);
        }
    }
}
