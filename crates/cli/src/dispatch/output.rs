//! Formats certified replies as text or JSON.

use std::collections::BTreeMap;

use serde_json::json;
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Detection, Device, Layout, RestrictionKind,
    RestrictionSummary, TrainRecord, TrainStatus,
};
use vumara_observer::audit::get_restricted_blocks;

use super::Status;
use super::action::Plan;
use super::closure::TrackState;
use super::session::Exchange;

/// A confirmation names this many blocks. `show-restriction` names all.
const MAX_NAMED_BLOCK_COUNT: usize = 8;

pub struct Report<'a> {
    pub status: Status,
    pub plan: &'a Plan,
    pub exchanges: &'a [Exchange],
    /// One per exchange.
    pub track_states: &'a [Option<TrackState>],
    pub permission_lifetime_ms: u64,
    /// Present if a command or reply can name a block.
    pub layout: Option<&'a Layout>,
}

impl Report<'_> {
    pub fn format_json(&self) -> serde_json::Result<String> {
        let results =
            self.exchanges
                .iter()
                .zip(self.track_states)
                .map(|(exchange, track_state)| {
                    let block_names: BTreeMap<_, _> = (self.list_blocks(exchange).into_iter())
                        .map(|block| (block.0, self.get_block_name(block)))
                        .collect();
                    let mut result = json!({
                        "command": exchange.command,
                        "reply": exchange.reply,
                        "height": exchange.certificate.answer.height,
                        "batch_time_ms": exchange.certificate.answer.batch_time_ms,
                        "block_names": block_names,
                    });
                    if let Some(track_state) = track_state {
                        result["track"] = json!(track_state);
                    }
                    if let CommandReply::Train { record, .. } = &exchange.reply {
                        result["held_blocks"] = json!(self.list_held_blocks(record));
                    }
                    result
                });
        let document = json!({"status": self.status, "results": results.collect::<Vec<_>>()});
        Ok(serde_json::to_string_pretty(&document)? + "\n")
    }

    pub fn format_text(&self) -> String {
        let mut lines: Vec<_> = (self.exchanges.iter().zip(self.track_states))
            .flat_map(|(exchange, track_state)| self.describe_exchange(exchange, *track_state))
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
            Plan::Impose { restrictions, .. } => {
                lines.extend(self.summarize_parts(restrictions.len()))
            }
            _ => {}
        }
        if let Some(last) = self.exchanges.last() {
            let mut signers: Vec<_> = (last.certificate.proofs.iter())
                .map(|proof| proof.replica.index())
                .collect();
            signers.sort_unstable();
            let height = last.certificate.answer.height;
            lines.push(format!(
                "Certified by replicas {signers:?} at height {height}."
            ));
        }
        lines
            .into_iter()
            .map(|line| format!("{}\n", vumara_layout::escape_invisible(&line)))
            .collect()
    }

    fn summarize_parts(&self, part_count: usize) -> Vec<String> {
        let ids: Vec<_> = (self.exchanges.iter())
            .filter_map(|exchange| match &exchange.reply {
                CommandReply::Imposed(summary) => Some(summary.id.0.to_string()),
                _ => None,
            })
            .collect();
        let mut lines = Vec::new();
        if !ids.is_empty() {
            if ids.len() < part_count {
                lines.push(format!(
                    "INCOMPLETE: only {} of the area's {part_count} restrictions are imposed.",
                    ids.len()
                ));
            }
            lines.push(format!("To lift: vumara dispatch lift {}", ids.join(" ")));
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
            CommandReply::Refused(reason) => vec![format!("Refused: {command}: {reason}.")],
            CommandReply::AwaitingConfirmation { expires_at_ms } => {
                let batch_time_ms = exchange.certificate.answer.batch_time_ms;
                let remaining_s = expires_at_ms.saturating_sub(batch_time_ms) / 1000;
                vec![
                    format!(
                        "NOT IN EFFECT: this needs two dispatchers. Within {remaining_s} s, another one must run:"
                    ),
                    format!("  vumara dispatch {command}"),
                ]
            }
            CommandReply::Applied => vec![format!("Applied: {command}.")],
            CommandReply::KeysRevoked { .. } => vec![
                format!("Applied: {command}."),
                "The device needs the next key generation, from `vumara keys issue --generation`."
                    .to_owned(),
            ],
            CommandReply::Imposed(summary) => {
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
            CommandReply::Restrictions { entries, .. } => entries
                .iter()
                .map(|summary| self.describe_summary(summary, None))
                .collect(),
            CommandReply::Reasons { entries, .. } => entries
                .iter()
                .map(|entry| self.describe_reason(entry))
                .collect(),
            CommandReply::Trains { entries, .. } => entries
                .iter()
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
            CommandReply::Restriction {
                summary,
                restriction,
            } => {
                let names = (get_restricted_blocks(restriction).iter())
                    .map(|&block| format!("  {}", self.get_block_name(block)));
                [self.describe_summary(summary, track_state)]
                    .into_iter()
                    .chain(names)
                    .collect()
            }
            CommandReply::Train {
                record,
                remaining_wait_ms,
            } => {
                let status = match (record.status, remaining_wait_ms.div_ceil(1000)) {
                    (TrainStatus::Active, _) => "active".to_owned(),
                    (TrainStatus::Removed, _) => "removed".to_owned(),
                    (TrainStatus::Removing { .. }, remaining_s) => {
                        format!("being removed; complete-removal is possible in {remaining_s} s")
                    }
                };
                vec![
                    format_field("Status", Some(status)),
                    self.format_block_field("Holds, rear first", &self.list_held_blocks(record)),
                    self.format_block_field("On-sight permit", &record.permit),
                ]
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

    pub(super) fn describe_summary(
        &self,
        summary: &RestrictionSummary,
        track_state: Option<TrackState>,
    ) -> String {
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
        let state = match (summary.kind, track_state) {
            _ if !summary.is_in_force => {
                "NOT YET IN FORCE: a train still holds one of its blocks".to_owned()
            }
            (_, Some(TrackState::Clear)) => "in force".to_owned(),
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
            _ => format!(
                "ordered: a train without contact may go on for {} s after the order",
                self.permission_lifetime_ms.div_ceil(1000)
            ),
        };
        format!(
            "{}: {effect}, by dispatcher {}, {state}",
            summary.id.0, summary.owner.0
        )
    }

    /// Returns every block that the command or its reply names.
    fn list_blocks(&self, exchange: &Exchange) -> Vec<BlockId> {
        match (&exchange.command, &exchange.reply) {
            (
                Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. },
                _,
            )
            | (_, CommandReply::Restriction { restriction, .. }) => {
                get_restricted_blocks(restriction).to_vec()
            }
            (Command::PermitOnSight { blocks, .. } | Command::PermitPassage { blocks, .. }, _) => {
                blocks.clone()
            }
            (_, CommandReply::Passages { entries }) => {
                entries.iter().map(|passage| passage.block).collect()
            }
            (
                Command::ShowBlock { block }
                | Command::RevokeKeys {
                    device: Device::Sensor(block),
                },
                _,
            ) => vec![*block],
            (_, CommandReply::Train { record, .. }) => {
                [&self.list_held_blocks(record)[..], &record.permit].concat()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn list_held_blocks(&self, record: &TrainRecord) -> Vec<BlockId> {
        (record.path.iter())
            .map(|&segment| self.get_layout().segment_block(segment))
            .collect()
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

    fn get_layout(&self) -> &Layout {
        self.layout
            .expect("the layout is loaded for every action that names a block")
    }
}

fn format_field(label: &str, value: Option<String>) -> String {
    format!("{label:<19}{}", value.as_deref().unwrap_or("none"))
}
