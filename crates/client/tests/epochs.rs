//! The client adopts the epoch of a manifest that 2 recovery keys have signed, and no other.

#[path = "support/network.rs"]
mod network;
mod support;

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use network::{MockNetwork, create_description};
use support::*;
use vumara_authority::{
    Command, Encoding, Parameters, Request, RestrictionId, SegmentId, SensorState, SwitchCommand,
    SwitchDetection, SwitchReply, TrainId,
};
use vumara_change::{Amendment, Link, ReplicaAddresses, SignedLink};
use vumara_client::{
    Action, Client, ConnectionError, DeviceHandle, Endpoint, Event, GroupId, LinkStore,
    NetworkClient, NetworkRequest, SessionStatus, TrainHandle,
};
use vumara_config::{ClusterConfig, ReplicaEntry};
use vumara_layout::{Area, AreaId, Layout, Network};
use vumara_protocol::frame::{LinkFrame, RecoveryPart};
use vumara_protocol::*;

const NEW_EPOCH: u32 = EPOCH + 2;

fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 100 + index as u16).into()
}

fn create_config(mock: &MockCluster, epoch: u32, key_set: u32) -> ClusterConfig {
    let create_entry = |index| ReplicaEntry {
        index: get_replica(index),
        public_key: get_new_key(index).public_key(),
        implementation: "tables".into(),
        addresses: ReplicaAddresses {
            peer: get_address(index),
            device: get_address(index),
            follower: get_address(index),
            http: get_address(index),
        },
    };
    let mut config = ClusterConfig {
        path: Default::default(),
        history: None,
        format_version: Default::default(),
        cluster_id: mock.cluster.id,
        epoch,
        layout_digest: Digest(LAYOUT_DIGEST),
        rules_digest: Digest::default(),
        controls_switches: false,
        controller_blocks: Vec::new(),
        guest_dispatchers: Vec::new(),
        moved_replicas: vec![get_replica(2)],
        recovery_keys: Some(get_recovery_keys(key_set)),
        roster: ROSTER,
        parameters: Parameters::default(),
        genesis: mock.cluster.genesis,
        inheritance: Some(Inheritance {
            first_epoch: epoch,
            link_digests: Vec::new(),
            retired_keys: Vec::new(),
            ancestors: Vec::new(),
        }),
        replicas: (0..REPLICA_COUNT).map(create_entry).collect(),
    };
    config.rules_digest = config.compute_rules_digest();
    config
}

fn sign_statement(statement: RecoveryStatement, signers: &[usize]) -> SignedStatement {
    let mut signed = SignedStatement::from(statement);
    for &index in signers {
        signed.add_signature(&get_recovery_key(signed.statement.key_set, index));
    }
    signed
}

fn sign_manifest(config: &ClusterConfig) -> SignedStatement {
    sign_statement(config.create_manifest().unwrap(), &[0, 2])
}

fn create_key_replacement(mock: &MockCluster) -> SignedStatement {
    let statement = RecoveryStatement {
        cluster_id: mock.cluster.id,
        key_set: 0,
        epoch: EPOCH,
        content: StatementContent::KeyReplacement(get_recovery_keys(1).public_keys),
    };
    sign_statement(statement, &[0, 1])
}

fn restart_replica(mock: &mut MockCluster, index: usize) {
    let connections = mock.connections.iter().filter(|(key, _)| key.1 == index);
    for connection in Vec::from_iter(connections.map(|(_, connection)| *connection)) {
        let error = ConnectionError::Io(ErrorKind::ConnectionReset);
        mock.client.handle_disconnect(mock.now, connection, error);
    }
}

/// Sends `signed` as the response to a pending request.
fn push_statement(mock: &mut MockCluster, index: usize, signed: &SignedStatement) {
    let (encoding, mut frame) = (signed.encode(), Vec::new());
    (RecoveryPart::from_statement(&encoding, 0).unwrap()).write_frame(&mut frame);
    mock.send_raw_bytes(index, &frame);
}

/// Starts the epoch of `config`. Only replica 0 ends its old connection and serves the manifest.
fn recover_cluster(mock: &mut MockCluster, config: &ClusterConfig) {
    (mock.cluster, mock.hello_epochs) = (config.to_cluster(), [config.epoch; REPLICA_COUNT]);
    mock.statements[0] = Some(sign_manifest(config));
    mock.inputs = Default::default();
    restart_replica(mock, 0);
    mock.run_for(100 * MS);
    mock.statements[0] = None;
    assert_eq!(mock.client.get_cluster().epoch, config.epoch);
}

fn recover_default_cluster(mock: &mut MockCluster) {
    recover_cluster(mock, &create_config(mock, NEW_EPOCH, 0));
}

