//! The canonical encoding of the replicated state.
//!
//! | Part | Encoding |
//! |---|---|
//! | Changes | Only if there is a change or a proposal: the byte 128, and the [`ChangeLog`] in Borsh |
//! | Header | Borsh: the version, the roster, and the last batch's height and time |
//! | Clock | Borsh: the [`LogicalClock`]. Version 1 has none. |
//! | Withheld blocks | Only in version 3, and if there are any: the byte 128, and the [`WithheldBlocks`] in Borsh |
//! | Reused identifiers | Only in version 3, and unless empty: the byte 129, and the [`ReusedIdentifiers`] in Borsh |
//! | Devices | One entry per device, in identifier order |
//! | Authority | The [`Snapshot`], up to the end |
//!
//! An entry is a flag byte and minimal LEB128 integers, about 10 bytes for a sensor:
//!
//! | Field | Encoding |
//! |---|---|
//! | flags | bits 0-1 `kind` and bits 2-4 `value` of the last input; bit 5 `generation` is not 0; bit 6 a session is open |
//! | `generation` | only with bit 5 |
//! | `session`, `sequence` | of the last input; these and all later fields only with bit 6 |
//! | height, batch time | the zigzag differences from the header's |
//! | `reference_height` | the zigzag difference from that height, or in version 1 from that batch time |
//! | answer | for trains and dispatchers only: the input digest, then the decision's length and bytes |
//!
//! A state keeps its version until it executes a batch of a later one, so that replaying stored
//! batches reproduces their checkpoints. Version 3 selects
//! [`RulesVersion::V3`]. A genesis is of version 2, and its first batch converts it.

use super::ReleasedState;
use super::clock::{LogicalClock, convert_to_logical_time};
use super::retired_track::RetiredTrack;
use super::reuse::ReusedIdentifiers;
use super::session::Session;
use super::takeover::WithheldBlocks;
use crate::authority::{CommandReply, Configuration, Encoding, RulesVersion, Snapshot, TrainReply};
use crate::change::{ChangeLog, ClusterReply, Configurations};
use crate::rules::State;
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use vumara_protocol::{
    Answer, BatchId, Cluster, DeviceClass, DeviceId, DeviceRoster, Digest, Input, InputHeader,
    InputKind, SnapshotImage,
};

const FORMAT_VERSION: u8 = 3;
const CHANGES_TAG: u8 = 128;
/// No flag byte of a device has this value.
const WITHHELD_BLOCKS_TAG: u8 = 128;
/// No flag byte of a device has this value.
const REUSED_IDENTIFIERS_TAG: u8 = 129;
const GENERATION_FLAG: u8 = 1 << 5;
const OPEN_FLAG: u8 = 1 << 6;
/// A little more than the size of a whole image, with one train per 15 sensors.
const TYPICAL_BYTES_PER_DEVICE: usize = 24;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    version: u8,
    roster: DeviceRoster,
    height: u64,
    batch_time_ms: u64,
}

pub struct ImageWriter {
    batch: BatchId,
    has_clock: bool,
    bytes: Vec<u8>,
}

impl ImageWriter {
    pub fn new(
        changes: &ChangeLog,
        roster: DeviceRoster,
        batch: BatchId,
        clock: Option<&LogicalClock>,
    ) -> Self {
        let header = Header {
            version: match clock.map(|clock| clock.rules_version) {
                None => 1,
                Some(RulesVersion::V2) => 2,
                Some(RulesVersion::V3) => FORMAT_VERSION,
            },
            roster,
            height: batch.height,
            batch_time_ms: batch.time_ms,
        };
        // Growing by doubling would copy the image, and leave the allocator blocks of every size.
        let mut bytes =
            Vec::with_capacity(roster.device_count() as usize * TYPICAL_BYTES_PER_DEVICE);
        write_changes(&mut bytes, changes);
        borsh::to_writer(&mut bytes, &header)
            .and_then(|()| clock.map_or(Ok(()), |clock| borsh::to_writer(&mut bytes, clock)))
            .expect("writing to a Vec cannot fail");
        Self {
            batch,
            has_clock: clock.is_some(),
            bytes,
        }
    }

