//! Serves the statements of the recovery keys to devices.

use super::DeviceEndpoint;
use super::connection::Connection;
use std::sync::Arc;
use vumara_protocol::SignedStatement;
use vumara_protocol::frame::{RecoveryPart, RecoveryRequest};

#[derive(Debug)]
struct Entry {
    key_set: u32,
    /// `None` for a key replacement.
    manifest_epoch: Option<u32>,
    encoding: Vec<u8>,
}

/// The encoded statements that a replica serves.
#[derive(Debug, Default)]
pub struct ServedStatements(Vec<Entry>);

impl ServedStatements {
    /// Encodes `statements`, which may have any order.
    pub fn new<'a>(statements: impl IntoIterator<Item = &'a SignedStatement>) -> Self {
        let create_entry = |signed: &SignedStatement| Entry {
            key_set: signed.statement.key_set,
            manifest_epoch: (signed.statement.get_manifest()).map(|_| signed.statement.epoch),
            encoding: signed.encode(),
        };
        Self(statements.into_iter().map(create_entry).collect())
    }

    /// Returns the requested part of the newest later manifest that the key set has signed, or else
    /// of that set's replacement. An offset beyond its end, which resumes another statement, counts as 0.
    pub fn find_part(&self, request: &RecoveryRequest) -> Option<RecoveryPart<'_>> {
        let entry = (self.0.iter().filter(|it| it.key_set == request.key_set))
            .filter(|it| it.manifest_epoch.is_none_or(|epoch| epoch > request.epoch))
            .max_by_key(|it| it.manifest_epoch)?;
        RecoveryPart::from_statement(&entry.encoding, request.offset)
            .or_else(|| RecoveryPart::from_statement(&entry.encoding, 0))
    }
}

impl Connection {
    /// Answers the pending request, if `statements` have its part.
    pub(super) fn answer_recovery_request(&mut self, statements: &ServedStatements) -> bool {
        let Some(part) = (self.recovery_request.as_ref()).and_then(|it| statements.find_part(it))
        else {
            return false;
        };
        self.recovery_request = None;
        part.write_frame(&mut self.output);
        true
    }
}

impl DeviceEndpoint {
    /// Serves `statements` from now on, also to the connections whose request had no answer.
    pub fn set_statements(&mut self, statements: &Arc<ServedStatements>) {
        if Arc::ptr_eq(&self.statements, statements) {
            return;
        }
        self.statements = Arc::clone(statements);
        let answered_ids = Vec::from_iter(
            (self.connections.slots.iter_mut().flatten())
                .filter_map(|it| it.answer_recovery_request(statements).then_some(it.id)),
        );
        for id in answered_ids {
            self.connections.mark_writable(id);
        }
    }
}
