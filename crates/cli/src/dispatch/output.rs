//! Formats certified replies as text.

use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Detection, Device, Layout, Recovery,
    RestrictionId, RestrictionKind, RestrictionSummary, Serial, TrainDetails, TrainRecord,
    TrainStatus,
};
use vumara_change::TrackState;

use super::Status;
use super::action::Plan;
use super::blocks::list_held_blocks;
use super::closure::ClosureCheck;
use super::order::Progress;
use super::serials::{SerialObject, Serials};
use super::session::Exchange;
use crate::console::describe_owner;

/// A confirmation names this many blocks. `show-restriction` names all.
const MAX_NAMED_BLOCK_COUNT: usize = 8;

pub struct Report<'a> {
    pub status: Status,
    pub plan: &'a Plan,
    pub exchanges: &'a [Exchange],
    pub progress: &'a Progress,
    pub serials: &'a Serials,
    /// One per exchange.
    pub closure_checks: &'a [Option<ClosureCheck>],
    /// The longest `permission_lifetime_ms` that a train may use, if it is known.
    pub max_lifetime_ms: Option<u64>,
    /// Whether a train can leave the cluster's track, and then run on without contact.
    pub has_neighbours: bool,
    /// Present if a command or reply can name a block.
    pub layout: Option<&'a Layout>,
    /// The area's name, if the report is a part of a network's.
    pub area: Option<&'a str>,
}

