//! Checks whether closed track is empty. The rules know only holders, and a removed or
//! unregistered train holds nothing.

use vumara_authority::{BlockId, CommandReply, Layout, RestrictionKind};
use vumara_change::{ClusterReply, TrackState};
use vumara_client::Certified;
use vumara_protocol::AnswerCertificate;

use super::session::Exchange;
use crate::console::Console;

/// The result of [`check_closures`] for one exchange.
pub enum ClosureCheck {
    Checked(Box<Certified<TrackState>>),
    /// There was no reply, or the closure has been lifted or changed since the exchange.
    Unchecked,
}

impl ClosureCheck {
    pub fn get_certificate(&self) -> Option<&AnswerCertificate> {
        match self {
            Self::Checked(check) => Some(&check.certificate),
            Self::Unchecked => None,
        }
    }
}

/// Returns one entry per exchange. Without `layout`, nothing is checked.
pub fn check_closures(
    console: &mut Console,
    exchanges: &[Exchange],
    layout: Option<&Layout>,
) -> Vec<Option<ClosureCheck>> {
    let mut check_all = || {
        let check = |it: &Exchange| check_closure(console, it, &it.list_blocks(layout?));
        Vec::from_iter(exchanges.iter().map(check))
    };
    let checks = check_all();
    // A check can wait seconds for a sensor's next report, which outdates the earlier checks.
    let is_checked = |it: &&Option<_>| matches!(it, Some(ClosureCheck::Checked(_)));
    match checks.iter().filter(is_checked).count() {
        0 | 1 => checks,
        _ => check_all(),
    }
}

/// Asks for the state of the track if `exchange` imposed, repeated or showed a closure.
/// `printed_blocks` are the blocks that the output lists for it.
fn check_closure(
    console: &mut Console,
    exchange: &Exchange,
    printed_blocks: &[BlockId],
) -> Option<ClosureCheck> {
    let summary = match exchange.reply {
        CommandReply::Imposed(summary) | CommandReply::Restriction { summary, .. } => summary,
        _ => exchange.earlier_closure?,
    };
    if summary.kind != RestrictionKind::Closure {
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