fn refuse_last_open(mock: &mut MockCluster, outcome: Outcome, session: u32) {
    let answer = Answer {
        outcome,
        session,
        ..create_answer(&mock.get_last_input(), Vec::new())
    };
    mock.send_answer(&[4, 5, 6], &answer);
}

fn count_reports(mock: &MockCluster) -> usize {
    let inputs = mock.inputs.iter().flatten();
    (inputs.filter(|it| it.header.kind == InputKind::Report)).count()
}

#[test]
fn adoption_ends_the_permission_and_repeats_the_unanswered_request() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    let grant = mock.request_path(train, &[0, 2]);
    mock.send_answer(&[4, 5, 6], &grant);
    let count_permitted = |mock: &MockCluster| {
        (mock
            .client
            .get_permitted_blocks(mock.now, train, &create_path(&[0])))
        .len()
    };
    let old_answer = mock.request_path(train, &[0, 2, 4]);
    let old_frames = [4, 5, 6].map(|index| (index, mock.encode_answer(index, &old_answer, &[])));
    assert_eq!(count_permitted(&mock), 2);
    mock.take_events();

    recover_default_cluster(&mut mock);
    assert_eq!(mock.take_events(), [Event::Recovered { epoch: NEW_EPOCH }]);
    assert_eq!(count_permitted(&mock), 0);
    let addresses = [1, 2].map(|index| mock.client.get_moved_address(get_replica(index)));
    assert_eq!(addresses, [None, Some(get_address(2))]);
    for (index, frame) in old_frames {
        mock.send_bytes(index, &frame);
    }
    mock.answer_last_input(&create_description(&[0, 2]));
    assert_eq!(count_permitted(&mock), 0);
    let request = mock.get_last_input();
    assert_eq!(request.payload(), create_move(&[0, 2, 4]).encode());
    mock.answer_last_input(&create_grant(&[0, 2, 4]));
    assert_eq!(count_permitted(&mock), 3);
    assert_eq!(mock.take_certificates().len(), 2);
}

#[test]
fn adoption_abandons_a_command_and_repeats_a_query() {
    let (id, train) = (RestrictionId(1), TrainId(0));
    for command in [
        Command::WithdrawOnSight { train },
        Command::ShowRestriction { id },
    ] {
        let mut mock = MockCluster::new();
        let keys = derive_keys(ROSTER.sensor_count + ROSTER.train_count, 0);
        let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
        (mock.client.send_command(mock.now, dispatcher, &command)).unwrap();
        mock.accept_last_open();
        assert_eq!(mock.get_last_input().payload(), command.encode());

        recover_default_cluster(&mut mock);
        mock.accept_last_open();
        let is_repeated = mock.get_last_input().header.kind == InputKind::Command;
        assert_eq!(is_repeated, command.is_query());
        assert_eq!(mock.client.has_pending_command(dispatcher), is_repeated);
    }
}

#[test]
fn a_sensor_reports_only_once_the_manifest_is_stored_and_without_an_old_height() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
    (mock.client).report_state(mock.now, sensor, SensorState::Clear);
    assert_eq!(mock.get_last_input().header.reference_height, 10);

    recover_default_cluster(&mut mock);
    mock.acknowledge_last_input();
    mock.run_for(2_000 * MS);
    assert_eq!(count_reports(&mock), 0);
    mock.client.confirm_stored_epoch(NEW_EPOCH);
    mock.run_for(1_000 * MS);
    let header = mock.get_last_input().header;
    assert_eq!(
        (header.value & REPORT_STATE_MASK, header.reference_height),
        (REPORT_CLEAR_AFTER_OCCUPIED, 0)
    );
}

#[test]
fn a_controller_drops_its_command_and_reports_only_once_the_manifest_is_stored() {
    let mut mock = MockCluster::new();
    let controller = mock.add_controller();
    let report_switches = |mock: &mut MockCluster| {
        (mock.client).report_switches(mock.now, controller, &[SwitchDetection::Position(0)], false);
        mock.get_last_input().header.kind == InputKind::Request
    };
    assert!(report_switches(&mut mock));
    mock.answer_last_input(&SwitchReply::Execute(SwitchCommand {
        serial: Default::default(),
        positions: Vec::new(),
    }));

    recover_default_cluster(&mut mock);
    assert_eq!(mock.client.take_switch_command(mock.now, controller), None);
    mock.accept_last_open();
    assert!(!report_switches(&mut mock));
    mock.client.confirm_stored_epoch(NEW_EPOCH);
    assert!(report_switches(&mut mock));
}

#[test]
fn a_fenced_process_stays_fenced_and_one_whose_session_was_lost_opens_another() {
    for (recovered_session, expected_session) in [(2, 1), (0, 0)] {
        let mut mock = MockCluster::new();
        mock.add_train(0);
        recover_default_cluster(&mut mock);
        assert_eq!(mock.get_last_input().header.session, 1);
        refuse_last_open(&mut mock, Outcome::SessionMismatch, recovered_session);
        mock.run_for(6_000 * MS);
        assert_eq!(mock.get_last_input().header.session, expected_session);
    }
}

