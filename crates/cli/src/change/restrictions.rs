//! The restrictions that end on removed track, which each confirming dispatcher must name.

use std::collections::BTreeSet;
use std::io::{self, Write};

use anyhow::{Result, bail, ensure};
use vumara_authority::Restriction::{Closure, SpeedLimit, StopBlocks};
use vumara_authority::{BlockId, Command, CommandReply, RestrictionId};
use vumara_change::Change;
use vumara_config::ClusterConfig;
use vumara_layout::escape_invisible;

use super::track::Review;
use crate::console::Console;

/// Prints the restrictions of the track that `change` may move without them. Fails unless
/// `stated_ids` has all of them.
pub fn check_ending_restrictions(
    console: &mut Console,
    config: &ClusterConfig,
    change: &Change,
    stated_ids: &[u32],
) -> Result<()> {
    if change.layout.added_blocks.is_empty()
        || change.layout.successions.iter().all(|it| it.is_complete)
    {
        return Ok(());
    }
    let (layout, removed) = (config.load_layout()?, config.load_removed_track()?);
    let review = Review::new(&layout, &change.layout, &removed)?;
    let mut ending_ids = Vec::new();
    for (id, blocks) in find_restrictions(console, &review.list_unconfirmed_removals())? {
        let names = Vec::from_iter(blocks.into_iter().map(|it| review.format_name(it)));
        writeln!(
            io::stdout(),
            "! restriction {} ends on the removed track of {}",
            id.0,
            escape_invisible(&names.join(", "))
        )?;
        ending_ids.push(id.0);
    }
    ensure!(
        ending_ids.iter().all(|id| stated_ids.contains(id)),
        "the change was not sent. If an added block has that track, prepare it again with that \
         successor. Otherwise repeat this command with --ending-restrictions {}",
        Vec::from_iter(ending_ids.iter().map(u32::to_string)).join(",")
    );
    Ok(())
}

/// Returns each restriction that covers any of `blocks`, with those that it covers.
fn find_restrictions(
    console: &mut Console,
    blocks: &BTreeSet<BlockId>,
) -> Result<Vec<(RestrictionId, Vec<BlockId>)>> {
    let mut send_query = |query| {
        (console.client.send_command_once(&query, console.timeout)).map(|answer| answer.reply)
    };
    let mut restrictions = Vec::new();
    let mut page_id = (!blocks.is_empty()).then_some(RestrictionId(0));
    while let Some(first_id) = page_id {
        let reply = send_query(Command::ListRestrictions { first_id })?;
        let CommandReply::Restrictions { entries, next_id } = reply else {
            bail!("expected a page of restrictions, but got {reply:?}");
        };
        for id in (entries.iter().filter(|it| it.block_count > 0)).map(|it| it.id) {
            // The query is refused if the restriction has been lifted since.
            if let CommandReply::Restriction { restriction, .. } =
                send_query(Command::ShowRestriction { id })?
                && let Closure {
                    blocks: mut covered,
                }
                | StopBlocks {
                    blocks: mut covered,
                }
                | SpeedLimit {
                    blocks: mut covered,
                    ..
                } = restriction
            {
                covered.retain(|block| blocks.contains(block));
                restrictions.extend((!covered.is_empty()).then_some((id, covered)));
            }
        }
        page_id = next_id;
    }
    Ok(restrictions)
}
