//! Formats the entries of lists. Names and reasons are quoted, so they cannot imitate other output.

use vumara_authority::{
    Passage, Proposal, RestrictionDetails, RestrictionKind, TrainEntry, TrainStatus,
};

use super::output::{Report, format_summary};

impl Report<'_> {
    pub(super) fn describe_restriction(&self, entry: &RestrictionDetails) -> String {
        let state = match (entry.summary.kind, entry.summary.is_in_force) {
            (RestrictionKind::Closure, true) => "in force".to_owned(),
            (_, false) => "NOT IN FORCE: `show-restriction` tells why".to_owned(),
            (kind, true) => self.describe_state(kind, None),
        };
        let summary = format_summary(&entry.summary, Some(entry.serial), &state);
        match entry.reason.as_str() {
            "" => summary,
            reason => format!("{summary}. Reason: {reason:?}"),
        }
    }

    pub(super) fn describe_train(&self, entry: &TrainEntry) -> String {
        let name = match entry.name.as_str() {
            "" => String::new(),
            name => format!(" {name:?}"),
        };
        let status = match entry.record.status {
            TrainStatus::Active => "active",
            TrainStatus::Removing { .. } => "being removed",
            TrainStatus::Removed => "removed",
        };
        let passages = match entry.passage_count {
            0 => String::new(),
            count => format!(", passages: {count}"),
        };
        let holding = match &self.list_held_blocks(&entry.record)[..] {
            [] => "not registered".to_owned(),
            blocks => format!("holds {}", self.quote_names(blocks)),
        };
        format!("{}{name}: {status}{passages}, {holding}", entry.train.0)
    }

    pub(super) fn describe_passage(&self, passage: &Passage) -> String {
        let mut line = format!(
            "{}: on sight at up to {} km/h",
            self.quote_names(&[passage.block]),
            passage.speed_kmh
        );
        if let Some(id) = passage.closure {
            line += &format!(", despite closure {}", id.0);
        }
        if passage.is_handover {
            line += ", by handover";
        }
        line
    }

    pub(super) fn describe_proposal(&self, proposal: &Proposal) -> String {
        let command = self.describe_with_serial(&proposal.command);
        format!("By dispatcher {}: {command}", proposal.dispatcher.0)
    }
}