    pub fn write_withheld_blocks(&mut self, blocks: &WithheldBlocks) {
        if !blocks.is_empty() {
            borsh::to_writer(&mut self.bytes, &(WITHHELD_BLOCKS_TAG, blocks))
                .expect("writing to a Vec cannot fail");
        }
    }

    pub fn write_reused_identifiers(&mut self, identifiers: &ReusedIdentifiers) {
        if !identifiers.is_empty() {
            borsh::to_writer(&mut self.bytes, &(REUSED_IDENTIFIERS_TAG, identifiers))
                .expect("writing to a Vec cannot fail");
        }
    }

    pub fn write_device(&mut self, session: &Session, answer: Option<&Answer>) {
        let input = &session.last_input;
        self.bytes.push(
            input.kind as u8
                | input.value << 2
                | if input.generation != 0 {
                    GENERATION_FLAG
                } else {
                    0
                }
                | if session.is_open() { OPEN_FLAG } else { 0 },
        );
        if input.generation != 0 {
            self.write_integer(input.generation.into());
        }
        if session.is_open() {
            self.write_integer(input.session.into());
            self.write_integer(input.sequence.into());
            self.write_difference(session.height, self.batch.height);
            self.write_difference(session.batch_time_ms, self.batch.time_ms);
            let reference = if self.has_clock {
                session.height
            } else {
                session.batch_time_ms
            };
            self.write_difference(input.reference_height, reference);
        }
        if let Some(answer) = answer {
            self.bytes.extend_from_slice(&answer.input_digest.0);
            self.write_integer(answer.decision.len() as u64);
            self.bytes.extend_from_slice(&answer.decision);
        }
    }

    pub fn finish_image(mut self, snapshot: &Snapshot) -> SnapshotImage {
        snapshot.encode_into(&mut self.bytes);
        self.bytes.shrink_to_fit();
        SnapshotImage::new(self.batch, self.bytes)
    }

    fn write_integer(&mut self, value: u64) {
        let mut buffer = unsigned_varint::encode::u64_buffer();
        for &byte in unsigned_varint::encode::u64(value, &mut buffer) {
            self.bytes.push(byte);
        }
    }

    fn write_difference(&mut self, value: u64, reference: u64) {
        let difference = value.wrapping_sub(reference);
        self.write_integer(difference.rotate_left(1) ^ ((difference as i64 >> 63) << 1) as u64);
    }
}

fn write_changes(bytes: &mut Vec<u8>, changes: &ChangeLog) {
    if !changes.is_empty() {
        borsh::to_writer(bytes, &(CHANGES_TAG, changes)).expect("writing to a Vec cannot fail");
    }
}

/// Removes the changes from the start of `bytes`.
pub fn read_changes(bytes: &mut &[u8]) -> Result<ChangeLog, String> {
    if bytes.first() != Some(&CHANGES_TAG) {
        return Ok(ChangeLog::default());
    }
    let (_, changes) = <(u8, ChangeLog)>::deserialize(bytes).map_err(|error| error.to_string())?;
    match changes.is_empty() {
        true => Err("the section is empty".into()),
        false => Ok(changes),
    }
}

/// Returns the version of the state in `image`, if it is from 1 to 3.
pub fn read_released_version(image: &SnapshotImage) -> Option<u8> {
    let mut bytes = &image.bytes[..];
    read_changes(&mut bytes).ok()?;
    (bytes.first().copied()).filter(|version| (1..=FORMAT_VERSION).contains(version))
}

