//! Rules 4 to 8. A violation tuple is ranked by check number and path index.

use vumara_authority::{
    AuthorityEnd, Detection, MAX_PATH_LENGTH, Request, RequestRefusal as Refusal, SegmentId,
    TrainId,
};

use crate::{
    relation::{refuse_first, refuse_minimum},
    schema::{Database, PathTuple},
};

impl Database {
    pub fn execute_request(
        &mut self,
        train: TrainId,
        judged_at_ms: u64,
        request: &Request,
    ) -> Result<AuthorityEnd, Refusal> {
        let (Request::Register { path } | Request::Move { path, .. }) = request;
        let is_registration = matches!(request, Request::Register { .. });
        let is_registered = self.is_registered(train);
        refuse_first([
            (self.is_removed(train), Refusal::TrainRemoved),
            (path.len() > MAX_PATH_LENGTH, Refusal::PathTooLong),
            (is_registration && is_registered, Refusal::AlreadyRegistered),
            (!is_registration && !is_registered, Refusal::NotRegistered),
            (is_registration && path.is_empty(), Refusal::EmptyPath),
        ])?;
        let requested = self.validate_path(path)?;
        let (granted_count, end) = match *request {
            Request::Register { .. } => {
                self.check_registration(train, &requested, judged_at_ms)?;
                (requested.len(), AuthorityEnd::PathEnd)
            }
            Request::Move { .. } if requested.is_empty() => {
                self.permits.delete_group(train);
                self.passages.delete_where(train, |_| true);
                (0, AuthorityEnd::PathEnd)
            }
            Request::Move { marks, .. } => {
                let retained_count = self.count_retained(train, &requested)?;
                let extension = &requested[retained_count..];
                let (added_count, end) = self.select_grant(train, extension, marks, judged_at_ms);
                (retained_count + added_count, end)
            }
        };
        self.replace_holds(train, &requested[..granted_count]);
        Ok(end)
    }

    /// Checks 6 to 8: an anti-join with the layout, and self-joins on adjacent index and on block.
    fn validate_path(&self, path: &[SegmentId]) -> Result<Vec<PathTuple>, Refusal> {
        let layout = &self.configuration.layout;
        let unknown = (0..u8::MAX)
            .zip(path)
            .filter(|&(_, &segment)| !layout.contains_segment(segment))
            .map(|(index, _)| (index, Refusal::UnknownSegment { index }));
        refuse_minimum(unknown)?;

        let requested = self.join_layout(path);
        let disconnected = (requested.iter().zip(requested.iter().skip(1)))
            .filter(|(rear, front)| {
                layout.segment_exit(rear.segment) != layout.segment_entry(front.segment)
            })
            .map(|(_, &PathTuple { index, .. })| ((7, index), Refusal::Disconnected { index }));
        let repeated = (requested.iter())
            .filter(|front| {
                let preceding = &requested[..usize::from(front.index)];
                preceding.iter().any(|rear| rear.block == front.block)
            })
            .map(|&PathTuple { index, .. }| ((8, index), Refusal::RepeatedBlock { index }));
        refuse_minimum(disconnected.chain(repeated))?;
        Ok(requested)
    }

    /// Rule 4, the one rule in which the path index ranks before the check number.
    fn check_registration(
        &self,
        train: TrainId,
        requested: &[PathTuple],
        judged_at_ms: u64,
    ) -> Result<(), Refusal> {
        let tuples = requested.iter().map(|tuple| (tuple.index, tuple.block));
        let held = tuples.clone().filter_map(|(index, block)| {
            let holder = self.select_other_holder(train, block)?;
            Some(((index, 1), Refusal::BlockHeld { block, holder }))
        });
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
    fn count_retained(&self, train: TrainId, requested: &[PathTuple]) -> Result<usize, Refusal> {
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
        refuse_first([(retained_count == 0, Refusal::FirstBlockNotHeld)])?;
        result.map(|()| retained_count)
    }

    /// Rule 7: returns how many leading tuples of `extension` are granted, and why no more.
    fn select_grant(
        &self,
        train: TrainId,
        extension: &[PathTuple],
        marks: u64,
        judged_at_ms: u64,
    ) -> (usize, AuthorityEnd) {
        let obstruction = extension.iter().enumerate().find_map(|(offset, tuple)| {
            let block = tuple.block;
            let obstacle = self.select_obstacle(train, block, judged_at_ms)?;
            Some((offset, AuthorityEnd::Obstructed { block, obstacle }))
        });
        let unobstructed_count = obstruction.map_or(extension.len(), |(offset, _)| offset);
        let granted_count = extension[..unobstructed_count]
            .iter()
            .rposition(|tuple| (marks >> tuple.index) & 1 == 1)
            .map_or(0, |offset| offset + 1);
        let end = match obstruction {
            Some((_, end)) => end,
            None if granted_count == extension.len() => AuthorityEnd::PathEnd,
            None => AuthorityEnd::Unmarked,
        };
        (granted_count, end)
    }
}
