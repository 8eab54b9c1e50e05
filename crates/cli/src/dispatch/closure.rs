//! Checks whether closed track is empty. The rules know only holders, and a removed or
//! unregistered train holds nothing.

use vumara_authority::{BlockId, CommandReply, RestrictionKind};
use vumara_change::{ClusterReply, TrackState};
use vumara_client::Certified;

use super::session::Exchange;
use crate::console::Console;

/// The result of [`check_closure`].
pub enum ClosureCheck {
    Checked(Box<Certified<TrackState>>),
    /// There was no reply, or the closure has been lifted or changed since the exchange.
    Unchecked,
}

/// Asks for the state of the track if `exchange` imposed or showed a closure that no train holds.
/// `printed_blocks` are the blocks that the output lists for it.
pub fn check_closure(
    console: &mut Console,
    exchange: &Exchange,
    printed_blocks: &[BlockId],
) -> Option<ClosureCheck> {
    let (CommandReply::Imposed(summary) | CommandReply::Restriction { summary, .. }) =
        &exchange.reply
    else {
        return None;
    };
    if summary.kind != RestrictionKind::Closure || !summary.is_in_force {
        return None;
    }
    let answer = console.client.check_closure(summary.id, console.timeout);
    Some(match answer {
        Ok(Certified {
            reply: ClusterReply::Closure { track, blocks },
            certificate,
        }) if blocks == printed_blocks => {
            let reply = track;
            ClosureCheck::Checked(Certified { reply, certificate }.into())
        }
        _ => ClosureCheck::Unchecked,
    })
}
