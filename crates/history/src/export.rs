//! The JSON Lines form of a history, for checkers in other languages.
//!
//! Each line is an object with a `type`: one `header`, each `block`, each `stream` followed by its
//! events, and `end`. Byte strings are hexadecimal, integers go up to 2^64 - 1, and a range is
//! `{"start", "end"}` without its end. Unexplained fields are those of the protocol, with `kind`
//! and `outcome` in snake case.
//!
//! - `header`: `version` (3), `cluster_id`, `epoch` at the start, `public_keys`, `roster`, the
//!   initial `parameters`, `starts_at_genesis`, the ranges `unrecorded_devices` and
//!   `excluded_intervals`, `deadline_us` or `null`, `recoveries`, `stream_count`, `initial_roster`,
//!   the initial `guest_dispatchers` and `entering_segments` (those whose entry is a border),
//!   `line_speeds` as pairs of segment and km/h, and `changes`: links, each with its
//!   `entering_segments` and `line_speeds`, and `replacements` of `{"retired_blocks",
//!   "added_blocks"}`
//! - The header, for the start, and each change also have `controls_switches`, and all `controllers`
//!   so far as pairs of an index in the dispatchers' class and a block.
//! - `block`: `id`, and `segments` of `{"id", "entry", "exit"}`. Segment `b` follows `a` if `a.exit
//!   == b.entry`. A retired block has `retired_height`, the last height at which it exists. A block
//!   with switches has `switch_position_counts`, and a segment that needs any has `switch_positions`
//!   as pairs of a switch's and a position's index.
//! - `stream`: `index`, `epoch`, `clock_uncertainty_us`, `end_us`. With uncertainties `u` and `v`,
//!   an answer certainly preceded an input if `received_us + u < sent_us - v`.
//! - `input`: `device`, `generation`, `kind`, `value`, `session`, `sequence`, `reference_height`,
//!   `payload`, `scheduled_us`, and the first `sent_us`
//! - `acknowledgement`: `device`, `generation`, `input_session`, `sequence` and an open's `nonce`
//!   name the input. `outcome`, `session`, `height`, `batch_time_ms`, and the third `received_us`.
//! - `certificate`: `received_us`, `proofs` of `{"replica", "signature", "path"}`, and `answer`:
//!   `device`, `input_digest`, `outcome`, `session`, `height`, `batch_time_ms`, `decision`
//!
//! A batch executes at most one open and one other input per device. Heights that no answer names
//! may exist.

use crate::{CheckOptions, Event, History, HistoryError, RecordedChange};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::io::Write;
use vumara_layout::BoundaryId;
use vumara_protocol::{Answer, AnswerProof, InputKind, Outcome};

const EXPORT_VERSION: u32 = 3;
/// The number of chunks whose text is in memory at once.
const PARALLEL_CHUNK_COUNT: usize = 32;

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line<'a> {
    Input {
        device: u32,
        generation: u16,
        kind: &'static str,
        value: u8,
        session: u32,
        sequence: u32,
        reference_height: u64,
        payload: String,
        scheduled_us: u64,
        sent_us: u64,
    },
    Acknowledgement {
        device: u32,
        generation: u16,
        input_session: u32,
        sequence: u32,
        nonce: u64,
        outcome: Outcome,
        session: u32,
        height: u64,
        batch_time_ms: u64,
        received_us: u64,
    },
    Certificate {
        answer: &'a Answer,
        proofs: &'a [AnswerProof],
        received_us: u64,
    },
}

impl<'a> From<Event<'a>> for Line<'a> {
    fn from(event: Event<'a>) -> Self {
        match event {
            Event::Input {
                header,
                payload,
                scheduled_us,
                sent_us,
            } => Self::Input {
                device: header.device.0,
                generation: header.generation,
                kind: match header.kind {
                    InputKind::Open => "open",
                    InputKind::Report => "report",
                    InputKind::Request => "request",
                    InputKind::Command => "command",
                },
                value: header.value,
                session: header.session,
                sequence: header.sequence,
                reference_height: header.reference_height,
                payload: hex::encode(payload),
                scheduled_us,
                sent_us,
            },
            Event::Acknowledgement(event) => Self::Acknowledgement {
                device: event.device.0,
                generation: event.version.0,
                input_session: event.version.1,
                sequence: event.version.2,
                nonce: event.nonce,
                outcome: event.outcome,
                session: event.session,
                height: event.height,
                batch_time_ms: event.batch_time_ms,
                received_us: event.received_us,
            },
            Event::Certificate {
                certificate,
                received_us,
            } => Self::Certificate {
                answer: &certificate.answer,
                proofs: &certificate.proofs,
                received_us,
            },
        }
    }
}

fn append_line(text: &mut Vec<u8>, line: &impl Serialize) {
    serde_json::to_writer(&mut *text, line).expect("every map key is a string");
    text.push(b'\n');
}

