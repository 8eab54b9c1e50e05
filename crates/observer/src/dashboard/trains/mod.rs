//! Why each train waits, and for whom.

#[cfg(test)]
mod tests;

use serde::Serialize;
use vumara_authority::{
    AuthorityEnd, BlockId, Configuration, Detection, Layout, Obstacle, Outcome, RestrictionId,
    TrainId, TrainRecord, TrainReply, TrainStatus,
};

/// A train's state on the map. `assets/painter.js` relies on the values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TrainState {
    Unregistered = 0,
    Running = 1,
    Waiting = 2,
    Stopped = 3,
    Silent = 4,
}

impl TrainState {
    /// A change between two standing states, as by a stop order, continues a train's waiting time.
    pub fn is_standing(self) -> bool {
        !matches!(self, Self::Unregistered | Self::Running)
    }
}

/// The start of a duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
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

/// A speed limit, and the first of the consecutive held blocks to which it applies.
#[derive(Serialize)]
pub struct SpeedLimit {
    block: BlockId,
    speed_kmh: u16,
}

/// Returns the speed limits in a train's authority, from its rear forward.
pub fn list_speed_limits(layout: &Layout, reply: &TrainReply) -> Vec<SpeedLimit> {
    (reply
        .authority
        .chunk_by(|left, right| left.speed_limit_kmh == right.speed_limit_kmh))
    .filter_map(|run| {
        Some(SpeedLimit {
            block: layout.segment_block(run[0].segment),
            speed_kmh: run[0].speed_limit_kmh?,
        })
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
    AwaitingClear {
        block: BlockId,
    },
    BlockStopped {
        block: BlockId,
    },
    StopOrder {
        restriction: RestrictionId,
    },
    Removing,
    Removed,
    Refused {
        message: String,
    },
    /// The train holds blocks, but its permission to move has lapsed or it has no session.
    Silent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TrainCondition {
    pub state: TrainState,
    pub reason: Option<Reason>,
}

impl TrainCondition {
    /// `last_reply` is the train's newest reply, with its age.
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
            Outcome::Refused(refusal) => Some(Reason::Refused {
                message: refusal.to_string(),
            }),
            _ => None,
        });
        let (state, reason) = match (record.status, reply) {
            (TrainStatus::Removed, _) => (Unregistered, Some(Reason::Removed)),
            _ if record.path.is_empty() => (Unregistered, refusal),
            (TrainStatus::Removing { .. }, _) => (Stopped, Some(Reason::Removing)),
            (_, None) => (Silent, Some(Reason::Silent)),
            (
                _,
                Some(&TrainReply {
                    stop_order: Some(restriction),
                    ..
                }),
            ) => (Stopped, Some(Reason::StopOrder { restriction })),
            _ if refusal.is_some() => (Waiting, refusal),
            (_, Some(reply)) => match find_limit(configuration, reply) {
                (reason @ Some(Reason::BlockStopped { .. }), true) => (Stopped, reason),
                (reason @ Some(_), true) => (Waiting, reason),
                (reason, _) => (Running, reason),
            },
        };
        Self { state, reason }
    }

    /// Returns the held block that this train waits for, and its holder.
    pub fn get_awaited_block(&self) -> Option<(BlockId, TrainId)> {
        match (self.state, &self.reason) {
            (TrainState::Waiting, Some(Reason::Held { block, holder })) => Some((*block, *holder)),
            _ => None,
        }
    }
}

/// Returns the index of the block with the train's front, given which held blocks are occupied:
/// the last of the first occupied run.
pub fn find_front_index(is_occupied: impl Iterator<Item = bool>) -> usize {
    let run = (is_occupied.enumerate())
        .skip_while(|(_, is_occupied)| !is_occupied)
        .take_while(|(_, is_occupied)| *is_occupied);
    run.last().map_or(0, |(index, _)| index)
}

/// Returns the first obstacle ahead of the train, and whether no usable block lies before it.
fn find_limit(configuration: &Configuration, reply: &TrainReply) -> (Option<Reason>, bool) {
    let occupancy = reply
        .authority
        .iter()
        .map(|held| held.detection == Detection::Occupied);
    let front_index = find_front_index(occupancy);
    for (index, held) in reply.authority.iter().enumerate() {
        let block = configuration.layout.segment_block(held.segment);
        let is_behind = index < front_index && held.detection == Detection::Clear;
        let reason = match held.detection {
            _ if held.is_stopped && !is_behind => Reason::BlockStopped { block },
            Detection::Occupied if index > front_index => Reason::Occupied { block },
            Detection::Unknown if index > front_index && !held.is_on_sight => {
                Reason::Unknown { block }
            }
            _ => continue,
        };
        return (Some(reason), index <= front_index + 1);
    }
    let Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle }) = reply.outcome else {
        return (None, false);
    };
    let reason = match obstacle {
        Obstacle::Held { holder } => Reason::Held { block, holder },
        Obstacle::Closed { id } => Reason::Closed {
            block,
            restriction: id,
        },
        Obstacle::Occupied => Reason::Occupied { block },
        Obstacle::Unknown => Reason::Unknown { block },
        Obstacle::AwaitingClear => Reason::AwaitingClear { block },
    };
    (Some(reason), front_index + 1 >= reply.authority.len())
}

/// Returns every cycle of the graph in which train `index` waits for `awaited[index]`.
pub fn find_cycles(awaited: &[Option<TrainId>]) -> Vec<Vec<TrainId>> {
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
