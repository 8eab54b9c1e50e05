//! The extension of a path (rule 7), and the ticket that results from it (rule 25).

use std::ops::Range;

use vumara_authority::{AuthorityEnd, Detection, Obstacle, SegmentId, TrainId};

use crate::Tables;
use crate::queue::QueueSearch;

/// A valid `Move` whose `path` is longer than `retained_count`.
pub(crate) struct Extension<'a> {
    pub train: TrainId,
    pub judged_at_ms: u64,
    pub path: &'a [SegmentId],
    pub marks: u64,
    pub retained_count: usize,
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

        let mut obstruction = self.find_obstruction(extension);
        let free_count = obstruction.map_or(path.len(), |obstruction| obstruction.index);
        let mut granted_count = extension.count_granted(free_count);

        let mut cache = std::mem::take(&mut self.queue_cache);
        let mut search = QueueSearch::new(self, train, &mut cache);
        let queued = (retained_count..granted_count).find_map(|index| {
            let claimants = search.list_claimants(self.get_block(path[index]), get_rank(index));
            Some((index, *claimants.first()?, claimants))
        });
        self.queue_cache = cache;
        if let Some((index, holder, claimants)) = queued {
            for claimant in claimants {
                self.tickets.record_claim(claimant, self.batch_time_ms);
            }
            let obstacle = Obstacle::Held { holder };
            obstruction = Some(Obstruction { index, obstacle });
            granted_count = extension.count_granted(index);
        }

        if granted_count > retained_count {
            self.grant_path(train, &path[..granted_count], retained_count, get_rank);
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
        let is_request_too_new = obstacle == Obstacle::Unknown
            && self.blocks.get_detection(block, self.batch_time_ms) == Detection::Clear;
        match extension.list_marks(index..path.len()).next() {
            Some(mark) if !is_request_too_new => {
                let segments = &path[granted_count..=mark];
                if keeps_ticket {
                    self.tickets
                        .renew_ticket(train, segments, self.batch_time_ms);
                } else {
                    self.tickets
                        .issue_ticket(train, segments, self.batch_time_ms);
                }
            }
            Some(_) if keeps_ticket => {}
            _ => {
                self.tickets.remove_ticket(train);
            }
        }
        AuthorityEnd::Obstructed { block, obstacle }
    }

    /// Returns the number of the ticket that `extension` continues.
    fn find_continued_number(&self, extension: &Extension) -> Option<u64> {
        let ticket = self
            .tickets
            .get_ticket(extension.train, self.batch_time_ms)?;
        let first_block = self.get_block(extension.path[extension.retained_count]);
        (self.list_ticket_blocks(ticket).next()? == first_block).then_some(ticket.number)
    }

    fn find_obstruction(&self, extension: &Extension) -> Option<Obstruction> {
        let context = self.build_obstacle_context(extension.train, extension.judged_at_ms);
        (extension.retained_count..extension.path.len()).find_map(|index| {
            let obstacle = self.find_obstacle(&context, extension.path[index])?;
            Some(Obstruction { index, obstacle })
        })
    }
}
