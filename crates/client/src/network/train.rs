//! One train's sessions in all areas, and the connections that they need.

use vumara_authority::{Outcome, Request, TrainReply};
use vumara_crossing::Planner;
use vumara_layout::{Area, AreaId};
use vumara_protocol::{DeviceId, DeviceKeys};

use super::late_opens::LateOpens;
use super::{AreaClient, NetworkGroupId};
use crate::{DeviceHandle, Micros, SessionId, SessionStatus, Ticket, TrainHandle, UsageError};

/// What a train is to one area's client.
pub(super) enum AreaSession {
    WithoutKeys,
    /// The newest roster that the client has verified lacks the device.
    Unlisted(Box<DeviceKeys>),
    Rejected(UsageError),
    /// The keys are those of `train`, and another area's those of `expected`.
    OtherTrain {
        train: u32,
        expected: u32,
    },
    Added(TrainHandle, DeviceId),
}

pub(super) struct NetworkTrain {
    pub(super) planner: Planner,
    pub(super) group: NetworkGroupId,
    /// The train's index in every roster, once one has listed it.
    pub(super) index: Option<u32>,
    /// By [`AreaId`].
    pub(super) sessions: Vec<AreaSession>,
    /// By [`AreaId`]: whether the train counts among the users of its group's connections.
    is_connected: Vec<bool>,
    /// By [`AreaId`]: whether it counts in [`AreaClient::urgent_train_count`].
    is_urgent: Vec<bool>,
    /// By [`AreaId`]: the ticket of the last request.
    tickets: Vec<Option<Ticket>>,
    /// By [`AreaId`]: the last session that this process has opened, or else the stored one.
    pub(super) last_sessions: Vec<Option<SessionId>>,
    /// By [`AreaId`]: whether this process has opened a session.
    pub(super) has_opened: Vec<bool>,
    pub(super) late_opens: LateOpens,
    /// The application stores the sessions, and so its deregistrations.
    pub(super) has_stored_sessions: bool,
    /// The application has made a request.
    has_requested: bool,
}

impl NetworkTrain {
    pub(super) fn new(group: NetworkGroupId, areas: &[Area]) -> Self {
        Self {
            planner: Planner::new(areas),
            group,
            index: None,
            sessions: (areas.iter().map(|_| AreaSession::WithoutKeys)).collect(),
            is_connected: vec![false; areas.len()],
            is_urgent: vec![false; areas.len()],
            tickets: vec![None; areas.len()],
            last_sessions: vec![None; areas.len()],
            has_opened: vec![false; areas.len()],
            late_opens: LateOpens::default(),
            has_stored_sessions: false,
            has_requested: false,
        }
    }

    pub(super) fn find_handle(&self, area: AreaId) -> Option<TrainHandle> {
        match self.sessions[area.index()] {
            AreaSession::Added(handle, _) => Some(handle),
            _ => None,
        }
    }

    pub(super) fn restart(&mut self, now: Micros, planner: Planner, areas: &mut [AreaClient]) {
        (self.planner, self.has_requested) = (planner, false);
        self.tickets.fill(None);
        self.has_opened.fill(false);
        self.late_opens = LateOpens::default();
        for (area, AreaClient { client, .. }) in (0..).map(AreaId).zip(&mut *areas) {
            if let Some(handle) = self.find_handle(area) {
                client.restart_train(now, handle);
            }
        }
        self.update_connections(areas);
    }

    /// Must precede the requests that follow from one that the application makes at `now`.
    pub(super) fn record_request(&mut self, now: Micros, areas: &mut [AreaClient]) {
        self.has_requested = true;
        for (area, AreaClient { client, .. }) in (0..).map(AreaId).zip(areas) {
            if let Some(handle) = self.find_handle(area) {
                client.record_network_request(now, handle);
            }
        }
    }

    /// Ties restored state to its journey, which has not changed if the session `number`, which
    /// `area` has opened, directly follows the stored one. Must precede the planning.
    pub(super) fn record_session(&mut self, area: AreaId, number: u32, areas: &[AreaClient]) {
        let (client, Some(handle)) = (&areas[area.index()].client, self.find_handle(area)) else {
            return;
        };
        let opened = client.get_session_id(handle, number);
        let is_first_open = !std::mem::replace(&mut self.has_opened[area.index()], true);
        let stored = self.last_sessions[area.index()].replace(opened);
        let Some(stored) = stored.filter(|_| is_first_open) else {
            return;
        };
        let number = number.saturating_sub(1);
        if stored == (SessionId { number, ..opened }) {
            self.planner.confirm_deregistration(area);
        }
    }

