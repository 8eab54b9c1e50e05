//! Applies the session rules to the inputs of one batch.

use super::batch::Verdict;
use super::clock::Timestamps;
use super::session::{Session, is_state_change};
use super::table::{DeviceTable, TableWriter};
use vumara_protocol::{BatchId, InputRef, LayoutTag, Outcome, is_continuation_nonce};

pub(super) struct Admission<'a> {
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

    /// Refuses a train's first open of a generation if it names a session that is not the current one.
    /// The train cannot otherwise tell that another process has had a session under its earlier keys.
    pub(super) fn admit_train_open(
        &mut self,
        input_index: u32,
        input: InputRef<'_>,
    ) -> Option<Verdict> {
        let (header, mut verdict) = (
            &input.header,
            self.judge_device_input(input_index, input, false)?,
        );
        if (verdict.outcome, header.session) == (Outcome::SessionOpened, 0)
            && is_continuation_nonce(header.reference_height)
            && !self
                .table
                .load_session(header.device)
                .is_continued_by(header)
        {
            (verdict.outcome, verdict.session) = (Outcome::SessionMismatch, 0);
        }
        Some(self.apply_verdict(input, verdict))
    }

    /// The sensor of a retired block opens no session, and its reports are ignored.
    #[inline(always)]
    pub(super) fn admit_device_input(
        &mut self,
        input_index: u32,
        input: InputRef<'_>,
        is_retired_sensor: bool,
    ) -> Option<Verdict> {
        let verdict = self.judge_device_input(input_index, input, is_retired_sensor)?;
        Some(self.apply_verdict(input, verdict))
    }

    #[inline(always)]
    fn apply_verdict(&mut self, input: InputRef<'_>, verdict: Verdict) -> Verdict {
        if is_state_change(verdict.outcome) {
            (self.writer).store_session(&Session::after_input(&input.header, &self.batch));
        }
        verdict
    }

    #[inline(always)]
    fn judge_device_input(
        &self,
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
        Some(Verdict {
            input_index,
            outcome,
            session,
        })
    }
}
