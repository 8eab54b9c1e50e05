//! Handovers: from the later of a block's release call and its sensor's clear observation, until a
//! train that waited for the block is permitted on it.
//!
//! A train's *section* for a block runs from the end of its authority to the first mark at or after
//! that block. A train *waits* for the block if its newest request has such a section, and nothing
//! else obstructs it.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vumara_authority::BlockId;
use vumara_client::Micros;
use vumara_protocol::prefetch::prefetch_value;
use vumara_railway::Region;

use crate::wait_recorder::WaitRecorder;

/// What a train's newest reply states against it, besides the holders and the sensors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Impediment {
    #[default]
    None,
    /// A restriction or a claim keeps the train out of this block.
    Block(BlockId),
    /// The train cannot reach the end of its authority.
    Stop,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Tenure {
    #[default]
    Free,
    Held,
    /// The holder has called the release, and the sensor still observes `Occupied`.
    Released,
    /// The holder has restarted, so no other train gets the block for minutes after its release.
    Withheld,
}

#[derive(Clone, Copy, Default)]
struct BlockState {
    last_holder: Option<u32>,
    tenure: Tenure,
    is_occupied: bool,
}

#[derive(Default)]
struct TrainState {
    /// The newest request's blocks, of which the train holds the first `held_count`.
    path: SmallVec<[BlockId; 16]>,
    marks: u64,
    held_count: usize,
    impediment: Impediment,
    /// The blocks of the unfinished handovers in which this train waits.
    handover_blocks: SmallVec<[BlockId; 4]>,
}

impl TrainState {
    /// Returns the blocks that a reply to the newest request could add.
    fn get_requested_blocks(&self) -> &[BlockId] {
        let end_index = (u64::BITS - self.marks.leading_zeros()) as usize;
        self.path.get(self.held_count..end_index).unwrap_or(&[])
    }

    /// Returns the section for `block`, which is empty if the train holds it.
    fn find_section(&self, block: BlockId) -> Option<&[BlockId]> {
        let index = self.path.iter().position(|&it| it == block)?;
        if index < self.held_count {
            return Some(&[]);
        }
        let mark_index = index + (self.marks >> index).trailing_zeros() as usize;
        self.path.get(self.held_count..=mark_index)
    }
}

struct Handover {
    start_us: Micros,
    waiting_trains: SmallVec<[u32; 2]>,
    /// The section of a waiting train has track beyond a border.
    is_at_border: bool,
}

/// Trains are identified by their index in the whole railway.
pub(crate) struct HandoverTracker {
    first_train: u32,
    first_block_index: usize,
    trains: Vec<TrainState>,
    blocks: Vec<BlockState>,
    /// The trains that have each block among their requested blocks.
    requesters: FxHashMap<BlockId, SmallVec<[u32; 2]>>,
    handovers: FxHashMap<BlockId, Handover>,
    /// The first block of each area but the first, ascending.
    pub(crate) area_starts: Vec<BlockId>,
    pub(crate) completed: WaitRecorder,
    /// Those of `completed` that began at a border.
    pub(crate) completed_at_borders: WaitRecorder,
    /// Handovers that ended because every waiting train met another obstacle first.
    pub(crate) interrupted: WaitRecorder,
}

impl HandoverTracker {
    pub(crate) fn new(region: &Region) -> Self {
        let first_block_index = region.blocks.first().map_or(0, |block| block.index());
        let end_index = region.blocks.last().map_or(0, |block| block.index() + 1);
        Self {
            first_train: region.trains.start,
            first_block_index,
            trains: Vec::from_iter(region.trains.clone().map(|_| TrainState::default())),
            blocks: vec![BlockState::default(); end_index - first_block_index],
            requesters: FxHashMap::default(),
            handovers: FxHashMap::default(),
            area_starts: Vec::new(),
            completed: WaitRecorder::new(),
            completed_at_borders: WaitRecorder::new(),
            interrupted: WaitRecorder::new(),
        }
    }

    fn get_train(&self, train: u32) -> &TrainState {
        &self.trains[(train - self.first_train) as usize]
    }

