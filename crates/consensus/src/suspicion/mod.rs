//! Which leaders this replica suspects. A leader is skipped only when 5 replicas suspect it.

#[cfg(test)]
mod tests;

use crate::{Micros, SECOND};
use std::cmp::Reverse;
use vumara_protocol::{EquivocationProof, MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId, ReplicaMask};

const MAX_LEVEL: u32 = 6;
/// A leader's level is reset this long after its last period of suspicion.
const LEVEL_RESET_DELAY: Micros = 30 * SECOND;
/// Two periods of suspicion end at least this far apart, so that the timeouts of two leaders that
/// are still slow do not add up again.
const MIN_EXPIRY_SPACING: Micros = SECOND / 2;
/// A peer that was silent has a backlog in proportion, so it stays suspected for as long again, up
/// to this duration.
const MAX_RECOVERY_DURATION: Micros = SECOND;
/// The limit instead of [`MAX_RECOVERY_DURATION`] while a recovery is postponed.
const MAX_POSTPONED_RECOVERY_DURATION: Micros = 8 * SECOND;

#[derive(Clone, Copy, Debug, Default)]
struct SilenceRecord {
    /// `None` unless the peer is silent.
    started_at: Option<Micros>,
    recovering_until: Micros,
    /// The latest time to which the recovery can be postponed.
    recovery_deadline: Micros,
}

impl SilenceRecord {
    fn update(&mut self, now: Micros, is_silent: bool, must_postpone: bool) {
        self.started_at = is_silent.then(|| self.started_at.unwrap_or(now));
        if let Some(start) = self.started_at {
            let duration = now
                .saturating_sub(start)
                .min(MAX_POSTPONED_RECOVERY_DURATION);
            self.recovery_deadline = self.recovery_deadline.max(now + duration);
            self.recovering_until =
                (self.recovering_until).max(now + duration.min(MAX_RECOVERY_DURATION));
        } else if must_postpone && now < self.recovering_until {
            self.recovering_until = self.recovery_deadline.min(now + MAX_RECOVERY_DURATION);
        }
    }

    fn is_recovering(&self, now: Micros) -> bool {
        self.started_at.is_none() && now < self.recovering_until
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct SlowRecord {
    /// The period of suspicion is `2^level` seconds.
    level: u32,
    view: u64,
    suspected_until: Micros,
}

#[derive(Debug, Default)]
pub(crate) struct Suspicion {
    slow: [SlowRecord; REPLICA_COUNT],
    silences: [SilenceRecord; REPLICA_COUNT],
    convictions: [Option<EquivocationProof>; REPLICA_COUNT],
    has_backlog: bool,
}

impl Suspicion {
    pub(crate) fn set_backlog(&mut self, has_backlog: bool) {
        self.has_backlog = has_backlog;
    }

    pub(crate) fn record_slow_view(&mut self, now: Micros, view: u64) {
        let index = ReplicaId::leader_of(view).index();
        let record = self.slow[index];
        if record.view == view {
            return;
        }
        let is_expired = now > record.suspected_until + LEVEL_RESET_DELAY;
        let level = if is_expired {
            1
        } else {
            (record.level + 1).min(MAX_LEVEL)
        };
        let expiry = now + (SECOND << level);
        let suspected_until = (self.slow.iter())
            .filter(|other| other.suspected_until.abs_diff(expiry) < MIN_EXPIRY_SPACING)
            .map(|other| other.suspected_until + MIN_EXPIRY_SPACING)
            .fold(expiry, Micros::max);
        self.slow[index] = SlowRecord {
            level,
            view,
            suspected_until,
        };
    }

    pub(crate) fn record_conviction(&mut self, proof: EquivocationProof) {
        self.convictions[proof.first.signer.index()] = Some(proof);
    }

    pub(crate) fn get_conviction(&self, replica: ReplicaId) -> Option<EquivocationProof> {
        self.convictions[replica.index()]
    }

    /// Returns the at most 2 of `peers` to suspect: `silent`, convicted, slow, then recovering ones.
    /// A conviction never expires, so it must not keep a failed site from being skipped.
    /// More than 2 silent peers are an outage, which clears all unproven suspicion.
    pub(crate) fn select_suspects(
        &mut self,
        now: Micros,
        peers: ReplicaMask,
        mut silent: ReplicaMask,
    ) -> ReplicaMask {
        if silent.len() > MAX_FAULTY_COUNT {
            silent = ReplicaMask::default();
            self.slow = Default::default();
            self.silences = Default::default();
        }
        // A returning leader's first proposal is slow, because its connections are new. So it does
        // not coincide with a backlog or another such proposal. See `journal/repaired-replicas.md`.
        let mut must_postpone = self.has_backlog;
        for peer in peers.iter() {
            let record = &mut self.silences[peer.index()];
            record.update(now, silent.contains(peer), must_postpone);
            must_postpone |= record.is_recovering(now);
        }
        let mut suspects: Vec<_> = (peers.iter())
            .filter_map(|peer| {
                let record = &self.slow[peer.index()];
                let slowness =
                    (now < record.suspected_until).then_some((record.level, record.view));
                let is_convicted = self.convictions[peer.index()].is_some();
                let is_recovering = now < self.silences[peer.index()].recovering_until;
                let rank = (silent.contains(peer), is_convicted, slowness, is_recovering);
                (rank > (false, false, None, false)).then_some((Reverse(rank), peer))
            })
            .collect();
        suspects.sort_unstable();
        (suspects.iter().take(MAX_FAULTY_COUNT))
            .map(|(_, peer)| *peer)
            .collect()
    }
}
