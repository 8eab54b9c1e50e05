//! The waits that only a network has: by area, and of the requests that need no failing area.

use std::collections::VecDeque;

use vumara_client::{Micros, Ticket, TrainHandle};
use vumara_layout::{AreaId, Network, NetworkSegment};

use crate::wait_recorder::WaitRecorder;
use crate::{AreaResult, LoadConfig, LoadResult};

#[derive(Clone, Copy)]
enum RequestClass {
    Affected,
    WithinArea,
    AcrossBorder,
}

/// A request of the fleet that some area of its path has not answered.
struct PendingRequest {
    ticket: Ticket,
    scheduled_us: Micros,
    class: RequestClass,
    /// Each with the ticket in that area's client.
    awaited_areas: Vec<(AreaId, Ticket)>,
}

struct TrainRequests {
    /// The area with which the train is cut off.
    local_area: Option<AreaId>,
    /// Its waits then count only for its class of radios.
    has_radio: bool,
    last_ticket: Ticket,
    /// From the oldest.
    pending: VecDeque<PendingRequest>,
}

struct Area {
    name: String,
    is_failing: bool,
    is_cut_off: bool,
    waits: WaitRecorder,
}

struct Recorders {
    areas: Vec<Area>,
    within_area: WaitRecorder,
    across_border: WaitRecorder,
}

impl Recorders {
    /// Returns whether a train of `local_area` is never cut off from `area`.
    fn is_reachable(&self, local_area: Option<AreaId>, area: AreaId) -> bool {
        !self.areas[area.index()].is_cut_off || local_area == Some(area)
    }

    /// Ends the wait of `request`, also for the areas that have not answered it.
    fn record_request(
        &mut self,
        now: Micros,
        local_area: Option<AreaId>,
        request: &PendingRequest,
        is_answered: bool,
    ) {
        let scheduled_us = request.scheduled_us;
        for &(area, _) in &request.awaited_areas {
            if self.is_reachable(local_area, area) {
                (self.areas[area.index()].waits).record_wait(scheduled_us, now, is_answered);
            }
        }
        let recorder = match request.class {
            RequestClass::Affected => return,
            RequestClass::WithinArea => &mut self.within_area,
            RequestClass::AcrossBorder => &mut self.across_border,
        };
        recorder.record_wait(scheduled_us, now, is_answered);
    }
}

pub(super) struct AreaWaits {
    /// By the fleet's handle.
    trains: Vec<TrainRequests>,
    recorders: Recorders,
}

impl AreaWaits {
    pub(super) fn new(config: &LoadConfig, network: &Network) -> Self {
        let create_area = |area: AreaId| Area {
            name: network.area_name(area).to_owned(),
            is_failing: config.failing_areas.contains(&area.0),
            is_cut_off: config.is_cut_off(area),
            waits: WaitRecorder::new(),
        };
        Self {
            trains: Vec::new(),
            recorders: Recorders {
                areas: network.area_ids().map(create_area).collect(),
                within_area: WaitRecorder::new(),
                across_border: WaitRecorder::new(),
            },
        }
    }

    pub(super) fn get_recorders(&mut self) -> impl Iterator<Item = &mut WaitRecorder> {
        let recorders = &mut self.recorders;
        (recorders.areas.iter_mut().map(|area| &mut area.waits))
            .chain([&mut recorders.within_area, &mut recorders.across_border])
    }

    /// `local_area` is the area with which the train is cut off, if any.
    pub(super) fn add_train(&mut self, local_area: Option<AreaId>, has_radio: bool) {
        self.trains.push(TrainRequests {
            has_radio,
            local_area,
            last_ticket: Ticket::default(),
            pending: VecDeque::new(),
        });
    }

