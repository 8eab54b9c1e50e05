//! A controller's obligations under rule 31, with replicas that lie, delay and replay.

mod support;

use support::*;
use vumara_authority::{
    ControllerPayload, Encoding, Serial, SwitchCommand, SwitchDetection, SwitchPosition,
    SwitchReply, SwitchReport,
};
use vumara_client::{ControllerHandle, DeviceHandle, Event};
use vumara_protocol::frame::NotificationFrame;
use vumara_protocol::{Answer, Input, InputKind, Outcome};

const LIARS: [usize; 2] = [0, 1];
const CORRECT: [usize; 3] = [4, 5, 6];
const NORMAL: [SwitchDetection; 1] = [SwitchDetection::Position(0)];
const REVERSE: [SwitchDetection; 1] = [SwitchDetection::Position(1)];
const UNDETECTED: [SwitchDetection; 1] = [SwitchDetection::Undetected];

fn create_command(number: u64) -> SwitchCommand {
    SwitchCommand {
        serial: Serial { epoch: 0, number },
        positions: vec![SwitchPosition {
            switch_index: 0,
            position_index: 1,
        }],
    }
}

fn create_execute(input: &Input, number: u64) -> Answer {
    create_answer(input, SwitchReply::Execute(create_command(number)).encode())
}

/// Returns the height that dates the report in `input`, and that report.
fn decode_report(input: &Input) -> (u64, SwitchReport) {
    let payload = ControllerPayload::decode(input.payload()).unwrap();
    (payload.observation_height, payload.report)
}

struct Fixture {
    mock: MockCluster,
    controller: ControllerHandle,
    /// That of the last answer.
    height: u64,
}

impl Fixture {
    fn new() -> Self {
        let mut mock = MockCluster::new();
        let controller = mock.add_controller();
        Self {
            mock,
            controller,
            height: 10,
        }
    }

    /// Returns the reports that replica 6 has received since the last call.
    fn take_inputs(&mut self) -> Vec<Input> {
        self.mock.run_for(0);
        let mut inputs = std::mem::take(&mut self.mock.inputs[6]);
        inputs.retain(|input| input.header.kind == InputKind::Request);
        inputs
    }

    fn try_report(&mut self, detections: &[SwitchDetection], is_moving: bool) -> Option<Input> {
        self.take_inputs();
        (self.mock.client).report_switches(self.mock.now, self.controller, detections, is_moving);
        self.take_inputs().pop()
    }

    fn send_report(&mut self, detections: &[SwitchDetection], is_moving: bool) -> Input {
        self.try_report(detections, is_moving).unwrap()
    }

    fn certify_answer(&mut self, answer: Answer) {
        self.height += 1;
        let height = self.height;
        (self.mock).send_answer(&CORRECT, &Answer { height, ..answer });
    }

    fn take_command(&mut self) -> Option<SwitchCommand> {
        (self.mock.client).take_switch_command(self.mock.now, self.controller)
    }

    /// Certifies command `number` for a new report, and returns what the controller hands out.
    fn offer_command(&mut self, number: u64) -> Option<SwitchCommand> {
        let input = self.send_report(&NORMAL, false);
        self.certify_answer(create_execute(&input, number));
        self.take_command()
    }

    fn is_detection_requested(&mut self) -> bool {
        let controller = self.controller;
        (self.mock.take_events()).contains(&Event::DetectionRequested { controller })
    }

    fn notify(&mut self, indexes: &[usize]) -> Vec<Input> {
        let mut bytes = Vec::new();
        NotificationFrame::write_frames(&mut bytes, self.height + 1, true, &[CONTROLLER]);
        self.take_inputs();
        (indexes.iter()).for_each(|&index| self.mock.send_bytes(index, &bytes));
        self.take_inputs()
    }
}

#[test]
fn command_needs_3_matching_answers_and_is_handed_out_once() {
    let mut fixture = Fixture::new();
    let input = fixture.send_report(&NORMAL, false);
    for _ in 0..3 {
        fixture.mock.send_answer(&LIARS, &create_execute(&input, 9));
    }
    fixture
        .mock
        .send_answer(&[2, 3], &create_execute(&input, 5));
    assert_eq!(fixture.take_command(), None);
    assert_eq!(fixture.mock.take_events(), []);

    fixture.mock.send_answer(&[4], &create_execute(&input, 5));
    let controller = fixture.controller;
    assert!((fixture.mock.take_events()).contains(&Event::SwitchCommandReady { controller }));
    assert_eq!(fixture.take_command(), Some(create_command(5)));
    fixture
        .mock
        .send_answer(&[0, 1, 5, 6], &create_execute(&input, 5));
    assert_eq!(fixture.take_command(), None);
}

