//! Compares the ledger with the plainest form of its rule, on sets of any validity and encoding.

use super::*;
use crate::MAX_SET_INPUTS;
use crate::test_support::{create_identities, create_set, get_replica};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use std::collections::HashMap;
use vumara_protocol::{DeviceId, Input, InputRef};

#[derive(Default)]
struct Model {
    owners: HashMap<Input, ReplicaMask>,
}

impl Model {
    /// Returns the inputs of the batch, and those that they displace.
    fn apply_sets(&mut self, sets: &[Arc<InputSet>]) -> (Vec<Input>, Vec<InputHeader>) {
        let (mut matches, mut displaced) = (Vec::new(), Vec::new());
        for set in sets {
            for input in set
                .inputs
                .unpack(MAX_SET_INPUTS)
                .unwrap_or_default()
                .to_vec()
            {
                let owners = self.owners.entry(input.clone()).or_default();
                if owners.insert(set.owner) && owners.len() == MATCH_QUORUM {
                    matches.push(input);
                }
            }
        }
        matches.sort_by(Input::compare_for_voting);
        matches.dedup_by(|input, newest| {
            let get_session = |it: &Input| (it.header.generation, it.header.session);
            let is_same_slot = input.header.slot() == newest.header.slot();
            if is_same_slot
                && (input.header.kind == InputKind::Open
                    || get_session(input) != get_session(newest))
            {
                self.owners.remove(input);
                displaced.push(input.header);
            }
            is_same_slot
        });
        (matches, displaced)
    }

    fn end_period(&mut self, own: ReplicaId) -> Vec<InputHeader> {
        let listings = self.owners.drain();
        let unmatched = listings.filter(|(_, it)| it.len() < MATCH_QUORUM && it.contains(own));
        let mut headers = Vec::from_iter(unmatched.map(|(input, _)| input.header));
        headers.sort();
        headers
    }
}

/// Owners draw from few inputs per slot, so that they match, repeat and go back to older ones.
fn create_random_set(rng: &mut ChaCha8Rng, owner: usize, tick: u32) -> Arc<InputSet> {
    let mut inputs = Vec::new();
    for slot in (0..400).chain([u64::from(u32::MAX) / 64]) {
        let kind = match slot % 2 {
            0 => InputKind::Open,
            _ => InputKind::from_low_bits(1 + (slot / 2 % 2) as u8),
        };
        let header = InputHeader {
            device: DeviceId((slot / 2) as u32),
            kind,
            session: rng.random_ratio(1, 8).into(),
            sequence: (tick / 4).saturating_sub(rng.random_range(0..40u32).leading_zeros() - 26),
            ..InputHeader::default()
        };
        let payload = [
            0xee,
            2,
            0,
            0,
            0,
            5,
            0,
            0,
            0,
            7,
            0,
            0,
            0,
            rng.random_ratio(1, 4).into(),
        ];
        if rng.random_ratio(2, 3) && (slot < 400 || owner < 2) {
            let length = payload.len().min(kind.max_payload_bytes());
            inputs.push(Input::new(header, &payload[..length]));
        }
    }
    let mut set = create_set(owner, &inputs);
    let bytes = &mut set.inputs.bytes;
    // This pads the first word of a path, so the payload stays the same.
    let path_index = bytes.windows(3).rposition(|it| it == [0xee, 10, 4]);
    match (rng.random_range(0..8), path_index) {
        (0, _) => drop(bytes.pop()),
        (1..4, Some(index)) => drop(bytes.splice(index + 1..index + 2, [0x8a, 0])),
        _ => {}
    }
    Arc::new(set)
}

#[test]
fn batches_equal_those_of_the_model() {
    let (cluster, own) = (&create_identities()[0].cluster, get_replica(0));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let tip = BatchId {
        tick: FIRST_TICK,
        ..BatchId::default()
    };
    let (mut ledger, mut model) = (Ledger::new(tip, 1, false), Model::default());
    for tick in 1..=3 * PERIOD_TICKS as u32 {
        let owners = rng.random_range(0..3)..7;
        let sets = Vec::from_iter(owners.map(|owner| create_random_set(&mut rng, owner, tick)));
        let mut applied = ledger.apply_tick(cluster, Some(own), &Vec::from_iter(&sets));
        let (inputs, displaced) = model.apply_sets(&sets);
        let expected = EncodedInputs::pack(&Vec::from_iter(inputs.iter().map(InputRef::from)));
        let batch_inputs = applied.batch.map(|batch| batch.inputs().clone());
        assert_eq!(batch_inputs.unwrap_or_default(), expected, "tick={tick}");
        assert!(
            applied
                .headers
                .iter()
                .eq(inputs.iter().map(|it| &it.header))
        );
        assert_eq!(applied.displaced_inputs, displaced, "tick={tick}");
        if is_period_end(ledger.get_applied_tick()) {
            applied.unmatched_inputs.sort();
            assert_eq!(
                applied.unmatched_inputs,
                model.end_period(own),
                "tick={tick}"
            );
        }
    }
}
