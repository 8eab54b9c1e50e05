//! The assignment of trains to routes and to initial positions.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_layout::{AreaId, BlockId, Layout, MergedLayout, Route};

use crate::RailwayError;
use crate::long_distance::join_routes;
use crate::route::{Circuit, compute_min_berth_length_m, group_circuits, list_passages};
use crate::route_search::search_routes;

/// Below this density, the last routes are left empty, so that trains still meet each other. In a
/// network none are, since that would empty whole areas.
const MAX_BERTHS_PER_TRAIN: u64 = 14;
/// Routes that cross a border get up to this multiple of the others' density, if they stay uncongested.
const MAX_CROSSING_WEIGHT: u32 = 4;
const UNCONGESTED_BERTHS_PER_TRAIN: u32 = 3;
/// Every so many trains, one starts directly behind the next, so that handovers begin at once.
const CLOSE_FOLLOWER_INTERVAL: usize = 3;

/// The constant properties of one train. Speeds and times are before `motion_speedup`.
#[derive(Clone, Copy)]
pub(crate) struct TrainSpecification {
    pub circuit_index: u32,
    /// The head's initial step.
    pub start_position: u64,
    /// Whether the rear starts in the previous block.
    pub starts_across_boundary: bool,
    pub length_m: f64,
    /// The distance that the train keeps from the end of its last block.
    pub margin_m: f64,
    pub max_speed_m_s: f64,
    pub acceleration_m_s2: f64,
    pub deceleration_m_s2: f64,
    pub dwell_s: f64,
    /// The fewest segments in a request, unless a reversal or a repeated block ends it.
    pub min_path_length: u64,
}

/// Circuits that share track, and their trains.
pub(crate) struct Group {
    pub circuits: Range<usize>,
    pub trains: Range<u32>,
}

/// Routes and trains for a layout. Equal arguments give equal plans in every process.
pub struct Plan {
    layout: Arc<Layout>,
    /// Every route is in the areas below it.
    pub(crate) area_count: usize,
    pub(crate) circuits: Vec<Circuit>,
    pub(crate) groups: Vec<Group>,
    pub(crate) trains: Vec<TrainSpecification>,
}

/// The most trains that can run on `layout` without deadlock. Traffic is slow near this count.
pub fn count_train_capacity(layout: &Layout) -> Result<u32, RailwayError> {
    Ok(sum_capacities(&build_circuits(
        layout,
        layout.routes(),
        &|_| AreaId(0),
    )?))
}

/// A train count at which traffic flows freely on an imported `layout`: an eighth of its capacity.
pub fn suggest_train_count(layout: &Layout) -> Result<u32, RailwayError> {
    Ok(count_train_capacity(layout)?.div_ceil(8).max(1))
}

fn sum_capacities<'a>(circuits: impl IntoIterator<Item = &'a Circuit>) -> u32 {
    circuits.into_iter().map(Circuit::train_capacity).sum()
}

/// Trains on very short routes rarely meet another train, so those routes are used only if the
/// others would be congested.
fn discard_unneeded_shuttles(circuits: &mut Vec<Circuit>, train_count: u32) {
    let is_long = |circuit: &Circuit| circuit.train_capacity() >= 2 * UNCONGESTED_BERTHS_PER_TRAIN;
    let long_capacity = sum_capacities(circuits.iter().filter(|circuit| is_long(circuit)));
    if train_count <= long_capacity / UNCONGESTED_BERTHS_PER_TRAIN {
        circuits.retain(is_long);
    }
}