#[test]
fn serial_that_is_not_above_the_last_one_is_never_begun() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.offer_command(5), Some(create_command(5)));
    assert_eq!(fixture.offer_command(5), None);
    assert_eq!(fixture.offer_command(4), None);

    let device = DeviceHandle::Controller(fixture.controller);
    let keys = derive_keys(CONTROLLER.0, 1);
    (fixture
        .mock
        .client
        .replace_keys(fixture.mock.now, device, keys))
    .unwrap();
    fixture.mock.accept_last_open();
    assert_eq!(fixture.offer_command(5), None);
    assert_eq!(fixture.offer_command(6), Some(create_command(6)));
}

#[test]
fn answer_to_a_superseded_report_gives_no_command() {
    let mut fixture = Fixture::new();
    let earlier = fixture.send_report(&NORMAL, false);
    let newest = fixture.send_report(&[SwitchDetection::Trailed], false);
    fixture.certify_answer(create_execute(&earlier, 5));
    assert_eq!(fixture.take_command(), None);

    fixture.certify_answer(create_execute(&newest, 5));
    fixture.send_report(&UNDETECTED, false);
    assert_eq!(fixture.take_command(), None);
}

#[test]
fn command_expires_1_s_after_the_first_transmission_and_is_requested_again() {
    for (answer_delay_ms, take_delay_ms, is_taken) in [
        (999, 0, true),
        (1_000, 0, false),
        (500, 499, true),
        (500, 500, false),
        (2_500, 0, false),
    ] {
        let mut fixture = Fixture::new();
        let input = fixture.send_report(&NORMAL, false);
        fixture.mock.run_for(answer_delay_ms * MS);
        fixture.take_inputs();
        fixture.certify_answer(create_execute(&input, 5));
        fixture.mock.now += take_delay_ms * MS;
        assert_eq!(fixture.take_command().is_some(), is_taken);
        if !is_taken {
            let repetition = fixture.take_inputs().pop().unwrap_or_else(|| {
                assert!(fixture.is_detection_requested());
                fixture.send_report(&NORMAL, false)
            });
            assert!(repetition.header.sequence > input.header.sequence);
            assert_eq!(decode_report(&repetition).1.executed_serial, None);
            fixture.certify_answer(create_execute(&repetition, 5));
            assert_eq!(fixture.take_command(), Some(create_command(5)));
        }
    }
}

#[test]
fn command_is_named_only_with_later_detections_and_without_a_movement() {
    let mut fixture = Fixture::new();
    let serial = fixture.offer_command(5).map(|it| it.serial);
    assert!(fixture.is_detection_requested());
    assert_eq!(fixture.notify(&CORRECT), []);
    for (detections, is_moving, executed_serial) in [
        (NORMAL, true, None),
        (UNDETECTED, false, serial),
        (REVERSE, false, serial),
    ] {
        let (_, report) = decode_report(&fixture.send_report(&detections, is_moving));
        let expected = if is_moving { UNDETECTED } else { detections };
        assert_eq!(
            report.detections, expected,
            "a moving switch may unlock at any time"
        );
        assert_eq!(report.executed_serial, executed_serial);
    }
}

#[test]
fn frequent_unchanged_reports_do_not_supersede_the_answer() {
    let mut fixture = Fixture::new();
    let input = fixture.send_report(&NORMAL, false);
    for _ in 0..20 {
        fixture.mock.run_for(10 * MS);
        assert_eq!(fixture.try_report(&NORMAL, false), None);
    }
    fixture.certify_answer(create_execute(&input, 5));
    assert_eq!(fixture.try_report(&NORMAL, false), None);
    assert_eq!(fixture.notify(&CORRECT), []);
    assert_eq!(fixture.take_command(), Some(create_command(5)));
}

#[test]
fn notification_from_3_replicas_repeats_a_recent_observation_or_requests_another() {
    let mut fixture = Fixture::new();
    let input = fixture.send_report(&NORMAL, false);
    fixture.certify_answer(create_answer(&input, SwitchReply::Idle.encode()));
    assert_eq!(fixture.notify(&LIARS), []);
    let repetition = fixture.notify(&CORRECT).pop().unwrap();
    assert_eq!(decode_report(&repetition).0, fixture.height + 1);
    fixture.height += 1;
    fixture.certify_answer(create_answer(&repetition, SwitchReply::Idle.encode()));
    assert_eq!(fixture.take_inputs(), []);

    fixture.mock.run_for(1_001 * MS);
    assert!(!fixture.is_detection_requested());
    assert_eq!(fixture.notify(&CORRECT), []);
    assert!(fixture.is_detection_requested());
}

