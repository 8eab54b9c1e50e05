//! Many devices on one set of connections: group frames, and the load that overload adds.

mod support;

use support::*;
use vumara_authority::SensorState;
use vumara_client::{Endpoint, Event, GroupId, SensorHandle};
use vumara_protocol::frame::{
    ExecutedReport, write_acknowledgement_group_frame, write_answer_group_frames,
};
use vumara_protocol::{Answer, AnswerTree, Input, InputKind};

fn report_all(mock: &mut MockCluster, sensors: &[SensorHandle], state: SensorState) -> Vec<Input> {
    mock.inputs = Default::default();
    for &sensor in sensors {
        mock.client.report_state(mock.now, sensor, state);
    }
    mock.run_for(0);
    mock.inputs[6].clone()
}

/// Acknowledges `inputs` in one frame, whose sum covers only the first `tag_count` of them.
fn send_group(mock: &mut MockCluster, index: usize, inputs: &[Input], tag_count: usize) {
    let reports = Vec::from_iter(inputs.iter().map(|input| ExecutedReport {
        header: input.header,
        height: 10,
        batch_time_ms: BATCH_TIME_MS,
    }));
    let tags = reports[..tag_count].iter().map(|report| {
        let key = derive_keys(report.header.device.0, 0).keys[index];
        (report.to_acknowledgement()).compute_tag(&key, EPOCH, &report.header)
    });
    let mut bytes = Vec::new();
    write_acknowledgement_group_frame(&mut bytes, &reports, tags.sum());
    mock.send_bytes(index, &bytes);
}

fn count_acknowledged(mock: &mut MockCluster) -> usize {
    let events = mock.take_events().into_iter();
    (events.filter(|event| matches!(event, Event::Acknowledged { .. }))).count()
}

/// Returns a gateway whose sensors have each had `Clear` acknowledged.
fn start_gateway(sensor_count: u32) -> (MockCluster, Vec<SensorHandle>) {
    let mut mock = MockCluster::new();
    let sensors = Vec::from_iter((0..sensor_count).map(|block| mock.add_sensor(block)));
    for inputs in report_all(&mut mock, &sensors, SensorState::Clear).chunks(200) {
        (0..7).for_each(|index| send_group(&mut mock, index, inputs, inputs.len()));
    }
    assert_eq!(count_acknowledged(&mut mock), sensors.len());
    (mock, sensors)
}

#[test]
fn reports_of_one_moment_share_a_frame() {
    let (mut mock, sensors) = start_gateway(100);
    for &sensor in &sensors {
        (mock.client).report_state(mock.now, sensor, SensorState::Clear);
    }
    mock.client.poll_action();
    let output = mock.client.get_output(mock.connections[&(GroupId(0), 0)]);
    assert_eq!(output.len(), 3 + 16 + 2 * 100);
}

#[test]
fn group_counts_only_with_every_tag_and_for_the_same_report() {
    let (mut mock, sensors) = start_gateway(10);
    let inputs = report_all(&mut mock, &sensors, SensorState::Occupied);
    send_group(&mut mock, 0, &inputs, 10);
    send_group(&mut mock, 1, &inputs, 10);
    send_group(&mut mock, 1, &inputs, 10);
    send_group(&mut mock, 2, &inputs, 9);
    let mut others = inputs.clone();
    others.iter_mut().for_each(|input| input.header.value = 0);
    send_group(&mut mock, 3, &others, 10);
    assert_eq!(count_acknowledged(&mut mock), 0);
    send_group(&mut mock, 4, &inputs[..4], 4);
    assert_eq!(count_acknowledged(&mut mock), 4);
    send_group(&mut mock, 5, &inputs, 10);
    assert_eq!(count_acknowledged(&mut mock), 6);
}