fn build_circuits(
    layout: &Layout,
    routes: &[Route],
    get_area: &dyn Fn(BlockId) -> AreaId,
) -> Result<Vec<Circuit>, RailwayError> {
    let min_berth_length_m = compute_min_berth_length_m(layout);
    if routes.is_empty() {
        let circuits = search_routes(layout, min_berth_length_m, get_area);
        // If no two long blocks are connected, shorter trains can still run.
        return Ok(if circuits.is_empty() {
            search_routes(layout, 1, get_area)
        } else {
            circuits
        });
    }
    let mut passage_counts = vec![0u8; layout.block_count() as usize];
    for block in routes
        .iter()
        .flat_map(|route| list_passages(layout, &route.segments))
    {
        passage_counts[block.index()] = passage_counts[block.index()].saturating_add(1);
    }
    let is_berth = |block: BlockId| {
        passage_counts[block.index()] == 1 && layout.block_length_m(block) >= min_berth_length_m
    };
    (routes.iter().enumerate())
        .map(|(route_index, route)| {
            Circuit::new(layout, &route.segments, is_berth).map_err(|reason| {
                RailwayError::UnusableRoute {
                    route_index,
                    name: route.name.clone(),
                    reason,
                }
            })
        })
        .collect()
}

impl Plan {
    /// Places `train_count` trains on the layout's routes. If it declares none, finds routes.
    pub fn new(layout: Arc<Layout>, train_count: u32, seed: u64) -> Result<Self, RailwayError> {
        let circuits = build_circuits(&layout, layout.routes(), &|_| AreaId(0))?;
        Self::from_circuits(layout, circuits, train_count, seed)
    }

    /// Like [`Self::new`], on a network. Declared routes that turn round on either side of a border
    /// are joined into long-distance routes, and trains count their crossings.
    pub fn for_network(
        merged: &MergedLayout,
        train_count: u32,
        seed: u64,
    ) -> Result<Self, RailwayError> {
        let (layout, get_area) = (merged.layout(), |block| merged.to_network_block(block).area);
        let mut circuits = build_circuits(layout, &join_routes(layout, get_area), &get_area)?;
        for step in circuits.iter_mut().flat_map(|it| &mut it.steps) {
            step.area = get_area(step.block);
        }
        Self::from_circuits(layout.clone(), circuits, train_count, seed)
    }

    fn from_circuits(
        layout: Arc<Layout>,
        mut circuits: Vec<Circuit>,
        train_count: u32,
        seed: u64,
    ) -> Result<Self, RailwayError> {
        let train_capacity = sum_capacities(&circuits);
        if train_count > train_capacity {
            return Err(RailwayError::TooManyTrains {
                train_count,
                train_capacity,
            });
        }
        if layout.routes().is_empty() {
            discard_unneeded_shuttles(&mut circuits, train_count);
        }
        let steps = circuits.iter().flat_map(|it| &it.steps);
        let area_count = steps.map(|it| it.area.index() + 1).max().unwrap_or(1);
        let berths_per_train = sum_capacities(&circuits) / train_count.max(1);
        let crossing_weight =
            (berths_per_train / UNCONGESTED_BERTHS_PER_TRAIN).clamp(1, MAX_CROSSING_WEIGHT);
        let weigh_capacity = |circuit: &Circuit| {
            let weight = circuit.find_local_area().map_or(crossing_weight, |_| 1);
            u64::from(weight) * u64::from(circuit.train_capacity())
        };
        let mut used_capacity: u64 = circuits.iter().map(weigh_capacity).sum();
        if area_count == 1 {
            used_capacity = used_capacity.min(u64::from(train_count) * MAX_BERTHS_PER_TRAIN);
        }
        let mut groups = group_circuits(circuits, layout.block_count());
        // A region of consecutive groups then needs few areas.
        groups.sort_by_key(|group| group[0].steps[0].area);
        let mut plan = Self {
            layout,
            area_count,
            circuits: Vec::new(),
            groups: Vec::new(),
            trains: Vec::new(),
        };
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cumulative_capacity = 0;
        for group in groups {
            let (first_circuit, first_train) = (plan.circuits.len(), plan.train_count());
            for circuit in group {
                cumulative_capacity =
                    used_capacity.min(cumulative_capacity + weigh_capacity(&circuit));
                let cumulative_count =
                    cumulative_capacity * u64::from(train_count) / used_capacity.max(1);
                plan.add_circuit(
                    circuit,
                    cumulative_count as usize - plan.trains.len(),
                    &mut random,
                );
            }
            plan.groups.push(Group {
                circuits: first_circuit..plan.circuits.len(),
                trains: first_train..plan.train_count(),
            });
        }
        Ok(plan)
    }

