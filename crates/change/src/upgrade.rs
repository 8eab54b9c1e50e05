//! The change that ends one release and starts another.

use crate::{Amendment, Change, ChangeRefusal, ClusterCommand};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_authority::{Encoding, Parameters};
use vumara_protocol::{
    AGREEMENT_QUORUM, Cluster, KEY_ACTIVATION_TICKS, PERIOD_TICKS, Release, ReplicaId, ReplicaMask,
    Signature, TrialStatement,
};

/// The incoming release, and the replicas on which it has passed its trial.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeChange {
    /// The program.
    pub release: Release,
    /// The signatures of the [`TrialStatement`] for the configuration before the change.
    pub trial_signatures: Vec<(ReplicaId, Signature)>,
}

impl UpgradeChange {
    /// Returns the replicas without a statement. Each counts as faulty until it has the program.
    pub fn find_excused_replicas(&self) -> ReplicaMask {
        let signers: ReplicaMask = self.trial_signatures.iter().map(|it| it.0).collect();
        signers.complement()
    }
}

impl ClusterCommand {
    /// Returns the release that this command proposes. An upgrade fits into one part.
    pub fn find_release(&self) -> Option<Release> {
        match self {
            Self::ProposeChange {
                offset: 0, bytes, ..
            }
            | Self::ProposeCheckedChange {
                offset: 0, bytes, ..
            } => Some(Change::decode(bytes).ok()?.upgrade?.release),
            _ => None,
        }
    }
}

impl Change {
    /// If this is an upgrade, checks its statements against `cluster`, which has `parameters`. It
    /// may change nothing else, since the trials have not covered that.
    pub fn check_upgrade(
        &self,
        cluster: &Cluster,
        parameters: &Parameters,
    ) -> Result<(), ChangeRefusal> {
        let Some(upgrade) = &self.upgrade else {
            return Ok(());
        };
        let unchanged = Amendment {
            device_counts: cluster.roster.counts(),
            parameters: *parameters,
            replica: None,
            ..self.amendment
        };
        let statement = TrialStatement {
            configuration_number: cluster.configuration_number,
            release: upgrade.release.clone(),
        };
        let is_valid = self.amendment == unchanged
            && !self.has_layout_change()
            && self.roles == Default::default()
            && upgrade.release.is_well_formed()
            && (statement.verify(cluster, &upgrade.trial_signatures, AGREEMENT_QUORUM)).is_ok();
        is_valid.then_some(()).ok_or(ChangeRefusal::InvalidUpgrade)
    }

    /// Returns the first tick in which the change is in force, if a batch of `tick` applies it.
    ///
    /// A replica signs at most [`KEY_ACTIVATION_TICKS`] beyond such a batch before it has executed
    /// it. So it knows of a new key, and of an outgoing release's last tick, in time.
    pub(crate) fn compute_first_tick(&self, tick: u64) -> u64 {
        let first_unsigned_tick = tick.saturating_add(KEY_ACTIVATION_TICKS + 1);
        match (&self.upgrade, self.amendment.get_new_key()) {
            (Some(_), _) => first_unsigned_tick.next_multiple_of(PERIOD_TICKS) + 1,
            (None, Some(_)) => first_unsigned_tick,
            (None, None) => tick,
        }
    }
}
