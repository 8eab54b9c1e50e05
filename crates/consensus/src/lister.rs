//! Decides which inputs this replica lists in each tick, and lists them again if they did not count.

use crate::ledger::AppliedTick;
use crate::listing_window::ListingWindow;
use crate::message::InputSet;
use crate::pool::{Pool, Share};
use crate::set_sizes::SetSizes;
use crate::timing::{MAX_TICK_INTERVAL, TICKS_IN_FLIGHT};
use crate::{Limits, MAX_SET_INPUTS, Micros, SECOND, Settings};
use vumara_protocol::{DeviceRoster, InputList, PackedInputs, ReplicaId};

#[derive(Debug)]
pub(crate) struct Lister {
    pub(crate) pool: Pool,
    pub(crate) window: ListingWindow,
    pub(crate) set_sizes: SetSizes,
    /// Inputs that enter the pool later in this poll, while other threads apply a tick.
    pub(crate) arrivals: InputList,
    listed_at: Micros,
    /// Since when every set has left inputs waiting.
    backlog_since: Option<Micros>,
    pub(crate) shed_count: u64,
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
            window: ListingWindow::default(),
            set_sizes: SetSizes::default(),
            arrivals: InputList::default(),
            listed_at: 0,
            backlog_since: None,
            shed_count: 0,
        }
    }

    pub(crate) fn pool_arrivals(&mut self, applied_tick: u64) {
        self.pool.add_inputs(&self.arrivals, applied_tick);
        self.arrivals.clear();
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.backlog_since
            .is_some_and(|time| self.listed_at >= time + SECOND)
    }

    /// Returns the inputs of this replica's set for `tick`.
    pub(crate) fn list_inputs(&mut self, now: Micros, tick: u64, interval: Micros) -> PackedInputs {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.listed_at, now));
        let mut budget =
            (self.window).compute_budget(now, elapsed.clamp(interval, 2 * MAX_TICK_INTERVAL));
        budget.input_count = budget.input_count.min(self.set_sizes.get_max_input_count());
        let inputs = self.pool.take_inputs(tick, budget);
        self.window.record_listed(now, tick, inputs.len());
        self.backlog_since =
            (self.pool.count_waiting() > 0).then(|| self.backlog_since.unwrap_or(now));
        let replaced_count = std::mem::take(&mut self.pool.replaced_count);
        self.shed_count += if self.is_overloaded() {
            replaced_count
        } else {
            0
        };
        PackedInputs::pack(inputs.iter())
    }

    /// Lets the inputs wait again that `applied` did not count. Its batch is already marked final.
    pub(crate) fn record_applied(
        &mut self,
        tick: u64,
        own_set: Option<&InputSet>,
        applied: AppliedTick,
    ) {
        if let Some(share) = &mut self.pool.share {
            share.record_tick(applied.sharing_owners);
        }
        // Half of a latency covers the difference between the arrivals at two replicas.
        self.pool.promote_deferred(tick - TICKS_IN_FLIGHT / 2);
        if let Some(set) = own_set.filter(|set| !applied.counted_owners.contains(set.owner)) {
            self.window.record_excluded(set.tick..=set.tick);
            let inputs = set
                .inputs
                .unpack(MAX_SET_INPUTS)
                .expect("this replica packed them");
            (self.pool).requeue_inputs(inputs.iter().map(|input| input.header), false);
        }
        (self.pool).requeue_inputs(applied.unmatched_inputs.into_iter(), true);
    }
}
