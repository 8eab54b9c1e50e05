use vumara_authority::{RestrictionDetails, RestrictionSummary};

use super::*;

/// Answers `command_count` commands from `stored`, as a correct cluster does.
fn serve_commands(
    script: &mut DispatcherScript,
    stored: &mut Vec<RestrictionDetails>,
    command_count: u64,
) {
    for height in 0..command_count {
        let reply = match script
            .create_command(Some((TrainId(0), BlockId(1))))
            .unwrap()
            .clone()
        {
            Command::Impose { id, .. } => {
                assert!(stored.iter().all(|it| it.summary.id != id));
                let (owner, kind) = (DispatcherId(1), RestrictionKind::Closure);
                let summary = RestrictionSummary {
                    id,
                    owner,
                    kind,
                    block_count: 1,
                    is_in_force: true,
                };
                let serial = Serial {
                    epoch: 0,
                    number: id.0.into(),
                };
                stored.push(RestrictionDetails {
                    summary,
                    serial,
                    reason: String::new(),
                });
                CommandReply::Imposed(summary)
            }
            Command::WithSerial { serial, .. } => {
                match stored.extract_if(.., |it| it.serial == serial).count() {
                    0 => CommandReply::Refused(CommandRefusal::UnknownRestriction),
                    _ => CommandReply::Applied,
                }
            }
            Command::Yield { .. } | Command::WithdrawYield { .. } => CommandReply::Applied,
            _ => CommandReply::RestrictionDetails {
                entries: stored.clone(),
                next_id: None,
            },
        };
        assert_eq!(script.create_command(None), None);
        script.handle_reply(height, Some(reply));
    }
}

#[test]
fn script_reports_a_lift_that_is_applied_despite_a_stale_serial() {
    let mut script = DispatcherScript::new(DispatcherId(1), 100, 4, 1);
    serve_commands(
        &mut script,
        &mut Vec::new(),
        CYCLE_LENGTH + STALE_LIFT_INDEX,
    );
    assert_eq!(script.violations, [""; 0]);
    script.create_command(None);
    script.handle_reply(0, Some(CommandReply::Applied));
    assert_eq!(script.violations.len(), 1);
}

#[test]
fn resumed_script_adopts_stored_restrictions_and_reports_a_lost_one() {
    let mut stored = Vec::new();
    serve_commands(
        &mut DispatcherScript::new(DispatcherId(1), 100, 4, 1),
        &mut stored,
        50,
    );
    let mut script = DispatcherScript::new(DispatcherId(1), 100, 4, 1);
    serve_commands(&mut script, &mut stored, 50);
    assert_eq!(script.violations, [""; 0]);
    assert!((LIVE_RESTRICTION_COUNT - 1..=LIVE_RESTRICTION_COUNT).contains(&stored.len()));

    stored.pop();
    serve_commands(&mut script, &mut stored, LIST_INTERVAL);
    assert_eq!(
        script.violations.len(),
        1,
        "violations={:?}",
        script.violations
    );
}