    fn add_circuit(&mut self, circuit: Circuit, train_count: usize, random: &mut impl RngExt) {
        let berth_lengths_m = circuit
            .steps
            .iter()
            .filter(|step| step.is_berth)
            .map(|step| step.length_m);
        let shortest_berth_m = f64::from(berth_lengths_m.min().unwrap_or(1));
        for (start_position, starts_across_boundary) in
            choose_start_positions(&circuit, train_count, random)
        {
            self.trains.push(TrainSpecification {
                circuit_index: self.circuits.len() as u32,
                start_position,
                starts_across_boundary,
                length_m: (0.7 * shortest_berth_m).min(random.random_range(60.0..200.0)),
                margin_m: (0.1 * shortest_berth_m).min(10.0),
                max_speed_m_s: random.random_range(33.0..50.0),
                acceleration_m_s2: random.random_range(0.7..1.1),
                deceleration_m_s2: random.random_range(0.8..1.1),
                dwell_s: random.random_range(20.0..40.0),
                min_path_length: random.random_range(8..=14),
            });
        }
        self.circuits.push(circuit);
    }

    /// The layout on which the trains run.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// Returns the area that the route of `train` never leaves, if there is one.
    pub fn find_local_area(&self, train: u32) -> Option<AreaId> {
        self.circuits[self.trains[train as usize].circuit_index as usize].find_local_area()
    }

    /// Returns the area of the block in which the head of `train` starts.
    pub fn get_start_area(&self, train: u32) -> AreaId {
        let train = &self.trains[train as usize];
        self.circuits[train.circuit_index as usize]
            .get_step(train.start_position)
            .area
    }

    /// Lists the areas on the routes of `trains`.
    pub fn list_areas(&self, trains: Range<u32>) -> BTreeSet<AreaId> {
        let trains = &self.trains[trains.start as usize..trains.end as usize];
        (trains.chunk_by(|first, second| first.circuit_index == second.circuit_index))
            .flat_map(|run| &self.circuits[run[0].circuit_index as usize].steps)
            .map(|step| step.area)
            .collect()
    }

    /// The number of trains in all regions.
    pub fn train_count(&self) -> u32 {
        self.trains.len() as u32
    }
}

/// Spreads trains evenly over the berths, apart from close followers. Returns each train's
/// position, and whether its rear is in the previous block.
fn choose_start_positions(
    circuit: &Circuit,
    train_count: usize,
    random: &mut impl RngExt,
) -> Vec<(u64, bool)> {
    let mut berths: Vec<u64> = circuit.list_berths().collect();
    let first_index = random.random_range(0..berths.len());
    berths.rotate_left(first_index);
    let get_berth_index = |train_index: usize| train_index * berths.len() / train_count;
    let mut positions: Vec<_> = (0..train_count)
        .map(|index| (berths[get_berth_index(index)], false))
        .collect();
    if berths.len() >= UNCONGESTED_BERTHS_PER_TRAIN as usize * train_count {
        for leader in (1..train_count).step_by(CLOSE_FOLLOWER_INTERVAL) {
            // A leader that barely occupies the previous berth releases it within seconds.
            let previous = circuit.get_step(positions[leader].0 - 1);
            let is_across_boundary = previous.is_berth && !previous.reverses;
            positions[leader].1 = is_across_boundary;
            positions[leader - 1].0 =
                berths[get_berth_index(leader) - 1 - usize::from(is_across_boundary)];
        }
    }
    positions
}
