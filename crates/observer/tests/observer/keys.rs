//! Logs that cross the replacement of a replica's key.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::RwLock;
use vumara_authority::{Encoding, Layout};
use vumara_change::{Amendment, Change, ClusterCommand, Link, ReplicaChange, SignedLink};
use vumara_observer::log::list_segments;
use vumara_protocol::{
    AnswerCertificate, AnswerProof, Identity, InputKind, KEY_ACTIVATION_TICKS, ReplicaId,
    SignatureDomain, SigningKey,
};

use crate::chain::{
    BLOCK_COUNT, Chain, LAST_HEIGHT, assert_error, create_input, get_time_ms, list_inputs,
};
use crate::mock::Behaviour::*;
use crate::mock::{Observer, Script, start_replicas};

/// The old key of replica 0 counts up to this height.
const LAST_OLD_HEIGHT: u64 = 10;

fn create_new_key() -> SigningKey {
    SigningKey::from_seed([99; 32])
}

fn get_tick(height: u64) -> u64 {
    height * KEY_ACTIVATION_TICKS
}

fn create_amendment(chain: &Chain) -> Amendment {
    let config = &chain.config;
    Amendment {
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
    }
}

/// Returns the signatures that publish `link`, which is in force from `height` on.
fn sign_link(chain: &Chain, link: Link, height: u64) -> AnswerCertificate {
    let answer = link.into_answer(height);
    let sign_answer = |identity: &Identity| AnswerProof {
        replica: identity.replica,
        signature: identity.sign_payload(SignatureDomain::AnswerRoot, &answer.compute_leaf()),
        path: Default::default(),
    };
    let mut proofs: Vec<_> = chain.identities[..5].iter().map(sign_answer).collect();
    // Two signers are faulty.
    (proofs[..2].iter_mut()).for_each(|proof| proof.signature.0[0] ^= 1);
    AnswerCertificate { answer, proofs }
}

/// Rebuilds `chain` up to `last_height`, so that height 10 publishes the link that replaces the key of replica 0.
fn publish_key_replacement(chain: &mut Chain, last_height: u64) {
    publish_key_replacement_at(chain, LAST_OLD_HEIGHT, last_height);
}

