//! Checks whether closed track is empty. The rules know only holders, and a removed or
//! unregistered train holds nothing.

use vumara_authority::{
    BlockId, Command, CommandReply, Layout, RestrictionId, RestrictionKind, TrainId,
};
use vumara_change::{ClusterReply, TrackState};
use vumara_client::{Certified, ClientError};
use vumara_protocol::AnswerCertificate;

use super::session::{Exchange, Session};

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
    session: &mut Session,
    exchanges: &[Exchange],
    layout: Option<&Layout>,
) -> Vec<Option<ClosureCheck>> {
    let mut check_all = || {
        let check = |it: &Exchange| check_closure(session, it, &it.list_blocks(layout?));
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
    session: &mut Session,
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
    let console = &mut session.console;
    let answer = console.client.check_closure(summary.id, console.timeout);
    Some(match answer {
        Ok(Certified {
            reply: ClusterReply::Closure { track, blocks },
            certificate,
        }) if blocks == printed_blocks
            && let Ok(Some(reply)) = check_passages(session, summary.id, &blocks, track) =>
        {
            ClosureCheck::Checked(Certified { reply, certificate }.into())
        }
        _ => ClosureCheck::Unchecked,
    })
}

/// Returns `track` with the passage that keeps the closure `id` from being in force, if there is one.
/// Returns `None` if the closure is no longer in force for another cause.
fn check_passages(
    session: &mut Session,
    id: RestrictionId,
    blocks: &[BlockId],
    track: TrackState,
) -> Result<Option<TrackState>, ClientError> {
    if track != TrackState::Clear
        || (session.fetch_restriction_details(id)?).is_some_and(|it| it.summary.is_in_force)
    {
        return Ok(Some(track));
    }
    let mut next = Some(TrainId(0));
    while let Some(first_train) = next
        && let CommandReply::Trains {
            entries,
            next_train,
        } = session.send_query(&Command::ListTrains { first_train })?
    {
        for train in entries
            .iter()
            .filter(|it| it.passage_count > 0)
            .map(|it| it.train)
        {
            if let CommandReply::Passages { entries } =
                session.send_query(&Command::ListPassages { train })?
                && let state @ TrackState::Passage { .. } =
                    track.apply_passages(id, blocks, &entries)
            {
                return Ok(Some(state));
            }
        }
        next = next_train;
    }
    Ok(None)
}
