//! The extension of a path (rule 7), claims (rule 29), and the resulting ticket (rule 25).

use std::ops::Range;

use vumara_authority::{AuthorityEnd, BlockId, Detection, Obstacle, SegmentId, TrainId};

use crate::Tables;
use crate::queue::QueueSearch;

/// A valid `Move` or border request whose `path` is longer than `retained_count`.
pub(crate) struct Extension<'a> {
    pub train: TrainId,
    pub judged_at_ms: u64,
    pub path: &'a [SegmentId],
    pub marks: u64,
    pub retained_count: usize,
    /// The `is_paused` of a ticket that the request creates or renews.
    pub is_paused: bool,
}

impl Extension<'_> {
    fn list_marks(&self, indexes: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        indexes.filter(|index| self.marks & (1 << index) != 0)
    }

    /// Returns the length of the new path, if the first `free_count` segments can be granted.
    fn count_granted(&self, free_count: usize) -> usize {
        let last_mark = self.list_marks(self.retained_count..free_count).next_back();
        last_mark.map_or(self.retained_count, |index| index + 1)
    }
}

/// The first segment of a requested path that cannot be granted.
#[derive(Clone, Copy)]
struct Obstruction {
    index: usize,
    obstacle: Obstacle,
}

impl Tables {
    /// Executes `extension`. Its train holds exactly the retained segments.
    pub(crate) fn extend_path(&mut self, extension: &Extension) -> AuthorityEnd {
        let &Extension {
            train,
            path,
            retained_count,
            ..
        } = extension;
        let continued_number = self.find_continued_number(extension);
        let issued_count = self.tickets.get_issued_count();
        let first_mark = extension.list_marks(retained_count..path.len()).next();
        let get_rank = |index| match continued_number {
            Some(number) if first_mark.is_none_or(|mark| index <= mark) => number,
            _ => issued_count,
        };

        let mut obstruction = self.find_obstruction(extension, path.len());
        let free_count = obstruction.map_or(path.len(), |obstruction| obstruction.index);
        let mut granted_count = extension.count_granted(free_count);

        if let Some(queued) = self.consult_queue(extension, granted_count, get_rank) {
            obstruction = Some(queued);
            granted_count = extension.count_granted(queued.index);
        }

        if granted_count > retained_count {
            self.grant_path(train, &path[..granted_count], retained_count, get_rank);
            let granted = &path[retained_count..granted_count];
            self.command_extension(granted, extension.judged_at_ms);
            for &segment in granted {
                let block = self.get_block(segment);
                if self.trains.is_in_permit(train, block)
                    || self.passages.get_passage(train, block).is_some()
                {
                    self.restorable_blocks.insert(block.0, block);
                }
            }
        }
        let Some(Obstruction { index, obstacle }) = obstruction else {
            self.tickets.remove_ticket(train);
            return if granted_count == path.len() {
                AuthorityEnd::PathEnd
            } else {
                AuthorityEnd::Unmarked
            };
        };

        let block = self.get_block(path[index]);
        let keeps_ticket = granted_count == retained_count && continued_number.is_some();
        match extension.list_marks(index..path.len()).next() {
            Some(mark) if !self.is_unconfirmed(block, obstacle) => {
                self.store_ticket(extension, &path[granted_count..=mark], keeps_ticket, false);
            }
            Some(_) if keeps_ticket => {}
            _ => {
                self.tickets.remove_ticket(train);
            }
        }
        AuthorityEnd::Obstructed { block, obstacle }
    }

