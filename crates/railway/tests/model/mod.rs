//! A small model of the authority service with 2 s request and report periods.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_authority::SwitchDetection;
use vumara_layout::{Layout, SegmentId};
use vumara_railway::{Plan, Railway, Region, Rescue, Statistics};

const TICK: Duration = Duration::from_millis(100);
const TICKS_PER_PERIOD: u32 = 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Policy {
    Correct,
    /// Loses half of the requests and half of the replies. A lost reply withdraws the permission.
    Lossy,
    /// Half of the replies recall a random block of the path.
    Recalling,
    /// Permits every requested segment.
    IgnoreAuthority,
    /// Grants one block at a time, whether it is marked or not.
    IgnoreMarks,
    /// Permits a granted block whatever its switches show.
    IgnorePositions,
}

pub struct Model {
    pub railway: Railway,
    pub policy: Policy,
    /// By train index.
    pub held_paths: Vec<Vec<SegmentId>>,
    /// The number of requests of each path length.
    pub path_length_counts: [u64; 65],
    /// The recalls that a train has obeyed.
    pub yield_count: u64,
    plan: Arc<Plan>,
    region: Region,
    motion_speedup: f64,
    holders: Vec<Option<u32>>,
    is_clear: Vec<bool>,
    rescue: Option<Rescue>,
    controls_switches: bool,
    tick_count: u32,
    random: ChaCha8Rng,
}

impl Model {
    pub fn new(layout: Layout, train_count: u32, motion_speedup: f64) -> Self {
        let plan = Arc::new(Plan::new(Arc::new(layout), train_count, 1).unwrap());
        Self::for_region(&plan, plan.split_regions(1).remove(0), motion_speedup)
    }

    pub fn for_region(plan: &Arc<Plan>, region: Region, motion_speedup: f64) -> Self {
        let block_count = plan.layout().block_count() as usize;
        let mut model = Self {
            railway: Railway::new(plan.clone(), &region, motion_speedup).unwrap(),
            policy: Policy::Correct,
            held_paths: vec![Vec::new(); plan.train_count() as usize],
            path_length_counts: [0; 65],
            yield_count: 0,
            plan: plan.clone(),
            region,
            motion_speedup,
            holders: vec![None; block_count],
            is_clear: vec![false; block_count],
            rescue: None,
            controls_switches: false,
            tick_count: 0,
            random: ChaCha8Rng::seed_from_u64(1),
        };
        model.register_trains();
        model
    }

    fn register_trains(&mut self) {
        for &block in &self.region.blocks {
            self.is_clear[block.index()] = !self.railway.is_occupied(block);
        }
        for train in self.region.trains.clone() {
            if self.held_paths[train as usize].is_empty() {
                for segment in self.railway.occupied_segments(train) {
                    let block = self.plan.layout().segment_block(segment);
                    assert_eq!(self.holders[block.index()].replace(train), None);
                    self.held_paths[train as usize].push(segment);
                }
            }
        }
    }

    /// Commands the switches of each granted block, and permits it once they are detected.
    pub fn control_switches(&mut self) {
        self.controls_switches = true;
        let has_switches = |block: &_| !self.plan.layout().block_switches(*block).is_empty();
        (self.railway)
            .add_controlled_blocks(self.region.blocks.iter().copied().filter(has_switches));
    }

    fn is_proven(&self, segment: SegmentId) -> bool {
        let layout = self.plan.layout();
        let block = layout.segment_block(segment);
        if !self.railway.is_controlled(block) {
            return true;
        }
        let reading = self.railway.read_switches(block);
        !reading.is_moving
            && layout.segment_switch_positions(segment).iter().all(|it| {
                reading.detections[usize::from(it.switch_index)]
                    == SwitchDetection::Position(it.position_index)
            })
    }

    fn permit_held_path(&mut self, train: u32) {
        let held_path = &self.held_paths[train as usize];
        let checks_positions = self.policy != Policy::IgnorePositions;
        let end_index = (held_path
            .iter()
            .position(|&it| checks_positions && !self.is_proven(it)))
        .unwrap_or(held_path.len());
        (self.railway).set_permitted_path(train, &held_path[..end_index]);
    }

    /// Discards the railway, as a kill does, and resumes from the held paths.
    pub fn restart(&mut self) {
        self.railway = Railway::new(self.plan.clone(), &self.region, self.motion_speedup).unwrap();
        if self.controls_switches {
            self.control_switches();
        }
        self.railway
            .restore_positions(|train| &self.held_paths[train as usize])
            .unwrap();
        self.register_trains();
    }

    pub fn release_blocks(&mut self, train: u32, segments: &[SegmentId]) {
        for &segment in segments {
            let block = self.plan.layout().segment_block(segment);
            assert_eq!(self.holders[block.index()].take(), Some(train));
            self.is_clear[block.index()] = false;
        }
    }

