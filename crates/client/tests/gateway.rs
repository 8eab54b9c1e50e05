//! Many devices on one set of connections: group frames, and the load that overload adds.

mod support;

use support::*;
use vumara_authority::SensorState;
use vumara_client::{Endpoint, Event, GroupId, SensorHandle};
use vumara_protocol::frame::{
    ExecutedReport, PONG_FRAME, write_acknowledgement_group_frame, write_answer_group_frames,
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
        let signer = (get_replica(index), &signature);
        write_answer_group_frames(&mut bytes, (&answers, &tree), &[1, 2, 3, 7, 10], signer);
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
    mock.send_bytes(0, &PONG_FRAME);
    assert_eq!(count_reports(&mut mock, SensorState::Clear), [10, 10]);
}

#[test]
fn unanswered_reports_neither_multiply_the_load_nor_delay_a_request() {
    for sensor_count in [100, 5000] {
        let (mut mock, sensors) = start_gateway(sensor_count);
        let train = mock.add_train(0);
        report_all(&mut mock, &sensors, SensorState::Clear);
        mock.request_path(train, &[0]);
        mock.inputs = Default::default();
        mock.run_for(2000 * MS);
        let is_request = |input: &&Input| input.header.kind == InputKind::Request;
        let (request_count, count) = (
            mock.inputs[0].iter().filter(is_request).count(),
            mock.inputs[0].len(),
        );
        assert!(request_count >= 7, "request_count={request_count}");
        assert!(
            count - request_count <= 17 + sensors.len() / 5,
            "count={count}"
        );
    }
}

/// Waits for `sensors` for `duration_ms`, and returns the inputs that replica 6 gets meanwhile.
fn wait_for_reports(
    mock: &mut MockCluster,
    sensors: &[SensorHandle],
    duration_ms: u64,
) -> Vec<Input> {
    mock.inputs = Default::default();
    for _ in 0..duration_ms / 50 {
        for &sensor in sensors {
            mock.client.resend_awaited_report(mock.now, sensor);
        }
        mock.run_for(50 * MS);
    }
    mock.inputs[6].clone()
}

/// Returns how often `received` has the rarest of `reports`. The resend budget covers only some.
fn count_copies(reports: &[Input], received: &[Input]) -> usize {
    let count = |report| received.iter().filter(|&input| input == report).count();
    reports.iter().map(count).min().unwrap()
}

#[test]
fn awaited_reports_that_a_short_stall_dropped_are_sent_once_when_it_ends() {
    let (mut mock, sensors) = start_gateway(600);
    mock.run_for(100 * MS);
    mock.behaviours[..6].fill(Behaviour::Backlogged);
    report_all(&mut mock, &sensors[..300], SensorState::Clear);
    mock.run_for(320 * MS);
    let reports = report_all(&mut mock, &sensors[300..], SensorState::Clear);
    assert!(mock.inputs[0].is_empty());
    mock.behaviours.fill(Behaviour::Responsive);
    (0..6).for_each(|index| mock.send_bytes(index, &PONG_FRAME));
    for (duration_ms, expected_count) in [(500, 1), (1_500, 0)] {
        wait_for_reports(&mut mock, &sensors[300..], duration_ms);
        for received in &mock.inputs {
            assert_eq!(count_copies(&reports, received), expected_count);
        }
    }
}

#[test]
fn awaited_reports_are_resent_to_all_replicas_as_paths_return_until_5_have_them() {
    let (mut mock, sensors) = start_gateway(300);
    mock.behaviours[..5].fill(Behaviour::Silent);
    let reports = report_all(&mut mock, &sensors, SensorState::Clear);
    for (silent_count, expected_count) in [(5, 0), (3, 1), (1, 1), (0, 0)] {
        mock.behaviours[silent_count..].fill(Behaviour::Responsive);
        let received = wait_for_reports(&mut mock, &sensors, 700);
        assert_eq!(
            count_copies(&reports, &received),
            expected_count,
            "silent_count={silent_count}"
        );
    }
}

#[test]
fn wait_on_an_overloaded_cluster_sends_no_more_than_the_reports_that_it_replaces() {
    let (mut mock, sensors) = start_gateway(300);
    let reports = report_all(&mut mock, &sensors, SensorState::Clear);
    let received = wait_for_reports(&mut mock, &sensors, 10_050);
    assert!(count_copies(&reports, &received) >= 5);
    // Five report intervals, and one period of the resend budget with its burst.
    assert!(received.len() <= 6 * 300 + 17, "count={}", received.len());
}

#[test]
fn wait_resends_nothing_while_acknowledgements_keep_arriving() {
    let (mut mock, sensors) = start_gateway(300);
    let reports = report_all(&mut mock, &sensors, SensorState::Clear);
    for report in reports[..3].chunks(1) {
        let received = wait_for_reports(&mut mock, &sensors, 1_500);
        assert_eq!(count_copies(&reports[3..], &received), 0);
        (0..3).for_each(|index| send_group(&mut mock, index, report, 1));
    }
}

/// The cluster loses the first transmissions of 20 reports, and acknowledges every copy.
fn assert_lost_reports_are_acknowledged(timeout_ms: u64) {
    let (mut mock, sensors) = start_gateway(20);
    let mut reports = report_all(&mut mock, &sensors, SensorState::Clear);
    // This spends the burst of the resend budget.
    wait_for_reports(&mut mock, &sensors, 2_100);
    for _ in 0..timeout_ms / 50 {
        for copy in wait_for_reports(&mut mock, &sensors, 50).chunks(1) {
            (0..3).for_each(|index| send_group(&mut mock, index, copy, 1));
            reports.retain(|report| *report != copy[0]);
        }
    }
    assert_eq!(reports.len(), 0, "reports are still unacknowledged");
}

#[test]
fn acknowledged_resends_of_the_budget_do_not_postpone_the_other_reports() {
    assert_lost_reports_are_acknowledged(2_100);
}

/// Known issue: `journal/bugs/bug-budget-resends-prolong-gateway-wait.md`.
#[test]
#[should_panic(expected = "reports are still unacknowledged")]
fn awaited_reports_keep_the_deadline_after_a_loss_that_the_client_cannot_see() {
    assert_lost_reports_are_acknowledged(1_000);
}