/// Begins `epoch`, which continues the `ancestors`.
fn recover_from_ancestors(mock: &mut MockCluster, epoch: u32, ancestors: &[u32]) {
    let mut config = create_config(mock, epoch, 0);
    let create_ancestor = |&epoch| Ancestor {
        epoch,
        height: 0,
        time_ms: 0,
        digest: None,
    };
    config.inheritance.as_mut().unwrap().ancestors =
        ancestors.iter().map(create_ancestor).collect();
    recover_cluster(mock, &config);
}

/// Returns whether the device opens again after its open is refused with `session`.
fn is_open_repeated(mock: &mut MockCluster, session: u32) -> bool {
    let refused = mock.get_last_input();
    refuse_last_open(mock, Outcome::SessionMismatch, session);
    let input = mock.get_last_input();
    input != refused && input.header.session == session
}

/// Returns a cluster with a train whose session is the fifth.
fn open_fifth_session() -> (MockCluster, TrainHandle) {
    let mut mock = MockCluster::new();
    let keys = derive_keys(ROSTER.sensor_count, 0);
    let train = mock.client.add_train(GroupId(0), keys).unwrap();
    mock.client
        .open_session(mock.now, DeviceHandle::Train(train));
    mock.run_for(0);
    mock.state_session(4);
    mock.answer_last_input(&create_description(&[]));
    (mock, train)
}

/// Lets the unanswered request of a train cause a probe, which shows the later `session`.
fn show_takeover(mock: &mut MockCluster, session: u32) {
    let is_probe = |it: &&Input| it.header.session == u32::MAX;
    mock.inputs = Default::default();
    mock.run_for(6_000 * MS);
    let probe = mock.inputs[6].iter().rfind(is_probe).unwrap();
    let answer = Answer {
        outcome: Outcome::SessionMismatch,
        session,
        ..create_answer(probe, Vec::new())
    };
    mock.send_answer(&[4, 5, 6], &answer);
}

#[test]
fn a_process_that_knows_of_a_takeover_opens_no_session_that_a_recovery_has_lost() {
    let (mut mock, train) = open_fifth_session();
    let request = Request::Move {
        path: Vec::new(),
        marks: 0,
    };
    mock.client.send_request(mock.now, train, &request).unwrap();
    show_takeover(&mut mock, 6);
    recover_default_cluster(&mut mock);
    assert_eq!(mock.get_last_input().header.session, u32::MAX);
    assert!(!is_open_repeated(&mut mock, 4));
}

#[test]
fn own_sessions_of_earlier_epochs_are_no_takeover() {
    // The second epoch may have lost 3 sessions, and the answer to the open there is lost.
    let both = [EPOCH, NEW_EPOCH];
    for (is_lossy, ancestors, max_session) in
        [(false, &both[..], 6), (true, &both, 3), (true, &[EPOCH], 5)]
    {
        for session in [max_session, max_session + 1] {
            let (mut mock, _) = open_fifth_session();
            recover_from_ancestors(&mut mock, NEW_EPOCH, &[EPOCH]);
            assert!(!is_lossy || is_open_repeated(&mut mock, 2));
            recover_from_ancestors(&mut mock, NEW_EPOCH + 1, ancestors);
            let is_repeated = is_open_repeated(&mut mock, session);
            assert_eq!(
                is_repeated,
                session == max_session,
                "ancestors={ancestors:?}, session={session}"
            );
        }
    }
}

#[test]
fn two_liars_with_one_recovery_key_cause_no_adoption_and_no_delay() {
    let mock = MockCluster::new();
    let manifest = create_config(&mock, NEW_EPOCH, 0)
        .create_manifest()
        .unwrap();
    let mut duplicated = sign_statement(manifest.clone(), &[1]);
    duplicated.signatures.push(duplicated.signatures[0]);
    let mut foreign = sign_statement(manifest.clone(), &[1]);
    (0..2).for_each(|index| foreign.add_signature(&get_new_key(index)));
    let mut altered = sign_statement(manifest.clone(), &[0, 1]);
    altered.statement.epoch += 1;
    let mut other_cluster = create_config(&mock, NEW_EPOCH, 0);
    other_cluster.cluster_id = ClusterId([1; 16]);
    let statements = [
        sign_statement(manifest, &[1]),
        duplicated,
        foreign,
        altered,
        sign_manifest(&other_cluster),
        sign_manifest(&create_config(&mock, NEW_EPOCH, 1)),
        sign_manifest(&create_config(&mock, EPOCH, 0)),
    ];
    for statement in statements.map(Some).into_iter().chain([None]) {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        // One announces the epoch, and the other sends the statement on a usable connection.
        mock.hello_epochs[0] = u32::MAX;
        for index in 0..2 {
            mock.statements[index] = statement.clone();
            restart_replica(&mut mock, index);
        }
        mock.run_for(20_000 * MS);
        assert!(mock.connect_counts[..2].iter().all(|&count| count < 25));
        assert_eq!(mock.connect_counts[2..], [1; 5]);
        let grant = mock.request_path(train, &[0, 2]);
        mock.send_answer(&[4, 5, 6], &grant);
        assert_eq!(mock.take_certificates().len(), 1);
        assert_eq!(mock.client.get_statements(), []);
    }
}