/// Decodes and validates `image`. `cluster` and `initial` precede its changes.
pub fn decode_image(
    cluster: &Cluster,
    initial: &Configuration,
    image: &SnapshotImage,
) -> Result<ReleasedState, String> {
    let mut bytes = &image.bytes[..];
    let configurations = read_changes(&mut bytes)
        .and_then(|log| Configurations::new(log, cluster, initial))
        .map_err(|error| format!("changes: {error}"))?;
    let (configuration, roster) = (configurations.current(), configurations.cluster().roster);
    let mut reader = ImageReader::new(roster, bytes)?;
    let withheld_blocks = reader.read_withheld_blocks(configuration)?;
    let reused_identifiers = reader.read_reused_identifiers()?;
    let (mut sessions, mut last_answers) = (Vec::new(), Vec::new());
    for device in (0..roster.device_count()).map(DeviceId) {
        let (session, answer) =
            (reader.read_device(device)).map_err(|error| format!("device={device}: {error}"))?;
        sessions.push(session);
        if device.0 >= roster.initial_counts()[0] {
            last_answers.push(answer);
        }
    }
    let configuration = match &reader.clock {
        Some(clock) => convert_to_logical_time(configuration, clock.rules_version),
        None => Configuration {
            rules_version: RulesVersion::V2,
            ..configuration.clone()
        },
    };
    let snapshot = Snapshot::decode(reader.bytes)?;
    snapshot.validate(&configuration)?;
    if let Some(clock) = &reader.clock {
        clock.validate(reader.header.height, snapshot.batch_time_ms)?;
    }
    Ok(ReleasedState {
        layout_tags: configurations.list_layout_tags(),
        last_batch: image.checkpoint.batch,
        clock: reader.clock,
        sessions,
        last_answers,
        authority: State::import(&configuration, &snapshot),
        retired_track: RetiredTrack::new(&configuration.layout),
        configuration,
        configurations,
        withheld_blocks,
        reused_identifiers,
    })
}

impl ReleasedState {
    /// Returns the image that the replicas signed for this state.
    pub fn encode_image(&self) -> SnapshotImage {
        let mut writer = ImageWriter::new(
            self.configurations.log(),
            self.get_roster(),
            self.last_batch,
            self.clock.as_ref(),
        );
        writer.write_withheld_blocks(&self.withheld_blocks);
        writer.write_reused_identifiers(&self.reused_identifiers);
        for session in &self.sessions {
            let answer = self.get_last_answer(session.last_input.device);
            writer.write_device(session, answer.map(Arc::as_ref));
        }
        writer.finish_image(&self.authority.export())
    }
}

struct ImageReader<'a> {
    header: Header,
    clock: Option<LogicalClock>,
    bytes: &'a [u8],
}

impl<'a> ImageReader<'a> {
    fn new(roster: DeviceRoster, mut bytes: &'a [u8]) -> Result<Self, String> {
        if let Some(version) = bytes
            .first()
            .filter(|version| !(1..=FORMAT_VERSION).contains(version))
        {
            return Err(format!("version={version}, expected 1 to {FORMAT_VERSION}"));
        }
        let header = Header::deserialize(&mut bytes).map_err(|error| format!("header: {error}"))?;
        if header.roster.counts() != roster.counts() {
            return Err(format!("roster={:?}, expected {roster:?}", header.roster));
        }
        let header = Header { roster, ..header };
        let clock = (header.version > 1).then(|| LogicalClock::deserialize(&mut bytes));
        let mut clock = clock
            .transpose()
            .map_err(|error| format!("clock: {error}"))?;
        if let Some(clock) = &mut clock {
            clock.rules_version = match header.version {
                2 => RulesVersion::V2,
                _ => RulesVersion::V3,
            };
        }
        Ok(Self {
            header,
            clock,
            bytes,
        })
    }

    fn read_withheld_blocks(
        &mut self,
        configuration: &Configuration,
    ) -> Result<WithheldBlocks, String> {
        if self.header.version < 3 || self.bytes.first() != Some(&WITHHELD_BLOCKS_TAG) {
            return Ok(WithheldBlocks::default());
        }
        let start = self.bytes;
        let section = <(u8, WithheldBlocks)>::deserialize(&mut self.bytes)
            .map_err(|error| format!("withheld blocks: {error}"))?;
        let is_canonical = borsh::to_vec(&section).is_ok_and(|bytes| start.starts_with(&bytes));
        if section.1.is_empty() || !is_canonical {
            return Err("the withheld blocks are empty, unsorted or repeated".into());
        }
        section.1.validate(configuration)?;
        Ok(section.1)
    }

