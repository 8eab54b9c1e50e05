//! Checks the state that a successful command or a query reports.

use super::commands::CommandCheck;
use super::directives::Status;
use super::passage_candidates::PassageCandidates;
use super::position::{Position, Window};
use super::proposals::ProposalTracker;
use super::sensors::Claim;
use super::{Promise, trains};
use vumara_authority::{
    BlockId, Command, CommandReply, Detection, DispatcherId, PAGE_LENGTH, ReasonEntry, Recovery,
    Restriction, RestrictionId, RestrictionKind, RestrictionSummary, SegmentId, TrainDetails,
    TrainId, TrainRecord, TrainStatus,
};

impl CommandCheck<'_> {
    /// The path of `train`, unless an unanswered request or a removal may have changed it.
    pub fn find_certain_path(&self, train: TrainId) -> Option<Vec<SegmentId>> {
        let (position, header) = (self.read_point.position, self.known_state.context.header);
        let steps = &self.trains[train.0 as usize].steps;
        let Some(last) = steps[..steps.partition_point(|it| it.window.from < position)].last()
        else {
            let is_known = header.starts_at_genesis
                && !self.known_state.holdings.is_unknown_after(train, position);
            return is_known.then(Vec::new);
        };
        let (statuses, since) = (&self.known_state.directives.statuses, last.window.from);
        let may_be_removed = statuses
            .iter_writes(train.0, Window::new(since, position))
            .any(|write| write.value == Status::Removed);
        (last.reply.as_ref().filter(|_| !may_be_removed)).map(trains::collect_path)
    }

    /// Whether the closure `id` of `blocks` may have `is_in_force`.
    fn may_have_force(&self, id: RestrictionId, blocks: &[BlockId], is_in_force: bool) -> bool {
        let Self {
            known_state,
            read_point,
            ..
        } = self;
        let is_retired = |block| {
            known_state
                .context
                .header
                .is_retired(block, read_point.position.height)
        };
        let has_holder = |block| known_state.has_holder(block, read_point.position);
        let has_passage =
            |block| (known_state.passages).has_exemption(id, block, read_point.position);
        let may_be = |block, detections: &[_]| {
            known_state
                .sensors
                .is_possible(block, read_point, &Claim::from_detections(detections))
        };
        let mut existing = blocks
            .iter()
            .copied()
            .filter(|it| !is_retired(*it))
            .peekable();
        match is_in_force {
            _ if existing.peek().is_none() => !is_in_force,
            true => existing.all(|it| {
                has_holder(it) != Some(true)
                    && has_passage(it) != Some(true)
                    && may_be(it, &[Detection::Clear])
            }),
            false => existing.any(|it| {
                has_holder(it) != Some(false)
                    || has_passage(it) != Some(false)
                    || may_be(it, &[Detection::Occupied, Detection::Unknown])
            }),
        }
    }

    /// Whether `summary` may describe `restriction` of `owner` at this position.
    fn is_summary_of(
        &self,
        summary: &RestrictionSummary,
        owner: DispatcherId,
        restriction: &Restriction,
    ) -> bool {
        let kind = match *restriction {
            Restriction::Closure { .. } => RestrictionKind::Closure,
            Restriction::StopBlocks { .. } => RestrictionKind::StopBlocks,
            Restriction::StopTrain { train } => RestrictionKind::StopTrain { train },
            Restriction::StopAll => RestrictionKind::StopAll,
            Restriction::SpeedLimit { speed_kmh, .. } => RestrictionKind::SpeedLimit { speed_kmh },
        };
        let blocks = super::command_step::get_blocks(restriction).unwrap_or_default();
        (summary.owner, summary.kind, summary.block_count.into()) == (owner, kind, blocks.len())
            && match kind {
                RestrictionKind::Closure => {
                    self.may_have_force(summary.id, blocks, summary.is_in_force)
                }
                _ => summary.is_in_force,
            }
    }

    /// Checks that the restriction of `summary` may exist, with the contents `shown` if given.
    fn check_stored_summary(&self, summary: &RestrictionSummary, shown: Option<&Restriction>) {
        let candidates = self
            .known_state
            .directives
            .get_restriction(summary.id, self.read_point.position);
        let is_match = candidates.evaluate(|write| {
            write.value.is_some_and(|(owner, restriction)| {
                shown.is_none_or(|it| it == restriction)
                    && self.is_summary_of(summary, owner, restriction)
            })
        });
        let is_stop = matches!(
            summary.kind,
            RestrictionKind::StopAll | RestrictionKind::StopBlocks
        );
        if is_match == Some(false) || summary.owner == Recovery::OWNER && !is_stop {
            self.report_violation(
                Promise::Durability,
                &format!("restriction={} contradicts earlier answers", summary.id.0),
            );
        }
    }

    pub fn check_page(
        &self,
        tracker: &ProposalTracker<'_>,
        first_id: RestrictionId,
        entries: &[RestrictionSummary],
        next_id: Option<RestrictionId>,
    ) -> bool {
        entries
            .iter()
            .for_each(|it| self.check_stored_summary(it, None));
        let is_absent = |id| {
            let candidates = self
                .known_state
                .directives
                .get_restriction(id, self.read_point.position);
            candidates.evaluate(|write| write.value.is_none())
        };
        let expected_ids = (tracker.owners.range(first_id..).map(|(id, _)| *id))
            .take_while(|id| next_id.is_none_or(|next_id| *id < next_id));
        for id in expected_ids.filter(|id| is_absent(*id) == Some(false)) {
            if entries.iter().all(|entry| entry.id != id) {
                self.report_violation(
                    Promise::Durability,
                    &format!("restriction={} is not listed", id.0),
                );
            }
        }
        let mut ids = entries.iter().map(|entry| entry.id).chain(next_id);
        ids.clone().is_sorted_by(|first, second| first < second)
            && ids.next().is_none_or(|id| id >= first_id)
            && match next_id {
                Some(id) => entries.len() == PAGE_LENGTH && is_absent(id) != Some(true),
                None => entries.len() <= PAGE_LENGTH,
            }
    }

    /// A command removes a block from the permit only while the train does not hold it.
    fn may_be_in_permit(&self, train: TrainId, block: BlockId) -> bool {
        let (directives, holdings) = (&self.known_state.directives, &self.known_state.holdings);
        let position = self.read_point.position;
        if !holdings.may_hold(train, block, position) {
            return directives.may_be_permitted(train, block, Window::at(position));
        }
        let last_removal = (directives
            .permits
            .iter_certain_from(train.0, Position::START))
        .take_while(|write| write.window.to < position)
        .filter(|write| write.window.from == write.window.to && !write.value.contains(&block))
        .filter(|write| !holdings.may_hold(train, block, write.window.from))
        .last();
        match last_removal.filter(|_| !directives.has_unrecorded_dispatcher) {
            Some(removal) => (directives.permits)
                .iter_writes(train.0, Window::new(removal.window.to, position))
                .any(|write| write.value.contains(&block)),
            None => directives.may_have_been_permitted(train, block, position),
        }
    }

    fn check_train_details(&self, train: TrainId, details: &TrainDetails) -> bool {
        let (known_state, position) = (self.known_state, self.read_point.position);
        self.check_train_record(train, &details.record, Some(details.remaining_wait_ms));
        let shown = details.yield_order;
        let has_order = known_state
            .yield_orders
            .has_order(train, position, |order| shown.is_none_or(|it| it == *order));
        if has_order == Some(shown.is_none()) {
            self.report_violation(
                Promise::Durability,
                "the yield order contradicts earlier answers",
            );
        }
        if !known_state.may_show_ticket(train, details, position) {
            self.report_violation(
                Promise::Durability,
                "the ticket contradicts earlier answers",
            );
        }
        details.removal_serial.is_none() == (details.record.status == TrainStatus::Active)
    }

    /// Checks whether `train` has had an accepted request since a recovery that may have lost answers.
    fn check_confirmation(&self, train: TrainId, record: &TrainRecord, is_confirmed: bool) {
        let (context, position) = (self.known_state.context, self.read_point.position);
        if !context.header.starts_at_genesis || context.header.is_train_unrecorded(train) {
            return;
        }
        let recovery = (context.options.recoveries.iter())
            .rfind(|it| it.may_have_lost_answers && it.last_kept_height < position.height);
        let is_possible = recovery.map_or(is_confirmed, |recovery| {
            let mut steps = (self.trains[train.0 as usize].steps.iter()).filter(|step| {
                step.may_be_accepted()
                    && step.window.to.height > recovery.last_kept_height
                    && step.window.from < position
            });
            match is_confirmed {
                true => record.path.is_empty() || steps.next().is_some(),
                false => steps.all(|step| step.reply.is_none()),
            }
        });
        if !is_possible {
            self.report_violation(
                Promise::Durability,
                "is_confirmed contradicts earlier answers",
            );
        }
    }

    pub fn check_train_record(
        &self,
        train: TrainId,
        record: &TrainRecord,
        remaining_wait_ms: Option<u64>,
    ) {
        let (directives, position) = (&self.known_state.directives, self.read_point.position);
        let (status, (min_wait_ms, max_wait_ms)) = match record.status {
            TrainStatus::Active => (Status::Active, (0, 0)),
            TrainStatus::Removing { .. } => (Status::Removing, self.bound_remaining_wait(train)),
            TrainStatus::Removed => (Status::Removed, (0, 0)),
        };
        let statuses = directives.statuses.get_candidates(train.0, position);
        let is_possible = statuses.evaluate(|write| write.value == status) != Some(false)
            && remaining_wait_ms.is_none_or(|it| (min_wait_ms..=max_wait_ms).contains(&it))
            && self
                .find_certain_path(train)
                .is_none_or(|path| path == record.path)
            && (record.permit.iter()).all(|&it| self.may_be_in_permit(train, it));
        if !is_possible {
            self.report_violation(
                Promise::Durability,
                "the train's record contradicts earlier answers",
            );
        }
    }
}