#[test]
fn replaced_recovery_keys_sign_no_manifest_also_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let mut mock = MockCluster::new();
    let mut store = LinkStore::open(directory.path(), &mut mock.client).unwrap();
    let replacement = create_key_replacement(&mock);
    push_statement(&mut mock, 3, &replacement);
    assert!((mock.recovery_requests.iter()).all(|it| it.last().unwrap().key_set == 1));
    store.save_links(&mock.client).unwrap();
    drop(store);

    let mut restarted = MockCluster::new();
    LinkStore::open(directory.path(), &mut restarted.client).unwrap();
    for mut mock in [mock, restarted] {
        let old_manifest = sign_manifest(&create_config(&mock, NEW_EPOCH, 0));
        push_statement(&mut mock, 3, &old_manifest);
        assert_eq!(mock.client.get_cluster().epoch, EPOCH);
        let config = create_config(&mock, NEW_EPOCH, 1);
        recover_cluster(&mut mock, &config);
    }
}

#[test]
fn many_groups_fetch_a_long_manifest_once() {
    let mut mock = MockCluster::new();
    for _ in 0..200 {
        mock.client.add_group(ReplicaMask::ALL);
    }
    mock.run_for(100 * MS);
    let mut config = create_config(&mock, NEW_EPOCH, 0);
    config.inheritance.as_mut().unwrap().link_digests = vec![Digest::default(); 1000];
    let part_count = sign_manifest(&config).encode().len().div_ceil(8 << 10);
    recover_cluster(&mut mock, &config);
    let requests = mock.recovery_requests[0].iter();
    let continuations = requests.filter(|it| it.epoch == EPOCH && it.offset > 0);
    assert_eq!(continuations.count(), part_count - 1);
    mock.run_for(100 * MS);
    let statuses = mock.client.get_replica_statuses();
    assert!(statuses[1..].iter().all(|it| it.connected_count == 201));
}

/// Announces an epoch whose manifest has over 8 parts, which no replica serves by itself.
fn announce_long_manifest() -> (MockCluster, Vec<u8>) {
    let mut mock = MockCluster::new();
    let mut config = create_config(&mock, NEW_EPOCH, 0);
    config.inheritance.as_mut().unwrap().link_digests = vec![Digest::default(); 1000];
    (mock.hello_epochs, mock.recovery_requests) = ([NEW_EPOCH; REPLICA_COUNT], Default::default());
    (0..REPLICA_COUNT).for_each(|index| restart_replica(&mut mock, index));
    (mock, sign_manifest(&config).encode())
}

/// Serves `encoding` at 32 kbit/s through one queue, and returns the seconds until its adoption. All
/// connections are reset every `reset_interval_s`. The first `liar_count` replicas never end a part.
fn measure_adoption_s(reset_interval_s: u64, liar_count: usize) -> (u64, u64) {
    let (mut mock, encoding) = announce_long_manifest();
    let mut packets = std::collections::VecDeque::new();
    for step in 1..2_400 {
        mock.run_for(250 * MS);
        for index in 0..REPLICA_COUNT {
            for request in std::mem::take(&mut mock.recovery_requests[index]) {
                let (part, mut frame) = (
                    RecoveryPart::from_statement(&encoding, request.offset),
                    vec![],
                );
                part.unwrap().write_frame(&mut frame);
                let connection = mock.connections[&(GroupId(0), index)];
                let chunks = frame.chunks(1_000).filter(|_| index >= liar_count);
                packets.extend(chunks.map(|it| (connection, it.to_vec())));
            }
        }
        for index in 0..liar_count {
            if mock.connections.contains_key(&(GroupId(0), index)) && step % 8 == 0 {
                // The length of a frame that takes 2 s per byte.
                mock.send_raw_bytes(index, &[0x1f]);
            }
        }
        if let Some((connection, packet)) = packets.pop_front() {
            mock.client.handle_bytes(mock.now, connection, &packet);
        }
        if mock.client.get_cluster().epoch == NEW_EPOCH {
            return (step / 4, encoding.len() as u64 / 4_000);
        } else if step % (4 * reset_interval_s) == 0 {
            (0..REPLICA_COUNT).for_each(|index| restart_replica(&mut mock, index));
            packets.clear();
        }
    }
    panic!("no adoption with reset_interval_s={reset_interval_s} and liar_count={liar_count}");
}