    /// Executes `extension` as a `Claim` or `Wait`, which takes no block.
    pub(crate) fn claim_path(&mut self, extension: &Extension) -> AuthorityEnd {
        let &Extension {
            train,
            path,
            retained_count,
            ..
        } = extension;
        let Some(mark) = extension.list_marks(retained_count..path.len()).next() else {
            self.tickets.remove_ticket(train);
            return AuthorityEnd::Unmarked;
        };
        let continued_number = self.find_continued_number(extension);
        let keeps_ticket = continued_number.is_some();
        let rank = continued_number.unwrap_or(self.tickets.get_issued_count());
        let first_obstacle = self.find_obstruction(extension, mark + 1);
        let obstruction = first_obstacle
            .or_else(|| self.consult_queue(extension, mark + 1, |_| rank))
            .map(|Obstruction { index, obstacle }| (self.get_block(path[index]), obstacle));

        let is_unconfirmed =
            obstruction.is_some_and(|(block, obstacle)| self.is_unconfirmed(block, obstacle));
        if !is_unconfirmed {
            self.store_ticket(extension, &path[retained_count..=mark], keeps_ticket, true);
        } else if !keeps_ticket {
            self.tickets.remove_ticket(train);
        }
        let is_due_unless_paused = (self.tickets.get_ticket(train, self.batch_time_ms))
            .is_some_and(|ticket| self.compute_available_mask(ticket).is_some());
        if is_due_unless_paused && !extension.is_paused && !is_unconfirmed {
            self.tickets.record_claim(train, self.batch_time_ms);
        }
        match obstruction {
            None => AuthorityEnd::Ready,
            Some((block, obstacle)) if first_obstacle.is_none() => {
                AuthorityEnd::Queued { block, obstacle }
            }
            Some((block, obstacle)) if is_due_unless_paused => {
                AuthorityEnd::Due { block, obstacle }
            }
            Some((block, obstacle)) => AuthorityEnd::Obstructed { block, obstacle },
        }
    }

    /// Returns the first queued block below `end_index`, and records the claims on it.
    fn consult_queue(
        &mut self,
        extension: &Extension,
        end_index: usize,
        get_rank: impl Fn(usize) -> u64,
    ) -> Option<Obstruction> {
        let mut cache = std::mem::take(&mut self.queue_cache);
        let mut search = QueueSearch::new(self, extension.train, &mut cache);
        let queued = (extension.retained_count..end_index).find_map(|index| {
            let block = self.get_block(extension.path[index]);
            let claimants = search.list_claimants(block, get_rank(index));
            Some((index, *claimants.first()?, claimants))
        });
        self.queue_cache = cache;
        let (index, holder, claimants) = queued?;
        for claimant in claimants {
            self.tickets.record_claim(claimant, self.batch_time_ms);
        }
        let obstacle = Obstacle::Held { holder };
        Some(Obstruction { index, obstacle })
    }

    /// Whether `obstacle` is `Unknown`, although `block` is `Clear` at the batch time.
    fn is_unconfirmed(&self, block: BlockId, obstacle: Obstacle) -> bool {
        obstacle == Obstacle::Unknown
            && self.blocks.get_detection(block, self.batch_time_ms) == Detection::Clear
    }

    /// Renews the train's ticket with `segments` if `keeps_ticket`, and otherwise issues a new one.
    fn store_ticket(
        &mut self,
        extension: &Extension,
        segments: &[SegmentId],
        keeps_ticket: bool,
        is_queueing: bool,
    ) {
        let &Extension {
            train, is_paused, ..
        } = extension;
        if keeps_ticket {
            self.tickets
                .renew_ticket(train, segments, is_paused, is_queueing, self.batch_time_ms);
        } else {
            self.tickets
                .issue_ticket(train, segments, is_paused, self.batch_time_ms);
        }
    }

    /// Returns the number of the ticket that `extension` continues.
    fn find_continued_number(&self, extension: &Extension) -> Option<u64> {
        let ticket = self
            .tickets
            .get_ticket(extension.train, self.batch_time_ms)?;
        let first_block = self.get_block(extension.path[extension.retained_count]);
        (self.list_ticket_blocks(ticket).next()? == first_block).then_some(ticket.number)
    }

    /// Returns the first obstacle after the retained segments and below `end_index`.
    fn find_obstruction(&self, extension: &Extension, end_index: usize) -> Option<Obstruction> {
        let context = self.build_obstacle_context(extension.train, extension.judged_at_ms);
        (extension.retained_count..end_index).find_map(|index| {
            let obstacle = self.find_obstacle(&context, extension.path[index])?;
            Some(Obstruction { index, obstacle })
        })
    }
}
