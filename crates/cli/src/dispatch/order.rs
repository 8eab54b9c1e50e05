//! Imposes an order, in several restrictions if its area needs them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use anyhow::{Context, Result};
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, DispatcherId, MAX_RESTRICTION_BLOCK_COUNT,
    Restriction, RestrictionId, RestrictionKind, RestrictionSummary,
};
use vumara_config::OrderTag;
use vumara_layout::{list_removed_blocks, list_successors};
use vumara_observer::audit::get_restricted_blocks;

use super::configuration::KnownConfiguration;
use super::selection::Selection;
use super::session::{Exchange, Session};

/// Random identifiers need no query before a stop, and a repeated `lift` is unlikely to find a
/// newer restriction under the same one. Six digits can be read aloud.
pub const RANDOM_IDS: Range<u32> = 100_000..1_000_000;
const MAX_ID_RETRY_COUNT: usize = 32;

pub struct Order {
    /// With all blocks of the area, however many.
    pub restriction: Restriction,
    /// Without it, identifiers are random.
    pub first_id: Option<u32>,
    /// Whether random identifiers replace those from `first_id` that are in use.
    pub is_id_random: bool,
    pub reason: Option<String>,
}

/// How much of an order is known to be imposed.
#[derive(Default)]
pub struct Progress {
    /// The order's restrictions, including those that an earlier invocation imposed.
    pub ids: Vec<RestrictionId>,
    /// The restrictions that were refused, unanswered or not sent.
    pub missing_count: usize,
    /// Whether the area may have blocks that the console's layout lacks.
    pub is_area_unconfirmed: bool,
    /// Whether an identifier has a restriction that may be this order's, in another layout.
    pub has_ambiguous_id: bool,
    /// The identifier that refused a part, and its owner, if that is another dispatcher.
    pub foreign_restriction: Option<(RestrictionId, DispatcherId)>,
    /// The identifier that refused a part, and its reason, if that differs from the order's.
    pub other_reason: Option<(RestrictionId, String)>,
    /// The errors of the selectors that match nothing now, and whose track is not all in the layout.
    pub selector_errors: Vec<String>,
}

impl Progress {
    /// Whether all of the order is imposed, by this invocation or an earlier one.
    pub fn is_complete(&self) -> bool {
        !self.ids.is_empty() && self.missing_count == 0 && !self.is_incomplete()
    }

    /// Whether `exchange` was refused only because an earlier invocation has imposed that part.
    pub fn is_repetition(&self, exchange: &Exchange) -> bool {
        exchange.reply == CommandReply::Refused(CommandRefusal::IdentifierInUse)
            && matches!(&exchange.command, Command::Impose { id, .. } | Command::ImposeWithReason { id, .. } if self.ids.contains(id))
    }

    /// Whether an identifier has a restriction that is proven to be another order's.
    fn is_id_taken(&self) -> bool {
        self.foreign_restriction.is_some() || self.other_reason.is_some()
    }

    /// An order of one restriction that fails needs no more than its refusal or error.
    pub fn is_incomplete(&self) -> bool {
        match self.ids.len() {
            _ if self.is_id_taken() => true,
            0 => self.missing_count > 1 || self.has_ambiguous_id,
            _ if !self.selector_errors.is_empty() => true,
            _ => self.missing_count > 0 || self.is_area_unconfirmed,
        }
    }
}

