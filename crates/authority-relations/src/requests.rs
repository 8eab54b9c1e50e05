//! Rules 4 to 6, also for border requests (rule 29). A violation tuple is ranked by check number and path index.

use vumara_authority::{
    AuthorityEnd, BlockId, Detection, MAX_PATH_LENGTH, Request, RequestRefusal as Refusal,
    SegmentId, TrainId,
};

use crate::{
    relation::{refuse_first, refuse_minimum},
    schema::{Database, PathTuple, RequestKind},
};

impl Database {
    pub fn execute_request(
        &mut self,
        train: TrainId,
        judged_at_ms: u64,
        request: &Request,
    ) -> Result<AuthorityEnd, Refusal> {
        let (kind, marks) = match *request {
            Request::Register { .. } => (RequestKind::Register, 0),
            Request::Move { marks, .. } => (RequestKind::Move, marks),
            Request::Enter { marks, .. } => (RequestKind::Enter, marks),
            Request::Claim { marks, .. } => (RequestKind::Claim, marks),
            Request::Wait { marks, .. } => (RequestKind::Wait, marks),
            Request::Release { .. } => (RequestKind::Release, 0),
            Request::Deregister => (RequestKind::Deregister, 0),
        };
        let (path, unused) = (request.get_path(), request.get_unused_segments());
        let is_registration = kind == RequestKind::Register;
        let is_registered = self.is_registered(train);
        refuse_first([
            (self.is_removed(train), Refusal::TrainRemoved),
            (path.len() > MAX_PATH_LENGTH, Refusal::PathTooLong),
            (is_registration && is_registered, Refusal::AlreadyRegistered),
            (
                kind == RequestKind::Move && !is_registered,
                Refusal::NotRegistered,
            ),
            (is_registration && path.is_empty(), Refusal::EmptyPath),
        ])?;
        let mut buffer = [PathTuple {
            index: 0,
            segment: SegmentId(0),
            block: BlockId(0),
        }; MAX_PATH_LENGTH];
        let requested = &mut buffer[..path.len()];
        self.validate_path(kind, path, requested)?;
        match kind {
            RequestKind::Register => {
                self.check_registration(train, requested, judged_at_ms)?;
                self.replace_holds(train, requested, &[]);
                self.tickets.delete(train, &self.configuration.layout);
                for tuple in requested {
                    // No ticket is below rank 0, so a registration overtakes none.
                    self.record_grant(train, tuple.block, 0);
                    self.switches.clear_command_positions(tuple.block);
                }
                Ok(AuthorityEnd::PathEnd)
            }
            _ if requested.is_empty() => {
                self.replace_holds(train, &[], unused);
                self.tickets.delete(train, &self.configuration.layout);
                if kind == RequestKind::Deregister
                    || (is_registered && kind != RequestKind::Release)
                {
                    self.withdraw_on_sight(train);
                    self.dequeue_train(train);
                }
                Ok(AuthorityEnd::PathEnd)
            }
            _ => {
                let retained_count = self.count_retained(train, kind, requested)?;
                self.replace_holds(train, &requested[..retained_count], unused);
                Ok(self.extend_path(train, kind, requested, marks, judged_at_ms))
            }
        }
    }

    /// Writes the join of `path` with the layout to `requested`, which has the same length.
    ///
    /// Checks 6 to 8: an anti-join with the layout, and self-joins on adjacent index and on block.
    fn validate_path(
        &self,
        kind: RequestKind,
        path: &[SegmentId],
        requested: &mut [PathTuple],
    ) -> Result<(), Refusal> {
        let layout = &self.configuration.layout;
        let unknown = (0..u8::MAX)
            .zip(path)
            .filter(|&(_, &segment)| {
                !layout.contains_segment(segment) || self.is_retired(layout.segment_block(segment))
            })
            .map(|(index, _)| (index, Refusal::UnknownSegment { index }));
        refuse_minimum(unknown)?;

        for (slot, tuple) in requested.iter_mut().zip(self.join_layout(path)) {
            *slot = tuple;
        }
        let disconnected = (requested.iter().zip(requested.iter().skip(1)))
            .filter(|(rear, front)| {
                layout.segment_exit(rear.segment) != layout.segment_entry(front.segment)
            })
            .filter(|(rear, front)| {
                !(self.is_border_entry(kind, front.segment)
                    && layout
                        .boundary_border(layout.segment_exit(rear.segment))
                        .is_some())
            })
            .map(|(_, &PathTuple { index, .. })| ((7, index), Refusal::Disconnected { index }));
        let repeated = (requested.iter())
            .filter(|front| {
                let preceding = &requested[..usize::from(front.index)];
                preceding.iter().any(|rear| rear.block == front.block)
            })
            .map(|&PathTuple { index, .. }| ((8, index), Refusal::RepeatedBlock { index }));
        refuse_minimum(disconnected.chain(repeated))
    }

    /// Whether `segment` enters the area, and a request of `kind` may cross a border (rule 29).
    fn is_border_entry(&self, kind: RequestKind, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        kind != RequestKind::Move
            && layout
                .boundary_border(layout.segment_entry(segment))
                .is_some()
    }

    /// Rule 4, the one rule in which the path index ranks before the check number.
    fn check_registration(
        &self,
        train: TrainId,
        requested: &[PathTuple],
        judged_at_ms: u64,
    ) -> Result<(), Refusal> {
        let tuples = requested.iter().map(|tuple| (tuple.index, tuple.block));
        let held = requested.iter().filter_map(
            |&PathTuple {
                 index,
                 segment,
                 block,
             }| {
                let holder = self.select_rival(train, segment, block)?;
                Some(((index, 1), Refusal::BlockHeld { block, holder }))
            },
        );
        let closed = tuples.clone().filter_map(|(index, block)| {
            let id = self.select_closure(block, self.passages.get(train, block))?;
            Some(((index, 2), Refusal::BlockClosed { block, id }))
        });
        let not_occupied = tuples
            .filter(|&(_, block)| self.select_detection(block, judged_at_ms) != Detection::Occupied)
            .filter(|&(_, block)| self.passages.get(train, block).is_none())
            .map(|(index, block)| ((index, 3), Refusal::BlockNotOccupied { block }));
        refuse_minimum(held.chain(closed).chain(not_occupied))
    }

    /// Rule 6: returns `k`, from the join of `requested` with the train's `holds` on block.
    fn count_retained(
        &self,
        train: TrainId,
        kind: RequestKind,
        requested: &[PathTuple],
    ) -> Result<usize, Refusal> {
        let layout = &self.configuration.layout;
        let held = self.holds.select(train);
        let joined = requested.iter().filter_map(|tuple| {
            let hold = held.iter().find(|hold| hold.block == tuple.block)?;
            Some((tuple, hold.segment))
        });
        let mut retained_count = 0;
        // A joined tuple follows a gap exactly if its row number differs from its path index.
        let violations = (0..u8::MAX).zip(joined);
        let violations = violations.filter_map(|(row_number, (tuple, held_segment))| {
            let PathTuple { index, segment, .. } = *tuple;
            if row_number != index {
                return Some(((2, index), Refusal::HeldBlockAfterGap { index }));
            }
            retained_count += 1;
            let is_matching =
                [held_segment, layout.segment_reverse(held_segment)].contains(&segment);
            (!is_matching).then_some(((3, index), Refusal::SegmentMismatch { index }))
        });
        let result = refuse_minimum(violations);
        let is_detached = retained_count == 0 && !self.is_border_entry(kind, requested[0].segment);
        refuse_first([(is_detached, Refusal::FirstBlockNotHeld)])?;
        result.map(|()| retained_count)
    }
}
