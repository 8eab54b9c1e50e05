//! `false_statements`: lies about upgrades and recoveries. This file has those on the device port.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use vumara_protocol::frame::{PONG_FRAME, RecoveryPart, ReplicaFrame};
use vumara_protocol::{
    AGREEMENT_QUORUM, Identity, RecoveryStatement, Release, ReplicaId, ReplicaMask,
    SignedStatement, SigningKey, StatementContent, UpgradeCertificate, UpgradeReport,
    UpgradeStatement, UpgradeVote,
};

use crate::FaultSwitch;

/// How a replica lies. Unless stated otherwise, it serves no certificate of an upgrade.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StatementFault {
    /// It signs another state, and offers certificates that only the colluders have signed.
    #[default]
    ForgedUpgrade,
    /// It sends its vote and the certificate to one correct replica only.
    PartialUpgrade,
    /// It sends neither, and denies that it has tried any program.
    WithheldUpgrade,
    /// It claims the next epoch, with a manifest that no recovery key has signed.
    ForgedManifest,
    /// It sends such manifests without claiming another epoch, and never a true one.
    WithheldManifest,
}

impl StatementFault {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("forged_upgrade", Self::ForgedUpgrade),
        ("partial_upgrade", Self::PartialUpgrade),
        ("withheld_upgrade", Self::WithheldUpgrade),
        ("forged_manifest", Self::ForgedManifest),
        ("withheld_manifest", Self::WithheldManifest),
    ];

    pub(crate) fn is_about_upgrades(self) -> bool {
        !matches!(self, Self::ForgedManifest | Self::WithheldManifest)
    }
}

/// Returns a certificate with the signatures of `signers`, repeated to a quorum. Unless
/// `repeats_signers`, the repetitions are in the names of other replicas.
pub(crate) fn forge_certificate<'a>(
    signers: impl Iterator<Item = &'a Identity>,
    statement: UpgradeStatement,
    repeats_signers: bool,
) -> UpgradeCertificate {
    let votes = signers.map(|identity| UpgradeVote::sign(identity, statement.clone()));
    let mut signatures = Vec::from_iter(votes.map(|vote| (vote.signer, vote.signature)));
    let first = signatures[0];
    for replica in ReplicaId::all() {
        if signatures.len() < AGREEMENT_QUORUM && signatures.iter().all(|it| it.0 != replica) {
            signatures.push(if repeats_signers {
                first
            } else {
                (replica, first.1)
            });
        }
    }
    signatures.sort_by_key(|(replica, _)| *replica);
    UpgradeCertificate {
        statement,
        signatures,
    }
}

/// Removes the first frame from `frames` without decoding it.
pub(crate) fn split_frame<'a>(frames: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u16::from_le_bytes(*frames.first_chunk()?);
    frames.split_off(..size_of::<u16>() + usize::from(length))
}

/// Rewrites what one replica sends on its device port, while `switch` is active.
#[derive(Clone)]
pub struct FalseStatements {
    /// Its own identity, and then those of its colluders.
    pub signers: Vec<Identity>,
    /// The [`ReplicaMask`] of the colluders that are faulty now. It uses only their keys.
    pub active_colluders: Arc<AtomicU8>,
    /// What it does.
    pub variant: StatementFault,
    /// Counts the lies.
    pub switch: Arc<FaultSwitch>,
}

impl FalseStatements {
    /// Appends `frames`, which are whole, to `output`, with lies in place of some.
    pub fn rewrite_frames(&self, mut frames: &[u8], output: &mut Vec<u8>) {
        while let Some(frame) = split_frame(&mut frames) {
            let is_replaced = self.switch.is_active()
                && match self.variant.is_about_upgrades() {
                    true => self.replace_report(frame, output),
                    false => self.replace_manifest(frame, output),
                };
            match is_replaced {
                true => self.switch.record_effects(1),
                false => output.extend_from_slice(frame),
            }
        }
    }

    fn replace_report(&self, mut frame: &[u8], output: &mut Vec<u8>) -> bool {
        let Ok(Some(mut report)) = UpgradeReport::find_frame(&mut frame) else {
            return false;
        };
        // A staged program is the one that a correct replica could be made to run.
        let staged = (report.trials.iter().map(|(trial, _)| trial.clone()))
            .find(|trial| trial.release.is_well_formed());
        report.certificate = staged
            .filter(|_| self.variant == StatementFault::ForgedUpgrade)
            .map(|trial| self.forge_upgrade(trial.configuration_number + 1, trial.release));
        if self.variant == StatementFault::WithheldUpgrade {
            report.trials.clear();
        }
        report.write_frame(output);
        true
    }

    fn forge_upgrade(&self, number: u32, release: Release) -> UpgradeCertificate {
        let mut checkpoint = self.signers[0].cluster.genesis;
        (checkpoint.batch.tick, checkpoint.batch.height) = (u64::MAX / 2, u64::MAX / 2);
        let statement = UpgradeStatement {
            number,
            checkpoint,
            release,
        };
        let repeats_signers = self.switch.get_effect_count().is_multiple_of(2);
        let mut faulty = ReplicaMask(self.active_colluders.load(Ordering::Relaxed));
        faulty.insert(self.signers[0].replica);
        let signers = self.signers.iter().filter(|it| faulty.contains(it.replica));
        forge_certificate(signers, statement, repeats_signers)
    }

    fn replace_manifest(&self, mut frame: &[u8], output: &mut Vec<u8>) -> bool {
        match ReplicaFrame::parse(&mut frame) {
            Ok(Some(ReplicaFrame::Hello(mut hello)))
                if self.variant == StatementFault::ForgedManifest =>
            {
                hello.epoch += 1;
                hello.write_frame(output);
            }
            Ok(Some(ReplicaFrame::RecoveryPart(_))) => {}
            Ok(Some(ReplicaFrame::Pong)) => output.extend_from_slice(&PONG_FRAME),
            _ => return false,
        }
        let cluster = &self.signers[0].cluster;
        let mut signed = SignedStatement::from(RecoveryStatement {
            cluster_id: cluster.id,
            key_set: 0,
            epoch: cluster.epoch + 1,
            content: StatementContent::Manifest("format_version = 1".into()),
        });
        (1..=2).for_each(|seed| signed.add_signature(&SigningKey::from_seed([seed; 32])));
        // The signatures are in the names of the true recovery keys.
        let true_keys = cluster.recovery_keys.iter().flat_map(|it| it.public_keys);
        (signed.signatures.iter_mut().zip(true_keys)).for_each(|(entry, key)| entry.0 = key);
        let bytes = signed.encode();
        (RecoveryPart::from_statement(&bytes, 0).iter()).for_each(|part| part.write_frame(output));
        true
    }
}
