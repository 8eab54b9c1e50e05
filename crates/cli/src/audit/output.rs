//! Formats the results of `vumara audit` as text or JSON.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use serde::Serialize;
use vumara_authority::{BlockRecord, Command, Request, Restriction};
use vumara_observer::audit::{Event, EventDetail, HolderReport, ReplaySummary};
use vumara_observer::format_time;
use vumara_protocol::BatchId;

use crate::console::describe_owner;
use crate::diagnostic::get_fallible_stdout;

/// Writes one line.
pub fn write_json(output: &mut impl Write, value: &impl Serialize) -> Result<()> {
    Ok(writeln!(output, "{}", serde_json::to_string(value)?)?)
}

/// Returns after `timeout`, or fails once the reader of standard output has closed it.
pub fn wait_for_closed_output(timeout: Duration) -> Result<()> {
    let stdout = get_fallible_stdout().0;
    // Errors and hang-ups are reported whatever the requested events are.
    let descriptors = &mut [PollFd::new(&stdout, PollFlags::empty())];
    let timeout = timeout.try_into()?;
    match retry_on_intr(|| poll(descriptors, Some(&timeout)))? {
        0 => Ok(()),
        _ => Err(io::Error::from(io::ErrorKind::BrokenPipe).into()),
    }
}

fn quote_text(text: &str) -> String {
    vumara_layout::escape_invisible(&format!("{text:?}")).to_string()
}

pub fn describe_batch(batch: BatchId) -> String {
    match batch.height {
        0 => "genesis".to_owned(),
        height => format!("height {height} ({})", format_time(batch.time_ms)),
    }
}

pub fn write_summary(
    output: &mut impl Write,
    summary: &ReplaySummary,
    implementation: &str,
) -> io::Result<()> {
    writeln!(
        output,
        "Verified {} segments, from {} to {}.\n\
         Replayed {} batches with {} answers through {implementation}, and reproduced {} certified checkpoints.",
        summary.segment_count,
        describe_batch(summary.first_batch),
        describe_batch(summary.last_batch),
        summary.batch_count,
        summary.answer_count,
        summary.matched_checkpoint_count
    )?;
    if let count @ 1.. = summary.change_count {
        writeln!(output, "Crossed {count} configuration changes.")?;
    }
    for gap in &summary.missed_epochs {
        writeln!(output, "Gap of a whole earlier epoch: {gap}")?;
    }
    for gap in &summary.gaps {
        writeln!(output, "Gap: {gap}")?;
    }
    if let Some(height) = summary.lost_from_height {
        writeln!(
            output,
            "Lost by a recovery: the batches from height {height}"
        )?;
    }
    if let Some(gap) = summary.missing_end {
        writeln!(output, "Not recorded before the next epoch: {gap}")?;
    }
    if let Some(epoch) = summary.unrecorded_epoch {
        writeln!(
            output,
            "Not recorded: the origin of epoch {epoch}, which may have kept later batches"
        )?;
    }
    for range in &summary.disputed_labels {
        writeln!(output, "Disputed times: {range}")?;
    }
    if let byte_count @ 1.. = summary.incomplete_byte_count {
        writeln!(
            output,
            "Not verified: {byte_count} bytes of an incomplete last record"
        )?;
    }
    for path in &summary.discarded_files {
        writeln!(output, "Not verified: damaged bytes in {}", path.display())?;
    }
    if let count @ 1.. = summary.other_epoch_segment_count {
        writeln!(
            output,
            "Not verified: {count} segments of other epochs, which need their own --epoch or cluster file"
        )?;
    }
    Ok(())
}

fn describe_event(event: &Event) -> String {
    let action = match &event.detail {
        EventDetail::Report {
            was_occupied: true, ..
        } => "the sensor reported occupied, then clear".to_owned(),
        EventDetail::Report { state, .. } => {
            format!("the sensor reported {state:?}").to_lowercase()
        }
        EventDetail::Request {
            train,
            request: Request::Register { .. },
            ..
        } => format!("train {} registered", train.0),
        EventDetail::Request { train, .. } | EventDetail::Session { train, .. } => {
            format!("train {} requested a path", train.0)
        }
        EventDetail::Command {
            dispatcher,
            command: Command::PermitOnSight { train, .. },
            ..
        } => {
            format!(
                "dispatcher {} permitted train {} on sight",
                dispatcher.0, train.0
            )
        }
        EventDetail::SwitchReport { .. } => "the controller reported its switches".to_owned(),
        EventDetail::ClusterCommand { dispatcher, .. } => {
            format!("dispatcher {} changed the configuration", dispatcher.0)
        }
        EventDetail::Command {
            dispatcher,
            command,
            ..
        } if let Command::PermitPassage {
            train,
            speed_kmh,
            giver,
            ..
        } = command.split_serial().0 =>
        {
            let handover = giver.map_or_else(String::new, |giver| {
                format!(", handed over by train {}", giver.0)
            });
            format!(
                "dispatcher {} permitted train {} a passage at {speed_kmh} km/h{handover}",
                dispatcher.0, train.0
            )
        }
        EventDetail::Command { dispatcher, .. } => {
            format!("dispatcher {} confirmed the holder's removal", dispatcher.0)
        }
    };
    let effects = [("granted", &event.granted), ("released", &event.released)].into_iter();
    let effects: String = (effects.filter(|(_, names)| !names.is_empty()))
        .map(|(effect, names)| format!("; {effect} {names:?}"))
        .collect();
    let dispute = if event.is_time_disputed {
        ", by wrong clocks"
    } else {
        ""
    };
    format!(
        "height {} ({}{dispute}): {action}{effects}",
        event.height, event.time
    )
}

