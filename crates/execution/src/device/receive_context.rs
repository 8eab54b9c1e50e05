//! What an endpoint lends to a connection that handles received bytes.

use super::links::LinkFrames;
use super::senders::SenderTable;
use super::statements::ServedStatements;
use crate::Received;
use std::cell::OnceCell;
use std::sync::Arc;
use vumara_consensus::{FlowStatus, Micros};
use vumara_protocol::frame::{Receipt, SignedSecretId};
use vumara_protocol::{DeviceRoster, DeviceSecrets, Identity, InputList, KeyTable};

/// The least delay in a receipt while unchanged reports are dropped on arrival.
const SHEDDING_DELAY_US: Micros = 500_000;

/// Totals since the endpoint was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EndpointStatistics {
    /// Inputs passed to ordering.
    pub accepted_input_count: u64,
    /// Inputs above a device's rate limit, of a device outside the roster, or under a replaced key.
    pub dropped_input_count: u64,
    /// Unchanged reports that arrived while [`Received::is_shedding`] held.
    pub shed_input_count: u64,
    /// Connections that ended with a [`crate::ConnectionError`].
    pub rejected_connection_count: u64,
    /// Answers and acknowledgements added to an output buffer.
    pub sent_answer_count: u64,
    /// Answers and acknowledgements whose connection was closed or had a full output buffer.
    pub dropped_answer_count: u64,
    /// Devices named in notifications that were added to an output buffer.
    pub notification_count: u64,
}

/// What checking an input requires, besides the connection's challenge.
pub(super) struct Verifier {
    pub(super) secrets: DeviceSecrets,
    pub(super) roster: DeviceRoster,
    /// Empty until execution has a state.
    pub(super) controllers: vumara_authority::Controllers,
    pub(super) key_table: Arc<KeyTable>,
    pub(super) signed_secret_id: OnceCell<SignedSecretId>,
}

/// The parts of the endpoint that a connection uses while it handles received bytes.
pub(super) struct ReceiveContext<'a> {
    pub(super) now: Micros,
    pub(super) flow_status: FlowStatus,
    pub(super) identity: &'a Identity,
    pub(super) verifier: &'a Verifier,
    pub(super) link_frames: &'a LinkFrames,
    pub(super) statements: &'a ServedStatements,
    pub(super) upgrade_report: &'a super::SharedUpgradeReport,
    pub(super) fork_detector: &'a crate::ForkDetector,
    pub(super) senders: &'a mut SenderTable,
    pub(super) received: &'a mut Received,
    pub(super) group_buffer: &'a mut InputList,
    pub(super) statistics: &'a mut EndpointStatistics,
}

impl ReceiveContext<'_> {
    /// Until then, a device that an inherited change added would get the key of a new device.
    pub(super) fn has_inherited_links(&self) -> bool {
        (self.identity.cluster.inheritance.as_ref())
            .is_none_or(|it| self.link_frames.count_links() as usize >= it.link_digests.len())
    }

    pub(super) fn create_receipt(&self, timestamp: u64) -> Receipt {
        let min_delay = SHEDDING_DELAY_US * Micros::from(self.received.is_shedding);
        let delay_ms = self.flow_status.delay.max(min_delay).div_ceil(1000);
        Receipt {
            timestamp,
            delay_ms: delay_ms.try_into().unwrap_or(u16::MAX),
            report_share: self.flow_status.report_share,
        }
    }
}
