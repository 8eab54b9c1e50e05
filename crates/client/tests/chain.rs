//! The client follows signed links, and then counts only the new keys.

mod support;

use std::fs;
use std::path::Path;

use support::*;
use vumara_authority::{Encoding, Parameters, SensorState};
use vumara_change::{
    Amendment, Chain, ClusterReply, KeySchedule, Link, ReplicaAddresses, ReplicaChange, SignedLink,
};
use vumara_client::{Client, ConnectionError, DeviceHandle, Endpoint, Event, LinkStore};
use vumara_protocol::frame::{
    LinkFrame, compute_key_digest, write_answer_frame, write_key_proof_frame,
};
use vumara_protocol::{
    Answer, AnswerCertificate, AnswerProof, DeviceId, Digest, MacKey, MasterSecret, ReplicaMask,
    Signature, SignatureDomain, Signer, SigningKey,
};

/// Signs `answer` as replica `index` of configuration `number`, which has replaced `number` keys.
fn sign_answer(mock: &MockCluster, index: usize, number: u32, answer: &Answer) -> Signature {
    let root = answer.compute_leaf();
    let message = (mock.cluster).encode_message(SignatureDomain::AnswerRoot, &root);
    match index < number as usize {
        true => get_new_key(index).sign_message(&message),
        false => mock.sign_root(index, root),
    }
}

/// The link that replaces the key and address of replica `number - 1`, signed by `signers` of
/// configuration `signer_number`.
fn encode_link(mock: &MockCluster, number: u32, signers: &[usize], signer_number: u32) -> Vec<u8> {
    let (index, address) = (number as usize - 1, ([127, 0, 0, 1], number as u16).into());
    let amendment = Amendment {
        cluster_id: mock.cluster.id,
        number,
        layout_digest: Digest(LAYOUT_DIGEST),
        device_counts: ROSTER.counts(),
        parameters: Parameters::default(),
        replica: Some(ReplicaChange {
            index: get_replica(index),
            public_key: Some(get_new_key(index).public_key()),
            implementation: None,
            addresses: (number == 1).then_some(ReplicaAddresses {
                peer: address,
                device: address,
                follower: address,
                http: address,
            }),
        }),
    };
    let link = Link {
        amendment,
        epoch: EPOCH,
        height: 1,
        first_tick: 1,
    };
    let answer = create_answer(&Default::default(), ClusterReply::Current { link }.encode());
    let create_proof = |&signer: &usize| AnswerProof {
        replica: get_replica(signer),
        signature: sign_answer(mock, signer, signer_number, &answer),
        path: Vec::new(),
    };
    let proofs = signers.iter().map(create_proof).collect();
    let signed_link = SignedLink {
        epoch: EPOCH,
        certificate: AnswerCertificate { answer, proofs },
    };
    let (mut frame, encoding) = (Vec::new(), &signed_link.encode());
    LinkFrame { number, encoding }.write_frame(&mut frame);
    frame
}

/// The statement under the new key of replica `index` that it has the key of `device` in `generation`.
fn encode_key_proof(mock: &MockCluster, index: usize, device: u32, generation: u16) -> Vec<u8> {
    let digest = compute_key_digest(&derive_keys(device, generation).keys[index]);
    let message = (mock.cluster).encode_message(SignatureDomain::DeviceKey, &digest);
    let mut frame = Vec::new();
    write_key_proof_frame(&mut frame, &get_new_key(index).sign_message(&message));
    frame
}

