//! The versions of the rules that a [`super::CurrentState`] can run.

use crate::Implementation;
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_authority::{
    Authority, Command, Configuration, Encoding, Request, SafetyMonitor, SegmentId, Snapshot,
};
use vumara_change::ClusterCommand;
use vumara_migration::version_4;

/// Also the version of the state's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(super) enum RulesVersion {
    /// The frozen rules of 0.4.0, which replay its stored batches.
    V4 = 4,
    V5 = 5,
}

impl RulesVersion {
    pub(super) const CURRENT: Self = Self::V5;

    pub(super) fn restore_authority(
        self,
        implementation: &Implementation,
        configuration: &Configuration,
        snapshot: &Snapshot,
    ) -> Box<dyn Authority> {
        match self {
            Self::V4 => version_4::restore(configuration, snapshot),
            Self::V5 => implementation.restore(configuration, snapshot),
        }
    }

    /// The monitor knows only the current rules, and would veto the replies of earlier ones.
    pub(super) fn restore_monitor(
        self,
        configuration: &Configuration,
        snapshot: &Snapshot,
    ) -> Option<SafetyMonitor> {
        (self == Self::CURRENT).then(|| SafetyMonitor::restore(configuration, snapshot))
    }

    #[inline]
    pub(super) fn decode_request(
        self,
        payload: &[u8],
        spare_paths: &mut Vec<Vec<SegmentId>>,
    ) -> Option<Request> {
        (self != Self::V4 || version_4::knows_request(payload))
            .then(|| Request::decode_with_buffers(payload, spare_paths).ok())?
    }

    pub(super) fn decode_command(self, payload: &[u8]) -> Option<Command> {
        (self != Self::V4 || version_4::knows_command(payload))
            .then(|| Command::decode(payload).ok())?
    }

    pub(super) fn decode_cluster_command(self, payload: &[u8]) -> Option<ClusterCommand> {
        let is_new = |it: &_| matches!(it, ClusterCommand::ProposeCheckedChange { .. });
        (ClusterCommand::decode(payload).ok()).filter(|it| self != Self::V4 || !is_new(it))
    }

    pub(super) fn encode_snapshot(self, snapshot: &Snapshot, output: &mut Vec<u8>) {
        match self {
            Self::V4 => version_4::encode_snapshot(snapshot, output),
            Self::V5 => snapshot.encode_into(output),
        }
    }

    pub(super) fn decode_snapshot(self, bytes: &[u8]) -> Result<Snapshot, String> {
        match self {
            Self::V4 => version_4::decode_snapshot(bytes).map_err(|error| error.to_string()),
            Self::V5 => Snapshot::decode(bytes).map_err(|error| error.to_string()),
        }
    }
}
