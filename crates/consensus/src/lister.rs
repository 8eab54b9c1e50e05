//! Decides which inputs this replica lists in each tick, and lists them again if they did not count.
//!
//! An owner lists an input again if its set was excluded or stalled, or another open of the device replaced it,
//! and for 500 ms if periods end without 2 other listings. A resend adds a period.
//!
//! # Under load
//!
//! - **From 200,000 devices on:** Only 3 caught-up owners list an unchanged report at once, and 5 a
//!   request or a changed report. Two more do if it is not final half a latency after their tick,
//!   and then the rest.
//! - **Backlog:** Unchanged reports wait in order of arrival until the owner's [window](crate::listing_window)
//!   has room. A replica that lags in applying ticks lists none that may be final. Other inputs
//!   go first: commands, changed reports and requests, each with a share of the set.
//! - **Saturation:** Over the first 350 ms of a backlog, the tick interval rises to 32 ms, as far as the sets stay
//!   under 75% of their limit. From then on it is 64 ms, and the hop bound falls over about 2.5 s instead of at once. Both end
//!   within 1 s of the backlog, and when a tick has waited 1 s.
//! - **Overload:** 1 s of backlog raises an alarm, which lasts 2 s longer. Where reports are shared, only 5 owners
//!   list a command at once, and a device that reaches 3 replicas can wait over 1 s.
//! - **Shedding:** Once a report has waited 650 ms in an overload that will not drain within 1 s,
//!   the waiting unchanged reports are set aside until a set has room, for at most 2 s, unless the
//!   sensor lost its previous one. From then until both the saturation and the backlog end, the
//!   overload lasts and receipts throttle the sensors. That keeps the queue at 100 to 500 ms, so only
//!   devices that ignore receipts cause further shedding.
//! - **Padding:** A set over 4 times the recent third largest, plus 1,024 inputs or 32 KB, is
//!   echoed as absent. Correct owners stay within half of that factor, in inputs and in bytes, except
//!   with the backlog of a long tick or an outage.

use crate::flow::{FlowStatus, MIN_BACKLOG_AGE, Throttle};
use crate::ledger::AppliedTick;
use crate::link_queues::LinkQueues;
use crate::listing_window::{ListingWindow, SetBudget};
use crate::message::InputSet;
use crate::peers::Peers;
use crate::pool::{Pool, Share};
use crate::ranking::find_third_highest;
use crate::saturation::Saturation;
use crate::set_sizes::SetSizes;
use crate::timing::{MAX_TICK_INTERVAL, SHED_DURATION, TARGET_LATENCY, TICKS_IN_FLIGHT};
use crate::{Limits, MAX_SET_INPUTS, Micros, SECOND, Settings};
use vumara_protocol::{DeviceRoster, InputHeader, PackedInputs, ReplicaId};

/// Four sets of a burst can so take a report of every sensor.
const BURST_SET_FACTOR: usize = 8;
/// The rate at which a backlog drains is averaged over about this long.
const DRAIN_AVERAGING_TIME: Micros = SECOND / 4;

#[derive(Debug)]
pub(crate) struct Lister {
    pub(crate) pool: Pool,
    pub(crate) window: ListingWindow,
    pub(crate) link_queues: LinkQueues,
    pub(crate) set_sizes: SetSizes,
    pub(crate) saturation: Saturation,
    pub(crate) throttle: Throttle,
    listed_at: Micros,
    listed_tick: u64,
    /// While this replica lags, the time since which arrivals may be final without its knowledge.
    pub(crate) lag_start: Option<Micros>,
    tick_interval: Micros,
    /// The last applied tick that counted this replica's set.
    pub(crate) included_tick: u64,
    /// For how long every set has left inputs waiting. An outage, which has no sets, does not count.
    backlog_duration: Micros,
    /// The reports that awaited their turn after the last set.
    queue_length: usize,
    /// By how many a second that has recently fallen.
    drained_per_s: i64,
    /// A quarter above one report per device every 2 s.
    max_normal_rate: u64,
    /// The time with more arrivals than that, minus the time with fewer.
    excess_duration: Micros,
    /// When the backlog of an overload was last too old to meet the deadline. Dropping it lets waits
    /// fall as soon as the load does, where draining it would need spare capacity.
    stale_at: Option<Micros>,
    /// The latest such time that 3 replicas have had. All owners must drop the same reports.
    shedding_end: Micros,
    pub(crate) shed_count: u64,
    alarm_end: Micros,
}

