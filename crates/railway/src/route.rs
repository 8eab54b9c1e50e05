//! A cyclic route, annotated with the blocks in which trains wait, stop and reverse.

use vumara_layout::{AreaId, BlockId, Layout, SegmentId};

/// The most segments in one request.
pub(crate) const MAX_PATH_LENGTH: u64 = 64;
/// The most blocks between two berths, which one request must span.
const MAX_BERTH_GAP: usize = 48;
const MIN_BERTH_LENGTH_M: u32 = 100;

/// One segment of a route.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub segment: SegmentId,
    pub block: BlockId,
    pub length_m: u32,
    pub is_berth: bool,
    /// Trains dwell here.
    pub is_stop: bool,
    /// The next step is this segment's reverse.
    pub reverses: bool,
    /// Area 0 outside a network.
    pub area: AreaId,
}

pub(crate) struct Circuit {
    pub steps: Vec<Step>,
    /// The number of berths, which counts a block with a reversal once.
    pub berth_count: u32,
}

/// The shortest block that can be a berth. It is lower on layouts that have only short blocks.
pub(crate) fn compute_min_berth_length_m(layout: &Layout) -> u32 {
    let longest_m = layout
        .blocks()
        .map(|block| layout.block_length_m(block))
        .max();
    longest_m.unwrap_or(0).div_ceil(2).min(MIN_BERTH_LENGTH_M)
}

/// The blocks that a cyclic route passes. A reversal counts as one passage.
pub(crate) fn list_passages(
    layout: &Layout,
    segments: &[SegmentId],
) -> impl Iterator<Item = BlockId> {
    pair_with_next(segments)
        .filter(|&(segment, next)| layout.segment_reverse(segment) != next)
        .map(|(segment, _)| layout.segment_block(segment))
}

fn pair_with_next(segments: &[SegmentId]) -> impl Iterator<Item = (SegmentId, SegmentId)> {
    segments
        .iter()
        .copied()
        .zip(segments.iter().copied().cycle().skip(1))
}

impl Circuit {
    /// Annotates `segments`, or explains why trains cannot run on them.
    pub fn new(
        layout: &Layout,
        segments: &[SegmentId],
        is_berth: impl Fn(BlockId) -> bool,
    ) -> Result<Self, String> {
        let annotate = |(segment, next)| {
            let block = layout.segment_block(segment);
            let is_berth = is_berth(block);
            let reverses = layout.segment_reverse(segment) == next;
            let length_m = layout.block_length_m(block);
            Step {
                segment,
                block,
                length_m,
                is_berth,
                is_stop: reverses || is_berth && layout.is_platform(block),
                reverses,
                area: AreaId(0),
            }
        };
        let mut steps: Vec<Step> = pair_with_next(segments).map(annotate).collect();
        for index in 0..steps.len() {
            // One dwell serves both steps of a reversal.
            let next_index = (index + 1) % steps.len();
            if steps[index].reverses && !steps[next_index].reverses {
                steps[next_index].is_stop = false;
            }
        }
        let berth_count = steps
            .iter()
            .filter(|step| step.is_berth && !step.reverses)
            .count() as u32;
        let circuit = Self { steps, berth_count };
        circuit.validate(layout)?;
        Ok(circuit)
    }

    fn validate(&self, layout: &Layout) -> Result<(), String> {
        const DEFINITION: &str = "a berth is a block that is long enough for a train and that only this route passes, once";
        if self.berth_count < 2 {
            return Err(format!(
                "berth_count={} must be at least 2; {DEFINITION}",
                self.berth_count
            ));
        }
        let mut gap_blocks = Vec::new();
        let first_berth = self
            .steps
            .iter()
            .position(|step| step.is_berth)
            .unwrap_or(0);
        for step in self.steps[first_berth..]
            .iter()
            .chain(&self.steps[..first_berth])
        {
            if step.is_berth {
                gap_blocks.clear();
                continue;
            }
            let problem = if step.reverses {
                "is a reversal but not a berth".to_owned()
            } else if gap_blocks.contains(&step.block) {
                "is passed twice between two berths".to_owned()
            } else if gap_blocks.len() == MAX_BERTH_GAP {
                format!("is more than {MAX_BERTH_GAP} blocks from the previous berth")
            } else {
                gap_blocks.push(step.block);
                continue;
            };
            return Err(format!(
                "block {:?} {problem}; {DEFINITION}",
                layout.block_name(step.block)
            ));
        }
        Ok(())
    }

    /// The step at `position`, which counts steps without wrapping at the end of the route.
    pub fn get_step(&self, position: u64) -> Step {
        self.steps[(position % self.steps.len() as u64) as usize]
    }

    /// The positions of the steps that match `predicate`, in a lap that is late enough for a whole
    /// path to lie behind them.
    pub fn list_positions(&self, predicate: impl Fn(&Step) -> bool) -> impl Iterator<Item = u64> {
        let first_position = MAX_PATH_LENGTH * self.steps.len() as u64;
        (first_position..)
            .zip(&self.steps)
            .filter(move |(_, step)| predicate(step))
            .map(|(position, _)| position)
    }

    /// One position per berth. At a reversal it is the departing step.
    pub fn list_berths(&self) -> impl Iterator<Item = u64> {
        self.list_positions(|step| step.is_berth && !step.reverses)
    }

    /// Returns the only area of the route, unless it crosses a border.
    pub fn find_local_area(&self) -> Option<AreaId> {
        let area = self.steps[0].area;
        self.steps.iter().all(|it| it.area == area).then_some(area)
    }

    /// One berth stays free, so that some train can always move.
    pub fn train_capacity(&self) -> u32 {
        self.berth_count - 1
    }
}

/// Groups circuits that share blocks, directly or through other circuits.
pub(crate) fn group_circuits(circuits: Vec<Circuit>, block_count: u32) -> Vec<Vec<Circuit>> {
    fn find_root(parents: &mut [u32], mut index: u32) -> u32 {
        while parents[index as usize] != index {
            parents[index as usize] = parents[parents[index as usize] as usize];
            index = parents[index as usize];
        }
        index
    }
    let mut parents: Vec<u32> = (0..circuits.len() as u32).collect();
    let mut first_circuits = vec![None; block_count as usize];
    for (index, circuit) in (0..).zip(&circuits) {
        for step in circuit.steps.iter().filter(|step| !step.is_berth) {
            let other = *first_circuits[step.block.index()].get_or_insert(index);
            let roots = [other, index].map(|index| find_root(&mut parents, index));
            parents[roots[0].max(roots[1]) as usize] = roots[0].min(roots[1]);
        }
    }
    let mut groups: Vec<Vec<Circuit>> = circuits.iter().map(|_| Vec::new()).collect();
    for (index, circuit) in (0..).zip(circuits) {
        groups[find_root(&mut parents, index) as usize].push(circuit);
    }
    groups.retain(|group| !group.is_empty());
    groups
}
