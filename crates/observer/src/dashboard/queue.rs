//! The order in which trains have asked for each block (rule 25).

use std::collections::{BTreeMap, BTreeSet};

use vumara_authority::{BlockId, Layout, Ticket, TrainId};

#[derive(Default)]
pub struct Queues {
    trains_by_block: BTreeMap<BlockId, Vec<TrainId>>,
    blocks_by_train: BTreeMap<TrainId, Vec<BlockId>>,
}

impl Queues {
    pub fn new(layout: &Layout, tickets: &[Ticket]) -> Self {
        let mut tickets = Vec::from_iter(tickets);
        tickets.sort_by_key(|ticket| ticket.number);
        let mut queues = Self::default();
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
        let blocks = self.get_blocks(train);
        let iter_older_trains =
            |&block| (self.get_trains(block).iter()).take_while(|&&other| other != train);
        let older_trains = BTreeSet::from_iter(blocks.iter().flat_map(iter_older_trains));
        older_trains.len() + usize::from(!blocks.is_empty())
    }
}