#[test]
fn a_rekeyed_replica_acknowledges_only_after_it_has_signed_for_the_sensors_key() {
    for (proven_generation, expected_count) in [(None, 0), (Some(1), 0), (Some(0), 1)] {
        let mut mock = MockCluster::new();
        let sensor = mock.add_sensor(0);
        mock.send_bytes(6, &encode_link(&mock, 1, &[0, 1, 2], 0));
        (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
        mock.run_for(100 * MS);
        let input = mock.get_last_input();
        let acknowledgement = create_acknowledgement(&input);
        mock.send_acknowledgement(&[1], &input, acknowledgement);
        mock.send_bytes(6, &encode_link(&mock, 2, &[2, 3, 4], 1));
        if let Some(generation) = proven_generation {
            mock.send_bytes(1, &encode_key_proof(&mock, 1, 0, generation));
        }
        mock.run_for(300 * MS);
        mock.take_events();
        mock.send_acknowledgement(&[5, 6], &input, acknowledgement);
        assert!(mock.take_events().is_empty(), "the vote before the link");
        mock.send_acknowledgement(&[1], &input, acknowledgement);
        assert_eq!(mock.take_events().len(), expected_count);
    }
}

#[test]
fn a_client_that_starts_after_a_key_replacement_requires_the_key_proof() {
    let mut mock = MockCluster::new();
    let mut chain = Chain::new(mock.cluster.clone());
    let frame = encode_link(&mock, 1, &[0, 1, 2], 0);
    (chain.publish_link(SignedLink::decode(&frame[7..]).unwrap())).unwrap();
    let cluster = KeySchedule::create_audit_cluster(chain);
    mock.client = Client::new(cluster, &Parameters::default(), &LAYOUT_DIGEST, [2; 32]);
    let group = mock.client.add_group(ReplicaMask::ALL);
    let sensor = mock.client.add_sensor(group, derive_keys(0, 0)).unwrap();
    mock.run_for(0);
    (mock.client).open_session(mock.now, DeviceHandle::Sensor(sensor));
    let open = mock.get_last_input();
    mock.send_acknowledgement(&[0, 1, 2], &open, create_acknowledgement(&open));
    assert!(mock.take_events().is_empty());
    mock.send_bytes(0, &encode_key_proof(&mock, 0, 0, 0));
    mock.send_acknowledgement(&[0], &open, create_acknowledgement(&open));
    assert_eq!(mock.take_events().len(), 1);
}

#[test]
fn an_answer_counts_only_once_the_client_has_the_links_that_its_replica_has() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.configuration_number = 1;
    let answer = mock.request_path(train, &[0, 2]);
    mock.send_answer(&[4, 5, 6], &answer);
    assert_eq!(mock.take_certificates(), []);
    mock.send_bytes(6, &encode_link(&mock, 1, &[0, 1, 2], 0));
    mock.send_answer(&[4, 5, 6], &answer);
    assert_eq!(mock.take_certificates().len(), 1);
}

#[test]
fn unanswered_link_request_is_repeated_after_a_second() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.configuration_number = 1;
    let answer = mock.request_path(train, &[0, 2]);
    let counts = [0, 900, 100].map(|delay_ms| {
        mock.run_for(delay_ms * MS);
        mock.send_answer(&[4], &answer);
        mock.run_for(0);
        mock.link_request_counts[4]
    });
    assert_eq!(counts, [1, 1, 2]);
}

#[test]
fn moved_replica_keeps_its_connection_only_while_it_serves_later_links() {
    for (is_announced, is_served, expected) in [
        (false, false, [2, 2]),
        (true, false, [1, 2]),
        (true, true, [2, 2]),
    ] {
        let mut mock = MockCluster::new();
        mock.add_train(0);
        let links = [1, 2].map(|number| encode_link(&mock, number, &[4, 5, 6], number - 1));
        if is_announced {
            mock.send_raw_bytes(0, &links[1]);
        }
        mock.send_raw_bytes(0, &links[0]);
        if is_served {
            mock.run_for(2_000 * MS);
            assert_eq!(mock.connect_counts[0], 1);
            mock.send_raw_bytes(0, &links[1]);
        }
        let counts = [100, 3_000].map(|delay_ms| {
            mock.run_for(delay_ms * MS);
            mock.connect_counts[0]
        });
        assert_eq!(counts, expected);
    }
}

#[test]
fn all_old_keys_together_certify_nothing_after_the_links() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    for number in 1..=7 {
        mock.send_bytes(6, &encode_link(&mock, number, &[0, 1, 2], number - 1));
    }
    let events = mock.take_events();
    assert_eq!(
        events
            .iter()
            .filter(|it| matches!(it, Event::Reconfigured(_)))
            .count(),
        7
    );
    let address = mock.client.get_moved_address(get_replica(0));
    assert_eq!(address.map(|address| address.port()), Some(1));
    mock.run_for(100 * MS);
    assert_eq!(mock.connect_counts, [2, 1, 1, 1, 1, 1, 1]);

    let answer = mock.request_path(train, &[0, 2]);
    let send_key_proof = |mock: &mut MockCluster, index| {
        mock.send_bytes(index, &encode_key_proof(mock, index, answer.device.0, 0));
    };
    (0..7).for_each(|index| send_key_proof(&mut mock, index));
    mock.send_answer(&[0, 1, 2, 3, 4, 5, 6], &answer);
    assert_eq!(mock.take_certificates(), []);
    mock.run_for(200 * MS);
    for index in 0..3 {
        let (mut frame, signature) = (Vec::new(), sign_answer(&mock, index, 7, &answer));
        write_answer_frame(
            &mut frame,
            &answer,
            get_replica(index),
            &signature,
            [].iter(),
        );
        send_key_proof(&mut mock, index);
        mock.send_bytes(index, &frame);
    }
    assert!(
        mock.take_events()
            .iter()
            .any(|event| matches!(event, Event::Answered { .. }))
    );
}

