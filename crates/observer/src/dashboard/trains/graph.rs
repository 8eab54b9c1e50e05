//! Which train waits for which, and the lists that follow from that, in an area or a network.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use vumara_authority::{BlockId, SegmentId, TrainId};

use super::{TrainState, find_cycles};
use crate::dashboard::{MAX_LIST_LENGTH, limit_list};

/// A train that has waited in one block for this long is taken to have reached its end.
pub const HALT_DELAY_MS: u64 = 60_000;

/// A wait that does not expire, and so can be part of a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependency {
    pub train: TrainId,
    /// The awaited block that `train` holds, or `None` for a yield order.
    pub block: Option<BlockId>,
}

#[derive(Clone, Copy, Default)]
pub struct TrainNode {
    pub state: TrainState,
    pub since_ms: u64,
    pub front: Option<SegmentId>,
    /// The blocks at [`super::Front::index`] and [`super::Front::max_index`].
    pub front_blocks: [Option<BlockId>; 2],
    /// The train that its reason names, even if the block is further ahead.
    pub named_train: Option<TrainId>,
    /// The train that keeps it from the block right ahead.
    pub awaited_train: Option<TrainId>,
    pub dependency: Option<Dependency>,
}

#[derive(Default)]
pub struct TrainGraph {
    /// By train.
    nodes: Vec<TrainNode>,
    cycles: Vec<Vec<TrainId>>,
}

impl TrainGraph {
    pub fn new(nodes: Vec<TrainNode>, time_ms: u64) -> Self {
        // The holder may yet clear the block by moving to the end of its own authority. Two trains
        // that enter a passing loop are no deadlock.
        let find_blocking_train = |node: &TrainNode| {
            let Dependency { train, block } = node.dependency?;
            let holder = nodes.get(train.0 as usize)?;
            let has_halted = time_ms.saturating_sub(holder.since_ms) >= HALT_DELAY_MS;
            (block.is_none() || holder.front_blocks.contains(&block) || has_halted).then_some(train)
        };
        let cycles = find_cycles(&Vec::from_iter(nodes.iter().map(find_blocking_train)));
        Self { nodes, cycles }
    }

    /// Per train a little-endian `u32`: its front segment times 8 plus its state.
    pub fn encode_positions(&self) -> Vec<u8> {
        let encode = |node: &TrainNode| node.front.map_or(0, |it| it.0 << 3 | node.state as u32);
        (self.nodes.iter().map(encode).flat_map(u32::to_le_bytes)).collect()
    }

    /// Returns the counts, the standing trains and the cycles.
    pub fn build_overview(&self, describe_train: impl Fn(TrainId) -> Value) -> Value {
        let count_trains = |state| self.nodes.iter().filter(|it| it.state == state).count();
        let trains = (0..).map(TrainId).zip(&self.nodes);
        let mut standing = Vec::from_iter(trains.filter(|(_, node)| node.state.is_standing()));
        standing.sort_by_key(|(_, node)| (node.state != TrainState::Silent, node.since_ms));
        json!({
            "train_count": self.nodes.len(),
            "running_count": count_trains(TrainState::Running),
            "waiting_count": count_trains(TrainState::Waiting),
            "stopped_count": count_trains(TrainState::Stopped),
            "silent_count": count_trains(TrainState::Silent),
            "unknown_count": count_trains(TrainState::Unknown),
            "standing": Vec::from_iter(limit_list(&standing).iter().map(|it| describe_train(it.0))),
            "cycle_count": self.cycles.len(),
            "cycles": limit_list(&self.cycles),
        })
    }

    /// Returns `train` and the trains that it waits for in turn, and whether they end in a cycle.
    pub fn list_chain(&self, train: TrainId) -> Option<(Vec<TrainId>, bool)> {
        let first = self.nodes.get(train.0 as usize)?;
        let (mut chain, mut next) = (vec![train], first.named_train.or(first.awaited_train));
        while let Some(awaited) = next
            && let Some(node) = self.nodes.get(awaited.0 as usize)
            && chain.len() < MAX_LIST_LENGTH
            && !chain.contains(&awaited)
        {
            chain.push(awaited);
            next = node.awaited_train;
        }
        let is_cycle = (self.cycles.iter()).any(|cycle| cycle.contains(&chain[chain.len() - 1]));
        Some((chain, is_cycle))
    }
}
