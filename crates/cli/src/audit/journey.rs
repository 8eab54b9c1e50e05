//! `vumara audit journey`

use std::io::Write;

use anyhow::Result;
use vumara_authority::{Command, CommandReply, Outcome, Request, Restriction, TrainId};
use vumara_layout::escape_invisible;
use vumara_observer::audit::{Event, EventDetail, EventFilter, Interval};

use super::network::{AreaLogs, InArea, check_coverages};
use super::output::{describe_batch, write_json};

/// Prints the grants and releases of `train`, its sessions, and the orders that were proposed or took effect.
pub fn write_journey(
    output: &mut impl Write,
    logs: &AreaLogs,
    train: TrainId,
    interval: Interval,
    prints_json: bool,
    allows_gaps: bool,
) -> Result<()> {
    let filter = EventFilter {
        train: Some(train),
        ..EventFilter::default()
    };
    let coverages = logs.merge_events(interval, filter, |area, event| {
        let Some(description) = describe_step(event, train) else {
            return Ok(());
        };
        if prints_json {
            return write_json(output, &InArea { area, value: event });
        }
        let area = area.map_or_else(String::new, |area| format!("{area}, "));
        let dispute = if event.is_time_disputed {
            " (by wrong clocks)"
        } else {
            ""
        };
        let loss = if event.is_lost {
            " (lost by a recovery)"
        } else {
            ""
        };
        let (time, height, description) =
            (&event.time, event.height, escape_invisible(&description));
        Ok(writeln!(
            output,
            "{time}{dispute} {area}height {height}{loss}: {description}"
        )?)
    })?;
    for coverage in coverages.iter().filter(|_| !prints_json) {
        let area = coverage
            .area
            .map_or_else(String::new, |it| format!(" of {it}"));
        let epoch = coverage
            .summary
            .as_ref()
            .map(|it| it.epoch)
            .filter(|&it| it > 0);
        let area = area + &epoch.map_or_else(String::new, |it| format!(" in epoch {it}"));
        match &coverage.summary {
            Some(summary) => writeln!(
                output,
                "Read the log{area} from {} to {}.",
                describe_batch(summary.first_batch),
                describe_batch(summary.last_batch)
            ),
            None => writeln!(output, "MISSING: the log{area}."),
        }?;
    }
    check_coverages(&coverages, allows_gaps)
}

/// Returns `None` for an event that is no step of the journey of `subject`.
fn describe_step(event: &Event, subject: TrainId) -> Option<String> {
    let effects = [("granted", &event.granted), ("released", &event.released)].into_iter();
    let mut parts = Vec::from_iter(
        (effects.filter(|(_, names)| !names.is_empty()))
            .map(|(effect, names)| format!("{effect} {names:?}")),
    );
    match &event.detail {
        EventDetail::Request {
            train,
            request,
            reply,
        } if *train == subject => {
            if *request == Request::Deregister && matches!(reply.outcome, Outcome::Accepted(_)) {
                parts.push("deregistered".to_owned());
            }
        }
        EventDetail::Session {
            train,
            reply,
            is_continuation,
            ..
        } if *train == subject && !reply.authority.is_empty() => {
            parts.push(match is_continuation {
                true => "renewed its session with other keys".to_owned(),
                false => "opened a new session while it held blocks".to_owned(),
            });
        }
        EventDetail::Command {
            dispatcher,
            command,
            reply:
                CommandReply::Applied | CommandReply::Imposed(_) | CommandReply::KeysRevoked { .. },
        } => {
            let order = describe_order(command.split_serial().0)?;
            parts.insert(0, format!("dispatcher {} {order}", dispatcher.0));
        }
        // In a batch of version 3, a command with `expires_at_ms == 0` proposed nothing.
        EventDetail::Command {
            dispatcher,
            command,
            reply: CommandReply::AwaitingConfirmation { expires_at_ms: 1.. },
        } => {
            let proposal = describe_proposal(command.split_serial().0)?;
            parts.push(format!("dispatcher {} proposed {proposal}", dispatcher.0));
        }
        _ => return None,
    }
    (!parts.is_empty()).then(|| parts.join("; "))
}

fn describe_proposal(command: &Command) -> Option<String> {
    let (subject, train) = match command {
        Command::Lift { id } => return Some(format!("to lift restriction {}", id.0)),
        Command::RevokeKeys { .. } => return Some("to revoke its keys".to_owned()),
        Command::BeginRemoval { train } => ("to begin the removal of", train),
        Command::CompleteRemoval { train } => ("to complete the removal of", train),
        Command::ReinstateTrain { train } => ("to reinstate", train),
        Command::PermitOnSight { train, .. } => ("an on-sight permit for", train),
        Command::PermitPassage { train, .. } => ("a passage for", train),
        _ => return None,
    };
    Some(format!("{subject} train {}", train.0))
}

fn describe_order(command: &Command) -> Option<String> {
    let (verb, train) = match command {
        Command::Impose { id, restriction }
        | Command::ImposeWithReason {
            id, restriction, ..
        } => {
            let subject = match restriction {
                Restriction::StopAll => "all trains",
                _ => "it",
            };
            return Some(format!("stopped {subject} by restriction {}", id.0));
        }
        Command::Lift { id } => return Some(format!("lifted restriction {}", id.0)),
        Command::RevokeKeys { .. } => return Some("revoked its keys".to_owned()),
        Command::BeginRemoval { train } => ("began the removal of", train),
        Command::CompleteRemoval { train } => ("completed the removal of", train),
        Command::ReinstateTrain { train } => ("reinstated", train),
        Command::PermitOnSight { train, .. } => ("gave an on-sight permit to", train),
        Command::PermitPassage { train, .. } => ("permitted a passage to", train),
        Command::WithdrawOnSight { train } => ("withdrew the permit and passages of", train),
        Command::WithdrawPermit { train } => ("withdrew the permit of", train),
        Command::WithdrawPassages { train } => ("withdrew the passages of", train),
        Command::Yield { train, .. } => ("gave a yield order to", train),
        Command::WithdrawYield { train } => ("withdrew the yield order of", train),
        _ => return None,
    };
    Some(format!("{verb} train {}", train.0))
}