#[test]
fn a_link_needs_three_keys_of_the_previous_configuration() {
    for (signers, signer_number) in [(&[1, 2][..], 1), (&[1, 1, 2], 1), (&[0, 1, 2], 0)] {
        let mut mock = MockCluster::new();
        mock.send_bytes(6, &encode_link(&mock, 1, &[0, 1, 2], 0));
        mock.send_bytes(6, &encode_link(&mock, 2, signers, signer_number));
        assert_eq!(mock.client.get_cluster().configuration_number, 1);
        let error = &mock.client.get_replica_statuses()[6].last_error;
        assert_eq!(*error, Some(ConnectionError::InvalidSignature));
    }
}

#[test]
fn a_train_keeps_its_permission_and_its_request_across_a_rotation() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0, 2]);
    mock.send_answer(&[0, 1, 2], &answer);
    mock.request_path(train, &[0, 2, 4]);
    let keys = derive_keys(answer.device.0, 1);
    (mock
        .client
        .replace_keys(mock.now, DeviceHandle::Train(train), keys))
    .unwrap();
    mock.state_session(0);
    let mut description = create_grant(&[0, 2]);
    description.outcome = vumara_authority::Outcome::Described;
    description.authority[1].detection = vumara_authority::Detection::Unknown;
    mock.answer_last_input(&description);
    let blocks = (mock.client).get_permitted_blocks(mock.now, train, &create_path(&[0]));
    assert_eq!(blocks.len(), 2);
    let request = mock.get_last_input();
    assert_eq!(request.header.generation, 1);
    assert_eq!(request.payload(), create_move(&[0, 2, 4]).encode());
}

const NEW_SECRET: MasterSecret = MasterSecret(MacKey([0xaa; 16]));

/// Replaces the keys of replicas 0 and 1, and gives replica 1 [`NEW_SECRET`].
fn renew_secret(mock: &mut MockCluster) {
    mock.master_secrets[1] = NEW_SECRET;
    mock.send_bytes(6, &encode_link(mock, 1, &[0, 1, 2], 0));
    mock.send_bytes(6, &encode_link(mock, 2, &[2, 3, 4], 1));
    mock.inputs[1].clear();
}

