//! The trailer that marks held blocks as unconfirmed.

use crate::script::{EASTBOUND_TRAIN, Script};
use vumara_authority::{Detection, Encoding, Request, SegmentId, TrainReply};
use vumara_history::Promise;
use vumara_protocol::{InputKind, REQUEST_TRAILER_FLAG};

const DISTURBED: u8 = 2;

/// The train holds blocks 0 and 1, and no report is fresh for its next request.
fn create_script() -> Script {
    let mut script = Script::new(true);
    script.execute_move(EASTBOUND_TRAIN, 2);
    script.min_reference_height = u64::MAX;
    script
}

/// Answers a request with header `value` by a reply that shows block 1 as `Unknown`, and `mask`.
fn list_broken_promises(mut script: Script, value: u8, mask: u64) -> Vec<Promise> {
    let request = Request::Move {
        path: vec![SegmentId(0), SegmentId(2)],
        marks: 0,
    };
    let input = script.send_input(
        EASTBOUND_TRAIN,
        InputKind::Request,
        value,
        &request.encode(),
    );
    script.execute_input(input);
    script.alter_decision(|reply: &mut TrainReply| {
        (reply.authority[1].detection, reply.unconfirmed_mask) = (Detection::Unknown, mask);
    });
    let violations = script.service.check_history().violations;
    violations.iter().map(|it| it.promise).collect()
}

#[test]
fn trailer_names_only_unknown_held_blocks_of_a_request_that_asked_for_it() {
    for (value, mask, expected) in [
        (REQUEST_TRAILER_FLAG, 0b010, &[][..]),
        (REQUEST_TRAILER_FLAG, 0b011, &[Promise::Freshness]),
        (REQUEST_TRAILER_FLAG, 0b110, &[Promise::Rules]),
        (0, 0b010, &[Promise::Rules]),
    ] {
        assert_eq!(list_broken_promises(create_script(), value, mask), expected);
    }
}

#[test]
fn fresh_disturbed_or_silent_sensor_is_not_unconfirmed() {
    type Change = fn(&mut Script);
    let disturb_sensor = |script: &mut Script| {
        let input = script.send_report(1, DISTURBED);
        script.execute_input(input);
    };
    let cases: [(Change, &[Promise]); 4] = [
        (
            |script| script.min_reference_height = 1,
            &[Promise::Freshness],
        ),
        (disturb_sensor, &[Promise::Freshness]),
        (|script| script.report_for(5), &[]),
        (|script| script.report_for(40), &[Promise::Freshness]),
    ];
    for (apply_change, expected) in cases {
        let mut script = create_script();
        apply_change(&mut script);
        let promises = list_broken_promises(script, REQUEST_TRAILER_FLAG, 0b10);
        assert_eq!(promises, expected);
    }
}
