//! Applies the session rules to the inputs of one batch.

use super::batch::Verdict;
use super::clock::Timestamps;
use super::rules_version::RulesVersion;
use super::session::{Session, is_state_change};
use super::table::{DeviceTable, TableWriter};
use vumara_protocol::{BatchId, InputRef, LayoutTag, Outcome};

pub(super) struct Admission<'a> {
    pub(super) version: RulesVersion,
    pub(super) batch: BatchId,
    pub(super) layout_tags: &'a [LayoutTag],
    pub(super) timestamps: Timestamps<'a>,
    pub(super) table: &'a DeviceTable,
    pub(super) writer: TableWriter<'a>,
}

impl Admission<'_> {
    /// Applies the session rules. Returns `None` if `input` is ignored.
    #[inline]
    pub(super) fn admit_input(&mut self, input_index: u32, input: InputRef<'_>) -> Option<Verdict> {
        self.admit_device_input(input_index, input, false)
    }

    /// The sensor of a retired block opens no session, and its reports are ignored.
    #[inline(always)]
    pub(super) fn admit_device_input(
        &mut self,
        input_index: u32,
        input: InputRef<'_>,
        is_retired_sensor: bool,
    ) -> Option<Verdict> {
        let header = &input.header;
        let mut stored = self.table.load_session(header.device);
        if stored.is_rotation(header) {
            stored = Session::unopened(header.device, header.generation);
        }
        let (mut outcome, mut session) = stored.judge_input(header)?;
        match outcome {
            // A session of version 1 has stated no layout.
            Outcome::Executed if stored.height < self.timestamps.clock.start_height => return None,
            Outcome::Executed if is_retired_sensor => return None,
            Outcome::Executed | Outcome::KeysRevoked => {}
            _ if !is_retired_sensor && self.layout_tags.iter().any(|tag| tag == input.payload) => {}
            _ => (outcome, session) = (Outcome::LayoutMismatch, stored.number()),
        }
        if is_state_change(outcome) {
            (self.writer).store_session(&Session::after_input(header, &self.batch));
        }
        Some(Verdict {
            input_index,
            outcome,
            session,
        })
    }
}