impl Report<'_> {
    pub fn format_text(&self) -> String {
        let tracks = self.closure_checks.iter().map(|check| match check {
            Some(ClosureCheck::Checked(track)) => Some(track),
            _ => None,
        });
        let has_several_heights = tracks.clone().flatten().count() > 1;
        let mut lines: Vec<_> = (self.exchanges.iter().zip(tracks.clone()))
            .flat_map(|(exchange, track)| {
                let mut lines = self.describe_exchange(exchange, track.map(|it| it.reply));
                lines.extend(self.describe_switches(exchange));
                lines.extend(self.describe_yield(exchange));
                let mut summary_index = 0;
                if let Some(summary) = &exchange.earlier_closure {
                    summary_index = lines.len();
                    let summary = self.describe_summary(summary, track.map(|it| it.reply));
                    lines.push(format!("Already imposed {summary}"));
                }
                if let Some(track) = track.filter(|_| has_several_heights) {
                    lines[summary_index] +=
                        &format!(" at height {}", track.certificate.answer.height);
                }
                lines
            })
            .collect();
        match self.plan {
            Plan::List(query) if lines.is_empty() && self.status == Status::Applied => {
                let subject = match query {
                    Command::ListTrains { .. } => "trains",
                    Command::ListPassages { .. } => "passages",
                    Command::ListProposals { .. } => "proposals",
                    _ => "restrictions",
                };
                lines.push(format!("There are no {subject}."));
            }
            Plan::Impose(_) => lines.extend(self.summarize_parts()),
            _ => {}
        }
        let certificates = (self.exchanges.iter().map(|exchange| &exchange.certificate))
            .chain(tracks.flatten().map(|track| &track.certificate));
        if let Some(certificate) = certificates.last() {
            let mut signers: Vec<_> = (certificate.proofs.iter())
                .map(|proof| proof.replica.index())
                .collect();
            signers.sort_unstable();
            let height = certificate.answer.height;
            lines.push(format!(
                "Certified by replicas {signers:?} at height {height}."
            ));
        }
        lines
            .into_iter()
            .map(|line| format!("{}\n", vumara_layout::escape_invisible(&line)))
            .collect()
    }

    fn summarize_parts(&self) -> Vec<String> {
        let Progress {
            ids, missing_count, ..
        } = self.progress;
        let part_count = ids.len() + missing_count;
        let mut lines = Vec::new();
        lines.extend(self.progress.foreign_restriction.map(|(id, owner)| {
            let consequence = match owner {
                Recovery::OWNER => "",
                _ => ", who can lift it alone",
            };
            format!(
                "INCOMPLETE: restriction {} belongs to {}{consequence}. Choose another --id.",
                id.0,
                describe_owner(owner)
            )
        }));
        lines.extend(self.progress.other_reason.iter().map(|(id, reason)| {
            format!(
                "INCOMPLETE: restriction {} is another order, with reason={reason:?}. Its lift would end this one too. Choose another --id.",
                id.0
            )
        }));
        match (self.progress.is_incomplete(), missing_count) {
            (true, 0) if !self.progress.selector_errors.is_empty() => {
                lines.extend(self.progress.selector_errors.iter().map(|error| {
                    format!("INCOMPLETE: {error} after a change, and its track may not be stopped.")
                }))
            }
            (true, 0) => lines.push(
                "INCOMPLETE: the area may have newer blocks, which are not stopped.".to_owned(),
            ),
            (true, _) => lines.push(format!(
                "INCOMPLETE: only {} of the area's {part_count} restrictions are confirmed.",
                ids.len()
            )),
            (false, 0) if self.status == Status::Refused && part_count > 1 => lines.push(format!(
                "All {part_count} restrictions of the area are imposed."
            )),
            _ if self.status != Status::Applied => return lines,
            _ => {}
        }
        if !ids.is_empty() && self.area.is_none() {
            let serials: Option<Vec<_>> = (ids.iter())
                .map(|&id| Some(self.find_restriction_serial(id)?.to_string()))
                .collect();
            let serials =
                serials.map_or_else(String::new, |it| format!(" --serial {}", it.join(",")));
            let ids: Vec<_> = ids.iter().map(|id| id.0.to_string()).collect();
            lines.push(format!(
                "To lift: vumara dispatch lift {}{serials}",
                ids.join(" ")
            ));
        }
        lines
    }

    fn describe_exchange(
        &self,
        exchange: &Exchange,
        track_state: Option<TrackState>,
    ) -> Vec<String> {
        let command = self.describe_command(&exchange.command);
        match &exchange.reply {
            CommandReply::Refused(CommandRefusal::BlockNotUnknown { block }) => vec![format!(
                "Refused: {command}: block {} is reported clear or occupied.",
                self.quote_names(&[*block])
            )],
            CommandReply::Refused(CommandRefusal::BlockNotHeld { block }) => vec![format!(
                "Refused: {command}: the giver does not hold block {}.",
                self.quote_names(&[*block])
            )],
            CommandReply::Refused(CommandRefusal::HandoverPending { block, receiver }) => {
                vec![format!(
                    "Refused: {command}: block {} is already being handed over to train {}.",
                    self.quote_names(&[*block]),
                    receiver.0
                )]
            }
            _ if self.progress.is_repetition(exchange) => Vec::from_iter(
                exchange
                    .earlier_closure
                    .is_none()
                    .then(|| format!("Already imposed: {command}.")),
            ),
            CommandReply::Refused(
                CommandRefusal::UnknownRestriction
                | CommandRefusal::UnknownClosure
                | CommandRefusal::NoRemoval,
            ) if let Some(lines) = self.describe_other_serial(&exchange.command) => lines.into(),
            CommandReply::Refused(reason) => vec![format!("Refused: {command}: {reason}.")],
            CommandReply::AwaitingConfirmation { expires_at_ms } => {
                let batch_time_ms = exchange.certificate.answer.batch_time_ms;
                let remaining_s = expires_at_ms.saturating_sub(batch_time_ms) / 1000;
                let mut lines = vec![
                    format!(
                        "NOT IN EFFECT: this needs two dispatchers. Within {remaining_s} s, another one must run:"
                    ),
                    format!(
                        "  vumara dispatch {}",
                        self.describe_with_serial(&exchange.command)
                    ),
                ];
                if remaining_s == 0 {
                    lines.push("This proposal may have expired, so repeat it first.".to_owned());
                }
                lines
            }
            CommandReply::Applied if matches!(exchange.command, Command::MoveSwitch { .. }) => {
                vec![
                format!("Applied: {command}."),
                "It moves once its block is reported clear. `show-switches` tells when it is set."
                    .to_owned(),
                "Closing the block cancels the move. In a closed block it moves at once or never."
                    .to_owned(),
            ]
            }
            CommandReply::Applied
                if matches!(
                    exchange.command,
                    Command::ClampSwitch {
                        position_index: Some(_),
                        ..
                    }
                ) =>
            {
                vec![
                    format!("Applied: {command}."),
                    "The clamp ends if the switch is detected in another position: check `show-switches`.".to_owned(),
                ]
            }
            CommandReply::Applied
                if let Command::BeginRemoval { train } = exchange.command
                    && let Some(serial) = self.serials.get(&SerialObject::Removal(train)) =>
            {
                vec![
                    format!("Applied: {command}."),
                    format!("The removal has serial {serial}."),
                ]
            }
            CommandReply::Applied => vec![format!("Applied: {command}.")],
            CommandReply::KeysRevoked { device } => {
                let mut lines = vec![
                    format!("Applied: {command}."),
                    "The device needs the next key generation, from `vumara keys issue --generation`."
                        .to_owned(),
                ];
                if let Device::Dispatcher(_) | Device::Train(_) = device
                    && self.has_neighbours
                    && self.area.is_none()
                {
                    lines.push("Its keys for other areas, also as a guest, stay valid until they are revoked there.".to_owned());
                }
                lines
            }
            CommandReply::Imposed(summary) | CommandReply::PartlyImposed { summary, .. } => {
                let mut lines = vec![format!(
                    "Imposed {}",
                    self.describe_summary(summary, track_state)
                )];
                let blocks = self.list_blocks(exchange);
                if !blocks.is_empty() {
                    let (named, others) = blocks.split_at(blocks.len().min(MAX_NAMED_BLOCK_COUNT));
                    let suffix = match others.len() {
                        0 => String::new(),
                        count => format!(" and {count} more"),
                    };
                    lines.push(format!("  {}{suffix}", self.quote_names(named)));
                }
                lines
            }
            CommandReply::Restrictions { .. }
            | CommandReply::Reasons { .. }
            | CommandReply::Train { .. } => {
                unreachable!("the console sends only the queries for details")
            }
            CommandReply::RestrictionDetails { entries, .. } => entries
                .iter()
                .map(|entry| self.describe_restriction(entry))
                .collect(),
            CommandReply::Trains { entries, .. } => entries
                .iter()
                // Every area has every train of the network.
                .filter(|it| {
                    self.area.is_none()
                        || it.record != TrainRecord::default()
                        || it.passage_count > 0
                        || !it.name.is_empty()
                })
                .map(|entry| self.describe_train(entry))
                .collect(),
            CommandReply::Passages { entries } => entries
                .iter()
                .map(|entry| self.describe_passage(entry))
                .collect(),
            CommandReply::Proposals { entries, .. } => entries
                .iter()
                .map(|entry| self.describe_proposal(entry))
                .collect(),
            CommandReply::Restriction { summary, .. } => {
                let blocks = self.list_blocks(exchange);
                let names =
                    (blocks.iter()).map(|&block| format!("  {}", self.get_block_name(block)));
                let summary = &RestrictionSummary {
                    block_count: blocks.len() as u16,
                    ..*summary
                };
                [self.describe_summary(summary, track_state)]
                    .into_iter()
                    .chain(names)
                    .collect()
            }
            CommandReply::Switches { .. } => Vec::new(),
            CommandReply::TrainDetails(details) | CommandReply::TrainHolding { details, .. } => {
                self.describe_train_details(details)
            }
            CommandReply::Block {
                holder,
                detection,
                closure,
                speed_limit_kmh,
                is_stopped,
            } => {
                let detection = match detection {
                    Detection::Clear => "clear",
                    Detection::Occupied => "occupied",
                    Detection::Unknown => "unknown",
                };
                vec![
                    format_field("Detection", Some(detection.to_owned())),
                    format_field("Holder", holder.map(|train| format!("train {}", train.0))),
                    format_field("Closure", closure.map(|id| format!("restriction {}", id.0))),
                    format_field(
                        "Speed limit",
                        speed_limit_kmh.map(|kmh| format!("{kmh} km/h")),
                    ),
                    format_field("Block stop", is_stopped.then(|| "in force".to_owned())),
                ]
            }
        }
    }

    /// Tells how to repeat a refused `command` for the object that now has its identifier.
    fn describe_other_serial(&self, command: &Command) -> Option<[String; 3]> {
        let refused = self.describe_command(command);
        let (command, sent_serial) = command.split_serial();
        let object = SerialObject::from_command(command)?;
        let serial = (self.serials.get(&object)).filter(|&&serial| Some(serial) != sent_serial)?;
        let (noun, query) = match object {
            SerialObject::Restriction(id) => ("restriction", Command::ShowRestriction { id }),
            SerialObject::Removal(train) => ("removal", Command::ShowTrain { train }),
        };
        let query = self.describe_command(&query);
        Some([
            match sent_serial {
                Some(_) => format!("Refused: {refused}: that {noun} no longer exists."),
                None => {
                    format!("Refused: {refused}: this console has not shown the current {noun}.")
                }
            },
            format!(
                "The current {noun} has serial {serial}. If `{query}` shows the one that you mean, run:"
            ),
            format!("  vumara dispatch {}", self.describe_with_serial(command)),
        ])
    }

    fn describe_train_details(&self, details: &TrainDetails) -> Vec<String> {
        let record = &details.record;
        let status = match (record.status, details.remaining_wait_ms.div_ceil(1000)) {
            (TrainStatus::Active, _) => "active".to_owned(),
            (TrainStatus::Removed, _) => "removed".to_owned(),
            (TrainStatus::Removing { .. }, remaining_s) => {
                format!("being removed; complete-removal is possible in {remaining_s} s")
            }
        };
        let position = (details.queue_position > 0).then(|| details.queue_position.to_string());
        let yield_order = details.yield_order.map(|order| {
            let block = self.quote_names(&[order.block]);
            match order.leader {
                Some(leader) => format!("{block}, until train {} has taken it", leader.0),
                None => format!("{block}, until withdraw-yield"),
            }
        });
        let mut lines = vec![
            format_field("Status", Some(status)),
            self.format_block_field("Holds, rear first", &self.list_held_blocks(record)),
            self.format_block_field("On-sight permit", &record.permit),
            self.format_block_field("Waits for", &details.awaited_blocks),
            format_field("Queue position", position),
            format_field("Yield order", yield_order),
        ];
        if let Some(serial) = details.removal_serial {
            lines.push(format_field("Removal serial", Some(serial.to_string())));
        }
        lines
    }

    pub(super) fn find_restriction_serial(&self, id: RestrictionId) -> Option<Serial> {
        self.serials.get(&SerialObject::Restriction(id)).copied()
    }

    fn describe_summary(
        &self,
        summary: &RestrictionSummary,
        track_state: Option<TrackState>,
    ) -> String {
        let state = self.describe_state(summary.kind, track_state);
        format_summary(summary, self.find_restriction_serial(summary.id), &state)
    }

    pub(super) fn describe_state(
        &self,
        kind: RestrictionKind,
        track_state: Option<TrackState>,
    ) -> String {
        match (kind, track_state) {
            (_, Some(TrackState::Held { .. })) => {
                "NOT YET IN FORCE: a train still holds one of its blocks".to_owned()
            }
            (_, Some(TrackState::Clear)) => "in force".to_owned(),
            (_, Some(TrackState::Passage { train, block })) => format!(
                "NOT IN FORCE: a passage admits train {index} to block {}, until `withdraw-on-sight {index}`",
                self.quote_names(&[block]),
                index = train.0
            ),
            (_, Some(TrackState::Retired)) => {
                "NOT PROTECTED: all its blocks are retired".to_owned()
            }
            (_, Some(TrackState::Occupied { block })) => format!(
                "NOT PROTECTED: block {} is occupied",
                self.quote_names(&[block])
            ),
            (_, Some(TrackState::Unknown { block })) => format!(
                "NOT PROTECTED: block {} has no valid report",
                self.quote_names(&[block])
            ),
            (RestrictionKind::Closure, _) => {
                "NOT CHECKED: `show-restriction` tells whether its blocks are clear".to_owned()
            }
            _ => {
                let limit = match self.max_lifetime_ms {
                    Some(it) => format!("for {} s after the order", it.div_ceil(1000)),
                    None => "until its permission lapses".to_owned(),
                };
                let exception = match self.has_neighbours {
                    true => ", or without limit once it has left this area",
                    false => "",
                };
                format!("ordered: a train without contact may go on {limit}{exception}")
            }
        }
    }

    pub(super) fn list_blocks(&self, exchange: &Exchange) -> Vec<BlockId> {
        (self.layout).map_or_else(Vec::new, |layout| exchange.list_blocks(layout))
    }

    pub(super) fn list_held_blocks(&self, record: &TrainRecord) -> Vec<BlockId> {
        list_held_blocks(self.get_layout(), record)
    }

    fn format_block_field(&self, label: &str, blocks: &[BlockId]) -> String {
        format_field(
            label,
            (!blocks.is_empty()).then(|| self.quote_names(blocks)),
        )
    }

    /// Quotes the names for a shell, so that they can be pasted into another command.
    pub(super) fn quote_names(&self, blocks: &[BlockId]) -> String {
        shlex::try_join(blocks.iter().map(|&block| self.get_block_name(block)))
            .expect("a block name has no control character")
    }

    pub(super) fn get_block_name(&self, block: BlockId) -> &str {
        self.get_layout().block_name(block)
    }

    pub(super) fn get_layout(&self) -> &Layout {
        self.layout
            .expect("the layout is loaded for every action that names a block")
    }
}

