//! Rules 29 and 30.

use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandRefusal, DispatcherId, Obstacle, Restriction, SegmentId,
    TrainId,
};

use super::queue::Wait;
use super::{Model, refuse_if};

impl Model {
    pub fn is_entering(&self, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        (layout.boundary_border(layout.segment_entry(segment))).is_some()
    }

    pub fn is_leaving(&self, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        (layout.boundary_border(layout.segment_exit(segment))).is_some()
    }

    /// Whether `train` is registered or has a ticket.
    pub(super) fn is_present(&self, train: TrainId) -> bool {
        !self.get_train(train).path.is_empty() || self.find_ticket(train).is_some()
    }

    /// The steps of `Claim` and `Wait`, once the train's path is the retained one.
    pub(super) fn queue_train(
        &mut self,
        train: TrainId,
        lead_ms: u64,
        path: &[SegmentId],
        marks: u64,
        is_paused: bool,
    ) -> AuthorityEnd {
        let retained_count = self.get_train(train).path.len();
        let Some(mark_index) = (retained_count..path.len()).find(|it| marks >> it & 1 == 1) else {
            self.replace_ticket(train, None);
            return if retained_count == path.len() {
                AuthorityEnd::PathEnd
            } else {
                AuthorityEnd::Unmarked
            };
        };
        let segments = &path[retained_count..=mark_index];
        let continued = self.find_continued_ticket(train, segments.first());
        let rank = (continued.as_ref()).map_or(self.state.ticket_count, |it| it.number);
        let blocks: Vec<BlockId> = segments.iter().map(|&it| self.get_block(it)).collect();
        let first_obstacle = (segments.iter().zip(&blocks))
            .find_map(|(&it, &block)| Some((block, self.find_obstacle(train, it, lead_ms)?)));
        let obstruction = first_obstacle.or_else(|| {
            blocks.iter().find_map(|&block| {
                let claimants = self.list_claimants(train, block, rank);
                claimants.iter().for_each(|&it| self.start_claim(it));
                let holder = *claimants.first()?;
                Some((block, Obstacle::Held { holder }))
            })
        });
        let wait = Wait {
            segments,
            obstruction,
            is_paused,
            starts_claim: !is_paused,
        };
        let ticket = self.update_ticket(train, continued, wait);
        let is_due = ticket.as_ref().is_some_and(|it| self.is_due_if_active(it));
        self.replace_ticket(train, ticket);
        match obstruction {
            None => AuthorityEnd::Ready,
            Some((block, obstacle)) if first_obstacle.is_none() => {
                AuthorityEnd::Queued { block, obstacle }
            }
            Some((block, obstacle)) if is_due => AuthorityEnd::Due { block, obstacle },
            Some((block, obstacle)) => AuthorityEnd::Obstructed { block, obstacle },
        }
    }

    pub(super) fn check_role(
        &self,
        sender: DispatcherId,
        command: &Command,
    ) -> Result<(), CommandRefusal> {
        let is_allowed_to_guests = match command {
            Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
                matches!(
                    restriction,
                    Restriction::StopBlocks { .. }
                        | Restriction::StopTrain { .. }
                        | Restriction::StopAll
                )
            }
            Command::Lift { id } => !self
                .find_restriction(*id)
                .is_ok_and(|it| it.owner != sender),
            Command::ListRestrictions { .. }
            | Command::ListReasons { .. }
            | Command::ListRestrictionDetails { .. }
            | Command::ListTrains { .. }
            | Command::ListPassages { .. }
            | Command::ListProposals { .. }
            | Command::ShowRestriction { .. }
            | Command::ShowTrain { .. }
            | Command::ShowTrainDetails { .. }
            | Command::ShowTrainHolding { .. }
            | Command::ShowSwitches { .. }
            | Command::ShowBlock { .. } => true,
            _ => false,
        };
        refuse_if(
            !is_allowed_to_guests && self.configuration.guest_dispatchers.contains(&sender),
            CommandRefusal::NotAuthorized,
        )
    }
}