#[test]
fn report_after_a_pause_has_no_expired_height_and_is_repeated_once() {
    let mut fixture = Fixture::new();
    fixture.mock.run_for(7_001 * MS);
    let input = fixture.send_report(&NORMAL, false);
    assert_eq!(
        (input.header.reference_height, decode_report(&input).0),
        (u64::MAX, 10)
    );
    fixture.certify_answer(create_answer(&input, SwitchReply::Deferred.encode()));
    let repetition = fixture.take_inputs().pop().unwrap();
    assert_eq!(
        (
            repetition.header.reference_height,
            decode_report(&repetition).0
        ),
        (11, 11)
    );
    fixture.certify_answer(create_answer(&repetition, SwitchReply::Deferred.encode()));
    assert_eq!(fixture.take_inputs(), []);
}

#[test]
fn restarted_controller_uses_no_earlier_answer_or_observation() {
    let mut fixture = Fixture::new();
    let input = fixture.send_report(&NORMAL, false);
    (fixture.mock.client).restart_controller(fixture.mock.now, fixture.controller);
    let open = fixture.mock.get_last_input();
    assert_eq!(fixture.try_report(&NORMAL, false), None);
    fixture.certify_answer(create_execute(&input, 5));
    fixture.certify_answer(create_answer(&open, Vec::new()));
    assert_eq!(fixture.take_command(), None);
    assert_eq!(fixture.take_inputs(), []);
    assert!(fixture.is_detection_requested());
    assert_eq!(fixture.offer_command(5), Some(create_command(5)));
}

#[test]
fn controller_reports_again_after_the_cluster_has_lost_its_session() {
    let mut fixture = Fixture::new();
    fixture.send_report(&NORMAL, false);
    fixture.mock.run_for(5_500 * MS);
    let mut inputs = fixture.mock.inputs[6].iter();
    let probe = inputs
        .rfind(|it| it.header.kind == InputKind::Open)
        .unwrap();
    let answer = Answer {
        outcome: Outcome::SessionMismatch,
        session: 0,
        ..create_answer(probe, Vec::new())
    };
    fixture.certify_answer(answer);
    fixture.mock.accept_last_open();
    assert!(fixture.is_detection_requested());
    assert_eq!(fixture.offer_command(5), Some(create_command(5)));
}

#[test]
fn report_that_exceeds_an_input_is_sent_without_detections() {
    let mut fixture = Fixture::new();
    for (switch_count, expected_count) in [(128, 128), (200, 0)] {
        let input = fixture.send_report(&NORMAL.repeat(switch_count), false);
        assert_eq!(decode_report(&input).1.detections.len(), expected_count);
    }
}

#[test]
fn chattering_detection_does_not_supersede_every_answer() {
    for has_command in [true, false] {
        let mut fixture = Fixture::new();
        fixture.send_report(&NORMAL, false);
        let mut input = fixture.send_report(&UNDETECTED, false);
        for detections in [NORMAL, UNDETECTED, NORMAL] {
            assert_eq!(fixture.try_report(&detections, false), None);
        }
        if !has_command {
            fixture.certify_answer(create_answer(&input, SwitchReply::Idle.encode()));
            input = fixture.take_inputs().remove(0);
            assert_eq!(decode_report(&input).1.detections, NORMAL);
        }
        fixture.certify_answer(create_execute(&input, 5));
        assert_eq!(fixture.take_command(), Some(create_command(5)));
    }
}

/// The service misses its deadline here, but the train then waits for ever instead of for seconds.
#[test]
#[should_panic(expected = "no switch moves")]
fn switch_moves_while_answers_take_1_4_s() {
    let mut fixture = Fixture::new();
    let mut input = fixture.send_report(&NORMAL, false);
    for _ in 0..5 {
        fixture.mock.run_for(1_400 * MS);
        fixture.certify_answer(create_execute(&input, 5));
        if fixture.take_command().is_some() {
            return;
        }
        input = fixture.send_report(&NORMAL, false);
    }
    panic!("no switch moves");
}
