//! False listings.

use std::sync::Arc;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use vumara_consensus::MAX_SET_INPUTS;
use vumara_consensus::message::{InputSet, OwnerStatement, SetVersion};
use vumara_protocol::{DeviceId, InputHeader, InputKind, InputRef, PackedInputs};

use super::knowledge::Knowledge;

/// A correct replica echoes a set of up to 4 times the size of its own, plus this many inputs.
const SLACK_INPUT_COUNT: usize = 1_024;

/// What a faulty replica's set lists. A false set also has extreme clock readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SetContents {
    /// What the replica received.
    True,
    /// Nothing.
    Empty,
    /// Clear reports that no sensor sent, identical on all colluders.
    Forged,
    /// The first inputs that a correct replica listed during the fault.
    Replayed,
    /// Distinct listings, up to this percentage of the padding limit.
    Padded(u16),
    /// This many zero bytes, which count as no listing.
    Zeros(u16),
}

fn forge_reports(
    first_device: u32,
    count: usize,
    session: u32,
    reference_height: u64,
) -> PackedInputs {
    let forge_report = |index| InputRef {
        header: InputHeader {
            device: DeviceId(index),
            kind: InputKind::Report,
            session,
            sequence: u32::MAX,
            reference_height,
            ..InputHeader::default()
        },
        payload: &[],
    };
    PackedInputs::pack((first_device..first_device + count as u32).map(forge_report))
}

/// For 512 ticks each, the clock stands still to hide an outage, or restarts in every tick to expire
/// all proposals. Every other tick states a stall. A link's signature is invalid, and the
/// checkpoint interval is extreme.
fn falsify_statement(set: &InputSet) -> OwnerStatement {
    let mut link_signature = set.get_statement().and_then(|it| it.link_signature.clone());
    if let Some(signed) = &mut link_signature {
        Arc::make_mut(signed).signature.0[0] ^= 1;
    }
    OwnerStatement {
        elapsed_clock_ms: (set.tick << 32) * (set.tick / 512 % 2),
        is_stalled: set.tick.is_multiple_of(2),
        requests_batch: true,
        link_signature,
        checkpoint_interval_ms: if set.tick % 128 < 64 { 1 } else { u16::MAX },
        revoked_observers: vec![0],
    }
}

impl SetContents {
    /// Returns `set` with these contents.
    pub(super) fn rewrite_set(
        self,
        knowledge: &Knowledge,
        set: Arc<InputSet>,
        old_inputs: Option<&PackedInputs>,
    ) -> Arc<InputSet> {
        // Recent, and rounded so that the colluders mostly agree on it.
        let height = knowledge.final_height / 32 * 32;
        let inputs = match self {
            Self::True => return set,
            Self::Empty => PackedInputs::default(),
            Self::Forged => {
                let sensor_count = knowledge.identity.cluster.roster.sensor_count;
                let count = sensor_count.min(SLACK_INPUT_COUNT as u32);
                let first =
                    ChaCha8Rng::seed_from_u64(set.tick).random_range(0..=sensor_count - count);
                forge_reports(first, count as usize, 1, height)
            }
            Self::Replayed => old_inputs.cloned().unwrap_or_default(),
            Self::Zeros(byte_count) => PackedInputs {
                bytes: vec![0; byte_count.into()],
            },
            Self::Padded(percent) => {
                let limit = 4 * set.get_input_count() + SLACK_INPUT_COUNT;
                let count = (limit * usize::from(percent) / 100).min(MAX_SET_INPUTS);
                forge_reports(
                    0,
                    count,
                    (set.tick << 3) as u32 | set.owner.index() as u32,
                    height,
                )
            }
        };
        let reading = u64::MAX * (set.tick % 2);
        Arc::new(InputSet {
            wall_clock_ms: reading,
            aged_height: reading,
            takes_share: true,
            version: SetVersion::V6(falsify_statement(&set)),
            restart_nonces: vec![set.tick],
            predecessor: None,
            inputs,
            ..*set
        })
    }
}