    /// Removes the failed train, and lets the rescuer take its berth although that is occupied.
    pub fn hand_over_berth(&mut self, rescue: Rescue) {
        let path = std::mem::take(&mut self.held_paths[rescue.failed_train as usize]);
        self.release_blocks(rescue.failed_train, &path);
        self.rescue = Some(rescue);
    }

    pub fn run(&mut self, duration_s: u32) -> Statistics {
        for _ in 0..10 * duration_s {
            self.tick_count += 1;
            self.railway.advance(TICK);
            for (block, is_occupied) in self.railway.drain_sensor_changes() {
                self.is_clear[block.index()] = !is_occupied;
            }
            for block in self.railway.take_switch_changes() {
                if let Some(holder) = self.holders[block.index()] {
                    self.permit_held_path(holder);
                }
            }
            let phase = self.tick_count % TICKS_PER_PERIOD;
            // The multipliers keep the phases of neighbours apart.
            for &block in self
                .region
                .blocks
                .iter()
                .filter(|block| block.0 * 7 % TICKS_PER_PERIOD == phase)
            {
                self.is_clear[block.index()] = !self.railway.is_occupied(block);
            }
            for train in self
                .region
                .trains
                .clone()
                .filter(|train| train * 13 % TICKS_PER_PERIOD == phase)
            {
                self.serve_train(train);
            }
        }
        self.railway.collect_statistics()
    }

    fn serve_train(&mut self, train: u32) {
        if self
            .rescue
            .is_some_and(|rescue| rescue.failed_train == train)
        {
            return;
        }
        let (path, marks): (Vec<_>, Vec<_>) = self.railway.requested_path(train).unzip();
        self.path_length_counts[path.len()] += 1;
        if self.policy == Policy::IgnoreAuthority {
            return self.railway.set_permitted_path(train, &path);
        }
        if self.policy == Policy::Lossy && self.random.random() {
            return;
        }
        let held_count = self.held_paths[train as usize].len();
        self.execute_request(train, &path, &marks);
        let is_lost = self.policy == Policy::Lossy && self.random.random();
        match is_lost {
            true => self.railway.set_permitted_path(train, &[]),
            false => self.permit_held_path(train),
        }
        let held_path = &self.held_paths[train as usize];
        if self.railway.is_yielding(train) {
            assert!(
                held_path.len() < held_count,
                "train={train} kept its blocks"
            );
            self.yield_count += 1;
        }
        let recalled_block = (self.policy == Policy::Recalling && self.random.random())
            .then(|| held_path[self.random.random_range(0..held_path.len())])
            .map(|segment| self.plan.layout().segment_block(segment));
        self.railway.set_recalled_block(train, recalled_block);
    }

    /// Asserts that the request is valid, and applies it.
    fn execute_request(&mut self, train: u32, path: &[SegmentId], marks: &[bool]) {
        let layout = self.plan.layout().clone();
        let blocks: Vec<_> = path
            .iter()
            .map(|&segment| layout.segment_block(segment))
            .collect();
        for index in 1..path.len() {
            assert_eq!(
                layout.segment_exit(path[index - 1]),
                layout.segment_entry(path[index])
            );
            assert!(
                !blocks[..index].contains(&blocks[index]),
                "train={train} repeats a block"
            );
        }
        let (kept, released): (Vec<_>, Vec<_>) = self.held_paths[train as usize]
            .iter()
            .partition(|&&segment| blocks.contains(&layout.segment_block(segment)));
        assert!(
            kept.len() >= self.railway.occupied_segments(train).count(),
            "train={train} left its authority"
        );
        for &segment in &path[..kept.len()] {
            assert!(
                kept.contains(&segment) || kept.contains(&layout.segment_reverse(segment)),
                "train={train} names no prefix"
            );
        }
        self.release_blocks(train, &released);
        let mut granted_count = kept.len();
        for index in kept.len()..path.len() {
            let has_passage =
                (self.rescue).is_some_and(|it| (it.rescuer, it.block) == (train, blocks[index]));
            if self.holders[blocks[index].index()].is_some()
                || !self.is_clear[blocks[index].index()] && !has_passage
            {
                break;
            }
            if marks[index] || self.policy == Policy::IgnoreMarks {
                granted_count = index + 1;
            }
        }
        for block in &blocks[..granted_count] {
            self.holders[block.index()] = Some(train);
        }
        for index in kept.len()..granted_count {
            (self.railway)
                .move_switches(blocks[index], layout.segment_switch_positions(path[index]));
        }
        self.held_paths[train as usize] = path[..granted_count].to_vec();
    }
}