#[test]
fn decoded_group_of_a_large_gateway_needs_the_tags_of_each_replica() {
    let (mut mock, sensors) = start_gateway(1_000);
    let inputs = report_all(&mut mock, &sensors[..100], SensorState::Occupied);
    for (index, tag_count) in [(0, 99), (1, 100), (1, 100), (2, 0), (3, 100)] {
        send_group(&mut mock, index, &inputs, tag_count);
    }
    assert_eq!(count_acknowledged(&mut mock), 0);
    (4..7).for_each(|index| send_group(&mut mock, index, &inputs, 100));
    assert_eq!(count_acknowledged(&mut mock), 100);
}

#[test]
fn decoded_group_of_a_large_gateway_needs_the_signature_of_each_replica() {
    let mut mock = MockCluster::new();
    let trains = Vec::from_iter((0..300).map(|index| mock.add_train(index)));
    let answers = Vec::from_iter((trains[..20].iter()).map(|&it| mock.request_path(it, &[it.0])));
    let tree = AnswerTree::new(answers.iter().map(Answer::compute_leaf).collect()).unwrap();
    let leaf_indexes = Vec::from_iter((0..20).step_by(2));
    for (index, signer, expected_count) in [(0, 0, 0), (1, 1, 0), (2, 0, 0), (3, 3, 10), (4, 4, 0)]
    {
        let (mut bytes, signature) = (Vec::new(), mock.sign_root(signer, tree.root()));
        let replica = get_replica(index);
        write_answer_group_frames(
            &mut bytes,
            &answers,
            &tree,
            &leaf_indexes,
            replica,
            &signature,
        );
        mock.send_bytes(index, &bytes);
        assert_eq!(
            mock.take_certificates().len(),
            expected_count,
            "index={index}"
        );
    }
}

#[test]
fn replica_cannot_make_the_client_decode_unrequested_groups() {
    let (mut mock, sensors) = start_gateway(10);
    let inputs = report_all(&mut mock, &sensors, SensorState::Clear);
    (0..100).for_each(|_| send_group(&mut mock, 0, &inputs[..5], 5));
    (0..3).for_each(|index| send_group(&mut mock, index, &inputs[5..], 5));
    assert_eq!(count_acknowledged(&mut mock), 0);
    send_group(&mut mock, 3, &inputs[5..], 5);
    assert_eq!(count_acknowledged(&mut mock), 5);
}

#[test]
fn each_train_of_a_group_gets_its_own_certificate() {
    let mut mock = MockCluster::new();
    let trains = Vec::from_iter((0..11).map(|index| mock.add_train(index)));
    let answers = Vec::from_iter(
        trains
            .iter()
            .map(|&train| mock.request_path(train, &[train.0])),
    );
    let tree = AnswerTree::new(answers.iter().map(Answer::compute_leaf).collect()).unwrap();
    for (index, signer) in [(0, 6), (1, 1), (2, 2), (3, 3), (4, 4)] {
        let (mut bytes, signature) = (Vec::new(), mock.sign_root(signer, tree.root()));
        let replica = get_replica(index);
        write_answer_group_frames(
            &mut bytes,
            &answers,
            &tree,
            &[1, 2, 3, 7, 10],
            replica,
            &signature,
        );
        mock.send_bytes(index, &bytes);
    }
    let certified = mock.take_certificates().into_iter();
    let certified = Vec::from_iter(certified.map(|certificate| certificate.answer));
    assert_eq!(
        certified,
        [1, 2, 3, 7, 10].map(|index| answers[index].clone())
    );
}

#[test]
fn backlogged_replica_gets_no_unchanged_report_until_it_has_caught_up() {
    let (mut mock, sensors) = start_gateway(300);
    mock.run_for(100 * MS);
    mock.behaviours[0] = Behaviour::Backlogged;
    let inputs = report_all(&mut mock, &sensors, SensorState::Clear);
    for _ in 0..10 {
        send_group(&mut mock, 0, &inputs[..2], 2);
        report_all(&mut mock, &sensors[2..3], SensorState::Clear);
        mock.run_for(20 * MS);
    }
    let count_reports = |mock: &mut MockCluster, state| {
        report_all(mock, &sensors[10..20], state);
        [0, 1].map(|index| mock.inputs[index].len())
    };
    assert_eq!(count_reports(&mut mock, SensorState::Clear), [0, 10]);
    assert_eq!(count_reports(&mut mock, SensorState::Disturbed), [10, 10]);
    mock.send_receipts(0);
    assert_eq!(count_reports(&mut mock, SensorState::Clear), [10, 10]);
}

