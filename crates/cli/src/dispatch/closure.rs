//! Checks whether closed track is empty. The rules know only holders, and a removed or
//! unregistered train holds nothing.

use serde::Serialize;
use vumara_authority::{BlockId, Command, CommandReply, Detection, Restriction};

use super::session::{Exchange, Session};

/// `close` checks this many blocks, one round trip each. `show-restriction` checks all.
const MAX_BLOCK_COUNT_ON_IMPOSE: usize = 64;

/// What is known about the blocks of a closure that no train holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum TrackState {
    Clear,
    Occupied { block: BlockId },
    Unknown { block: BlockId },
    Unchecked,
}

/// Queries the blocks if `exchange` imposed or showed a closure that no train holds.
pub fn check_closure(session: &mut Session, exchange: &Exchange) -> Option<TrackState> {
    let (summary, blocks, max_block_count) = match (&exchange.command, &exchange.reply) {
        (
            Command::Impose {
                restriction: Restriction::Closure { blocks },
                ..
            }
            | Command::ImposeWithReason {
                restriction: Restriction::Closure { blocks },
                ..
            },
            CommandReply::Imposed(summary),
        ) => (summary, blocks, MAX_BLOCK_COUNT_ON_IMPOSE),
        (
            _,
            CommandReply::Restriction {
                summary,
                restriction: Restriction::Closure { blocks },
            },
        ) => (summary, blocks, usize::MAX),
        _ => return None,
    };
    if !summary.is_in_force {
        return None;
    }
    if blocks.len() > max_block_count {
        return Some(TrackState::Unchecked);
    }
    let find_obstacle = |&block: &BlockId| match session.send_query(&Command::ShowBlock { block }) {
        Ok(CommandReply::Block { detection, .. }) => match detection {
            Detection::Clear => None,
            Detection::Occupied => Some(TrackState::Occupied { block }),
            Detection::Unknown => Some(TrackState::Unknown { block }),
        },
        _ => Some(TrackState::Unchecked),
    };
    Some(
        blocks
            .iter()
            .find_map(find_obstacle)
            .unwrap_or(TrackState::Clear),
    )
}