pub fn write_holder(output: &mut impl Write, report: &HolderReport) -> io::Result<()> {
    let holder = report
        .holder
        .map_or("no train".to_owned(), |train| format!("train {}", train.0));
    let name = (report.holder_name.as_ref())
        .map_or_else(String::new, |name| format!(" {}", quote_text(name)));
    let relation = if report.is_reserved {
        "reserved for"
    } else {
        "held by"
    };
    let batch = match report.is_time_disputed {
        true => format!("height {}, when the clocks were wrong", report.batch.height),
        false => describe_batch(report.batch),
    };
    writeln!(
        output,
        "Block {:?} was {relation} {holder}{name} at {batch}.",
        report.block_name
    )?;
    if report.is_lost {
        writeln!(
            output,
            "  LOST:         a recovery has lost this batch, so the next epoch may differ"
        )?;
    }
    if let Some(train) = report.withheld_for {
        writeln!(
            output,
            "  Withheld:     for an earlier session of train {}",
            train.0
        )?;
    }
    let sensor = match report.sensor {
        _ if report.is_fenced => "fenced after a recovery",
        BlockRecord::Silent => "silent",
        BlockRecord::Clear { .. } => "clear",
        BlockRecord::Occupied => "occupied",
        BlockRecord::Disturbed => "disturbed",
    };
    writeln!(output, "  Sensor:       {sensor}")?;
    for (name, state) in &report.switches {
        let line = format!("  Switch:       {name}: {state}");
        writeln!(output, "{}", vumara_layout::escape_invisible(&line))?;
    }
    for record in &report.restrictions {
        let kind = match record.restriction {
            Restriction::Closure { .. } => "closure".to_owned(),
            Restriction::SpeedLimit { speed_kmh, .. } => format!("speed limit of {speed_kmh} km/h"),
            _ => "stop".to_owned(),
        };
        let reason = (report.reasons.get(&record.id.0))
            .map_or_else(String::new, |reason| format!(": {}", quote_text(reason)));
        writeln!(
            output,
            "  Restriction:  {}, a {kind} by {}{reason} (serial {})",
            record.id.0,
            describe_owner(record.owner),
            record.creation.serial
        )?;
    }
    let events = [
        ("Last release:", report.release.as_slice()),
        ("Before grant:", report.report.as_slice()),
        ("Permit:", &report.permit),
        ("Grant:", report.grant.as_slice()),
    ];
    for (label, events) in events {
        for event in events {
            writeln!(output, "  {label:<13} {}", describe_event(event))?;
        }
    }
    if report.release.is_none() {
        let start = describe_batch(report.searched_from);
        writeln!(output, "  Last release: none after {start}")?;
    }
    if report.is_on_sight {
        let basis = if report.is_by_passage {
            "whatever the sensor reported"
        } else {
            "without a valid report"
        };
        writeln!(output, "  The grant was on sight, {basis}.")?;
    }
    if report.holder.is_some() && !report.is_reserved && report.grant.is_none() {
        let start = describe_batch(report.searched_from);
        writeln!(
            output,
            "  Grant:        at or before {start}, where the log starts or resumes after a gap"
        )?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_escapes_invisible_characters() {
        let (text, mut line) = ("ö\u{9b}\u{202e}\u{2028}\u{e0041}\n", Vec::new());
        write_json(&mut vumara_layout::EscapingWriter(&mut line), &text).unwrap();
        assert_eq!(
            line,
            "\"ö\\u009b\\u202e\\u2028\\udb40\\udc41\\n\"\n".as_bytes()
        );
        assert_eq!(serde_json::from_slice::<String>(&line).unwrap(), text);
    }
}
