//! Slows views while a device depends on a replica whose execution lags.
//!
//! A quorum does not need such a replica, so ordering outruns it, and it stops sending input sets.
//! A device that reaches only 3 replicas does need it. The other two see that as an input that
//! they keep listing, and say so in their heartbeats. It takes 3 such reports to slow views, so
//! 2 faulty replicas cannot do it alone.
//!
//! Notarize votes are delayed, not input sets: faulty replicas can make only some replicas
//! throttle, and their late sets would starve more inputs.

use crate::merge::intersect_sorted;
use crate::{MILLISECOND, Micros, SECOND};
use vumara_protocol::{InputHeader, InputList, MATCH_QUORUM, ReplicaId, ReplicaMask};

/// The longest delay of a vote. It is twice the 20 ms per batch that a correct replica may take.
const MAX_VOTE_DELAY: Micros = 40 * MILLISECOND;
/// An input is starved if it is still listed after this many further batches.
const STARVATION_BATCH_COUNT: u64 = 3;
/// A replica reports a starved input for this long, because the device's next ones would starve too.
const STARVATION_REPORT_DURATION: Micros = 3 * SECOND;

#[derive(Debug, Default)]
pub(crate) struct Throttle {
    /// The replicas, this one included, whose last report says so.
    lagging: ReplicaMask,
    starved: ReplicaMask,
    /// The parent height and the inputs of an earlier set, in slot order.
    sample: Option<(u64, Vec<InputHeader>)>,
    starved_until: Micros,
    notarized_height: u64,
    notarized_at: Micros,
    /// A moving average of the time between notarizations.
    notarization_interval: Micros,
}

impl Throttle {
    pub(crate) fn record_report(
        &mut self,
        replica: ReplicaId,
        is_lagging: bool,
        has_starved_input: bool,
    ) {
        for (mask, is_member) in [
            (&mut self.lagging, is_lagging),
            (&mut self.starved, has_starved_input),
        ] {
            mask.remove(replica);
            if is_member {
                mask.insert(replica);
            }
        }
    }

    /// Forgets the reports of all replicas but `live`.
    pub(crate) fn retain_reports(&mut self, live: ReplicaMask) {
        self.lagging = self.lagging.intersection(live);
        self.starved = self.starved.intersection(live);
    }

    pub(crate) fn record_notarized_height(&mut self, now: Micros, height: u64) {
        if std::mem::replace(&mut self.notarized_height, height) != height {
            let interval =
                (now - std::mem::replace(&mut self.notarized_at, now)).min(MAX_VOTE_DELAY);
            self.notarization_interval = (self.notarization_interval + interval) / 2;
        }
    }

    /// The earliest time for the next notarize vote. The delay stays within `base_timeout`, which
    /// follows it.
    pub(crate) fn compute_vote_time(&self, base_timeout: Micros) -> Micros {
        if !self.is_active() {
            return 0;
        }
        self.notarized_at + (base_timeout * 5 / 8).min(MAX_VOTE_DELAY)
    }

    /// The time per batch that throttling has achieved, or zero while it is inactive.
    pub(crate) fn get_batch_interval(&self) -> Micros {
        if self.is_active() {
            self.notarization_interval
        } else {
            0
        }
    }

    fn is_active(&self) -> bool {
        !self.lagging.is_empty()
            && !self.starved.is_empty()
            && self.lagging.union(self.starved).len() >= MATCH_QUORUM
    }

    pub(crate) fn has_starved_input(&self, now: Micros) -> bool {
        now < self.starved_until
    }

    /// Records that this replica lists `inputs`, in slot order, after the batch at `parent_height`.
    pub(crate) fn record_set(&mut self, now: Micros, inputs: &InputList, parent_height: u64) {
        if self.lagging.is_empty() {
            self.sample = None;
            return;
        }
        let sample =
            (self.sample).take_if(|(height, _)| parent_height >= *height + STARVATION_BATCH_COUNT);
        let headers = inputs.iter().map(|input| input.header);
        if let Some((_, sampled)) = sample
            && intersect_sorted(headers.clone(), &sampled, InputHeader::slot)
                .next()
                .is_some()
        {
            self.starved_until = now + STARVATION_REPORT_DURATION;
        }
        if self.sample.is_none() && !inputs.is_empty() {
            self.sample = Some((parent_height, headers.collect()));
        }
    }
}
