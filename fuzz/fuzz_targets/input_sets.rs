//! Input voting. One tick includes the sets that the fuzzer chose for up to 7 owners.

#![no_main]

use std::sync::Arc;

use vumara_consensus::message::InputSet;
use vumara_consensus::timing::FIRST_TICK;
use vumara_consensus::{LogRecord, MAX_SET_INPUTS, replay_ticks};
use vumara_fuzz::fixture::{self, CLUSTER, create_identity};
use vumara_fuzz::{encode_step, iter_steps};
use vumara_protocol::{
    AGREEMENT_QUORUM, Claim, Input, MATCH_QUORUM, PackedInputs, ReplicaId, ReplicaMask,
    TickStatement,
};

/// A step's selector is the owner's clock reading, and its bytes are the packed inputs.
fn create_sets(data: &[u8]) -> Vec<Arc<InputSet>> {
    let create_set = |(owner, (selector, bytes)): (_, (u8, &[u8]))| {
        Arc::new(InputSet {
            tick: FIRST_TICK,
            owner,
            wall_clock_ms: selector.into(),
            aged_height: 0,
            restart_nonces: Vec::new(),
            takes_share: false,
            version: Default::default(),
            predecessor: None,
            inputs: PackedInputs {
                bytes: bytes.to_vec(),
            },
        })
    };
    (ReplicaId::all().zip(iter_steps(data)).map(create_set)).collect()
}

/// Returns the log of a tick that includes exactly `sets`.
fn create_records(sets: &[Arc<InputSet>]) -> Vec<LogRecord> {
    let digests = std::array::from_fn(|index| sets.get(index).map(|set| set.compute_digest()));
    let (yes, no) = (
        sets.iter().map(|set| set.owner).collect(),
        ReplicaMask::default(),
    );
    let sign_claims = |replica| {
        [
            Claim::from_digests(digests),
            Claim::Votes { ballot: 1, yes, no },
        ]
        .map(|claim| {
            Arc::new(TickStatement::sign(
                &create_identity(replica),
                FIRST_TICK,
                claim,
            ))
        })
    };
    let statements = LogRecord::Statements(ReplicaId::all().flat_map(sign_claims).collect());
    (sets.iter().cloned().map(LogRecord::Set).chain([statements])).collect()
}

/// Returns, per slot, the first input in voting order that 3 well-formed sets list.
fn list_expected_inputs(sets: &[Arc<InputSet>]) -> Vec<Input> {
    let lists = sets
        .iter()
        .flat_map(|set| set.inputs.unpack(MAX_SET_INPUTS));
    let mut listings: Vec<_> = lists.flat_map(|inputs| inputs.to_vec()).collect();
    listings.sort_by(Input::compare_for_voting);
    let mut inputs: Vec<_> = (listings.chunk_by(Input::eq))
        .filter_map(|equal| equal.get(MATCH_QUORUM - 1).cloned())
        .collect();
    inputs.dedup_by_key(|input| input.header.slot());
    inputs
}

fn run_input(data: &[u8]) {
    let sets = create_sets(data);
    let batches = replay_ticks(
        &CLUSTER,
        CLUSTER.genesis.batch,
        create_records(&sets).iter(),
    );
    assert_eq!(batches.len(), usize::from(sets.len() >= AGREEMENT_QUORUM));
    for batch in batches {
        assert_eq!(batch.inputs().decode(), Ok(list_expected_inputs(&sets)));
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    let rounds = fixture::list_rounds();
    let encode_round = |index: usize| {
        let inputs = vumara_protocol::InputList::from(rounds[index].clone());
        encode_step(index as u8, &PackedInputs::pack(inputs.iter()).bytes)
    };
    [[1; 7], [0, 0, 0, 1, 1, 1, 2], [2, 3, 2, 3, 2, 3, 4]]
        .map(|round_indexes| round_indexes.map(encode_round).concat())
        .into()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("input_sets", list_seeds()),
    |data: &[u8]| run_input(data)
);