#[test]
fn a_thin_link_carries_a_long_manifest_at_most_three_times() {
    for liar_count in 0..=2 {
        let (adoption_s, copy_s) = measure_adoption_s(1_000, liar_count);
        let max_s = (3 - liar_count as u64) * (copy_s + 3);
        assert!(
            adoption_s <= max_s,
            "adoption_s={adoption_s}, max_s={max_s}"
        );
    }
}

#[test]
fn a_long_manifest_arrives_despite_resets_or_six_liars() {
    measure_adoption_s(10, 0);
    measure_adoption_s(1_000, 6);
}

#[test]
fn an_intermediate_manifest_whose_addresses_are_gone_hides_no_later_one() {
    let mut mock = MockCluster::new();
    let mut intermediate = create_config(&mock, NEW_EPOCH, 0);
    intermediate.moved_replicas = ReplicaId::all().collect();
    let newest = sign_manifest(&create_config(&mock, NEW_EPOCH + 1, 0));
    mock.behaviours.fill(Behaviour::Refusing);
    push_statement(&mut mock, 0, &sign_manifest(&intermediate));
    assert_eq!(mock.client.get_cluster().epoch, NEW_EPOCH);
    mock.hello_epochs = [NEW_EPOCH + 1; REPLICA_COUNT];
    mock.statements.fill(Some(newest));
    for _ in 0..6_000 {
        for replica in ReplicaId::all() {
            mock.behaviours[replica.index()] = match mock.client.get_moved_address(replica) {
                Some(_) => Behaviour::Refusing,
                None => Behaviour::Responsive,
            };
        }
        mock.run_for(20 * MS);
    }
    let epoch = mock.client.get_cluster().epoch;
    assert_eq!(epoch, NEW_EPOCH + 1, "the former addresses are never tried");
}