    /// Passes `reply` to the planner. The next journey gets another session than a deregistration's file
    /// names, since the deletion of that file can fail.
    pub(super) fn handle_reply(
        &mut self,
        now: Micros,
        area: AreaId,
        reply: &TrainReply,
        areas: &mut [AreaClient],
    ) -> Vec<(AreaId, Request)> {
        let was_stored = self.has_stored_sessions && self.planner.is_deregistering(area);
        let requests = self.planner.handle_reply(now, area, reply);
        if was_stored
            && reply.outcome != Outcome::Described
            && !self.planner.is_deregistering(area)
            && let Some(handle) = self.find_handle(area)
        {
            areas[area.index()].client.reopen_train_session(now, handle);
        }
        requests
    }

    /// Ends the first opens if an area has fenced the train. They would fence the later process, which
    /// may also begin another journey.
    pub(super) fn spread_fence(&self, now: Micros, areas: &mut [AreaClient]) {
        let is_fenced = (0..).map(AreaId).zip(&*areas).any(|(area, it)| {
            (self.find_handle(area)).is_some_and(|handle| it.client.is_train_fenced(handle))
        });
        for (area, AreaClient { client, .. }) in (0..).map(AreaId).zip(areas) {
            if let Some(handle) = self.find_handle(area).filter(|_| is_fenced) {
                client.fence_first_open(now, handle);
            }
        }
    }

    /// Sends the planner's `requests`, and adapts the connections to its new state.
    pub(super) fn send_requests(
        &mut self,
        now: Micros,
        requests: Vec<(AreaId, Request)>,
        areas: &mut [AreaClient],
    ) {
        for (area, request) in requests {
            let client = &mut areas[area.index()].client;
            self.tickets[area.index()] =
                (self.find_handle(area)).map(|it| client.send_area_request(now, it, &request));
        }
        self.update_connections(areas);
    }

    /// Returns the areas that have an unanswered request, with its ticket.
    pub(super) fn list_pending_tickets(&self) -> Vec<(AreaId, Ticket)> {
        let tickets = (0..).map(AreaId).zip(&self.tickets);
        let pending = tickets.filter(|it| self.planner.has_pending_request(it.0));
        Vec::from_iter(pending.filter_map(|(area, ticket)| {
            let mut ticket = (*ticket)?;
            if self.planner.has_deferred_request(area) {
                ticket.advance();
            }
            Some((area, ticket))
        }))
    }

    /// Exempts the areas on which a permission depends from the limit of connection attempts.
    fn update_attempt_limits(&mut self, areas: &mut [AreaClient]) {
        let area_count = areas.len();
        for (area, state) in (0..).map(AreaId).zip(areas) {
            let is_urgent = self.planner.get_path().iter().any(|it| it.area == area)
                || self.planner.has_listed_blocks(area)
                || self.planner.find_stop_to_store(area) == Some(true);
            let was_urgent = std::mem::replace(&mut self.is_urgent[area.index()], is_urgent);
            state.urgent_train_count += u32::from(is_urgent);
            state.urgent_train_count -= u32::from(was_urgent);
            (state.client).share_descriptors(match state.urgent_train_count {
                0 => area_count,
                _ => 1,
            });
        }
    }

    pub(super) fn update_connections(&mut self, areas: &mut [AreaClient]) {
        self.update_attempt_limits(areas);
        for (area, AreaClient { client, groups, .. }) in (0..).map(AreaId).zip(areas) {
            let is_needed = match self.sessions[area.index()] {
                AreaSession::WithoutKeys
                | AreaSession::Rejected(_)
                | AreaSession::OtherTrain { .. } => false,
                AreaSession::Unlisted(_) => true,
                AreaSession::Added(handle, _) => {
                    match client.get_session_status(DeviceHandle::Train(handle)) {
                        SessionStatus::Closed | SessionStatus::Opening => true,
                        SessionStatus::Open => {
                            !self.has_requested
                                || self.planner.needs_area(area)
                                || self.late_opens.needs_area(area)
                        }
                        // The repetition of a change that a recovery has lost reopens the session.
                        SessionStatus::LayoutMismatch => client.get_cluster().epoch > 0,
                        SessionStatus::KeysRevoked => false,
                    }
                }
            };
            if std::mem::replace(&mut self.is_connected[area.index()], is_needed) == is_needed {
                continue;
            }
            let group = &mut groups[self.group.0 as usize];
            group.user_count = group.user_count + u32::from(is_needed) - u32::from(!is_needed);
            match (is_needed, group.user_count) {
                (true, 1) => client.resume_group(group.id),
                (false, 0) => client.suspend_group(group.id),
                _ => {}
            }
        }
    }
}
