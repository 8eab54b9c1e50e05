//! Why each train waits, and for whom.
//!
//! A train that yields waits for the order's leader. A cycle stays listed during a stop. One
//! through a train's tail is listed after 60 s, because the tail may still clear.

mod graph;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use vumara_authority::{
    AuthorityEnd, BlockId, Configuration, Detection, HeldBlock, Layout, Obstacle, Outcome,
    RequestRefusal, RestrictionId, SegmentId, TrainId, TrainRecord, TrainReply, TrainStatus,
};

pub use graph::{Dependency, HALT_DELAY_MS, TrainGraph, TrainNode};

/// A train's state on the map. `assets/styles.js` relies on the values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrainState {
    #[default]
    Unregistered = 0,
    Running = 1,
    Waiting = 2,
    Stopped = 3,
    Silent = 4,
    /// It depends on an area of a network that is not live. Without a front, it is not on the map.
    Unknown = 5,
}

impl TrainState {
    /// A change between two standing states, as by a stop order, continues a train's waiting time.
    pub fn is_standing(self) -> bool {
        matches!(self, Self::Waiting | Self::Stopped | Self::Silent)
    }
}

/// The start of a duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Since {
    pub time_ms: u64,
    /// Otherwise the true start may be earlier, and the duration is a lower bound.
    pub is_exact: bool,
}

impl Since {
    /// For a change that a frame at `time_ms` shows, and the frame at `previous_time_ms` did not.
    pub fn new(time_ms: u64, previous_time_ms: Option<u64>) -> Self {
        const MAX_EXACT_INTERVAL_MS: u64 = 3_000;
        let is_exact = previous_time_ms
            .is_some_and(|previous| previous.abs_diff(time_ms) <= MAX_EXACT_INTERVAL_MS);
        Self { time_ms, is_exact }
    }
}

/// A speed limit or its absence, and the first of the consecutive held blocks to which that applies.
#[derive(Serialize)]
pub struct SpeedLimit {
    block: BlockId,
    speed_kmh: Option<u16>,
}

/// Returns the speed limits in a train's authority, from its rear forward. The first may be absent
/// too, since it can end a limit of another area.
pub fn list_speed_limits(layout: &Layout, reply: &TrainReply) -> Vec<SpeedLimit> {
    (reply.authority)
        .chunk_by(|left, right| left.speed_limit_kmh == right.speed_limit_kmh)
        .map(|run| SpeedLimit {
            block: layout.segment_block(run[0].segment),
            speed_kmh: run[0].speed_limit_kmh,
        })
        .collect()
}

/// What limits a train. `assets/text.js` has a sentence for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Reason {
    Held {
        block: BlockId,
        holder: TrainId,
    },
    /// No train holds the block, but `train` asked for it earlier.
    Queued {
        block: BlockId,
        train: TrainId,
    },
    /// A yield order keeps the train out of the block.
    Yielding {
        block: BlockId,
        leader: Option<TrainId>,
    },
    /// A yield order asks the train to give the block back.
    Recalled {
        block: BlockId,
    },
    /// The train gets no extension, because a stop covers a block that it holds.
    ExtensionStopped {
        restriction: RestrictionId,
    },
    /// The request names a segment that does not exist. `block` is its retired block, if known.
    UnknownTrack {
        block: Option<BlockId>,
    },
    Closed {
        block: BlockId,
        restriction: RestrictionId,
    },
    Occupied {
        block: BlockId,
    },
    Unknown {
        block: BlockId,
    },
    /// A recovery keeps the block from being clear.
    Fenced {
        block: BlockId,
    },
    AwaitingClear {
        block: BlockId,
    },
    BlockStopped {
        block: BlockId,
        #[serde(skip_serializing_if = "Option::is_none")]
        restriction: Option<RestrictionId>,
    },
    /// The held segment is not proven. `switch` is absent if it has become proven since the reply.
    Switch {
        block: BlockId,
        switch: Option<serde_json::Value>,
    },
    /// The requested segment needs another position of a clamped switch.
    Clamped {
        block: BlockId,
    },
    StopOrder {
        restriction: RestrictionId,
    },
    /// The blocks of this area are free, but the next mark also needs those of another (rule 29).
    OtherArea,
    Removing,
    Removed,
    Refused {
        message: String,
    },
    /// The train holds blocks, but its permission to move has lapsed or it has no session.
    Silent,
}