#[test]
fn former_addresses_hold_one_connection_at_a_time_and_none_after_an_answer() {
    let mut mock = MockCluster::new();
    let keys = derive_keys(ROSTER.sensor_count + ROSTER.train_count, 0);
    let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
    (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
    let mut config = create_config(&mock, NEW_EPOCH, 0);
    config.moved_replicas = ReplicaId::all().collect();
    mock.behaviours.fill(Behaviour::Refusing);
    push_statement(&mut mock, 0, &sign_manifest(&config));
    (mock.cluster, mock.hello_epochs) = (config.to_cluster(), [NEW_EPOCH; REPLICA_COUNT]);
    let list_searched = |mock: &MockCluster| {
        Vec::from_iter(
            (0..REPLICA_COUNT)
                .filter(|&it| mock.client.get_moved_address(get_replica(it)).is_none()),
        )
    };
    // Each retired machine poses as its replica in the new epoch.
    let mut searched_indexes = BTreeSet::new();
    for _ in 0..2_100 {
        // The attempts of this call are performed only after the behaviours follow their addresses.
        mock.now += 20 * MS;
        mock.client.handle_timeout(mock.now);
        let searched = list_searched(&mock);
        mock.behaviours.fill(Behaviour::Refusing);
        for &index in &searched {
            mock.behaviours[index] = Behaviour::Responsive;
        }
        searched_indexes.extend(searched);
        mock.run_for(0);
        let statuses = mock.client.get_replica_statuses().iter();
        assert!(statuses.filter(|it| it.connected_count > 0).count() <= 1);
    }
    assert_eq!(searched_indexes.len(), REPLICA_COUNT);

    mock.behaviours.fill(Behaviour::Responsive);
    mock.run_for(500 * MS);
    let &[index] = &list_searched(&mock)[..] else {
        panic!("expected one searched replica");
    };
    let connect_count = mock.connect_counts[index];
    mock.accept_last_open();
    mock.run_for(20 * MS);
    assert_eq!(mock.connect_counts[index], connect_count + 1);
    mock.behaviours.fill(Behaviour::Refusing);
    (0..REPLICA_COUNT).for_each(|index| restart_replica(&mut mock, index));
    for _ in 0..60 {
        mock.run_for(1_000 * MS);
        assert_eq!(list_searched(&mock), [0; 0]);
    }
}

#[test]
fn only_moved_replica_is_dialled_at_its_present_address_between_searches() {
    let mut mock = MockCluster::new();
    let mut config = create_config(&mock, NEW_EPOCH, 0);
    config.moved_replicas = [get_replica(3)].into_iter().collect();
    mock.behaviours.fill(Behaviour::Refusing);
    push_statement(&mut mock, 0, &sign_manifest(&config));
    let is_searched = |_| {
        mock.run_for(1_000 * MS);
        mock.client.get_moved_address(get_replica(3)).is_none()
    };
    let mut phases = Vec::from_iter((0..18).map(is_searched));
    phases.dedup();
    assert_eq!(phases, [false, true, false, true]);
}

/// Known issue: `journal/open-device-cases.md`.
#[test]
#[should_panic(expected = "the command is abandoned")]
fn a_command_that_reached_no_replica_of_the_old_epoch_is_sent_to_the_new_one() {
    let mut mock = MockCluster::new();
    let keys = derive_keys(ROSTER.sensor_count + ROSTER.train_count, 0);
    let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
    (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
    mock.accept_last_open();
    mock.behaviours.fill(Behaviour::Silent);
    let command = Command::WithdrawOnSight { train: TrainId(0) };
    (mock.client.send_command(mock.now, dispatcher, &command)).unwrap();
    mock.run_for(0);
    mock.behaviours.fill(Behaviour::Responsive);
    let config = create_config(&mock, NEW_EPOCH, 0);
    (mock.cluster, mock.hello_epochs) = (config.to_cluster(), [NEW_EPOCH; REPLICA_COUNT]);
    mock.statements.fill(Some(sign_manifest(&config)));
    mock.run_for(2_000 * MS);
    assert_eq!(mock.client.get_cluster().epoch, NEW_EPOCH);
    assert!(
        mock.client.has_pending_command(dispatcher),
        "the command is abandoned"
    );
}

fn store_manifest(directory: &Path) {
    let mut mock = MockCluster::new();
    let mut store = LinkStore::open(directory, &mut mock.client).unwrap();
    recover_default_cluster(&mut mock);
    assert!(!mock.client.is_epoch_stored());
    store.save_links(&mock.client).unwrap();
    drop(store);
    assert!(mock.client.is_epoch_stored());
}

/// Returns whether a sensor that starts with the old cluster file reports to the old epoch.
fn is_old_epoch_served(directory: &Path) -> bool {
    let mut mock = MockCluster::new();
    LinkStore::open_tolerantly(directory, &mut mock.client);
    let sensor = mock.client.add_sensor(GroupId(0), derive_keys(0, 0));
    (mock.client).report_state(mock.now, sensor.unwrap(), SensorState::Occupied);
    mock.run_for(100 * MS);
    if !mock.inputs[6].is_empty() {
        mock.acknowledge_last_input();
    }
    mock.run_for(1_000 * MS);
    count_reports(&mock) > 0
}

#[test]
fn a_restarted_sensor_never_reports_to_the_old_epoch_even_if_its_manifest_is_damaged() {
    let directory = tempfile::tempdir().unwrap();
    assert!(is_old_epoch_served(directory.path()));
    store_manifest(directory.path());
    assert!(!is_old_epoch_served(directory.path()));

    let path = (fs::read_dir(directory.path())
        .unwrap()
        .next()
        .unwrap()
        .unwrap())
    .path();
    let mut bytes = fs::read(&path).unwrap();
    bytes[100] ^= 1;
    for content in [&bytes[..], b""] {
        fs::write(&path, content).unwrap();
        let error = LinkStore::open(directory.path(), &mut MockCluster::new().client).err();
        assert_eq!(error.unwrap().path, path);
        assert!(!is_old_epoch_served(directory.path()));
    }
    // The new cluster file supersedes the damaged one.
    let config = create_config(&MockCluster::new(), NEW_EPOCH, 0);
    let mut client = Client::new(
        config.to_cluster(),
        &config.parameters,
        &LAYOUT_DIGEST,
        [3; 32],
    );
    LinkStore::open(directory.path(), &mut client).unwrap();
    assert!(client.is_epoch_stored());
}

#[test]
fn after_a_lost_layout_change_sensors_continue_and_trains_wait_for_its_repetition() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.add_sensor(0);
    let (mut config, initial_digest) = (create_config(&mock, NEW_EPOCH, 0), [8; 32]);
    config.layout_digest = Digest(initial_digest);
    recover_cluster(&mut mock, &config);
    let opens = std::mem::take(&mut mock.inputs[6]);
    let find_open = |device| {
        opens
            .iter()
            .find(|it| it.header.device.0 == device)
            .unwrap()
    };
    assert_eq!(find_open(0).payload(), get_layout_tag(&initial_digest));
    let train_open = find_open(ROSTER.sensor_count);
    assert_eq!(train_open.payload(), get_layout_tag(&LAYOUT_DIGEST));
    mock.inputs[6].push(train_open.clone());
    refuse_last_open(&mut mock, Outcome::LayoutMismatch, 1);
    let get_status =
        |mock: &MockCluster| mock.client.get_session_status(DeviceHandle::Train(train));
    assert_eq!(get_status(&mock), SessionStatus::LayoutMismatch);

    let link = Link {
        amendment: Amendment {
            cluster_id: mock.cluster.id,
            number: 1,
            layout_digest: Digest(LAYOUT_DIGEST),
            device_counts: ROSTER.counts(),
            parameters: Parameters::default(),
            replica: None,
        },
        epoch: NEW_EPOCH,
        height: 20,
        first_tick: 1,
    };
    let mut signed = SignedLink::create_unsigned(link, NEW_EPOCH, 20);
    let root = signed.certificate.answer.compute_leaf();
    signed
        .certificate
        .proofs
        .extend((0..3).map(|index| AnswerProof {
            replica: get_replica(index),
            signature: mock.sign_root(index, root),
            path: Vec::new(),
        }));
    let (mut frame, encoding) = (Vec::new(), &signed.encode());
    LinkFrame {
        number: 1,
        encoding,
    }
    .write_frame(&mut frame);
    mock.send_bytes(6, &frame);
    mock.answer_last_input(&create_description(&[]));
    assert_eq!(get_status(&mock), SessionStatus::Open);
}

#[test]
fn a_sensor_with_a_refused_layout_stays_refused() {
    let mut mock = MockCluster::new();
    let sensor = mock.client.add_sensor(GroupId(0), derive_keys(0, 0));
    (mock.client).open_session(mock.now, DeviceHandle::Sensor(sensor.unwrap()));
    let mut config = create_config(&mock, NEW_EPOCH, 0);
    config.layout_digest = Digest([8; 32]);
    recover_cluster(&mut mock, &config);
    assert_eq!(
        mock.get_last_input().payload(),
        get_layout_tag(&LAYOUT_DIGEST)
    );
}

#[test]
fn a_device_whose_key_the_new_epoch_lacks_does_not_disturb_its_gateway() {
    let mut mock = MockCluster::new();
    let lost_keys = DeviceKeys {
        device: DeviceId(1),
        ..derive_keys(2, 0)
    };
    let lost = mock.client.add_sensor(GroupId(0), lost_keys).unwrap();
    let sensor = mock.add_sensor(0);
    mock.master_secrets[6] = MasterSecret(MacKey([66; 16]));
    recover_default_cluster(&mut mock);
    mock.client.confirm_stored_epoch(NEW_EPOCH);
    mock.acknowledge_last_input();
    // The mock panics on a wrong tag under an initial secret.
    for sensor in [lost, sensor] {
        (mock.client).report_state(mock.now, sensor, SensorState::Occupied);
    }
    mock.take_events();
    mock.acknowledge_last_input();
    assert!(matches!(
        mock.take_events()[..],
        [Event::Acknowledged { .. }, ..]
    ));
    let statuses = mock.client.get_replica_statuses();
    assert!((statuses.iter()).all(|it| it.device_without_key == Some(DeviceId(1))));
}

/// A train starts in area 1, and holds `old_segments` in the cut-off epoch of area 0. Returns whether
/// it releases the block that it holds in the recovered epoch, once it can reach that.
fn is_recovered_block_released(old_segments: &[u32]) -> bool {
    let mut network = MockNetwork::new();
    let group = network.client.add_group();
    let keys = [0, 1].map(|area| (AreaId(area), derive_keys(ROSTER.sensor_count, 0)));
    let train = (network.client.add_train(network.now, group, keys.into())).unwrap();
    for (area, segments) in [(0, old_segments), (1, &[0])] {
        network.drive_area(area, |mock| {
            mock.state_session(0);
            mock.answer_last_input(&create_description(segments));
        });
    }
    let path = vec![(AreaId(1), SegmentId(0)).into()];
    let request = NetworkRequest::Move { path, marks: 1 };
    let tickets = network.client.send_request(network.now, train, &request);
    for (area, _) in tickets.unwrap() {
        let reply = create_grant([&[][..], &[0]][area.index()]);
        network.drive_area(area.0, |mock| mock.answer_last_input(&reply));
    }
    assert!(!network.client.get_planner(train).needs_area(AreaId(0)));

    let epoch = network.drive_area(0, |mock| {
        let config = create_config(mock, NEW_EPOCH, 0);
        (mock.cluster, mock.hello_epochs) = (config.to_cluster(), [NEW_EPOCH; REPLICA_COUNT]);
        mock.statements = std::array::from_fn(|_| Some(sign_manifest(&config)));
        (0..REPLICA_COUNT).for_each(|index| restart_replica(mock, index));
        for _ in 0..3_000 {
            if mock.client.get_cluster().epoch == EPOCH {
                mock.run_for(100 * MS);
            }
        }
        mock.client.get_cluster().epoch
    });
    if epoch != NEW_EPOCH {
        return false;
    }
    network.drive_area(0, |mock| {
        mock.run_for(1_000 * MS);
        mock.answer_last_input(&create_description(&[0]));
    });
    let input = network.drive_area(0, MockCluster::get_last_input);
    input.header.kind == InputKind::Request
        && Request::decode(input.payload())
            .unwrap()
            .get_path()
            .is_empty()
}

#[test]
fn train_that_restarts_in_a_cut_off_epoch_releases_its_block_in_the_recovered_one() {
    assert!(is_recovered_block_released(&[0]));
    assert!(
        is_recovered_block_released(&[]),
        "the restarted train keeps its block in the recovered epoch"
    );
}

#[test]
fn a_process_that_one_area_has_fenced_opens_no_session_in_another() {
    let mut network = MockNetwork::new();
    let group = network.client.add_group();
    let keys = [0, 1].map(|area| (AreaId(area), derive_keys(ROSTER.sensor_count, 0)));
    let train = (network.client.add_train(network.now, group, keys.into())).unwrap();
    network.drive_area(0, |mock| {
        mock.state_session(0);
        mock.answer_last_input(&create_description(&[0]));
    });
    let path = vec![(AreaId(0), SegmentId(0)).into()];
    let request = NetworkRequest::Move { path, marks: 1 };
    (network.client.send_request(network.now, train, &request)).unwrap();
    network.drive_area(0, |mock| show_takeover(mock, 2));
    assert!(!network.drive_area(1, |mock| is_open_repeated(mock, 1)));
}

#[test]
fn a_network_train_that_has_reversed_has_no_permission_in_its_earlier_direction() {
    let mut network = MockNetwork::new();
    let group = network.client.add_group();
    let keys = [(AreaId(0), derive_keys(ROSTER.sensor_count, 0))];
    let train = (network.client.add_train(network.now, group, keys.into())).unwrap();
    network.drive_area(0, |mock| {
        mock.state_session(0);
        mock.answer_last_input(&create_description(&[0]));
    });
    let [forward, reverse] = [0, 1].map(|it| (AreaId(0), SegmentId(it)).into());
    let request = NetworkRequest::Move {
        path: vec![forward],
        marks: 1,
    };
    (network.client.send_request(network.now, train, &request)).unwrap();
    network.drive_area(0, |mock| mock.answer_last_input(&create_grant(&[0])));
    let now = network.now + 2_000 * MS;
    let count_blocks = |it| network.client.get_permitted_blocks(now, train, &[it]).len();
    assert_eq!([forward, reverse].map(count_blocks), [1, 0]);
}

#[test]
fn a_client_that_has_met_replicas_of_an_earlier_epoch_reaches_their_successors_within_half_a_second()
 {
    for duration_ms in [3_000, 3_500, 4_000, 4_500] {
        let mut mock = MockCluster::new();
        mock.hello_epochs = [EPOCH - 1; REPLICA_COUNT];
        restart_replica(&mut mock, 0);
        mock.run_for(duration_ms * MS);
        assert_eq!(mock.client.get_replica_statuses()[0].connected_count, 0);
        mock.hello_epochs = [EPOCH; REPLICA_COUNT];
        mock.run_for(500 * MS);
        assert_eq!(mock.client.get_replica_statuses()[0].connected_count, 1);
    }
}

/// No replica of any area accepts or refuses a connection, as in a partition.
#[test]
fn attempts_to_40_unreachable_areas_leave_descriptors_to_the_application() {
    let create_area = |index| Area {
        name: format!("area-{index}"),
        cluster_id: [index; 16],
        layout: Arc::new(Layout::straight_line(2)),
    };
    let create_client = |index| {
        let mock = MockCluster::without_group(ROSTER, ClusterId([index; 16]));
        (mock.client, std::array::from_fn(get_address))
    };
    let network = Network::new((0..40).map(create_area).collect()).unwrap();
    let mut client = NetworkClient::new(network, (0..40).map(create_client).collect());
    let group = client.add_group();
    let keys = (0..40).map(|area| (AreaId(area), derive_keys(ROSTER.sensor_count, 0)));
    let train = client.add_train(0, group, keys.collect()).unwrap();
    let path = vec![(AreaId(7), SegmentId(0)).into()];
    (client.send_request(0, train, &NetworkRequest::Move { path, marks: 1 })).unwrap();
    let (mut socket_count, mut max_count, mut path_socket_count) = (0, 0, 0);
    for now in (0..20_000_000).step_by(10_000) {
        client.handle_timeout(now);
        while let Some(action) = client.poll_action() {
            let (connection, change) = match action {
                Action::Connect(connection) => (connection, 1),
                Action::Close(connection) => (connection, -1),
                Action::Flush(_) => continue,
            };
            socket_count += change;
            path_socket_count +=
                change * i32::from(client.split_connection(connection).0 == AreaId(7));
            max_count = socket_count.max(max_count);
        }
    }
    assert!((280..=600).contains(&max_count), "max_count={max_count}");
    // The area of the path keeps the attempts that suit a slow handshake.
    assert!(path_socket_count >= 7 * 5, "{path_socket_count}");
}