    #[inline]
    pub(super) fn record_reports(
        &mut self,
        now: Micros,
        area: AreaId,
        scheduled_times_us: &[Micros],
        is_answered: bool,
    ) {
        let waits = &mut self.recorders.areas[area.index()].waits;
        match is_answered {
            true => waits.record_answered_waits(scheduled_times_us, now),
            false => (scheduled_times_us.iter()).for_each(|&it| waits.record_wait(it, now, false)),
        }
    }

    /// Starts the wait of a request for `path`, which the areas' clients have given `tickets`.
    pub(super) fn begin_request(
        &mut self,
        scheduled_us: Micros,
        train: TrainHandle,
        path: &[NetworkSegment],
        mut tickets: Vec<(AreaId, Ticket)>,
    ) {
        let (train, recorders) = (&mut self.trains[train.0 as usize], &self.recorders);
        let is_available = |it: &NetworkSegment| {
            !recorders.areas[it.area.index()].is_failing
                && recorders.is_reachable(train.local_area, it.area)
        };
        let class = if !path.iter().all(is_available) {
            RequestClass::Affected
        } else if path.iter().all(|it| it.area == path[0].area) {
            RequestClass::WithinArea
        } else {
            RequestClass::AcrossBorder
        };
        tickets.retain(|(area, _)| path.iter().any(|it| it.area == *area));
        if tickets.is_empty() {
            // A client that has restarted sends the request only once a session is open.
            tickets.extend(path.first().map(|it| (it.area, Ticket(1))));
        }
        train.last_ticket.0 += 1;
        train.pending.push_back(PendingRequest {
            ticket: train.last_ticket,
            scheduled_us,
            class,
            awaited_areas: tickets,
        });
    }

    /// Returns the fleet's ticket of the request that awaits `ticket` of `area`, or [`Ticket::OPEN`].
    pub(super) fn find_ticket(&self, train: TrainHandle, area: AreaId, ticket: Ticket) -> Ticket {
        let mut pending = self.trains[train.0 as usize].pending.iter();
        (pending.find(|it| it.awaited_areas.contains(&(area, ticket))))
            .map_or(Ticket::OPEN, |it| it.ticket)
    }

    /// Returns the newest ticket of the fleet that the answer of `area` to `ticket` completes, or
    /// [`Ticket::OPEN`].
    pub(super) fn settle_requests(
        &mut self,
        now: Micros,
        train: TrainHandle,
        area: AreaId,
        ticket: Ticket,
    ) -> Ticket {
        let (train, recorders) = (&mut self.trains[train.0 as usize], &mut self.recorders);
        for request in &mut train.pending {
            let is_answered = |it: &mut (AreaId, Ticket)| it.0 == area && it.1 <= ticket;
            let answered_count = request.awaited_areas.extract_if(.., is_answered).count();
            if answered_count > 0
                && !train.has_radio
                && recorders.is_reachable(train.local_area, area)
            {
                (recorders.areas[area.index()].waits).record_wait(request.scheduled_us, now, true);
            }
        }
        let last_index = (train.pending.iter()).rposition(|it| it.awaited_areas.is_empty());
        let mut settled_ticket = Ticket::OPEN;
        for request in train.pending.drain(..last_index.map_or(0, |it| it + 1)) {
            settled_ticket = request.ticket;
            if !train.has_radio {
                recorders.record_request(now, train.local_area, &request, true);
            }
        }
        settled_ticket
    }

    /// Counts the unanswered requests with the time that they have waited until `now`.
    pub(super) fn finish(mut self, now: Micros, result: &mut LoadResult) {
        for train in self.trains.iter().filter(|it| !it.has_radio) {
            for request in &train.pending {
                (self.recorders).record_request(now, train.local_area, request, false);
            }
        }
        result.unaffected_requests = self.recorders.within_area.into_log();
        result.unaffected_border_requests = self.recorders.across_border.into_log();
        result.areas = Vec::from_iter(self.recorders.areas.into_iter().map(|area| AreaResult {
            name: area.name,
            is_failing: area.is_failing,
            waits: area.waits.into_log(),
            distance_m: 0,
        }));
    }
}