impl Lister {
    pub(crate) fn new(own: ReplicaId, roster: DeviceRoster, settings: &Settings) -> Self {
        let is_large = u64::from(roster.device_count()) >= settings.report_sharing_device_count;
        Self {
            pool: Pool::new(
                roster,
                Limits::new(&roster),
                is_large.then(|| Share::new(own)),
            ),
            window: ListingWindow::new(&roster),
            link_queues: LinkQueues::new(),
            set_sizes: SetSizes::default(),
            saturation: Saturation::new(Limits::new(&roster).max_set_inputs),
            throttle: Throttle::default(),
            listed_at: 0,
            listed_tick: 0,
            lag_start: None,
            tick_interval: 0,
            included_tick: 0,
            backlog_duration: 0,
            queue_length: 0,
            drained_per_s: 0,
            max_normal_rate: u64::from(roster.device_count()) * 5 / 8,
            excess_duration: 0,
            stale_at: None,
            shedding_end: 0,
            shed_count: 0,
            alarm_end: 0,
        }
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.backlog_duration >= SECOND || self.throttle.is_active
    }

    /// Shedding can empty the queue for a moment, so the alarm outlasts the overload.
    pub(crate) fn has_overload_alarm(&self, now: Micros) -> bool {
        self.is_overloaded() || now < self.alarm_end
    }

    /// Returns how long ago this replica's backlog was last too old.
    pub(crate) fn compute_stale_age(&self, now: Micros) -> Option<Micros> {
        self.stale_at.map(|time| now.saturating_sub(time))
    }

    fn advance_shedding(&mut self, now: Micros, peers: &Peers) {
        let oldest_time = self.pool.find_admission_end(0).unwrap_or(now);
        // A burst that is about to drain would only wait longer if it were shed.
        let is_draining = self.pool.count_arrived() as i64 <= self.drained_per_s;
        if self.is_overloaded() && oldest_time + SECOND < now + TARGET_LATENCY && !is_draining {
            self.stale_at = Some(now);
        }
        let times = peers.iter_heartbeats(now).filter_map(|(age, heartbeat)| {
            Some(now.saturating_sub(age.saturating_add(heartbeat.stale_age_us?)))
        });
        let time = find_third_highest(times.chain(self.stale_at)).unwrap_or(0);
        self.shedding_end = self.shedding_end.max(time);
    }

    /// Allows large sets for a burst. Under a lasting excess of load, they would only move the queue from the
    /// pool to the links and to execution, where requests cannot pass. The next set covers `interval`.
    fn choose_set_limit(&mut self, interval: Micros) {
        let arrived_count = self.pool.count_arrived().saturating_sub(self.queue_length) as u64;
        self.excess_duration = match arrived_count * SECOND > self.max_normal_rate * interval {
            true => (self.excess_duration + interval).min(2 * TARGET_LATENCY),
            false => self.excess_duration.saturating_sub(interval),
        };
        self.pool.set_limit_factor =
            match self.throttle.is_active || self.excess_duration >= TARGET_LATENCY {
                true => self.tick_interval.div_ceil(MAX_TICK_INTERVAL) as usize,
                false => BURST_SET_FACTOR,
            };
    }

