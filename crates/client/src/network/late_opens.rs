//! Keeps a process that has not noticed a takeover from fencing its successor in an area that it
//! reaches late. Such an open waits until another area has confirmed this process's session.

use vumara_crossing::SILENCE_TIMEOUT_US;
use vumara_layout::AreaId;

use super::AreaClient;
use super::train::NetworkTrain;
use crate::Micros;

/// How long a late first open waits for another area, which may be dead.
const CONFIRMATION_TIMEOUT_US: Micros = 5_000_000;

/// A first open that waits for a confirmation.
#[derive(Clone, Copy)]
struct DeferredOpen {
    area: AreaId,
    confirming_area: AreaId,
    since_us: Micros,
}

/// The first opens of one process.
#[derive(Default)]
pub(super) struct LateOpens {
    /// The time of the first reply, and the area of the last one.
    replies: Option<(Micros, AreaId)>,
    deferred: Vec<DeferredOpen>,
}

impl LateOpens {
    pub(super) fn record_reply(&mut self, now: Micros, area: AreaId) {
        self.replies = Some((self.replies.map_or(now, |it| it.0), area));
    }

    pub(super) fn has_reply(&self) -> bool {
        self.replies.is_some()
    }

    pub(super) fn needs_area(&self, area: AreaId) -> bool {
        self.deferred.iter().any(|it| it.confirming_area == area)
    }

    /// Returns when [`NetworkTrain::confirm_sessions`] is due without an answer.
    pub(super) fn find_deadline(&self) -> Option<Micros> {
        (self.deferred.first()).map(|it| it.since_us + CONFIRMATION_TIMEOUT_US)
    }
}

impl NetworkTrain {
    /// Must follow each reply to an open, and each added area.
    pub(super) fn defer_first_opens(&self, areas: &mut [AreaClient]) {
        for (area, AreaClient { client, .. }) in (0..).map(AreaId).zip(areas) {
            let is_late = self.late_opens.has_reply() && !self.has_opened[area.index()];
            if let Some(handle) = self.find_handle(area).filter(|_| is_late) {
                client.defer_first_open(handle);
            }
        }
    }

    /// Acts on the `SessionMismatch` by which `area` has the session `number`.
    pub(super) fn schedule_open(
        &mut self,
        now: Micros,
        area: AreaId,
        number: u32,
        areas: &mut [AreaClient],
    ) {
        let client = &mut areas[area.index()].client;
        let handle = (self.find_handle(area)).filter(|&it| client.has_deferred_open(it));
        let (Some(handle), Some((first_reply_us, confirming_area))) =
            (handle, self.late_opens.replies)
        else {
            return;
        };
        self.late_opens.deferred.retain(|it| it.area != area);
        let current = client.get_session_id(handle, number);
        // A recovery keeps the sessions' numbers.
        let is_stored = (self.last_sessions[area.index()])
            .is_some_and(|it| (it.generation, it.number) == (current.generation, number));
        if is_stored || now < first_reply_us + SILENCE_TIMEOUT_US {
            return client.resume_open(now, handle);
        }
        self.late_opens.deferred.push(DeferredOpen {
            area,
            confirming_area,
            since_us: now,
        });
        self.update_connections(areas);
    }

    /// Sends the deferred opens that are due, and the probes for the others. Returns whether any remain.
    pub(super) fn confirm_sessions(&mut self, now: Micros, areas: &mut [AreaClient]) -> bool {
        let mut deferred = std::mem::take(&mut self.late_opens.deferred);
        deferred.retain(|open| {
            let [Some(handle), Some(other_handle)] =
                [open.area, open.confirming_area].map(|it| self.find_handle(it))
            else {
                return false;
            };
            let is_waiting = areas[open.area.index()].client.has_deferred_open(handle)
                && now < open.since_us + CONFIRMATION_TIMEOUT_US
                && !(areas[open.confirming_area.index()].client).confirm_session(
                    now,
                    other_handle,
                    open.since_us,
                );
            if !is_waiting {
                areas[open.area.index()].client.resume_open(now, handle);
            }
            is_waiting
        });
        self.late_opens.deferred = deferred;
        self.update_connections(areas);
        !self.late_opens.deferred.is_empty()
    }
}
