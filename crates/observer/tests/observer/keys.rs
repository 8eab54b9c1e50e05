//! Logs that cross the replacement of a replica's key.

use std::sync::Arc;

use vumara_authority::Encoding;
use vumara_change::{Amendment, ClusterCommand, ClusterReply, Link, ReplicaChange};
use vumara_protocol::{
    Answer, AnswerCertificate, AnswerProof, Identity, InputKind, KEY_ACTIVATION_TICKS, Outcome,
    ReplicaId, SignatureDomain, SigningKey,
};

use crate::chain::{
    BLOCK_COUNT, Chain, LAST_HEIGHT, assert_error, create_input, get_time_ms, list_inputs,
};
use crate::mock::Behaviour::*;
use crate::mock::{Observer, start_replicas};

/// The old key of replica 0 counts up to this height.
const LAST_OLD_HEIGHT: u64 = 10;

fn create_new_key() -> SigningKey {
    SigningKey::from_seed([99; 32])
}

/// Rebuilds `chain` up to `last_height`, so that height 10 publishes the link that replaces the key of replica 0.
fn publish_key_replacement(chain: &mut Chain, last_height: u64) {
    let get_tick = |height| height * KEY_ACTIVATION_TICKS;
    let config = &chain.config;
    let link = Link {
        amendment: Amendment {
            cluster_id: config.cluster_id,
            number: 1,
            layout_digest: config.layout_digest,
            device_counts: config.roster.counts(),
            parameters: config.parameters,
            replica: Some(ReplicaChange {
                index: ReplicaId::FIRST,
                public_key: Some(create_new_key().public_key()),
                implementation: None,
                addresses: None,
            }),
        },
        epoch: 0,
        height: LAST_OLD_HEIGHT - 1,
        first_tick: get_tick(LAST_OLD_HEIGHT),
    };
    let answer = Answer {
        device: Default::default(),
        input_digest: Default::default(),
        outcome: Outcome::Executed,
        session: 1,
        height: LAST_OLD_HEIGHT,
        batch_time_ms: 0,
        decision: ClusterReply::Current { link }.encode(),
    };
    let sign_answer = |identity: &Identity| AnswerProof {
        replica: identity.replica,
        signature: identity.sign_payload(SignatureDomain::AnswerRoot, &answer.compute_leaf()),
        path: Default::default(),
    };
    let proofs = chain.identities[..3].iter().map(sign_answer).collect();
    let certificate = AnswerCertificate { answer, proofs };
    let payload = ClusterCommand::PublishLink { certificate }.encode();
    let stamps = (1..=last_height).map(|height| (get_tick(height), get_time_ms(height)));
    chain.build_stamped_batches(stamps, |height| {
        let input = create_input(height, BLOCK_COUNT + 2, InputKind::Command, 0, &payload);
        let mut inputs = list_inputs(height);
        inputs.extend((height == LAST_OLD_HEIGHT).then_some(input));
        inputs
    });
}

#[test]
fn records_no_finalization_with_a_replaced_key() {
    let script = start_replicas([Correct; 7]);
    publish_key_replacement(&mut script.write().chain, LAST_HEIGHT);
    // Execution ignores the link, so no snapshot has it.
    script.write().checkpoint_height = LAST_HEIGHT;
    // The second run learns of the link from the log.
    for _ in 0..2 {
        let observer = Observer::start(&script);
        observer.wait_for_state(|state| {
            assert_ne!(state["railway"]["height"], LAST_HEIGHT);
            let replicas = state["replicas"].as_array().into_iter().flatten();
            (replicas.filter_map(|it| it["invalid_response_count"].as_u64())).any(|it| it > 0)
        });
        observer.stop();
        let summary = script.read().chain.verify_log().unwrap();
        assert_eq!(summary.last_batch.height, LAST_OLD_HEIGHT);
    }
}

#[test]
fn verifies_a_new_key_without_a_file_of_changes() {
    let mut chain = Chain::create();
    publish_key_replacement(&mut chain, LAST_HEIGHT);
    let mut writer = chain.write_log(&[(0, LAST_OLD_HEIGHT)]);
    let old_signer = std::mem::replace(&mut chain.identities[0].signer, Arc::new(create_new_key()));
    chain.append_batches(&mut writer, 20);
    // The header of this segment needs a link that follows its snapshot.
    let new_signer = std::mem::replace(&mut chain.identities[0].signer, old_signer);
    chain.start_segment(&mut writer, 8);
    chain.identities[0].signer = new_signer;
    chain.append_batches(&mut writer, LAST_HEIGHT);
    assert_eq!(chain.verify_log().unwrap().batch_count, LAST_HEIGHT);
}

#[test]
fn a_stored_signature_of_a_replaced_key_counts_only_while_the_link_can_be_unpublished() {
    let max_height = LAST_OLD_HEIGHT + KEY_ACTIVATION_TICKS;
    let mut chain = Chain::create();
    publish_key_replacement(&mut chain, max_height + 1);
    let mut writer = chain.write_log(&[(0, 20)]);
    writer
        .append_run(&chain.create_run(21..=max_height))
        .unwrap();
    assert_eq!(chain.verify_log().unwrap().batch_count, max_height);
    chain.append_batches(&mut writer, max_height + 1);
    assert_error(chain.verify_log(), "a signature does not verify");
}
