//! What a [`crate::NetworkClient`] needs of each area's client.

use vumara_authority::{Encoding, Request, SegmentId};
use vumara_crossing::AreaPermission;
use vumara_protocol::DeviceId;

use super::Client;
use crate::{DeviceHandle, GroupId, Micros, SessionId, SessionStatus, Ticket, TrainHandle};

impl Client {
    pub(crate) fn is_dispatcher_taken_over(&self, dispatcher: crate::DispatcherHandle) -> bool {
        self.dispatchers[dispatcher.0 as usize]
            .session
            .is_taken_over
    }

    /// Abandons the command of `dispatcher`, and calls [`crate::session::Session::reopen_own_session`].
    pub(crate) fn abandon_command(&mut self, now: Micros, dispatcher: crate::DispatcherHandle) {
        self.dispatchers[dispatcher.0 as usize].abandon_command(now, &mut self.outbox);
    }

    /// Calls [`crate::session::Session::reopen_own_session`] for a `train` without an unanswered request.
    pub(crate) fn reopen_train_session(&mut self, now: Micros, train: TrainHandle) {
        (self.trains[train.0 as usize].session).reopen_own_session(now, &mut self.outbox);
    }

    pub(crate) fn is_train_fenced(&self, train: TrainHandle) -> bool {
        self.trains[train.0 as usize].session.is_fenced()
    }

    /// Returns whether an answer has shown a fenced device since the last call.
    pub(crate) fn take_fence_flag(&mut self) -> bool {
        std::mem::take(&mut self.outbox.has_fenced_device)
    }

    /// Keeps `train` from opening a session, if it has never had one.
    pub(crate) fn fence_first_open(&mut self, now: Micros, train: TrainHandle) {
        let train = &mut self.trains[train.0 as usize];
        if train.session.status == SessionStatus::Opening
            && train.permission.reply.is_none()
            && !train.session.is_fenced()
        {
            train.session.fence(now, &mut self.outbox);
        }
    }

    /// Makes an open of `train` that would end another session await [`Self::resume_open`].
    pub(crate) fn defer_first_open(&mut self, train: TrainHandle) {
        self.trains[train.0 as usize].session.defers_open = true;
    }

    pub(crate) fn has_deferred_open(&self, train: TrainHandle) -> bool {
        self.trains[train.0 as usize].session.has_deferred_open()
    }

    pub(crate) fn resume_open(&mut self, now: Micros, train: TrainHandle) {
        (self.trains[train.0 as usize].session).resume_open(now, &mut self.outbox);
    }

    /// Returns whether an input of `train` that was first sent at `since_us` or later has found its
    /// session current. If not, it sends a probe, unless one is unanswered.
    pub(crate) fn confirm_session(
        &mut self,
        now: Micros,
        train: TrainHandle,
        since_us: Micros,
    ) -> bool {
        let session = &mut self.trains[train.0 as usize].session;
        let is_confirmed = session.confirmed_us >= since_us;
        if !is_confirmed && session.status == SessionStatus::Open && session.probes.is_empty() {
            session.send_probe(now, &mut self.outbox);
        }
        is_confirmed
    }

    /// Names the session `number` of `train` in this epoch, and under its present keys.
    pub(crate) fn get_session_id(&self, train: TrainHandle, number: u32) -> SessionId {
        SessionId {
            epoch: self.cluster.epoch,
            generation: self.get_key_generation(DeviceHandle::Train(train)),
            number,
        }
    }

    pub(crate) fn has_device(&self, device: DeviceId) -> bool {
        self.handles.find_handle(device).is_some()
    }

    /// Starts the lifetime of the requests that follow from one that the application makes at `now`.
    pub(crate) fn record_network_request(&mut self, now: Micros, train: TrainHandle) {
        let lifetime_us = 1_000 * self.outbox.parameters.permission_lifetime_ms;
        (self.trains[train.0 as usize].permission).record_network_request(now, lifetime_us);
    }

    /// Like [`Self::send_request`], within the lifetime of [`Self::record_network_request`].
    pub(crate) fn send_area_request(
        &mut self,
        now: Micros,
        train: TrainHandle,
        request: &Request,
    ) -> Ticket {
        self.height_probed_us = now;
        let train = &mut self.trains[train.0 as usize];
        train.is_in_network = true;
        train.send_request(now, request, request.encode(), &mut self.outbox)
    }

    /// Returns what this area permits `train` on `segment`. `is_ahead` tells whether a segment is
    /// beyond the train's front.
    pub(crate) fn find_block_permission(
        &self,
        now: Micros,
        train: TrainHandle,
        segment: SegmentId,
        is_ahead: impl Fn(SegmentId) -> bool,
    ) -> Option<AreaPermission> {
        (self.trains[train.0 as usize].permission).find_block_permission(now, segment, is_ahead)
    }

    /// Makes the client look for a later epoch while all its groups are suspended. A train can hold
    /// blocks there even if this epoch shows none, and it sends no request here.
    pub(crate) fn start_epoch_checks(&mut self, now: Micros) {
        if self.cluster.recovery_keys.is_some() {
            self.outbox.connections.start_epoch_checks(now);
        }
    }

    /// Closes the connections of `group`, whose devices keep their sessions, until [`Self::resume_group`].
    pub(crate) fn suspend_group(&mut self, group: GroupId) {
        self.outbox.connections.suspend_group(group);
        for &device in &self.group_members[group.0 as usize] {
            with_session!(self, device, probes.clear());
        }
    }

    /// Also obtains a reference height at once, unless the client has a recent one.
    pub(crate) fn resume_group(&mut self, group: GroupId) {
        self.outbox.connections.resume_group(group);
        self.height_probed_us = 0;
    }
}
