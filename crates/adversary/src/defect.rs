//! `implementation_bug`: seeded defects around any implementation of the movement-authority logic.

use std::sync::Arc;

use vumara_authority::{
    Authority, AuthorityEnd, ChangeConflict, Command, CommandHeader, CommandReply, Configuration,
    Detection, DispatcherId, HeldBlock, Obstacle, Outcome, Recovery, Report, Request,
    RequestRefusal, SegmentId, SensorState, Snapshot, Succession, SwitchReply, SwitchReport,
    SwitchReportHeader, TrainId, TrainReply,
};

use crate::FaultSwitch;

/// A defect. Each is deterministic, so that all replicas of one implementation make the same error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Grants blocks that another train holds.
    DoubleGrant,
    /// Refuses valid requests, which is safe, so that only the vote exposes it.
    WrongRefusal,
    /// Panics on a request.
    Panic,
    /// Ignores reports of occupied blocks, which corrupts the state before any reply is wrong.
    LostReports,
    /// Shows no held block as stopped, and so permits switches whatever their position.
    SkippedPositionCheck,
}

impl Defect {
    /// The variants by name that have an effect in every cluster.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("double_grant", Self::DoubleGrant),
        ("wrong_refusal", Self::WrongRefusal),
        ("panic", Self::Panic),
        ("lost_reports", Self::LostReports),
    ];

    /// The other variants, which need controlled switches.
    pub const SWITCH_VARIANTS: &[(&str, Self)] =
        &[("skipped_position_check", Self::SkippedPositionCheck)];
}

/// Extends `reply` to the whole of `path`, whatever obstructs it.
pub(crate) fn grant_whole_path(reply: &mut TrainReply, path: &[SegmentId]) {
    let added = path.iter().skip(reply.authority.len());
    reply.authority.extend(added.map(|&segment| HeldBlock {
        segment,
        detection: Detection::Clear,
        speed_limit_kmh: None,
        is_stopped: false,
        is_on_sight: false,
    }));
    reply.outcome = Outcome::Accepted(AuthorityEnd::PathEnd);
}

/// An implementation that has `defect` while `switch` is active.
pub struct DefectiveAuthority {
    /// The correct implementation.
    pub inner: Box<dyn Authority>,
    /// What goes wrong.
    pub defect: Defect,
    /// Counts the wrong replies, panics and lost reports.
    pub switch: Arc<FaultSwitch>,
}

impl DefectiveAuthority {
    fn get_active_defect(&self) -> Option<Defect> {
        self.switch.is_active().then_some(self.defect)
    }
}

impl Authority for DefectiveAuthority {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        self.inner.begin_batch(batch_time_ms);
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        if self.get_active_defect() != Some(Defect::LostReports) {
            return self.inner.apply_reports(reports);
        }
        let mut kept = reports.to_vec();
        kept.retain(|report| report.state != SensorState::Occupied);
        (self.switch).record_effects((reports.len() - kept.len()) as u64);
        self.inner.apply_reports(&kept);
    }

    fn apply_command(&mut self, header: &CommandHeader, command: &Command) -> CommandReply {
        self.inner.apply_command(header, command)
    }

    fn expire_commands(&mut self, dated_before_ms: u64) {
        self.inner.expire_commands(dated_before_ms);
    }

    fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        self.inner.withdraw_proposals(dispatcher);
    }

    fn apply_request(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
    ) -> TrainReply {
        let defect = self.get_active_defect();
        if let Some(Defect::Panic | Defect::WrongRefusal) = defect {
            self.switch.record_effects(1);
            assert!(defect != Some(Defect::Panic), "seeded defect={defect:?}");
            // The rules always refuse this request, so it changes nothing.
            let empty_registration = Request::Register { path: Vec::new() };
            return TrainReply {
                outcome: Outcome::Refused(RequestRefusal::FirstBlockNotHeld),
                ..(self.inner).apply_request(train, timestamp_ms, &empty_registration)
            };
        }
        let mut reply = self.inner.apply_request(train, timestamp_ms, request);
        if defect == Some(Defect::DoubleGrant)
            && let Request::Move { path, .. } = request
            && let Outcome::Accepted(AuthorityEnd::Obstructed {
                obstacle: Obstacle::Held { .. },
                ..
            }) = reply.outcome
        {
            self.switch.record_effects(1);
            grant_whole_path(&mut reply, path);
        }
        if defect == Some(Defect::SkippedPositionCheck) {
            for held in reply.authority.iter_mut().filter(|it| it.is_stopped) {
                self.switch.record_effects(1);
                held.is_stopped = false;
            }
        }
        reply
    }

    fn apply_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        self.inner.apply_switch_report(header, report)
    }

    fn open_session(&mut self, train: TrainId) -> TrainReply {
        self.inner.open_session(train)
    }

    fn is_ticket_grantable(&self, train: TrainId) -> bool {
        self.inner.is_ticket_grantable(train)
    }

    fn continue_session(&self, train: TrainId) -> TrainReply {
        self.inner.continue_session(train)
    }

    fn apply_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        self.inner.apply_change(next, successions)
    }

    fn apply_recovery(&mut self, recovery: Recovery) {
        self.inner.apply_recovery(recovery);
    }

    fn export_snapshot(&self) -> Snapshot {
        self.inner.export_snapshot()
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(Self {
            inner: self.inner.clone_box(),
            defect: self.defect,
            switch: Arc::clone(&self.switch),
        })
    }
}