    fn read_reused_identifiers(&mut self) -> Result<ReusedIdentifiers, String> {
        if self.header.version < 3 || self.bytes.first() != Some(&REUSED_IDENTIFIERS_TAG) {
            return Ok(ReusedIdentifiers::default());
        }
        let start = self.bytes;
        let section = <(u8, ReusedIdentifiers)>::deserialize(&mut self.bytes)
            .map_err(|error| format!("reused identifiers: {error}"))?;
        let is_canonical = borsh::to_vec(&section).is_ok_and(|bytes| start.starts_with(&bytes));
        if section.1.is_empty() || !is_canonical {
            return Err("the reused identifiers are empty, unsorted or repeated".into());
        }
        Ok(section.1)
    }

    fn read_device(&mut self, device: DeviceId) -> Result<(Session, Option<Arc<Answer>>), String> {
        let flags = self.read_slice(1)?[0];
        let has_generation = flags & GENERATION_FLAG != 0;
        let generation = match has_generation {
            true => self.read_integer("generation")?,
            false => 0,
        };
        let is_open = flags & OPEN_FLAG != 0;
        let unused_flags = if is_open { 0x80 } else { !GENERATION_FLAG };
        if flags & unused_flags != 0 || has_generation != (generation != 0) {
            return Err(format!("flags={flags:#04x} with generation={generation}"));
        }
        if !is_open {
            return Ok((Session::unopened(device, generation), None));
        }
        let (session_number, sequence) = (
            self.read_integer("session")?,
            self.read_integer("sequence")?,
        );
        let height = self.read_difference(self.header.height)?;
        let batch_time_ms = self.read_difference(self.header.batch_time_ms)?;
        let last_input = InputHeader {
            device,
            generation,
            kind: InputKind::from_low_bits(flags),
            value: flags >> 2 & 7,
            session: session_number,
            sequence,
            reference_height: self.read_difference(if self.clock.is_some() {
                height
            } else {
                batch_time_ms
            })?,
        };
        let class = (Input::new(last_input, &[]).validate(&self.header.roster))
            .map_err(|error| error.to_string())?;
        let impossible_session = if last_input.kind == InputKind::Open {
            u32::MAX
        } else {
            0
        };
        if height == 0 || session_number == impossible_session {
            return Err(format!("height={height} with session={session_number}"));
        }
        let session = Session {
            last_input,
            height,
            batch_time_ms,
        };
        match class {
            DeviceClass::Sensor(_) => Ok((session, None)),
            _ => Ok((session, Some(self.read_answer(&session, class)?))),
        }
    }

    fn read_answer(
        &mut self,
        session: &Session,
        class: DeviceClass,
    ) -> Result<Arc<Answer>, String> {
        let input_digest = Digest::deserialize(&mut self.bytes)
            .map_err(|error| format!("input_digest: {error}"))?;
        let byte_count = self.read_integer("decision_byte_count")?;
        let decision = self.read_slice(byte_count)?;
        let is_valid = match (class, session.last_input.kind) {
            (DeviceClass::Train(_), _) => TrainReply::decode(decision).is_ok(),
            (_, InputKind::Command) => {
                CommandReply::decode(decision).is_ok() || ClusterReply::decode(decision).is_ok()
            }
            _ => decision.is_empty(),
        };
        if !is_valid {
            return Err(format!(
                "the decision of byte_count={byte_count} is malformed"
            ));
        }
        Ok(Arc::new(Answer {
            device: session.last_input.device,
            input_digest,
            outcome: session.last_outcome(),
            session: session.number(),
            height: session.height,
            batch_time_ms: session.batch_time_ms,
            decision: decision.to_vec(),
        }))
    }

    fn read_slice(&mut self, byte_count: usize) -> Result<&'a [u8], String> {
        (self.bytes.split_off(..byte_count)).ok_or_else(|| "the entry is truncated".into())
    }

    fn read_integer<T: TryFrom<u64>>(&mut self, field: &str) -> Result<T, String> {
        let (value, remainder) = unsigned_varint::decode::u64(self.bytes)
            .map_err(|error| format!("{field}: {error}"))?;
        self.bytes = remainder;
        T::try_from(value).map_err(|_| format!("{field}={value} is out of range"))
    }

    fn read_difference(&mut self, reference: u64) -> Result<u64, String> {
        let zigzag: u64 = self.read_integer("difference")?;
        Ok(reference.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg()))
    }
}