/// Returns the inputs that replica 6 gets in `duration_ms`.
fn collect_inputs(mock: &mut MockCluster, duration_ms: u64) -> Vec<Input> {
    mock.inputs = Default::default();
    mock.run_for(duration_ms * MS);
    mock.inputs[6].clone()
}

/// Returns how often `received` has the rarest of `reports`.
fn count_copies(reports: &[Input], received: &[Input]) -> usize {
    let count = |report| received.iter().filter(|&input| input == report).count();
    reports.iter().map(count).min().unwrap()
}

#[test]
fn backlogged_cluster_gets_no_report_twice_but_requests_are_resent() {
    for sensor_count in [100, 5000] {
        let (mut mock, sensors) = start_gateway(sensor_count);
        let train = mock.add_train(0);
        mock.delays_ms = [0, 0, 2_000, 2_000, 2_000, 2_000, 2_000];
        report_all(&mut mock, &sensors, SensorState::Clear);
        mock.request_path(train, &[0]);
        let received = collect_inputs(&mut mock, 2_100);
        assert!((received.iter()).all(|input| input.header.kind == InputKind::Request));
        assert!(received.len() >= 4, "request_count={}", received.len());
    }
}

#[test]
fn lost_request_is_resent_7_times_in_2_s_beside_lost_reports() {
    for sensor_count in [100, 5000] {
        let (mut mock, sensors) = start_gateway(sensor_count);
        let train = mock.add_train(0);
        report_all(&mut mock, &sensors, SensorState::Clear);
        mock.request_path(train, &[0]);
        let received = collect_inputs(&mut mock, 2_000).into_iter();
        let request_count = (received.filter(|it| it.header.kind == InputKind::Request)).count();
        assert!(request_count >= 7, "request_count={request_count}");
    }
}

#[test]
fn lost_reports_are_resent_at_once_although_2_liars_state_a_backlog() {
    for sensor_count in [20, 2_000] {
        let (mut mock, sensors) = start_gateway(sensor_count);
        mock.delays_ms[..2].fill(u16::MAX);
        mock.behaviours[2..4].fill(Behaviour::Silent);
        let reports = report_all(&mut mock, &sensors, SensorState::Clear);
        assert_eq!(collect_inputs(&mut mock, 190), []);
        assert_eq!(count_copies(&reports, &collect_inputs(&mut mock, 300)), 1);
    }
}

#[test]
fn awaited_reports_keep_the_deadline_after_a_loss_that_the_client_cannot_see() {
    for loss_ms in (2_100..3_000).step_by(100) {
        let (mut mock, sensors) = start_gateway(20);
        let reports = report_all(&mut mock, &sensors, SensorState::Clear);
        mock.run_for(loss_ms * MS);
        assert!(count_copies(&reports, &collect_inputs(&mut mock, 600)) >= 1);
    }
}

#[test]
fn ignored_reports_are_resent_at_most_twice_a_second() {
    let (mut mock, sensors) = start_gateway(300);
    report_all(&mut mock, &sensors, SensorState::Clear);
    let received = collect_inputs(&mut mock, 4_000);
    assert!(received.len() <= 8 * 300, "count={}", received.len());
}

#[test]
fn reports_that_a_short_stall_dropped_are_sent_to_all_replicas_when_it_ends() {
    let (mut mock, sensors) = start_gateway(600);
    mock.run_for(100 * MS);
    mock.behaviours[..6].fill(Behaviour::Backlogged);
    report_all(&mut mock, &sensors[..300], SensorState::Clear);
    mock.run_for(320 * MS);
    let reports = report_all(&mut mock, &sensors[300..], SensorState::Clear);
    assert!(mock.inputs[0].is_empty());
    mock.behaviours.fill(Behaviour::Responsive);
    (0..6).for_each(|index| mock.send_receipts(index));
    for (duration_ms, expected_count) in [(500, 1), (1_500, 0)] {
        collect_inputs(&mut mock, duration_ms);
        for received in &mock.inputs {
            assert_eq!(count_copies(&reports, received), expected_count);
        }
        // The replicas have these copies, so their receipts must not show them as lost.
        mock.delays_ms = [2_000; 7];
    }
    assert_eq!(mock.connect_counts, [1; 7]);
}