impl Order {
    /// Imposes the restrictions until one is refused. `selection` is absent if they have no blocks.
    pub fn impose(
        &self,
        session: &mut Session,
        progress: &mut Progress,
        known: &mut KnownConfiguration,
        selection: Option<Selection>,
    ) -> Result<()> {
        let mut blocks = get_restricted_blocks(&self.restriction).to_vec();
        while !self.impose_parts(session, progress, &blocks)?
            && let Some(selection) = &selection
            && self.adopt_earlier_part(session, progress, known, selection)?
        {
            let covered_blocks = read_covered_blocks(session, &progress.ids)?;
            let layout = known.get_layout().expect("a selection loads the layout");
            blocks = selection.list_matches(layout);
            blocks.retain(|it| !covered_blocks.contains(it));
            progress.missing_count = 0;
            if blocks.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Stops the blocks that the console knows before it asks for anything, so that no download
    /// delays them. The replicas substitute the successors of retired blocks. Then it stops the
    /// blocks of `selection` that only a newer layout has, and track that has returned under any name.
    pub fn impose_stop(
        &self,
        session: &mut Session,
        progress: &mut Progress,
        known: &mut KnownConfiguration,
        selection: &Selection,
    ) -> Result<()> {
        let area = get_restricted_blocks(&self.restriction);
        let mut blocks = area.to_vec();
        progress.is_area_unconfirmed = true;
        let first_layout = known.clone_layout().expect("a stop loads the layout");
        while match self.impose_parts(session, progress, &blocks)? {
            true => known.update_layout(&mut session.console)?,
            false => self.adopt_earlier_part(session, progress, known, selection)?,
        } {
            let layout = known
                .get_layout()
                .expect("update_layout() loads the layout");
            let covered_blocks = read_covered_blocks(session, &progress.ids)?;
            let mut live_area = follow_retired_blocks(area, known)?;
            live_area.extend(selection.list_matches(layout));
            blocks = live_area.difference(&covered_blocks).copied().collect();
            // A name that has been retired needs no match if its track is stopped.
            if blocks.is_empty()
                && progress.missing_count > 0
                && selection.find_blocks(layout).is_err()
            {
                return Ok(());
            }
            session.exchanges.retain(|it| !is_unknown_block(&it.reply));
            progress.missing_count = 0;
            if blocks.is_empty() {
                break;
            }
        }
        let layout = known.get_layout().expect("a stop loads the layout");
        let lost_matches = selection.list_lost_matches(&first_layout, layout);
        if !lost_matches.is_empty() {
            let successions = known.list_successions()?;
            for (blocks, error) in lost_matches {
                let removed_blocks =
                    list_removed_blocks(&blocks, &successions, |it| layout.is_retired(it));
                if !removed_blocks.is_empty() {
                    progress.selector_errors.push(error.to_string());
                }
            }
        }
        progress.is_area_unconfirmed = false;
        Ok(())
    }

    /// Counts the restriction whose identifier refused the last part as the order's, if the changes have
    /// made it of that part, as this or another layout of the cluster has it. Returns whether it did.
    fn adopt_earlier_part(
        &self,
        session: &mut Session,
        progress: &mut Progress,
        known: &mut KnownConfiguration,
        selection: &Selection,
    ) -> Result<bool> {
        let Some(Exchange {
            command:
                Command::Impose { id, restriction }
                | Command::ImposeWithReason {
                    id, restriction, ..
                },
            reply: CommandReply::Refused(CommandRefusal::IdentifierInUse),
            ..
        }) = (session.exchanges.last()).filter(|_| self.has_fixed_ids() && !progress.is_id_taken())
        else {
            return Ok(false);
        };
        let id = *id;
        let mut parts = BTreeSet::from([get_restricted_blocks(restriction).to_vec()]);
        progress.has_ambiguous_id = true;
        let stored = read_restriction(session, id)?;
        let is_same_kind = |it: &Restriction| *it == self.create_part(get_restricted_blocks(it));
        let Some((summary, stored)) = stored.filter(|it| is_same_kind(&it.1)) else {
            progress.has_ambiguous_id = false;
            return Ok(false);
        };
        let mut blocks = get_restricted_blocks(&stored).to_vec();
        known.update_layout(&mut session.console)?;
        let initial_layout = known.get_config().initial().load_layout()?;
        let layout = known.get_layout().expect("a selection loads the layout");
        let successions = known.list_successions()?;
        let is_retired = |block| layout.is_retired(block);
        let count_successors =
            |part: &[BlockId]| list_successors(part, &successions, is_retired).len();
        known.visit_layouts(|layout| {
            let area = selection.find_blocks(layout).unwrap_or_default();
            let part = (area.chunks(MAX_RESTRICTION_BLOCK_COUNT)).nth(progress.ids.len());
            parts.extend(part.map(<[_]>::to_vec));
            let divided_part = find_divided_part(&area, progress.ids.len(), count_successors);
            parts.extend(divided_part.map(<[_]>::to_vec));
        })?;
        blocks.retain(|&block| !is_retired(block));
        let is_adopted = !blocks.is_empty()
            && (parts.iter()).any(|part| list_successors(part, &successions, is_retired) == blocks);
        progress.has_ambiguous_id = !is_adopted && layout.digest() != initial_layout.digest();
        if is_adopted {
            progress.ids.push(id);
            progress.missing_count -= 1;
            if summary.kind == RestrictionKind::Closure
                && let Some(exchange) = session.exchanges.last_mut()
            {
                (exchange.earlier_closure, exchange.stored_blocks) = (Some(summary), Some(blocks));
            }
        }
        Ok(is_adopted)
    }

    /// Returns whether each part was imposed, or was refused only because its blocks are retired.
    fn impose_parts(
        &self,
        session: &mut Session,
        progress: &mut Progress,
        blocks: &[BlockId],
    ) -> Result<bool> {
        let mut parts: VecDeque<_> = match blocks.is_empty() {
            true => [blocks].into(),
            false => blocks.chunks(MAX_RESTRICTION_BLOCK_COUNT).collect(),
        };
        let is_stop = matches!(self.restriction, Restriction::StopBlocks { .. });
        progress.missing_count = parts.len();
        while let Some(part) = parts.pop_front() {
            let restriction = self.create_part(part);
            let id = self.send_part(session, &restriction, progress.ids.len())?;
            match session.get_last_reply() {
                CommandReply::Imposed(_) | CommandReply::PartlyImposed { .. } => {}
                // The successors of retired blocks have made the part too large.
                CommandReply::Refused(CommandRefusal::TooManyBlocks) if part.len() > 1 => {
                    session.exchanges.pop();
                    push_halves(&mut parts, part);
                    progress.missing_count += 1;
                    continue;
                }
                reply if is_stop && is_unknown_block(reply) => continue,
                // A repeated command continues where the reply to an earlier one was lost.
                CommandReply::Refused(CommandRefusal::IdentifierInUse) => {
                    match read_restriction(session, id)? {
                        Some((summary, _)) if summary.owner != session.console.dispatcher => {
                            progress.foreign_restriction = Some((id, summary.owner));
                            return Ok(false);
                        }
                        Some(_) if let Some(reason) = self.find_other_reason(session, id)? => {
                            progress.other_reason = Some((id, reason));
                            return Ok(false);
                        }
                        Some((summary, stored)) if stored == restriction => {
                            if summary.kind == RestrictionKind::Closure
                                && let Some(exchange) = session.exchanges.last_mut()
                            {
                                exchange.earlier_closure = Some(summary);
                            }
                        }
                        _ => return Ok(false),
                    }
                }
                _ => return Ok(false),
            }
            progress.ids.push(id);
            progress.missing_count -= 1;
        }
        Ok(true)
    }

    /// Returns the reason of the restriction `id`, if that differs from the order's by more than its tag.
    fn find_other_reason(
        &self,
        session: &mut Session,
        id: RestrictionId,
    ) -> Result<Option<String>> {
        let own_text = OrderTag::split_reason(self.reason.as_deref().unwrap_or_default()).0;
        let stored = session.fetch_restriction_details(id)?;
        let stored_text = stored
            .as_ref()
            .map(|it| OrderTag::split_reason(&it.reason).0);
        Ok(stored_text.filter(|&it| it != own_text).map(str::to_owned))
    }

    fn has_fixed_ids(&self) -> bool {
        self.first_id.is_some() && !self.is_id_random
    }

    fn create_part(&self, blocks: &[BlockId]) -> Restriction {
        let blocks = blocks.to_vec();
        match self.restriction {
            Restriction::Closure { .. } => Restriction::Closure { blocks },
            Restriction::StopBlocks { .. } => Restriction::StopBlocks { blocks },
            Restriction::SpeedLimit { speed_kmh, .. } => {
                Restriction::SpeedLimit { blocks, speed_kmh }
            }
            Restriction::StopTrain { .. } | Restriction::StopAll => self.restriction.clone(),
        }
    }

    /// Sends the restriction with this `index` in the order, and returns its identifier.
    fn send_part(
        &self,
        session: &mut Session,
        restriction: &Restriction,
        index: usize,
    ) -> Result<RestrictionId> {
        let mut retry_count = 0;
        loop {
            let id = RestrictionId(match self.first_id.filter(|_| retry_count == 0) {
                Some(first_id) => (first_id.checked_add(index as u32))
                    .with_context(|| format!("--id {first_id} leaves too few identifiers"))?,
                None => rand::random_range(RANDOM_IDS),
            });
            let restriction = restriction.clone();
            session.send_command(match self.reason.clone() {
                Some(reason) => Command::ImposeWithReason {
                    id,
                    restriction,
                    reason,
                },
                None => Command::Impose { id, restriction },
            })?;
            let is_in_use =
                *session.get_last_reply() == CommandReply::Refused(CommandRefusal::IdentifierInUse);
            if !is_in_use || self.has_fixed_ids() || retry_count == MAX_ID_RETRY_COUNT {
                return Ok(id);
            }
            session.exchanges.pop();
            retry_count += 1;
        }
    }
}

fn push_halves<'a>(parts: &mut VecDeque<&'a [BlockId]>, part: &'a [BlockId]) {
    let (first, second) = part.split_at(part.len() / 2);
    parts.push_front(second);
    parts.push_front(first);
}

/// Returns the part of `area` that [`Order::impose_parts`] imposes at `index`, after it has divided
/// the parts with too many successors and skipped those with none.
fn find_divided_part(
    area: &[BlockId],
    mut index: usize,
    count_successors: impl Fn(&[BlockId]) -> usize,
) -> Option<&[BlockId]> {
    let mut parts = VecDeque::from_iter(area.chunks(MAX_RESTRICTION_BLOCK_COUNT));
    loop {
        let part = parts.pop_front()?;
        match count_successors(part) {
            0 => {}
            count if count > MAX_RESTRICTION_BLOCK_COUNT && part.len() > 1 => {
                push_halves(&mut parts, part);
            }
            _ if index == 0 => return Some(part),
            _ => index -= 1,
        }
    }
}

fn is_unknown_block(reply: &CommandReply) -> bool {
    matches!(
        reply,
        CommandReply::Refused(CommandRefusal::UnknownBlock { .. })
    )
}

/// Returns the live blocks that have the track of the retired blocks of `area`.
fn follow_retired_blocks(
    area: &[BlockId],
    known: &KnownConfiguration,
) -> Result<BTreeSet<BlockId>> {
    let layout = known.get_layout().expect("a stop loads the layout");
    let is_retired = |block| layout.is_retired(block);
    let retired_blocks = Vec::from_iter(area.iter().copied().filter(|&it| is_retired(it)));
    if retired_blocks.is_empty() {
        return Ok(BTreeSet::new());
    }
    let successions = known.list_successions()?;
    Ok(BTreeSet::from_iter(list_successors(
        &retired_blocks,
        &successions,
        is_retired,
    )))
}

fn read_restriction(
    session: &mut Session,
    id: RestrictionId,
) -> Result<Option<(RestrictionSummary, Restriction)>> {
    Ok(
        match session.send_query(&Command::ShowRestriction { id })? {
            CommandReply::Restriction {
                summary,
                restriction,
            } => Some((summary, restriction)),
            _ => None,
        },
    )
}

/// Returns the blocks that the replicas have stored for `ids`, and adds them to their exchanges.
fn read_covered_blocks(session: &mut Session, ids: &[RestrictionId]) -> Result<BTreeSet<BlockId>> {
    let mut covered_blocks = BTreeSet::new();
    for &id in ids {
        let Some((_, restriction)) = read_restriction(session, id)? else {
            continue;
        };
        let blocks = get_restricted_blocks(&restriction).to_vec();
        covered_blocks.extend(&blocks);
        let is_imposition = |it: &&mut Exchange| matches!(it.reply, CommandReply::Imposed(summary) | CommandReply::PartlyImposed { summary, .. } if summary.id == id);
        if let Some(exchange) = session.exchanges.iter_mut().find(is_imposition) {
            exchange.stored_blocks = Some(blocks);
        }
    }
    Ok(covered_blocks)
}
