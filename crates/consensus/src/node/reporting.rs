//! Describes a node's state for operators and observers.

use super::Node;
use crate::{MILLISECOND, Micros, NodeStatus, PeerStatus};
use vumara_protocol::{AGREEMENT_QUORUM, Digest, MATCH_QUORUM, ReplicaId};

impl Node {
    fn is_key_expired(&self, now: Micros) -> bool {
        let last_tick = *self.identity.find_key_ticks().end();
        let peer_ticks = (self.peers.iter_heartbeats(now)).map(|(_, it)| it.applied_tick);
        self.ledger.get_applied_tick() >= last_tick
            && peer_ticks.filter(|&tick| tick >= last_tick).count() >= AGREEMENT_QUORUM - 1
    }

    /// Serves the snapshot with `root` for [`crate::timing::SERVING_GRACE`], even if it is superseded.
    /// Observers share one such slot: that of this replica, which no peer uses.
    pub fn retain_observer_snapshot(&mut self, now: Micros, root: &Digest) {
        (self.pipeline.checkpoints).retain_served_image(now, self.identity.replica, root);
    }

    /// Keeps the batches above `height` for the archive, up to [`crate::Limits::max_retained_bytes`].
    pub fn set_archived_height(&mut self, height: u64) {
        self.pipeline.archived_height = height;
    }

    /// Returns when this replica next lists its inputs, and the time from then to the listing after it.
    pub fn get_listing_schedule(&self) -> (Micros, Micros) {
        let clock = &self.clock;
        (clock.get_next_listing_time(), clock.interval)
    }

    /// Returns the values for receipts at `now`.
    pub fn get_flow_status(&self, now: Micros) -> crate::FlowStatus {
        let relayed_tick =
            (self.get_peers_executed_tick(now, MATCH_QUORUM)).min(self.ledger.get_applied_tick());
        self.lister.compute_flow_status(now, relayed_tick)
    }

    /// Describes the ordering state at `now`.
    pub fn get_status(&self, now: Micros) -> NodeStatus {
        let own = self.identity.replica;
        let get_offset_ms = |replica: ReplicaId| match replica == own {
            true => Some(0),
            false => Some(
                self.peers[replica]
                    .get_wall_clock(now)?
                    .compute_lead_ms(self.wall_clock),
            ),
        };
        let describe_peer = |replica: ReplicaId| {
            let peer = &self.peers[replica];
            PeerStatus {
                replica,
                is_live: get_offset_ms(replica).is_some(),
                may_have_new_keys: (peer.get_heartbeat(now)).is_some_and(|(_, heartbeat)| {
                    heartbeat.applied_tick > self.pipeline.get_known_key_tick()
                }),
                round_trip_us: peer.round_trip,
                clock_offset_ms: get_offset_ms(replica).unwrap_or(0),
                excluded_set_count: peer.excluded_set_count,
                outvoted_count: self.pipeline.results.outvoted_counts[replica.index()],
                violation_count: peer.violation_count,
                equivocation: peer.equivocation.clone(),
            }
        };
        let mut offsets_ms: Vec<_> = ReplicaId::all().filter_map(get_offset_ms).collect();
        offsets_ms.sort_unstable();
        let (highest, execution) = (self.pipeline.chain.get_highest(), &self.pipeline.execution);
        NodeStatus {
            phase: self.participation.get_phase(),
            tick: self.ledger.get_applied_tick(),
            upgrade_tick: self.upgrades.get_last_tick(),
            included_tick: self.lister.included_tick,
            is_key_expired: self.is_key_expired(now),
            final_height: highest.height,
            final_time_ms: highest.time_ms,
            final_age_ms: now.saturating_sub(self.cursors.applied_at) / MILLISECOND,
            executed_height: execution.executed.height,
            stable_height: self.pipeline.stable_height,
            snapshot_height: self.pipeline.snapshot_height,
            is_transferring: self.pipeline.transfer.is_some(),
            transfer_count: self.pipeline.transfer_count,
            tick_interval_us: self.clock.interval,
            hop_bound_us: self.clock.hop_bound,
            max_hop_us: self.clock.get_max_hop(),
            extended_timeout_us: self.inclusions.compute_extended_timeout(),
            split_tick_count: self.cursors.split_tick_count,
            pending_input_count: self.lister.pool.count_waiting() as u64,
            is_overloaded: self.lister.has_overload_alarm(now),
            shed_input_count: self.lister.shed_count,
            clock_offset_ms: -offsets_ms[offsets_ms.len() / 2],
            execution_alarm: execution.alarm.as_ref().map(|alarm| alarm.reason.clone()),
            execution_alarm_count: execution.alarm_count,
            peers: ReplicaId::all().map(describe_peer).collect(),
        }
    }
}