/// The header line and one line per block.
fn encode_header(history: &History, options: &CheckOptions) -> Vec<u8> {
    let header = &history.header;
    let mut text = Vec::new();
    let list_entering_segments = |height| {
        let layout = header.get_configuration(height).1;
        let entries = (layout.borders()).flat_map(|(number, _)| [2 * number, 2 * number + 1]);
        json!(Vec::from_iter(
            entries.flat_map(|it| layout.entered_segments(BoundaryId(it)))
        ))
    };
    let list_line_speeds = |height| {
        let layout = header.get_configuration(height).1;
        let speeds = (layout.blocks().flat_map(|it| layout.block_segments(it)))
            .filter_map(|it| Some((it, layout.segment_line_speed_kmh(it)?)));
        json!(Vec::from_iter(speeds))
    };
    let list_controllers = |height| {
        let count = header.count_controllers(header.get_configuration(height).0.dispatcher_count);
        json!(header.controllers[..count])
    };
    let describe_change = |change: &RecordedChange| {
        let replacements = (change.successions.iter())
            .map(|it| json!({"retired_blocks": [it.retired], "added_blocks": it.successors}));
        let mut description = json!(change.link);
        description["entering_segments"] = list_entering_segments(change.link.height + 1);
        description["line_speeds"] = list_line_speeds(change.link.height + 1);
        description["controls_switches"] = header.controls_switches(change.link.height + 1).into();
        description["controllers"] = list_controllers(change.link.height + 1);
        description["replacements"] = replacements.collect();
        description
    };
    let header_line = json!({
        "type": "header",
        "version": EXPORT_VERSION,
        "cluster_id": header.cluster_id,
        "epoch": header.epoch,
        "public_keys": header.public_keys,
        "roster": header.roster,
        "changes": Vec::from_iter(header.changes.iter().map(describe_change)),
        "initial_roster": header.get_configuration(0).0,
        "guest_dispatchers": header.guest_dispatchers,
        "entering_segments": list_entering_segments(0),
        "line_speeds": list_line_speeds(0),
        "controls_switches": header.controls_switches(0),
        "controllers": list_controllers(0),
        "parameters": header.parameters,
        "starts_at_genesis": header.starts_at_genesis,
        "unrecorded_devices": header.unrecorded_devices,
        "recoveries": options.recoveries,
        "deadline_us": options.deadline_us,
        "excluded_intervals": options.excluded_intervals,
        "stream_count": history.streams.len(),
    });
    append_line(&mut text, &header_line);
    (describe_blocks(history).iter()).for_each(|line| append_line(&mut text, line));
    text
}

/// Returns the `block` lines. A change renumbers the boundaries, so those of a retired block get the
/// numbers that the remaining blocks have for them, or else unused ones.
fn describe_blocks(history: &History) -> Vec<serde_json::Value> {
    let header = &history.header;
    let mut lines = Vec::from_iter(
        (header.layout.blocks())
            .map(|id| json!({"type": "block", "id": id, "segments": [], "retired_height": 0})),
    );
    let (mut segment_boundaries, mut next_number) = (
        BTreeMap::<_, [usize; 2]>::new(),
        header.layout.boundary_count() as usize,
    );
    // A change holds the layout before it.
    let earlier_layouts =
        (header.changes.iter().rev()).map(|it| (&it.layout, Some(it.link.height)));
    for (layout, last_height) in [(&header.layout, None)].into_iter().chain(earlier_layouts) {
        let get_boundaries = |segment| {
            [layout.segment_entry(segment), layout.segment_exit(segment)].map(|it| it.index())
        };
        let (remaining, undescribed): (Vec<_>, Vec<_>) = (layout.blocks())
            .filter(|block| !layout.is_retired(*block))
            .partition(|block| {
                layout
                    .block_segments(*block)
                    .all(|it| segment_boundaries.contains_key(&it))
            });
        let mut numbers = BTreeMap::new();
        for segment in remaining
            .into_iter()
            .flat_map(|it| layout.block_segments(it))
        {
            numbers.extend(
                get_boundaries(segment)
                    .into_iter()
                    .zip(segment_boundaries[&segment]),
            );
        }
        let mut assign_number = |index| match last_height {
            None => index,
            Some(_) => *numbers.entry(index).or_insert_with(|| {
                next_number += 1;
                next_number - 1
            }),
        };
        for block in undescribed {
            let segments = Vec::from_iter(layout.block_segments(block).map(|segment| {
                let [entry, exit] = get_boundaries(segment).map(&mut assign_number);
                segment_boundaries.insert(segment, [entry, exit]);
                let mut description = json!({"id": segment, "entry": entry, "exit": exit});
                if let positions @ [_, ..] = layout.segment_switch_positions(segment) {
                    let pairs = positions
                        .iter()
                        .map(|it| [it.switch_index, it.position_index]);
                    description["switch_positions"] = json!(Vec::from_iter(pairs));
                }
                description
            }));
            let line = &mut lines[block.0 as usize];
            *line = json!({"type": "block", "id": block, "segments": segments});
            if let switches @ [_, ..] = layout.block_switches(block) {
                line["switch_position_counts"] =
                    switches.iter().map(|it| it.positions.len()).collect();
            }
            if let Some(height) = last_height {
                line["retired_height"] = height.into();
            }
        }
    }
    lines
}

/// Writes `history`, with the deadline and the excluded intervals of `options`, as JSON Lines.
pub fn export_history(
    history: &History,
    options: &CheckOptions,
    mut output: impl Write,
) -> Result<(), HistoryError> {
    let convert_error = || HistoryError::from_io("history export".as_ref());
    let mut write_text = |text: &[u8]| output.write_all(text).map_err(convert_error());
    write_text(&encode_header(history, options))?;
    for (index, stream) in history.streams.iter().enumerate() {
        let line = json!({
            "type": "stream",
            "index": index,
            "epoch": stream.epoch,
            "clock_uncertainty_us": stream.clock_uncertainty_us,
            "end_us": stream.end_us,
        });
        write_text(format!("{line}\n").as_bytes())?;
        let encode_chunk = |chunk| {
            let mut text = Vec::new();
            stream.visit_chunk(chunk, |event| append_line(&mut text, &Line::from(event)))?;
            Ok(text)
        };
        for chunks in stream.chunks.chunks(PARALLEL_CHUNK_COUNT) {
            let texts: Result<Vec<_>, HistoryError> = chunks.par_iter().map(encode_chunk).collect();
            texts?.iter().try_for_each(|text| write_text(text))?;
        }
    }
    write_text(b"{\"type\":\"end\"}\n")?;
    output.flush().map_err(convert_error())
}
