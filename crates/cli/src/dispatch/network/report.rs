//! What an order has achieved in one area.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use serde_json::{Value, json};
use vumara_authority::{DispatcherId, RestrictionDetails, RestrictionId, Serial, TrainDetails};
use vumara_client::AreaStatus;
use vumara_config::AreaEntry;
use vumara_layout::{Layout, escape_invisible};
use vumara_protocol::AnswerCertificate;

use super::borders::BorderTrain;
use super::files::AreaFiles;
use crate::dispatch::blocks::list_held_blocks;

/// A train's state in one area, and the layout to which it refers.
pub struct TrainLocation {
    pub details: TrainDetails,
    pub layout: Arc<Layout>,
    /// False if a recovery may have restored a path that the train has left.
    pub is_confirmed: bool,
}

impl TrainLocation {
    pub fn list_block_names(&self) -> Vec<&str> {
        let blocks = list_held_blocks(&self.layout, &self.details.record);
        Vec::from_iter(blocks.into_iter().map(|it| self.layout.block_name(it)))
    }
}

pub struct AreaReport<'a> {
    /// The index in the network file.
    pub index: usize,
    pub entry: &'a AreaEntry,
    pub status: AreaStatus,
    pub has_keys: bool,
    pub is_guest: bool,
    pub dispatcher: Option<DispatcherId>,
    /// The replies, as for one cluster.
    pub text: String,
    /// The replies, as for one cluster.
    pub document: Value,
    /// What follows from the replies, and who must act.
    pub notes: Vec<String>,
    pub error: Option<String>,
    /// Why a newer layout may have selected track, although the area is not concerned.
    pub unchecked_cause: Option<String>,
    /// The restrictions that the order has in this area.
    pub restrictions: Vec<(RestrictionId, Option<Serial>)>,
    /// The identifiers of a `lift` that this area has accounted for.
    pub found_ids: Vec<u32>,
    pub location: Option<TrainLocation>,
    pub certificates: Vec<AnswerCertificate>,
    /// What a `list` or `show-restriction` has found.
    pub queried_restrictions: Vec<RestrictionDetails>,
    /// What a `lift` without serials would end here.
    pub lift_candidates: Vec<RestrictionDetails>,
    /// The restricted trains whose held path ends at a border. An error if they cannot be read.
    pub border_trains: Result<Vec<BorderTrain>, String>,
    /// The newest layout that the order has loaded.
    pub layout: Option<Arc<Layout>>,
    /// Whether `error` is about the arguments, so that a repetition cannot succeed.
    pub has_invalid_arguments: bool,
    /// Whether the dispatcher that the order revokes is a guest here.
    pub is_revoked_guest: bool,
    printed_lines: Vec<String>,
}

impl<'a> AreaReport<'a> {
    pub fn new(files: &AreaFiles<'a>) -> Self {
        let credentials = files.credentials.as_ref();
        Self {
            index: files.index,
            entry: files.entry,
            status: AreaStatus::NotConcerned,
            has_keys: credentials.is_some(),
            is_guest: credentials.is_some_and(|it| it.is_guest),
            dispatcher: credentials.and_then(|it| it.dispatcher),
            text: String::new(),
            document: json!({"results": []}),
            notes: Vec::new(),
            error: None,
            unchecked_cause: None,
            restrictions: Vec::new(),
            found_ids: Vec::new(),
            location: None,
            certificates: Vec::new(),
            queried_restrictions: Vec::new(),
            lift_candidates: Vec::new(),
            border_trains: Ok(Vec::new()),
            layout: None,
            has_invalid_arguments: false,
            is_revoked_guest: false,
            printed_lines: Vec::new(),
        }
    }

    pub fn fail(&mut self, status: AreaStatus, error: &anyhow::Error) {
        (self.status, self.error) = (status, Some(format!("{error:#}")));
    }

    /// Returns the area's section, without the lines of an earlier call. The summary covers the areas
    /// that have none.
    pub fn format_new_text(&mut self) -> String {
        let all_lines = Vec::from_iter(
            (self.text.lines().map(str::to_owned))
                .chain(self.error.clone())
                .chain(self.notes.clone()),
        );
        let printed_lines = BTreeSet::from_iter(mem::replace(&mut self.printed_lines, all_lines));
        let lines =
            Vec::from_iter((self.printed_lines.iter()).filter(|it| !printed_lines.contains(*it)));
        if lines.is_empty() {
            return String::new();
        }
        let heading = match self.status {
            AreaStatus::NotConcerned => "not concerned",
            AreaStatus::Applied => "executed",
            AreaStatus::NotAuthorized => "NOT AUTHORIZED, its own dispatchers must act",
            AreaStatus::AwaitingConfirmation => "AWAITS A SECOND DISPATCHER",
            AreaStatus::Refused => "REFUSED",
            AreaStatus::NotSent => "NOT SENT",
            AreaStatus::Unknown => "NO ANSWER, the last command may or may not take effect",
        };
        let role = if self.is_guest { " (guest)" } else { "" };
        let body = (lines.iter()).map(|line| format!("  {}\n", escape_invisible(line)));
        format!("{}{role}: {heading}\n", self.entry.name) + &String::from_iter(body)
    }

    pub fn to_json(&self) -> Value {
        let mut document = self.document.clone();
        document["name"] = json!(self.entry.name);
        document["status"] = json!(match self.status {
            AreaStatus::NotConcerned => "not_concerned",
            AreaStatus::Applied => "applied",
            AreaStatus::NotAuthorized => "not_authorized",
            AreaStatus::AwaitingConfirmation => "awaiting_confirmation",
            AreaStatus::Refused => "refused",
            AreaStatus::NotSent => "not_sent",
            AreaStatus::Unknown => "unknown",
        });
        document["role"] = json!(match (self.has_keys, self.is_guest) {
            (false, _) => "none",
            (true, true) => "guest",
            (true, false) => "home",
        });
        document["notes"] = json!(self.notes);
        if let Some(error) = &self.error {
            document["error"] = json!(error);
        }
        if self.unchecked_cause.is_some() {
            document["is_unchecked"] = json!(true);
        }
        if let Some(location) = &self.location {
            document["held_block_names"] = json!(location.list_block_names());
        }
        document
    }
}