    pub(crate) fn prefetch_train(&self, train: u32) {
        prefetch_value(self.get_train(train));
    }

    fn get_train_mut(&mut self, train: u32) -> &mut TrainState {
        &mut self.trains[(train - self.first_train) as usize]
    }

    fn get_block(&self, block: BlockId) -> BlockState {
        self.blocks[block.index() - self.first_block_index]
    }

    fn get_block_mut(&mut self, block: BlockId) -> &mut BlockState {
        &mut self.blocks[block.index() - self.first_block_index]
    }

    /// Returns the train that holds `block`, or else the one that released it last.
    pub(crate) fn get_last_holder(&self, block: BlockId) -> Option<u32> {
        let index = block.index().checked_sub(self.first_block_index)?;
        self.blocks.get(index)?.last_holder
    }

    /// Returns the blocks that a reply to the newest request of `train` could add.
    pub(crate) fn get_requested_blocks(&self, train: u32) -> &[BlockId] {
        self.get_train(train).get_requested_blocks()
    }

    /// Iterates over the blocks of the unfinished handovers, each with its waiting trains.
    pub(crate) fn iter_unfinished(&self) -> impl Iterator<Item = (BlockId, &[u32])> {
        (self.handovers.iter()).map(|(&block, handover)| (block, &handover.waiting_trains[..]))
    }

    /// Records that `train` calls a request for `path`, which releases its other blocks.
    pub(crate) fn handle_request(&mut self, now: Micros, train: u32, path: &[BlockId], marks: u64) {
        let state = self.get_train(train);
        let held = &state.path[..state.held_count];
        let released: SmallVec<[BlockId; 4]> =
            (held.iter().copied().filter(|it| !path.contains(it))).collect();
        let held_count = path.iter().take_while(|it| held.contains(it)).count();
        self.update_train(train, |state| {
            (state.path, state.marks, state.held_count) = (path.into(), marks, held_count);
        });
        self.interrupt_handovers(now, train);
        for block in released {
            let state = self.get_block_mut(block);
            if state.tenure != Tenure::Withheld {
                state.tenure = Tenure::Released;
                self.begin_handover(now, block);
            }
        }
    }

    /// Records that the client of `train` has restarted. Its blocks then start no handover.
    pub(crate) fn handle_restart(&mut self, now: Micros, train: u32) {
        self.update_train(train, |state| state.impediment = Impediment::Stop);
        self.interrupt_handovers(now, train);
        let state = self.get_train(train);
        for block in SmallVec::<[BlockId; 16]>::from_slice(&state.path[..state.held_count]) {
            self.get_block_mut(block).tenure = Tenure::Withheld;
        }
    }

    /// Records that the sensor of `block` observes a change.
    pub(crate) fn handle_observation(&mut self, now: Micros, block: BlockId, is_occupied: bool) {
        self.get_block_mut(block).is_occupied = is_occupied;
        match is_occupied {
            true => self.interrupt_requesters(now, block),
            false => self.begin_handover(now, block),
        }
    }

    /// Records the blocks that `train` holds and is permitted on, after an answer.
    pub(crate) fn handle_permission(
        &mut self,
        now: Micros,
        train: u32,
        held: &[BlockId],
        permitted: &[BlockId],
        impediment: Impediment,
    ) {
        for block in self.get_train(train).handover_blocks.clone() {
            if permitted.contains(&block) {
                let handover = self
                    .handovers
                    .remove(&block)
                    .expect("the train waits in it");
                self.completed.record_wait(handover.start_us, now, true);
                self.completed.answered_count += 1;
                if handover.is_at_border {
                    (self.completed_at_borders).record_wait(handover.start_us, now, true);
                }
                for train in handover.waiting_trains {
                    (self.get_train_mut(train).handover_blocks).retain(|it| *it != block);
                }
            }
        }
        let state = self.get_train(train);
        let granted: SmallVec<[BlockId; 8]> = (state.path[state.held_count..].iter().copied())
            .take_while(|it| held.contains(it))
            .collect();
        self.update_train(train, |state| {
            state.held_count += granted.len();
            state.impediment = impediment;
        });
        for block in granted {
            let state = self.get_block_mut(block);
            (state.last_holder, state.tenure) = (Some(train), Tenure::Held);
            self.interrupt_requesters(now, block);
        }
        self.interrupt_handovers(now, train);
    }