/// Whether the text for `exchange` can state how long a train may go on.
pub fn states_lifetime(exchange: &Exchange) -> bool {
    match &exchange.reply {
        CommandReply::Imposed(summary)
        | CommandReply::PartlyImposed { summary, .. }
        | CommandReply::Restriction { summary, .. } => summary.kind != RestrictionKind::Closure,
        reply => matches!(reply, CommandReply::RestrictionDetails { .. }),
    }
}

pub fn format_summary(summary: &RestrictionSummary, serial: Option<Serial>, state: &str) -> String {
    let blocks = match summary.block_count {
        1 => "1 block".to_owned(),
        count => format!("{count} blocks"),
    };
    let effect = match summary.kind {
        RestrictionKind::Closure => format!("closure of {blocks}"),
        RestrictionKind::StopBlocks => format!("stop on {blocks}"),
        RestrictionKind::StopTrain { train } => format!("stop of train {}", train.0),
        RestrictionKind::StopAll => "stop of all trains".to_owned(),
        RestrictionKind::SpeedLimit { speed_kmh } => format!("{speed_kmh} km/h on {blocks}"),
    };
    let serial = serial.map_or_else(String::new, |serial| format!(", serial {serial}"));
    let owner = describe_owner(summary.owner);
    format!("{}: {effect}, by {owner}{serial}, {state}", summary.id.0)
}

pub fn format_field(label: &str, value: Option<String>) -> String {
    format!("{label:<19}{}", value.as_deref().unwrap_or("none"))
}