/// Checks the reply to a command that took effect. Returns false if it has the wrong form.
pub(super) fn check_result(check: &CommandCheck<'_>, tracker: &ProposalTracker<'_>) -> bool {
    let CommandCheck {
        known_state,
        read_point,
        ..
    } = check;
    match (&check.step.command, check.reply) {
        (
            Command::Impose { id, restriction }
            | Command::ImposeWithReason {
                id, restriction, ..
            },
            CommandReply::Imposed(summary),
        ) => summary.id == *id && check.is_summary_of(summary, check.step.dispatcher, restriction),
        (Command::RevokeKeys { device }, CommandReply::KeysRevoked { device: revoked }) => {
            device == revoked
        }
        (
            Command::ListRestrictions { first_id },
            CommandReply::Restrictions { entries, next_id },
        ) => check.check_page(tracker, *first_id, entries, *next_id),
        (Command::ListReasons { first_id }, CommandReply::Reasons { entries, next_id }) => {
            check.check_reasons(tracker, *first_id, entries, *next_id)
        }
        (
            Command::ListRestrictionDetails { first_id },
            CommandReply::RestrictionDetails { entries, next_id },
        ) => {
            let entries = Vec::from_iter(entries.iter().map(|it| ReasonEntry {
                summary: it.summary,
                reason: it.reason.clone(),
            }));
            check.check_reasons(tracker, *first_id, &entries, *next_id)
        }
        (Command::ShowTrainDetails { train }, CommandReply::TrainDetails(details)) => {
            check.check_train_details(*train, details)
        }
        (
            Command::ShowTrainHolding { train },
            CommandReply::TrainHolding {
                details,
                is_confirmed,
            },
        ) => {
            check.check_confirmation(*train, &details.record, *is_confirmed);
            check.check_train_details(*train, details)
        }
        (
            Command::ListTrains { first_train },
            CommandReply::Trains {
                entries,
                next_train,
            },
        ) => check.check_trains(*first_train, entries, *next_train),
        (Command::ListPassages { train }, CommandReply::Passages { entries }) => {
            check.check_passages(*train, entries)
        }
        (
            Command::ListProposals { first_index },
            CommandReply::Proposals {
                entries,
                next_index,
            },
        ) => tracker.check_page(read_point, *first_index, entries, *next_index),
        (
            Command::ShowRestriction { id },
            CommandReply::Restriction {
                summary,
                restriction,
            },
        ) => {
            check.check_stored_summary(summary, Some(restriction));
            summary.id == *id
        }
        (
            Command::ShowTrain { train },
            CommandReply::Train {
                record,
                remaining_wait_ms,
            },
        ) => {
            check.check_train_record(*train, record, Some(*remaining_wait_ms));
            true
        }
        (
            &Command::ShowBlock { block },
            &CommandReply::Block {
                holder,
                detection,
                closure,
                speed_limit_kmh,
                is_stopped,
            },
        ) => {
            let no_passage = &PassageCandidates::default();
            known_state.check_holder(read_point, block, holder, None);
            known_state.check_detection(read_point, block, detection);
            known_state.check_closure(read_point, block, closure, no_passage);
            known_state.check_limits(read_point, block, speed_limit_kmh, is_stopped, no_passage);
            true
        }
        (
            Command::ShowSwitches { block },
            CommandReply::Switches {
                record,
                controls_switches,
            },
        ) => {
            check.check_switch_record(record);
            let header = known_state.context.header;
            record.block == *block
                && *controls_switches == header.controls_switches(read_point.position.height)
        }
        (
            Command::Lift { .. }
            | Command::PermitOnSight { .. }
            | Command::PermitPassage { .. }
            | Command::Yield { .. }
            | Command::WithdrawYield { .. }
            | Command::NameTrain { .. }
            | Command::MoveSwitch { .. }
            | Command::ClampSwitch { .. }
            | Command::WithdrawOnSight { .. }
            | Command::WithdrawPermit { .. }
            | Command::WithdrawPassages { .. }
            | Command::BeginRemoval { .. }
            | Command::CompleteRemoval { .. }
            | Command::ReinstateTrain { .. },
            CommandReply::Applied,
        ) => true,
        _ => false,
    }
}