    /// Applies `update`, and keeps `requesters` consistent with it.
    fn update_train(&mut self, train: u32, update: impl FnOnce(&mut TrainState)) {
        let state = &mut self.trains[(train - self.first_train) as usize];
        let previous = SmallVec::<[BlockId; 16]>::from_slice(state.get_requested_blocks());
        update(state);
        let current = state.get_requested_blocks();
        for block in previous.iter().filter(|it| !current.contains(it)) {
            let trains = self.requesters.get_mut(block).expect("it was requested");
            trains.retain(|it| *it != train);
            if trains.is_empty() {
                self.requesters.remove(block);
            }
        }
        for &block in current.iter().filter(|it| !previous.contains(it)) {
            self.requesters.entry(block).or_default().push(train);
        }
    }

    fn is_waiting(&self, train: u32, block: BlockId) -> bool {
        let state = self.get_train(train);
        let is_available = |&block: &BlockId| {
            let BlockState {
                tenure,
                is_occupied,
                ..
            } = self.get_block(block);
            tenure == Tenure::Free && !is_occupied && state.impediment != Impediment::Block(block)
        };
        state.impediment != Impediment::Stop
            && (state.find_section(block)).is_some_and(|section| section.iter().all(is_available))
    }

    /// Returns whether the section of `train` for `block` leaves the area of its last held block.
    fn crosses_border(&self, train: u32, block: BlockId) -> bool {
        let state = self.get_train(train);
        let get_area = |block: &BlockId| self.area_starts.partition_point(|start| start <= block);
        let area = state.path[..state.held_count].last().map(get_area);
        (state.find_section(block).into_iter().flatten())
            .any(|it| area.is_some_and(|area| area != get_area(it)))
    }

    /// Frees `block` if it is both released and observed as clear.
    fn begin_handover(&mut self, now: Micros, block: BlockId) {
        let state = self.get_block_mut(block);
        if state.tenure != Tenure::Released || state.is_occupied {
            return;
        }
        state.tenure = Tenure::Free;
        let requesters = self.requesters.get(&block).into_iter().flatten().copied();
        let waiting_trains: SmallVec<_> =
            (requesters.filter(|&train| self.is_waiting(train, block))).collect();
        for &train in &waiting_trains {
            self.get_train_mut(train).handover_blocks.push(block);
        }
        if !waiting_trains.is_empty() {
            let handover = Handover {
                start_us: now,
                is_at_border: (waiting_trains.iter()).any(|&it| self.crosses_border(it, block)),
                waiting_trains,
            };
            self.handovers.insert(block, handover);
        }
    }

    fn interrupt_requesters(&mut self, now: Micros, block: BlockId) {
        for train in self.requesters.get(&block).cloned().unwrap_or_default() {
            self.interrupt_handovers(now, train);
        }
    }

    /// Removes `train` from the handovers in which it no longer waits.
    fn interrupt_handovers(&mut self, now: Micros, train: u32) {
        for block in self.get_train(train).handover_blocks.clone() {
            if self.is_waiting(train, block) {
                continue;
            }
            (self.get_train_mut(train).handover_blocks).retain(|it| *it != block);
            let handover = self
                .handovers
                .get_mut(&block)
                .expect("the train waits in it");
            handover.waiting_trains.retain(|it| *it != train);
            if handover.waiting_trains.is_empty() {
                self.interrupted.record_wait(handover.start_us, now, true);
                self.handovers.remove(&block);
            }
        }
    }

    /// Counts the unfinished handovers with the time that they have waited until `now`.
    pub(crate) fn record_unfinished(&mut self, now: Micros) {
        for handover in self.handovers.values() {
            self.completed.record_wait(handover.start_us, now, false);
            if handover.is_at_border {
                (self.completed_at_borders).record_wait(handover.start_us, now, false);
            }
        }
    }
}

#[cfg(test)]
mod tests;