#[test]
fn reports_are_resent_to_all_replicas_once_3_paths_have_returned() {
    let (mut mock, sensors) = start_gateway(300);
    mock.behaviours[..5].fill(Behaviour::Silent);
    let reports = report_all(&mut mock, &sensors, SensorState::Clear);
    for (silent_count, expected_count) in [(5, 0), (4, 1)] {
        mock.behaviours[silent_count..].fill(Behaviour::Responsive);
        let received = collect_inputs(&mut mock, 700);
        assert_eq!(count_copies(&reports, &received), expected_count);
    }
}

/// Returns a gateway whose replicas have stated `shares` in an overload.
fn start_throttled_gateway(shares: [u8; 7]) -> (MockCluster, Vec<SensorHandle>) {
    let (mut mock, sensors) = start_gateway(1_000);
    (mock.report_shares, mock.delays_ms) = (shares, [500; 7]);
    report_all(&mut mock, &sensors, SensorState::Clear);
    mock.run_for(100 * MS);
    (mock, sensors)
}

#[test]
fn two_liars_throttle_nothing() {
    let (mut mock, sensors) = start_throttled_gateway([0, 0, 255, 255, 255, 255, 255]);
    assert_eq!(
        report_all(&mut mock, &sensors, SensorState::Clear).len(),
        1_000
    );
}

#[test]
fn all_replicas_get_the_same_even_share_of_the_unchanged_reports_and_every_change() {
    let (mut mock, sensors) = start_throttled_gateway([255, 255, 85, 85, 85, 85, 85]);
    let mut devices = Vec::new();
    for _ in 0..3 {
        let reports = report_all(&mut mock, &sensors, SensorState::Clear);
        assert!(
            (320..350).contains(&reports.len()),
            "count={}",
            reports.len()
        );
        assert!(mock.inputs.iter().all(|inputs| *inputs == reports));
        devices.extend(reports.iter().map(|report| report.header.device.0));
        mock.run_for(100 * MS);
    }
    devices.sort_unstable();
    assert_eq!(devices, Vec::from_iter(0..1_000));
    assert_eq!(
        report_all(&mut mock, &sensors, SensorState::Occupied).len(),
        1_000
    );
}

#[test]
fn skipped_report_renews_the_share_and_a_first_report_is_never_skipped() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    let new_sensor = mock.add_sensor(1);
    mock.report_shares.fill(0);
    let reports = report_all(&mut mock, &[sensor], SensorState::Clear);
    mock.run_for(200 * MS);
    let first = report_all(&mut mock, &[new_sensor], SensorState::Clear);
    for (index, inputs) in (0..7).flat_map(|index| [(index, &reports), (index, &first)]) {
        send_group(&mut mock, index, inputs, 1);
    }
    mock.report_shares.fill(u8::MAX);
    mock.run_for(100 * MS);
    let counts = [(); 2].map(|()| report_all(&mut mock, &[sensor], SensorState::Clear).len());
    assert_eq!(counts, [0, 1]);
}

#[test]
fn skipped_report_is_left_to_its_successor_and_sent_if_none_comes() {
    let (mut mock, sensors) = start_throttled_gateway([128; 7]);
    let reports = report_all(&mut mock, &sensors, SensorState::Clear);
    for reports in reports.chunks(200) {
        (0..3).for_each(|index| send_group(&mut mock, index, reports, reports.len()));
    }
    (mock.report_shares, mock.delays_ms) = ([u8::MAX; 7], [0; 7]);
    assert_eq!(collect_inputs(&mut mock, 2_100), []);
    assert_eq!(collect_inputs(&mut mock, 400).len(), 1_000 - reports.len());
}