    /// Returns the inputs of this replica's set for `tick`.
    pub(crate) fn list_inputs(
        &mut self,
        now: Micros,
        tick: u64,
        interval: Micros,
        peers: &Peers,
    ) -> PackedInputs {
        if self.listed_tick == 0 {
            self.pool.sort_arrivals(now);
        }
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.listed_at, now));
        (self.listed_tick, self.tick_interval) = (tick, interval);
        self.pool.set_tick_interval(interval);
        let interval = elapsed.clamp(interval, 2 * interval.max(MAX_TICK_INTERVAL));
        self.choose_set_limit(interval);
        // Shed reports only fill the room that the others leave, so they cannot renew the overload.
        if self.backlog_duration == 0 {
            let mean_count = self.window.compute_mean_count(interval);
            (self.pool).release_shed_reports(mean_count.saturating_sub(self.pool.count_waiting()));
        }
        self.pool.record_arrival_time(now);
        let burst_count = self.window.compute_burst_count(interval);
        self.advance_shedding(now, peers);
        let room = self.window.compute_room(now);
        // Arrival times are nearly the same on all owners, so their sets end with the same reports.
        let room_end = room.and_then(|input_count| self.pool.find_admission_end(input_count));
        let budget = SetBudget {
            shedding_end: self.shedding_end,
            is_overloaded: self.is_overloaded(),
            input_count: burst_count.min(self.set_sizes.get_max_input_count()),
            byte_count: self.set_sizes.get_max_byte_count(),
            // Bursts would fill a saturated link's queue faster than the hop bound follows, and split ticks.
            admission_count: match self.is_overloaded() && room.is_some() {
                true => self.window.compute_mean_count(interval),
                false => burst_count,
            },
            admission_end: (room_end.into_iter().chain(self.lag_start).min())
                .unwrap_or(Micros::MAX),
        };
        let (inputs, weight) = self.pool.take_inputs(tick, budget);

        self.window.record_listed(now, tick, interval, weight);
        let previous_length = std::mem::replace(&mut self.queue_length, self.pool.count_arrived());
        let drained_count =
            previous_length as i64 - (self.queue_length + self.pool.shed_count as usize) as i64;
        self.drained_per_s = (self.drained_per_s * DRAIN_AVERAGING_TIME as i64
            + drained_count * SECOND as i64)
            / (DRAIN_AVERAGING_TIME + interval) as i64;
        if self.pool.count_waiting() == 0 {
            self.backlog_duration = 0;
        } else {
            self.backlog_duration += interval;
        }
        let has_backlog = self.backlog_duration > 0 || self.pool.find_oldest_shed_time().is_some();
        let input_count = inputs.get_input_count().unwrap_or(0) as u64;
        (self.saturation).record_set(interval, input_count, has_backlog);
        self.throttle.record_set(interval, self.pool.admitted_count);
        // A tick that waits 1 s ends the saturation, and a full window sheds nothing.
        let is_stale = self.stale_at == Some(now) || self.pool.find_oldest_shed_time().is_some();
        self.throttle.is_active = (self.throttle.is_active || is_stale)
            && (self.saturation.is_saturated() || self.backlog_duration >= SECOND);
        let shed_count = std::mem::take(&mut self.pool.shed_count);
        if self.is_overloaded() {
            self.shed_count += shed_count;
            self.alarm_end = now + SHED_DURATION;
        }
        inputs
    }

    /// Lets the inputs of this replica's `set` wait again.
    pub(crate) fn requeue_set(&mut self, set: &InputSet) {
        self.requeue_selected(set, |_| true);
    }

    /// Lets the selected ones wait again.
    pub(crate) fn requeue_selected(
        &mut self,
        set: &InputSet,
        is_selected: impl Fn(&InputHeader) -> bool,
    ) {
        let inputs = (set.inputs.unpack(MAX_SET_INPUTS)).expect("this replica packed them");
        (self.pool).requeue_inputs(
            inputs.iter().map(|input| input.header).filter(is_selected),
            false,
        );
    }

    /// Lets the inputs wait again that `applied` did not count. With `is_committed` its batch is
    /// already marked final. Otherwise earlier batches are missing, and every input would seem unserved.
    pub(crate) fn record_applied(
        &mut self,
        tick: u64,
        own_set: Option<&InputSet>,
        applied: AppliedTick,
        is_committed: bool,
    ) {
        if let Some(share) = &mut self.pool.share {
            share.record_tick(applied.sharing_owners);
        }
        // Fewer of the longest ticks are in flight.
        let latency_ticks =
            TICKS_IN_FLIGHT * MAX_TICK_INTERVAL / self.tick_interval.max(MAX_TICK_INTERVAL);
        self.pool.end_urgent_turns(tick - latency_ticks / 2);
        // Half of a latency covers the difference between the arrivals at two replicas. Under overload
        // admission also stops and starts, and can do so between them.
        let grace_ticks = match self.is_overloaded() {
            true => 2 * latency_ticks,
            false => latency_ticks / 2,
        };
        match is_committed {
            true => (self.pool).end_turns(tick - grace_ticks, self.listed_tick.max(tick)),
            false => self.pool.cancel_turns(tick - grace_ticks),
        }
        if own_set.is_some_and(|set| applied.counted_owners.contains(set.owner)) {
            self.included_tick = tick;
        }
        if let Some(set) = own_set.filter(|set| !applied.counted_owners.contains(set.owner)) {
            self.set_sizes.record_exclusion(set);
            self.requeue_set(set);
        }
        (self.pool).requeue_inputs(applied.displaced_inputs.into_iter(), false);
        (self.pool).requeue_inputs(applied.unmatched_inputs.into_iter(), true);
    }

    /// Three peers have executed `relayed_tick`. Only a resend makes this replica answer with their results,
    /// so its own lag must not delay that, except in an overload, which has no relay.
    pub(crate) fn compute_flow_status(&self, now: Micros, relayed_tick: u64) -> FlowStatus {
        let finished_tick = if self.is_overloaded() {
            0
        } else {
            relayed_tick
        };
        let get_age = |time: Option<Micros>| time.map_or(0, |time| now.saturating_sub(time));
        let queue_age = get_age(self.pool.find_admission_end(0));
        let shed_age = get_age(self.pool.find_oldest_shed_time());
        FlowStatus {
            delay: queue_age.max(shed_age)
                + get_age(self.window.find_listing_time_after(finished_tick)),
            report_share: self.throttle.compute_share(self.pool.count_arrived()),
            has_backlog: queue_age > MIN_BACKLOG_AGE || self.is_overloaded(),
            read_interval: self.saturation.compute_read_interval(),
        }
    }
}