impl Reason {
    /// Returns the train that holds the awaited block, or precedes in its queue.
    pub fn get_named_train(&self) -> Option<TrainId> {
        match *self {
            Self::Held { holder: train, .. } | Self::Queued { train, .. } => Some(train),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrainCondition {
    pub state: TrainState,
    pub reason: Option<Reason>,
    /// The block right ahead, and the train for which it is `Held`. A stop order hides it from `reason`, but ends no wait.
    pub awaited_block: Option<(BlockId, TrainId)>,
    /// Why its request was not granted in full, even if it holds nothing here or is stopped.
    pub obstruction: Option<Reason>,
    /// How many held blocks, from the rear, the last reply lets it use. It is 0 if it must not move.
    pub permitted_count: usize,
}

impl TrainCondition {
    /// `last_reply` is the reply to the train's newest request, with its age.
    pub fn classify(
        configuration: &Configuration,
        record: &TrainRecord,
        last_reply: Option<(&TrainReply, u64)>,
    ) -> Self {
        use TrainState::{Running, Silent, Stopped, Unregistered, Waiting};
        let lifetime_ms = configuration.parameters.permission_lifetime_ms;
        let reply = last_reply
            .filter(|(_, age_ms)| *age_ms <= lifetime_ms)
            .map(|(reply, _)| reply);
        let refusal = reply.and_then(|reply| match reply.outcome {
            Outcome::Refused(RequestRefusal::UnknownSegment { .. }) => {
                Some(Reason::UnknownTrack { block: None })
            }
            Outcome::Refused(refusal) => Some(Reason::Refused {
                message: refusal.to_string(),
            }),
            _ => None,
        });
        let (state, reason) = match (record.status, reply) {
            (TrainStatus::Removed, _) => (Unregistered, Some(Reason::Removed)),
            (TrainStatus::Removing { .. }, _) if record.path.is_empty() => {
                (Unregistered, Some(Reason::Removing))
            }
            _ if record.path.is_empty() => (Unregistered, refusal.clone()),
            (TrainStatus::Removing { .. }, _) => (Stopped, Some(Reason::Removing)),
            (_, None) => (Silent, Some(Reason::Silent)),
            (
                _,
                Some(&TrainReply {
                    stop_order: Some(restriction),
                    ..
                }),
            ) => (Stopped, Some(Reason::StopOrder { restriction })),
            _ if refusal.is_some() => (Waiting, refusal.clone()),
            (_, Some(reply)) => match find_limit(configuration, reply) {
                (reason @ Some(Reason::BlockStopped { .. }), true) => (Stopped, reason),
                (reason @ Some(_), true) => (Waiting, reason),
                (reason, _) => (Running, reason),
            },
        };
        let reply = reply.filter(|_| record.status == TrainStatus::Active);
        let awaited_block = reply.and_then(|reply| match find_obstruction(reply.outcome)? {
            Reason::Held { block, holder } if may_be_at_end(&reply.authority) => {
                Some((block, holder))
            }
            _ => None,
        });
        Self {
            state,
            reason,
            awaited_block,
            obstruction: reply
                .and_then(|reply| refusal.or_else(|| find_obstruction(reply.outcome))),
            permitted_count: (reply.filter(|reply| reply.stop_order.is_none()))
                .map_or(0, |reply| count_permitted_blocks(&reply.authority)),
        }
    }
}

/// Gives each unconfirmed block (rule 9) its state at the batch's time, since a client keeps an earlier
/// permission for it.
pub fn confirm_blocks(mut reply: TrainReply) -> TrainReply {
    let mask = std::mem::take(&mut reply.unconfirmed_mask);
    for (_, held) in (0..u64::BITS)
        .zip(&mut reply.authority)
        .filter(|it| mask >> it.0 & 1 == 1)
    {
        match held.detection {
            Detection::Occupied => held.is_stopped = false,
            _ => held.detection = Detection::Clear,
        }
    }
    reply
}

/// Where a train's front is among its held blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Front {
    pub index: usize,
    /// `index`, or the next one if that block's sensor has failed.
    pub max_index: usize,
    /// Otherwise a failed sensor may hide the train, or no sensor detects it.
    is_detected: bool,
    has_occupied_rear: bool,
}

impl Front {
    /// Returns whether the train is in the block at `index`, if it has had `state` there for
    /// `duration_ms`. No sensor tells a train's front from an obstacle in the next block, but a train
    /// that is permitted and does not advance may stand before one.
    pub fn is_certain(self, state: TrainState, duration_ms: u64) -> bool {
        let is_halted = state == TrainState::Running && duration_ms >= HALT_DELAY_MS;
        self.is_detected && !(self.has_occupied_rear && is_halted)
    }
}

/// Takes the detection of each held block. The front is in the last occupied block that no clear one
/// separates from the first. Without one, the train is taken to be in the first block that is not clear.
pub fn find_front(detections: impl Iterator<Item = Detection> + Clone) -> Front {
    let find_first = |expected| detections.clone().position(|actual| actual == expected);
    let unknown_index = find_first(Detection::Unknown);
    let rear_index = find_first(Detection::Occupied);
    let index = rear_index.map_or(unknown_index.unwrap_or(0), |rear_index| {
        (detections.clone().enumerate().skip(rear_index))
            .take_while(|&(_, it)| it != Detection::Clear)
            .filter(|&(_, it)| it == Detection::Occupied)
            .fold(rear_index, |_, (index, _)| index)
    });
    let is_next_unknown = detections.clone().nth(index + 1) == Some(Detection::Unknown);
    Front {
        index,
        max_index: index + usize::from(is_next_unknown),
        is_detected: rear_index.is_some() && unknown_index.is_none_or(|it| it > index + 1),
        has_occupied_rear: rear_index.is_some_and(|it| it < index),
    }
}

/// Takes the detection of each held block. Returns the index of the first clear block after an
/// occupied one. The train is behind it.
pub fn find_clear_index_ahead(detections: impl Iterator<Item = Detection>) -> Option<usize> {
    (detections.enumerate())
        .skip_while(|&(_, detection)| detection != Detection::Occupied)
        .find_map(|(index, detection)| (detection == Detection::Clear).then_some(index))
}

/// Takes the detection of each held block. Returns the indexes of the occupied blocks ahead of the
/// train that a clear block separates from it.
pub fn iter_occupancies_ahead(
    detections: impl Iterator<Item = Detection> + Clone,
) -> impl Iterator<Item = usize> {
    let first_index = find_clear_index_ahead(detections.clone()).unwrap_or(usize::MAX);
    (detections.enumerate().skip(first_index))
        .filter_map(|(index, detection)| (detection == Detection::Occupied).then_some(index))
}

fn find_front_index(authority: &[HeldBlock]) -> usize {
    find_front(authority.iter().map(|held| held.detection)).index
}

/// Returns whether the train may have reached its last held block. A stop ends no wait there.
pub fn may_be_at_end(authority: &[HeldBlock]) -> bool {
    find_front(authority.iter().map(|held| held.detection)).max_index + 1 >= authority.len()
}

/// Returns the index of the first held block that rule 12 keeps the train from.
fn find_unusable_index(authority: &[HeldBlock]) -> Option<usize> {
    let front_index = find_front_index(authority);
    authority.iter().enumerate().position(|(index, held)| {
        let is_clear = held.detection == Detection::Clear;
        let is_behind = index < front_index && is_clear;
        (held.is_stopped && !is_behind) || (index > front_index && !is_clear && !held.is_on_sight)
    })
}

pub fn count_permitted_blocks(authority: &[HeldBlock]) -> usize {
    match find_unusable_index(authority) {
        Some(index) if index <= find_front_index(authority) => 0,
        Some(index) => index,
        None => authority.len(),
    }
}

/// Returns the permitted length beyond the block of `front`, rounded down.
pub fn compute_length_ahead_m(
    permitted: impl Iterator<Item = SegmentId>,
    front: Option<SegmentId>,
    get_length_m: impl Fn(SegmentId) -> f64,
) -> u64 {
    let ahead = permitted.skip_while(|&it| Some(it) != front).skip(1);
    ahead.map(get_length_m).sum::<f64>() as u64
}

/// Returns the first obstacle among the held blocks, and whether no usable block lies before it.
pub fn find_held_limit(
    authority: &[HeldBlock],
    get_block: impl Fn(SegmentId) -> BlockId,
) -> Option<(Reason, bool)> {
    let index = find_unusable_index(authority)?;
    let (held, block) = (&authority[index], get_block(authority[index].segment));
    let reason = match held.detection {
        _ if held.is_stopped => Reason::BlockStopped {
            block,
            restriction: None,
        },
        Detection::Occupied => Reason::Occupied { block },
        _ => Reason::Unknown { block },
    };
    Some((reason, index <= find_front_index(authority) + 1))
}

/// Returns the first obstacle ahead of the train, and whether no usable block lies before it.
fn find_limit(configuration: &Configuration, reply: &TrainReply) -> (Option<Reason>, bool) {
    let get_block = |segment| configuration.layout.segment_block(segment);
    if let Some((reason, is_next)) = find_held_limit(&reply.authority, get_block) {
        return (Some(reason), is_next);
    }
    let is_next = find_front_index(&reply.authority) + 1 >= reply.authority.len();
    (find_obstruction(reply.outcome), is_next)
}

fn find_obstruction(outcome: Outcome) -> Option<Reason> {
    if outcome == Outcome::Accepted(AuthorityEnd::Ready) {
        return Some(Reason::OtherArea);
    }
    let (block, obstacle) = outcome.get_obstruction()?;
    Some(match obstacle {
        Obstacle::Held {
            holder: TrainId::RECALL,
        } => Reason::Recalled { block },
        Obstacle::Held {
            holder: TrainId::CLAMP,
        } => Reason::Clamped { block },
        Obstacle::Held { holder } => Reason::Held { block, holder },
        Obstacle::Closed { id } => Reason::Closed {
            block,
            restriction: id,
        },
        Obstacle::Occupied => Reason::Occupied { block },
        Obstacle::Unknown => Reason::Unknown { block },
        Obstacle::AwaitingClear => Reason::AwaitingClear { block },
    })
}

/// Returns every cycle of the graph in which train `index` waits for `awaited[index]`.
fn find_cycles(awaited: &[Option<TrainId>]) -> Vec<Vec<TrainId>> {
    let mut is_visited = vec![false; awaited.len()];
    let (mut cycles, mut chain) = (Vec::new(), Vec::new());
    for first in (0..awaited.len() as u32).map(TrainId) {
        chain.clear();
        let mut next = Some(first);
        while let Some(train) = next.filter(|train| !is_visited[train.0 as usize]) {
            is_visited[train.0 as usize] = true;
            chain.push(train);
            next = awaited[train.0 as usize];
        }
        if let Some(start_index) = chain.iter().position(|&train| Some(train) == next) {
            cycles.push(chain[start_index..].to_vec());
        }
    }
    cycles
}
