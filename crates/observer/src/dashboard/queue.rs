//! The order in which trains have asked for each block (rule 25).

use std::collections::BTreeMap;

use vumara_authority::{BlockId, Layout, Ticket, TrainId};

#[derive(Default)]
pub struct Queues {
    trains_by_block: BTreeMap<BlockId, Vec<TrainId>>,
    blocks_by_train: BTreeMap<TrainId, Vec<BlockId>>,
    positions: BTreeMap<TrainId, usize>,
}

impl Queues {
    pub fn new(layout: &Layout, tickets: &[Ticket]) -> Self {
        let mut tickets = Vec::from_iter(tickets);
        tickets.sort_by_key(|ticket| ticket.number);
        let mut queues = Self {
            positions: compute_positions(layout, &tickets),
            ..Self::default()
        };
        for ticket in tickets {
            for entry in &ticket.entries {
                let (train, block) = (ticket.train, layout.segment_block(entry.segment));
                queues.trains_by_block.entry(block).or_default().push(train);
                queues.blocks_by_train.entry(train).or_default().push(block);
            }
        }
        queues
    }

    /// Returns the trains that wait for `block`, oldest ticket first.
    pub fn get_trains(&self, block: BlockId) -> &[TrainId] {
        self.trains_by_block.get(&block).map_or(&[], Vec::as_slice)
    }

    /// Returns the blocks that `train` waits for, in the order of its path.
    pub fn get_blocks(&self, train: TrainId) -> &[BlockId] {
        self.blocks_by_train.get(&train).map_or(&[], Vec::as_slice)
    }

    /// Returns 1 plus the number of older tickets that share a block with that of `train`, or 0
    /// if it has no ticket.
    pub fn compute_position(&self, train: TrainId) -> usize {
        self.positions.get(&train).copied().unwrap_or(0)
    }
}

/// Returns the position of each of `tickets`, which are oldest first. Each block has a bit set of
/// its tickets, without the empty words, so one step covers 64 older tickets.
fn compute_positions(layout: &Layout, tickets: &[&Ticket]) -> BTreeMap<TrainId, usize> {
    let mut words_by_block = BTreeMap::<BlockId, Vec<(usize, u64)>>::new();
    let compute_position = |(index, ticket): (usize, &&Ticket)| {
        let mut union = vec![0_u64; index / 64 + 1];
        for entry in &ticket.entries {
            let words = (words_by_block.entry(layout.segment_block(entry.segment))).or_default();
            match words.last_mut() {
                Some((word_index, word)) if *word_index == index / 64 => *word |= 1 << (index % 64),
                _ => words.push((index / 64, 1 << (index % 64))),
            }
            (words.iter()).for_each(|&(word_index, word)| union[word_index] |= word);
        }
        let position = union.iter().map(|word| word.count_ones() as usize).sum();
        (ticket.train, position)
    };
    tickets.iter().enumerate().map(compute_position).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use vumara_authority::{SegmentId, TicketEntry};

    /// Lists of the older tickets would take 12 billion steps.
    #[test]
    fn positions_of_20_000_trains_count_each_older_ticket_that_shares_a_block_once() {
        let create_ticket = |index: u32| Ticket {
            train: TrainId(index),
            number: index.into(),
            renewed_at_ms: 0,
            entries: Vec::from_iter((0..63).map(|block| TicketEntry {
                segment: SegmentId(2 * (block + 100 * u32::from(index % 100 == 99))),
                is_overtaken: false,
            })),
            claimed_at_ms: None,
            expiry_count: 0,
            is_paused: false,
        };
        let tickets = Vec::from_iter((0..20_000).map(create_ticket));
        let queues = Queues::new(&Layout::straight_line(200), &tickets);
        for index in 0..20_000 {
            let expected = match index % 100 {
                99 => index / 100 + 1,
                _ => index - index / 100 + 1,
            };
            assert_eq!(queues.compute_position(TrainId(index)), expected as usize);
        }
        assert_eq!(queues.compute_position(TrainId(20_000)), 0);
    }
}
