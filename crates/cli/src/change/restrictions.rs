//! The restrictions that end on removed track, which each confirming dispatcher must name.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use anyhow::{Result, bail, ensure};
use vumara_authority::{BlockId, Command, CommandReply, RestrictionId};
use vumara_change::Change;
use vumara_client::{Micros, read_monotonic_us};
use vumara_config::ClusterConfig;
use vumara_layout::escape_invisible;
use vumara_observer::audit::get_restricted_blocks;

use super::track::Review;
use crate::console::Console;
use crate::diagnostic::get_stdout;

/// A query that takes longer has stalled, and the excess counts against the confirmation window.
const MAX_QUERY_TIME_US: Micros = 1_000_000;
/// Bounds the search while other dispatchers keep imposing restrictions.
const MAX_PASS_COUNT: usize = 8;

struct Scan {
    /// Each restriction that covers any of the searched blocks, with those that it covers.
    restrictions: Vec<(RestrictionId, Vec<BlockId>)>,
    /// A restriction that the scan has missed has a serial with at least this number.
    next_serial_number: u64,
}

/// Prints the restrictions of the track that `change` may move without them. Fails unless
/// `stated_ids` has all of them. The console has waited for `waited_us` since its call.
///
/// Returns [`vumara_change::ChangeChecks::next_serial_number`], if any restriction can end.
pub fn check_ending_restrictions(
    console: &mut Console,
    config: &ClusterConfig,
    change: &Change,
    stated_ids: &[u32],
    waited_us: Micros,
) -> Result<Option<u64>> {
    if change.layout.added_blocks.is_empty()
        || change.layout.successions.iter().all(|it| it.is_complete)
    {
        return Ok(None);
    }
    let (layout, removed) = (config.load_layout()?, config.load_removed_track()?);
    let review = Review::new(&layout, &change.layout, &removed)?;
    let mut ending_ids = Vec::new();
    let removed_blocks = review.list_unconfirmed_removals();
    if removed_blocks.is_empty() {
        return Ok(None);
    }
    let scan = find_restrictions(console, &removed_blocks, waited_us)?;
    for (id, blocks) in scan.restrictions {
        let names = Vec::from_iter(blocks.into_iter().map(|it| review.format_name(it)));
        writeln!(
            get_stdout(),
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
    Ok(Some(scan.next_serial_number))
}

/// Searches the restrictions of `blocks`.
///
/// That takes a query per restriction, and so can take minutes. It therefore reads the list again
/// until that has no new restriction, and then moves the start of the confirmation window.
fn find_restrictions(
    console: &mut Console,
    blocks: &BTreeSet<BlockId>,
    mut waited_us: Micros,
) -> Result<Scan> {
    let send_query = |query| {
        let sent_us = read_monotonic_us();
        let answer = console.client.send_command_once(&query, console.timeout)?;
        waited_us += (read_monotonic_us() - sent_us).saturating_sub(MAX_QUERY_TIME_US);
        Ok(answer.reply)
    };
    let scan = scan_restrictions(blocks, send_query)?;
    console.redate_commands(waited_us);
    Ok(scan)
}

fn scan_restrictions(
    blocks: &BTreeSet<BlockId>,
    mut send_query: impl FnMut(Command) -> Result<CommandReply>,
) -> Result<Scan> {
    // By identifier, the serial and the covered part of `blocks`.
    let mut known = BTreeMap::new();
    let (mut next_serial_number, mut next_seen_number) = (0, 0);
    for _ in 0..MAX_PASS_COUNT {
        // Numbers ascend, so this pass lists each remaining restriction up to the highest one seen.
        next_serial_number = next_seen_number;
        let (mut previous, mut has_new_entry) = (std::mem::take(&mut known), false);
        let mut page_id = Some(RestrictionId(0));
        while let Some(first_id) = page_id {
            let reply = send_query(Command::ListRestrictionDetails { first_id })?;
            let CommandReply::RestrictionDetails { entries, next_id } = reply else {
                bail!("expected a page of restrictions, but got {reply:?}");
            };
            for entry in entries.iter().filter(|it| it.summary.block_count > 0) {
                let (id, serial) = (entry.summary.id, entry.serial);
                next_seen_number = next_seen_number.max(serial.number + 1);
                if let Some(unchanged) = previous.remove(&id).filter(|(it, _)| *it == serial) {
                    known.insert(id, unchanged);
                    continue;
                }
                has_new_entry = true;
                // The query is refused if the restriction has been lifted since.
                if let CommandReply::Restriction { restriction, .. } =
                    send_query(Command::ShowRestriction { id })?
                {
                    let mut covered = get_restricted_blocks(&restriction).to_vec();
                    covered.retain(|block| blocks.contains(block));
                    known.insert(id, (serial, covered));
                }
            }
            page_id = next_id;
        }
        if !has_new_entry {
            break;
        }
    }
    let restrictions = known.into_iter().map(|(id, (_, covered))| (id, covered));
    Ok(Scan {
        restrictions: restrictions.filter(|it| !it.1.is_empty()).collect(),
        next_serial_number,
    })
}

#[cfg(test)]
mod tests {
    use vumara_authority::{
        DispatcherId, Restriction, RestrictionDetails, RestrictionKind, RestrictionSummary,
    };

    use super::*;

    fn describe_stop(id: u32, serial_number: u32) -> RestrictionDetails {
        RestrictionDetails {
            summary: RestrictionSummary {
                id: RestrictionId(id),
                owner: DispatcherId(0),
                kind: RestrictionKind::StopBlocks,
                block_count: 1,
                is_in_force: true,
            },
            serial: format!("0.{serial_number}").parse().unwrap(),
            reason: String::new(),
        }
    }

    #[test]
    fn scan_finds_a_restriction_that_is_imposed_or_replaced_meanwhile() {
        // By identifier, the serial's number and the block.
        let mut stops = BTreeMap::from([(2, (0, 0)), (3, (1, 0))]);
        let mut shown_ids = Vec::new();
        let send_query = |query| {
            let Command::ShowRestriction { id } = query else {
                let entries = stops
                    .iter()
                    .map(|(&id, &(number, _))| describe_stop(id, number));
                let (entries, next_id) = (entries.collect(), None);
                return Ok(CommandReply::RestrictionDetails { entries, next_id });
            };
            shown_ids.push(id.0);
            if id.0 == 3 {
                stops.extend([(1, (2, 5)), (2, (3, 5))]);
            }
            let blocks = vec![BlockId(stops[&id.0].1)];
            Ok(CommandReply::Restriction {
                summary: describe_stop(id.0, 0).summary,
                restriction: Restriction::StopBlocks { blocks },
            })
        };
        let scan = scan_restrictions(&[BlockId(5)].into(), send_query).unwrap();
        assert_eq!(
            scan.restrictions,
            [1, 2].map(|id| (RestrictionId(id), vec![BlockId(5)]))
        );
        assert_eq!(shown_ids, [2, 3, 1, 2]);
        assert_eq!(scan.next_serial_number, 4);
    }

    #[test]
    fn scan_leaves_a_restriction_that_is_imposed_during_its_last_pass_to_the_replicas() {
        // Each pass finds one more stop. Only the one after the last listing is on the removed block.
        let (removed_block, last_id) = (BlockId(5), MAX_PASS_COUNT as u32);
        let mut stop_count = 1;
        let send_query = |query| {
            let Command::ShowRestriction { id } = query else {
                let entries = (0..stop_count).map(|id| describe_stop(id, id)).collect();
                let next_id = None;
                return Ok(CommandReply::RestrictionDetails { entries, next_id });
            };
            stop_count = (stop_count + 1).min(last_id + 1);
            let blocks = vec![if id.0 == last_id {
                removed_block
            } else {
                BlockId(0)
            }];
            Ok(CommandReply::Restriction {
                summary: describe_stop(id.0, 0).summary,
                restriction: Restriction::StopBlocks { blocks },
            })
        };
        let scan = scan_restrictions(&[removed_block].into(), send_query).unwrap();
        assert_eq!((stop_count, scan.restrictions), (last_id + 1, Vec::new()));
        assert!((1..=u64::from(last_id)).contains(&scan.next_serial_number));
    }
}