/// Like [`publish_key_replacement`], but the link is published at `publication_height`.
fn publish_key_replacement_at(chain: &mut Chain, publication_height: u64, last_height: u64) {
    let link = Link {
        amendment: create_amendment(chain),
        epoch: 0,
        height: LAST_OLD_HEIGHT - 1,
        first_tick: get_tick(LAST_OLD_HEIGHT),
    };
    chain.publication = Some((publication_height, sign_link(chain, link, LAST_OLD_HEIGHT)));
    let stamps = (1..=last_height).map(|height| (get_tick(height), get_time_ms(height)));
    chain.build_stamped_batches(stamps, list_inputs);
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

#[test]
fn a_stored_finalization_with_a_replaced_key_counts_until_a_late_publication() {
    let publication_height = LAST_OLD_HEIGHT + KEY_ACTIVATION_TICKS + 10;
    let mut chain = Chain::create();
    publish_key_replacement_at(&mut chain, publication_height, publication_height + 1);
    let mut writer = chain.write_log(&[(0, 20)]);
    (writer.append_run(&chain.create_run(21..=publication_height - 1))).unwrap();
    // The header repeats that finalization.
    chain.start_segment(&mut writer, 8);
    let old_signer = std::mem::replace(&mut chain.identities[0].signer, Arc::new(create_new_key()));
    (writer.append_run(&chain.create_run(9..=publication_height))).unwrap();

    // The observer stores the link, so a reader knows it from the first record on.
    let publication = chain.batches[publication_height as usize - 1].clone();
    for link in SignedLink::list_publications(&publication) {
        _ = chain.config.add_change(link.into());
    }
    assert_eq!(chain.config.number(), 1);
    assert_eq!(chain.verify_log().unwrap().batch_count, publication_height);

    chain.identities[0].signer = old_signer;
    chain.append_batches(&mut writer, publication_height + 1);
    assert_error(chain.verify_log(), "a signature does not verify");
}

/// Rebuilds `chain`, so that height 2 applies `change`, and no batch publishes its link.
fn apply_unpublished_change(chain: &mut Chain, change: &Change) {
    let proposal = ClusterCommand::split_change(change).remove(0).encode();
    let dispatchers = [BLOCK_COUNT + 2, BLOCK_COUNT + 3];
    let stamps = (1..=LAST_HEIGHT).map(|height| (get_tick(height), get_time_ms(height)));
    chain.build_stamped_batches(stamps, |height| {
        let kind = match height {
            1 => InputKind::Open,
            2 => InputKind::Command,
            _ => return Vec::new(),
        };
        (dispatchers.map(|device| create_input(height, device, kind, 0, &proposal))).into()
    });
    let (image, cluster) = (&chain.images[&LAST_HEIGHT], chain.config.to_cluster());
    let links = vumara_execution::read_snapshot_chain(image, &cluster).unwrap();
    assert_eq!((links.number(), links.published_number()), (1, 0));
}

#[test]
fn shows_the_layout_of_an_unpublished_change() {
    let script = start_replicas([Correct; 7]);
    let layout_digest = {
        let chain = &mut script.write().chain;
        let initial = chain.config.load_layout().unwrap();
        let layout = initial.compute_change(&Layout::straight_line(BLOCK_COUNT + 1));
        let changed = initial.apply_changes([&layout]).unwrap();
        let mut amendment = create_amendment(chain);
        (amendment.layout_digest.0, amendment.replica) = (changed.digest(), None);
        amendment.device_counts[0] = changed.block_count();
        let layout_digest = amendment.layout_digest;
        apply_unpublished_change(
            chain,
            &Change {
                amendment,
                layout,
                roles: Default::default(),
                upgrade: None,
            },
        );
        layout_digest
    };
    let observer = Observer::start(&script);
    let state = observer.wait_for_height(LAST_HEIGHT);
    assert_eq!(state["layout_digest"], layout_digest.to_string());
    observer.stop();
}

#[test]
fn starts_no_segment_with_the_old_key_of_an_unpublished_link() {
    let script = start_replicas([Correct, Correct, Correct, Closes, Closes, Closes, Closes]);
    {
        let script = &mut *script.write();
        let change = Change {
            amendment: create_amendment(&script.chain),
            layout: Default::default(),
            roles: Default::default(),
            upgrade: None,
        };
        apply_unpublished_change(&mut script.chain, &change);
        script.retained_height = 11;
    }
    // Only the 3 signatures of replicas 0 to 2 could certify the snapshot at height 10.
    let observer = Observer::start(&script);
    observer.wait_for_state(|state| {
        assert!(state["railway"]["height"].is_null(), "{state}");
        state["replicas"][0]["invalid_response_count"].as_u64() > Some(0)
    });
    observer.stop();
    assert_eq!(
        list_segments(&script.read().chain.log_directory).unwrap(),
        []
    );
}

#[test]
fn verifies_a_new_key_before_the_publication_of_its_link() {
    // The second log has the publication only in its last segment.
    for snapshot_heights in [&[][..], &[14, 18]] {
        let mut chain = Chain::create();
        publish_key_replacement_at(&mut chain, 26, LAST_HEIGHT);
        let mut writer = chain.write_log(&[(0, LAST_OLD_HEIGHT)]);
        chain.identities[0].signer = Arc::new(create_new_key());
        for &height in snapshot_heights {
            chain.append_batches(&mut writer, height);
            chain.start_segment(&mut writer, height);
        }
        chain.append_batches(&mut writer, 24);
        assert_error(chain.verify_log(), "a signature does not verify");
        chain.append_batches(&mut writer, LAST_HEIGHT);
        assert_eq!(chain.verify_log().unwrap().batch_count, LAST_HEIGHT);
    }
}

/// Starts replicas whose finalizations after the log's end, at height 4, have a new key. The last 3
/// have pruned those batches.
fn start_replicas_with_new_key(publication_height: Option<u64>) -> Arc<RwLock<Script>> {
    let mut behaviours = [Correct; 7];
    behaviours[4..].fill(KeepsNoArchive);
    let script = start_replicas(behaviours);
    {
        let chain = &mut script.write().chain;
        let change = Change {
            amendment: create_amendment(chain),
            layout: Default::default(),
            roles: Default::default(),
            upgrade: None,
        };
        apply_unpublished_change(chain, &change);
        let (image, cluster) = (&chain.images[&LAST_HEIGHT], chain.config.to_cluster());
        let links = vumara_execution::read_snapshot_chain(image, &cluster).unwrap();
        let signatures = sign_link(chain, links.iter_links().next().unwrap().clone(), 4);
        chain.publication = publication_height.map(|height| (height, signatures));
        let batches = chain.batches.clone();
        let stamps = batches.iter().map(|it| (it.id().tick, it.id().time_ms));
        chain.build_stamped_batches(stamps, |height| {
            batches[height as usize - 1].inputs().decode().unwrap()
        });
        chain.write_log(&[(0, 4)]);
        chain.identities[0].signer = Arc::new(create_new_key());
    }
    script
}

#[test]
fn leaves_no_gap_while_an_unpublished_key_signs_the_next_batches() {
    let script = start_replicas_with_new_key(None);
    let observer = Observer::start(&script);
    observer.wait_for_state(|_| script.read().has_served_chunk.load(Ordering::Relaxed));
    let count_requests = || script.read().request_count.load(Ordering::Relaxed);
    let request_count = count_requests();
    observer.wait_for_state(|_| count_requests() > request_count + 21);
    observer.stop();
    let summary = script.read().chain.verify_log().unwrap();
    assert_eq!((summary.last_batch.height, summary.gaps.len()), (4, 0));
}

#[test]
fn asks_rejected_replicas_again_once_a_snapshot_shows_their_key() {
    let script = start_replicas_with_new_key(Some(9));
    let observer = Observer::start(&script);
    observer.wait_for_height(LAST_HEIGHT);
    observer.stop();
    let summary = script.read().chain.verify_log().unwrap();
    assert_eq!(summary.batch_count, LAST_HEIGHT);
}

#[test]
fn the_tail_has_the_links_of_a_later_epoch_without_its_file_of_changes() {
    let mut chain = Chain::create();
    drop(chain.write_log(&[(0, 4)]));
    chain.set_epoch(1);
    let link = Link {
        amendment: create_amendment(&chain),
        epoch: 1,
        height: 5,
        first_tick: 100,
    };
    chain.publication = Some((6, sign_link(&chain, link.clone(), 5)));
    chain.build_batches(get_time_ms, list_inputs);
    drop(chain.write_log(&[(0, 8)]));
    chain.set_epoch(0);
    let links = chain.open_log().unwrap().read_tail().unwrap().later_links;
    let mut links = Vec::from_iter(links.iter().map(|it| (it.epoch, it.decode_link())));
    // Each choice of 3 signatures is a candidate.
    links.dedup();
    assert_eq!(links, [(1, Ok(link))]);
}