#[test]
fn a_gateway_obtains_the_keys_of_a_new_secret_also_for_the_idle_device_of_its_seals() {
    let mut mock = MockCluster::new();
    let sensors: Vec<_> = (0..2000).map(|block| mock.add_sensor(block)).collect();
    renew_secret(&mut mock);
    for &sensor in &sensors[1..] {
        (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
    }
    let input = mock.get_last_input();
    assert_eq!(mock.inputs[1].len(), 1999);
    let digest = compute_key_digest(&NEW_SECRET.derive_key(DeviceId(0), 0));
    let message = (mock.cluster).encode_message(SignatureDomain::DeviceKey, &digest);
    let mut proof = Vec::new();
    write_key_proof_frame(&mut proof, &get_new_key(1).sign_message(&message));
    mock.send_bytes(1, &proof);
    mock.take_events();
    mock.send_acknowledgement(&[1, 5, 6], &input, create_acknowledgement(&input));
    assert!(matches!(
        mock.take_events()[..],
        [Event::Acknowledged { .. }]
    ));
    mock.run_for(2000 * MS);
    assert_eq!(
        mock.key_requests.each_ref().map(Vec::len)[1..],
        [2, 0, 0, 0, 0, 0]
    );
}

#[test]
fn a_false_or_replaced_key_is_ignored_and_requested_again() {
    let names = [(DeviceId(0), 0)];
    let (old_key, other_secret) = (
        SigningKey::from_seed([1; 32]),
        MasterSecret(MacKey([0xbb; 16])),
    );
    let encoder = MockCluster::new();
    let genuine = encoder.encode_key_response(1, NEW_SECRET, &get_new_key(1), &names);
    let replaced = encoder.encode_key_response(1, other_secret, &old_key, &names);
    let entry_offset = genuine.len() - 32;
    let mut altered = genuine.clone();
    altered[entry_offset] ^= 1;
    for response in [
        encoder.encode_key_response(1, get_initial_secret(1), &old_key, &names),
        [&genuine[..entry_offset], &replaced[entry_offset..]].concat(),
        replaced,
        altered,
    ] {
        let mut mock = MockCluster::new();
        let sensor = mock.add_sensor(0);
        mock.serves_keys = false;
        renew_secret(&mut mock);
        (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
        mock.send_bytes(1, &response);
        mock.serves_keys = true;
        mock.run_for(600 * MS);
        assert_eq!(mock.key_requests[1], [names, names]);
        assert!(!mock.inputs[1].is_empty());
    }
}

#[test]
fn the_status_names_a_device_without_a_key_until_the_replica_supplies_it() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    mock.serves_keys = false;
    renew_secret(&mut mock);
    (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
    let mut response =
        mock.encode_key_response(1, NEW_SECRET, &get_new_key(1), &[(DeviceId(0), 0)]);
    let entry_offset = response.len() - 32;
    response[entry_offset..][..16].fill(0);
    mock.send_bytes(1, &response);
    let get_device = |mock: &MockCluster| mock.client.get_replica_statuses()[1].device_without_key;
    assert_eq!(get_device(&mock), Some(DeviceId(0)));
    mock.serves_keys = true;
    mock.run_for(600 * MS);
    assert_eq!(get_device(&mock), None);
}

#[test]
fn an_unrequested_key_response_closes_the_connection() {
    let mut mock = MockCluster::new();
    mock.send_bytes(
        1,
        &mock.encode_key_response(1, NEW_SECRET, &get_new_key(1), &[]),
    );
    let error = &mock.client.get_replica_statuses()[1].last_error;
    assert!(matches!(error, Some(ConnectionError::UnexpectedFrame)));
    assert_eq!(mock.get_verification_count(), 0);
}

fn store_links(directory: &Path, link_count: u32) {
    let mut mock = MockCluster::new();
    let mut store = LinkStore::open(directory, &mut mock.client).unwrap();
    for number in 1..=link_count {
        mock.send_bytes(6, &encode_link(&mock, number, &[4, 5, 6], number - 1));
        store.save_links(&mock.client).unwrap();
    }
}

#[test]
fn a_restarted_client_counts_no_key_that_any_client_of_its_directory_saw_replaced() {
    let parent = tempfile::tempdir().unwrap();
    let directory = &parent.path().join("links");
    std::thread::scope(|scope| {
        for link_count in [3, 1, 2, 3, 1] {
            scope.spawn(move || store_links(directory, link_count));
        }
    });
    assert_eq!(fs::read_dir(directory).unwrap().count(), 3);
    let mut mock = MockCluster::new();
    LinkStore::open(directory, &mut mock.client).unwrap();
    mock.run_for(100 * MS);
    let train = mock.add_train(0);
    let answer = mock.request_path(train, &[0, 2]);
    mock.send_answer(&[0, 1, 2], &answer);
    assert_eq!(mock.take_certificates(), []);
}

#[test]
fn a_damaged_or_unusable_link_directory_is_refused() {
    let parent = tempfile::tempdir().unwrap();
    let describe_error = |directory: &Path| {
        let result = LinkStore::open(directory, &mut MockCluster::new().client);
        result.err().unwrap().to_string()
    };
    assert!(describe_error(&parent.path().join("missing/links")).contains("VUMARA_LINK_DIRECTORY"));
    store_links(parent.path(), 1);
    let file = fs::read_dir(parent.path())
        .unwrap()
        .next()
        .unwrap()
        .unwrap();
    fs::write(file.path(), [0; 300]).unwrap();
    assert!(describe_error(parent.path()).contains("-1.link: the link is invalid"));
}

#[test]
fn a_failed_write_of_a_link_is_repeated() {
    let parent = tempfile::tempdir().unwrap();
    let (directory, mut mock) = (parent.path().join("links"), MockCluster::new());
    let mut store = LinkStore::open(&directory, &mut mock.client).unwrap();
    fs::write(&directory, "").unwrap();
    mock.send_bytes(6, &encode_link(&mock, 1, &[4, 5, 6], 0));
    store.save_links(&mock.client).unwrap();
    mock.add_train(0);
    fs::remove_file(&directory).unwrap();
    drop(store);
    assert_eq!(fs::read_dir(directory).unwrap().count(), 1);
}

#[test]
fn links_count_from_an_address_that_another_replica_has_taken() {
    let mut mock = MockCluster::new();
    mock.client.add_group(ReplicaMask::of(get_replica(0)));
    mock.client.handle_timeout(mock.now + 25 * MS);
    let Some(vumara_client::Action::Connect(connection)) = mock.client.poll_action() else {
        panic!("expected a connection attempt");
    };
    let mut other = connection;
    other.replica = get_replica(1);
    let mut bytes = encode_hello(mock.cluster.id, other);
    bytes.extend(encode_link(&mock, 2, &[0, 1, 2], 1));
    mock.now += 25 * MS;
    mock.client.handle_bytes(mock.now, connection, &bytes);
    let error = &mock.client.get_replica_statuses()[0].last_error;
    assert!(matches!(error, Some(ConnectionError::WrongPeer { .. })));
    assert!(!mock.client.get_output(connection).is_empty());
    let links = [1, 2].map(|number| encode_link(&mock, number, &[0, 1, 2], number - 1));
    mock.client
        .handle_bytes(mock.now, connection, &links.concat());
    assert_eq!(mock.client.get_cluster().configuration_number, 2);
}
