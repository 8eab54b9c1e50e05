//! The extension of an authority (rule 7), and the ticket that results (rules 25 and 29).

use crate::BitsetAuthority;
use crate::mask::{build_mask, build_prefix, find_lowest};
use crate::queue::QueueSearch;
use crate::tickets::PackedTicket;
use vumara_authority::{AuthorityEnd, BlockId, Obstacle, SegmentId, TrainId};

/// What a request does with the blocks after its retained ones.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ExtensionMode {
    /// Takes them, as `Move` and `Enter` do.
    Grant,
    /// Queues for them.
    Claim,
    /// Queues for them with a paused ticket.
    Wait,
}

/// The part of a request after its retained blocks. It is not empty, and has no marks beyond its length.
#[derive(Clone, Copy)]
pub(crate) struct Extension<'a> {
    pub(crate) train: TrainId,
    pub(crate) segments: &'a [SegmentId],
    pub(crate) blocks: &'a [BlockId],
    pub(crate) marks: u64,
    pub(crate) mode: ExtensionMode,
}

impl BitsetAuthority {
    /// Returns the number of granted segments, and why the authority ends there.
    pub(crate) fn extend_authority(
        &mut self,
        extension: Extension,
        judged_ms: u64,
    ) -> (usize, AuthorityEnd) {
        let Extension {
            train,
            mut segments,
            mut blocks,
            marks,
            mode,
        } = extension;
        let is_grant = mode == ExtensionMode::Grant;
        if !is_grant {
            let Some(mark) = find_lowest(marks).map(usize::from) else {
                self.tickets.remove(train, &mut self.planes);
                return (0, AuthorityEnd::Unmarked);
            };
            (segments, blocks) = (&segments[..=mark], &blocks[..=mark]);
        }
        let count_granted =
            |free_count| (u64::BITS - (marks & build_prefix(free_count)).leading_zeros()) as usize;
        let masks = self.gather_obstacles(train, segments, judged_ms);
        let obstructed = masks.merge_unavailable() | masks.awaiting_clear;
        let mut free_count = find_lowest(obstructed).map_or(blocks.len(), usize::from);
        let mut obstacle = (segments.get(free_count))
            .map(|segment| self.describe_obstacle(train, *segment, &masks, free_count));

        let continued_number = (self.tickets.by_train.get(train))
            .and_then(|ticket| (ticket.blocks[0] == blocks[0]).then_some(ticket.number));
        let issued_count = self.tickets.issued_count;
        let get_rank = |index: usize| match continued_number {
            Some(number) if marks & build_prefix(index) == 0 => number,
            _ => issued_count,
        };
        let mut search = QueueSearch::new(self, train);
        let claim = (0..count_granted(free_count))
            .map(|index| (index, search.list_claimants(blocks[index], get_rank(index))))
            .find(|(_, claimants)| !claimants.is_empty());
        let is_queued = claim.is_some();
        if let Some((index, claimants)) = claim {
            let holder = claimants[0];
            (free_count, obstacle) = (index, Some(Obstacle::Held { holder }));
            for claimant in claimants {
                self.tickets.record_claim(claimant, self.time_ms);
            }
        }

        let (granted_count, next_mark) = if is_grant {
            (
                count_granted(free_count),
                find_lowest(marks & !build_prefix(free_count)),
            )
        } else {
            (0, find_lowest(marks))
        };
        self.take_blocks(train, &blocks[..granted_count], get_rank);
        self.add_restorable_blocks(train, &blocks[..granted_count]);
        self.command_granted_switches(segments, &blocks[..granted_count], judged_ms);
        if granted_count > 0 || continued_number.is_none() || next_mark.is_none() {
            self.tickets.remove(train, &mut self.planes);
        }
        let is_unconfirmed =
            obstacle == Some(Obstacle::Unknown) && self.is_clear_at_batch_time(blocks[free_count]);
        if let Some(mark) = next_mark
            && !is_unconfirmed
        {
            let awaited = &segments[granted_count..=usize::from(mark)];
            self.store_ticket(train, awaited, mode);
        }
        let is_due_unless_paused = !is_grant
            && (self.tickets.by_train.get(train))
                .is_some_and(|ticket| self.evaluate_entries(train, ticket).is_some());
        if mode == ExtensionMode::Claim && is_due_unless_paused && !is_unconfirmed {
            self.tickets.record_claim(train, self.time_ms);
        }
        let end = match obstacle {
            Some(obstacle) if !is_grant && is_queued => AuthorityEnd::Queued {
                block: blocks[free_count],
                obstacle,
            },
            Some(obstacle) if is_due_unless_paused => AuthorityEnd::Due {
                block: blocks[free_count],
                obstacle,
            },
            Some(obstacle) => AuthorityEnd::Obstructed {
                block: blocks[free_count],
                obstacle,
            },
            None if !is_grant => AuthorityEnd::Ready,
            None if granted_count == blocks.len() => AuthorityEnd::PathEnd,
            None => AuthorityEnd::Unmarked,
        };
        (granted_count, end)
    }

    /// Renews the ticket of `train` for `segments`, or issues one if it has none.
    fn store_ticket(&mut self, train: TrainId, segments: &[SegmentId], mode: ExtensionMode) {
        let is_paused = mode == ExtensionMode::Wait;
        if let Some(ticket) = self.tickets.by_train.get_mut(train)
            && *ticket.segments == *segments
        {
            (ticket.renewed_at_ms, ticket.is_paused) = (self.time_ms, is_paused);
            return;
        }
        let previous = (self.tickets.remove(train, &mut self.planes)).unwrap_or_else(|| {
            let number = self.tickets.issued_count;
            self.tickets.issued_count = number.saturating_add(1);
            PackedTicket {
                number,
                ..PackedTicket::default()
            }
        });
        let blocks = self.list_blocks(segments);
        let marks_additions =
            (is_paused || mode == ExtensionMode::Claim) && !previous.blocks.is_empty();
        let ticket = PackedTicket {
            renewed_at_ms: self.time_ms,
            overtaken: build_mask(&blocks, |block| match previous.select_block(*block) {
                0 => marks_additions,
                bit => previous.overtaken & bit != 0,
            }),
            segments: segments.into(),
            blocks: blocks.as_slice().into(),
            is_paused,
            ..previous
        };
        self.tickets.insert(train, ticket, &mut self.planes);
    }
}
