//! Physical block occupancy, derived from train positions alone.

use vumara_layout::BlockId;

#[derive(Clone, Copy, Default)]
struct BlockState {
    train_count: u32,
    /// The train that entered last.
    last_train: Option<u32>,
    is_sensor_stuck: bool,
}

impl BlockState {
    fn is_reported_occupied(&self) -> bool {
        self.train_count > 0 || self.is_sensor_stuck
    }
}

pub(crate) struct Occupancy {
    first_block_index: usize,
    blocks: Vec<BlockState>,
    pub sensor_changes: Vec<(BlockId, bool)>,
    /// The trains whose rear has left a block.
    pub releasing_trains: Vec<u32>,
    pub collision_count: u64,
    /// By area: the total length of the blocks that trains have entered.
    pub area_distances_m: Vec<u64>,
}

impl Occupancy {
    /// Covers `blocks`, which are in ascending order.
    pub fn new(blocks: &[BlockId], area_count: usize) -> Self {
        let first_block_index = blocks.first().map_or(0, |block| block.index());
        let end_index = blocks.last().map_or(0, |block| block.index() + 1);
        Self {
            first_block_index,
            blocks: vec![BlockState::default(); end_index - first_block_index],
            sensor_changes: Vec::new(),
            releasing_trains: Vec::new(),
            collision_count: 0,
            area_distances_m: vec![0; area_count],
        }
    }

    /// Returns whether this is a handover: another train was in `block` last, and has left it.
    /// Sharing the block with `sighted_train` is no collision.
    pub fn enter_block(&mut self, block: BlockId, train: u32, sighted_train: Option<u32>) -> bool {
        let state = &mut self.blocks[block.index() - self.first_block_index];
        let previous_train = state.last_train.replace(train);
        state.train_count += 1;
        if state.train_count > 1 {
            self.collision_count += u64::from(previous_train != sighted_train);
            return false;
        }
        if !state.is_sensor_stuck {
            self.sensor_changes.push((block, true));
        }
        previous_train.is_some_and(|previous| previous != train)
    }

    pub fn leave_block(&mut self, block: BlockId) {
        let state = &mut self.blocks[block.index() - self.first_block_index];
        state.train_count -= 1;
        if !state.is_reported_occupied() {
            self.sensor_changes.push((block, false));
        }
    }

    /// Removes a train from `block` as if it had never been there.
    pub fn reset_block(&mut self, block: BlockId) {
        self.leave_block(block);
        self.blocks[block.index() - self.first_block_index].last_train = None;
    }

    pub fn set_sensor_stuck(&mut self, block: BlockId, is_stuck: bool) {
        let state = &mut self.blocks[block.index() - self.first_block_index];
        state.is_sensor_stuck = is_stuck;
        self.sensor_changes
            .push((block, state.is_reported_occupied()));
    }

    pub fn is_reported_occupied(&self, block: BlockId) -> bool {
        self.blocks[block.index() - self.first_block_index].is_reported_occupied()
    }

    pub fn get_occupant(&self, block: BlockId) -> Option<u32> {
        let state = self.blocks[block.index() - self.first_block_index];
        state.last_train.filter(|_| state.train_count > 0)
    }
}
