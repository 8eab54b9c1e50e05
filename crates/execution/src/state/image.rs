//! The canonical encoding of the replicated state.
//!
//! | Part | Encoding |
//! |---|---|
//! | Header | Borsh: the version, the roster, and the last batch's height and time |
//! | Changes | Borsh: the [`ChangeLog`] |
//! | Clock | Borsh: the [`LogicalClock`] |
//! | Revoked observers | Borsh: their ascending indexes |
//! | Devices | One entry per device, in identifier order |
//! | Authority | The [`Snapshot`], up to the end |
//!
//! An entry is a flag byte and minimal LEB128 integers, about 10 bytes for a sensor:
//!
//! | Field | Encoding |
//! |---|---|
//! | flags | bits 0-1 `kind` and bits 2-4 `value` of the last input; bit 5 `generation` is not 0; bit 6 a session is open; bit 7 the answer is a [`LastAnswer::IdleOpen`] |
//! | `generation` | only with bit 5 |
//! | `session`, `sequence` | of the last input; these and all later fields only with bit 6 |
//! | height, batch time | the zigzag differences from the header's |
//! | `reference_height` | the zigzag difference from that height |
//! | answer | for trains and dispatchers only: the input digest, then the decision's length and bytes. With bit 7 instead the layout tag, XORed with that of the previous such entry |
//!
//! `vumara_migration` reads and writes the earlier versions.

use super::clock::{LogicalClock, convert_to_logical_time};
use super::last_answer::{LastAnswer, create_answer};
use super::session::Session;
use super::{LastAnswers, get_roster};
use crate::ExecutionError;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use vumara_authority::{CommandReply, Configuration, Encoding, Snapshot, SwitchReply, TrainReply};
use vumara_change::{Chain, ChangeLog, ClusterReply};
use vumara_migration::{read_frozen_changes, read_frozen_version};
use vumara_protocol::{
    Answer, BatchId, Cluster, DeviceClass, DeviceId, DeviceRoster, Input, InputHeader, InputKind,
    SnapshotImage,
};

/// The version of this encoding, and of the rules that execute it.
pub const STATE_VERSION: u8 = 6;
const GENERATION_FLAG: u8 = 1 << 5;
const OPEN_FLAG: u8 = 1 << 6;
const IDLE_FLAG: u8 = 1 << 7;
/// A little more than the size of a whole image, with one train per 15 sensors.
const TYPICAL_BYTES_PER_DEVICE: usize = 24;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    version: u8,
    roster: DeviceRoster,
    height: u64,
    batch_time_ms: u64,
}

/// Returns the state of a new cluster, after a batch whose tick, height and time are 0.
pub fn create_genesis(configuration: &Configuration) -> SnapshotImage {
    let roster = get_roster(configuration);
    let clock = LogicalClock::new(0, 0);
    let (batch, changes) = (BatchId::default(), ChangeLog::default());
    let mut writer = ImageWriter::new(roster, batch, &changes, &clock, &[].into());
    for device in (0..roster.device_count()).map(DeviceId) {
        writer.write_device(&Session::unopened(device, 0), None);
    }
    writer.finish_image(&Snapshot::genesis(configuration))
}

pub(super) struct ImageWriter {
    batch: BatchId,
    previous_tag: u64,
    bytes: Vec<u8>,
}

impl ImageWriter {
    pub(super) fn new(
        roster: DeviceRoster,
        batch: BatchId,
        changes: &ChangeLog,
        clock: &LogicalClock,
        revoked_observers: &BTreeSet<u16>,
    ) -> Self {
        let header = Header {
            version: STATE_VERSION,
            roster,
            height: batch.height,
            batch_time_ms: batch.time_ms,
        };
        // Growing by doubling would copy the image, and leave the allocator blocks of every size.
        let mut bytes =
            Vec::with_capacity(roster.device_count() as usize * TYPICAL_BYTES_PER_DEVICE);
        borsh::to_writer(&mut bytes, &(header, changes, clock, revoked_observers))
            .expect("writing to a Vec cannot fail");
        Self {
            batch,
            previous_tag: 0,
            bytes,
        }
    }

    #[inline]
    pub(super) fn write_device(&mut self, session: &Session, answer: Option<&LastAnswer>) {
        let input = &session.last_input;
        let is_idle = matches!(answer, Some(LastAnswer::IdleOpen(_)));
        self.bytes.push(
            input.kind as u8
                | input.value << 2
                | if input.generation != 0 {
                    GENERATION_FLAG
                } else {
                    0
                }
                | if session.is_open() { OPEN_FLAG } else { 0 }
                | if is_idle { IDLE_FLAG } else { 0 },
        );
        if input.generation != 0 {
            self.write_integer(input.generation.into());
        }
        if session.is_open() {
            self.write_integer(input.session.into());
            self.write_integer(input.sequence.into());
            self.write_difference(session.height, self.batch.height);
            self.write_difference(session.batch_time_ms, self.batch.time_ms);
            self.write_difference(input.reference_height, session.height);
        }
        match answer {
            None => {}
            Some(LastAnswer::IdleOpen(tag)) => {
                let tag = u64::from_le_bytes(*tag);
                self.write_integer(tag ^ self.previous_tag);
                self.previous_tag = tag;
            }
            Some(LastAnswer::Complete(answer)) => {
                self.bytes.extend_from_slice(&answer.input_digest.0);
                self.write_integer(answer.decision.len() as u64);
                self.bytes.extend_from_slice(&answer.decision);
            }
        }
    }

    pub(super) fn finish_image(mut self, snapshot: &Snapshot) -> SnapshotImage {
        snapshot.encode_into(&mut self.bytes);
        self.bytes.shrink_to_fit();
        SnapshotImage::new(self.batch, self.bytes)
    }

    #[inline]
    fn write_integer(&mut self, value: u64) {
        // Lengths of 1 and 2 bytes alternate unpredictably, so they share a path without branches.
        if value < 1 << 14 {
            let has_second_byte = value >= 0x80;
            let first_byte = value as u8 | u8::from(has_second_byte) << 7;
            let end = self.bytes.len() + 1 + usize::from(has_second_byte);
            self.bytes
                .extend_from_slice(&[first_byte, (value >> 7) as u8]);
            return self.bytes.truncate(end);
        }
        let mut buffer = unsigned_varint::encode::u64_buffer();
        (self.bytes).extend_from_slice(unsigned_varint::encode::u64(value, &mut buffer));
    }

    #[inline]
    fn write_difference(&mut self, value: u64, reference: u64) {
        let difference = value.wrapping_sub(reference);
        self.write_integer(difference.rotate_left(1) ^ ((difference as i64 >> 63) << 1) as u64);
    }
}

/// The parts of an image between its changes and its end, besides its sessions.
pub(super) struct DecodedImage {
    /// In logical time.
    pub(super) configuration: Configuration,
    pub(super) clock: LogicalClock,
    pub(super) revoked_observers: BTreeSet<u16>,
    pub(super) last_answers: LastAnswers,
    pub(super) snapshot: Snapshot,
}

/// Returns `image`, which is of the current version, with `changes`. They lead to the same layout,
/// parameters and roster as its own.
pub fn replace_snapshot_changes(
    image: &SnapshotImage,
    changes: &ChangeLog,
) -> Result<SnapshotImage, ExecutionError> {
    let (reader, _) = ImageReader::open(image).map_err(ExecutionError::InvalidSnapshot)?;
    let mut bytes = borsh::to_vec(&(reader.header, changes)).expect("writing to a Vec cannot fail");
    bytes.extend_from_slice(reader.bytes);
    Ok(SnapshotImage::new(image.checkpoint.batch, bytes))
}

/// Returns the version of the state in `image`, or `None` if a restore will fail on it.
pub fn read_snapshot_version(image: &SnapshotImage) -> Option<u8> {
    (image.bytes.first().copied())
        .filter(|version| *version == STATE_VERSION)
        .or_else(|| read_frozen_version(image))
}

/// Returns the unverified changes in `image`, or `None` if they cannot be decoded.
pub fn read_snapshot_changes(image: &SnapshotImage) -> Option<ChangeLog> {
    match read_frozen_version(image) {
        None => Some(ImageReader::open(image).ok()?.1),
        Some(_) => read_frozen_changes(image),
    }
}

/// Returns the chain in `image` without restoring it, or `None` if the restore will fail on it.
pub fn read_snapshot_chain(image: &SnapshotImage, initial: &Arc<Cluster>) -> Option<Chain> {
    read_snapshot_changes(image)?.verify_chain(initial).ok()
}

pub(super) struct ImageReader<'a> {
    header: Header,
    previous_tag: u64,
    bytes: &'a [u8],
}

impl<'a> ImageReader<'a> {
    /// Reads the header and the changes.
    pub(super) fn open(image: &'a SnapshotImage) -> Result<(Self, ChangeLog), String> {
        let mut bytes = &image.bytes[..];
        if let Some(version) = bytes.first().filter(|&&it| it != STATE_VERSION) {
            return Err(format!("version={version}, expected 1 to {STATE_VERSION}"));
        }
        let header = Header::deserialize(&mut bytes).map_err(|error| format!("header: {error}"))?;
        let mut reader = Self {
            header,
            previous_tag: 0,
            bytes,
        };
        let changes = reader.read_part("changes")?;
        Ok((reader, changes))
    }

    /// Decodes and validates the remaining parts, and passes each session to `store_session`.
    /// The changes lead to `configuration` and `roster`.
    pub(super) fn read_state(
        mut self,
        configuration: &Configuration,
        roster: DeviceRoster,
        mut store_session: impl FnMut(&Session),
    ) -> Result<DecodedImage, String> {
        if self.header.roster.counts() != roster.counts() {
            return Err(format!(
                "roster={:?}, expected {roster:?}",
                self.header.roster
            ));
        }
        self.header.roster = roster;
        let clock: LogicalClock = self.read_part("clock")?;
        let revoked_observers = self.read_part("revoked_observers")?;
        let mut last_answers = LastAnswers::new();
        for device in (0..roster.device_count()).map(DeviceId) {
            let (session, answer) =
                (self.read_device(device)).map_err(|error| format!("device={device}: {error}"))?;
            store_session(&session);
            if device.0 >= roster.initial_counts()[0] {
                last_answers.push(answer);
            }
        }
        let configuration = convert_to_logical_time(configuration);
        let snapshot = Snapshot::decode(self.bytes).map_err(|error| error.to_string())?;
        (snapshot.validate(&configuration)).map_err(|error| error.to_string())?;
        clock.validate(self.header.height, snapshot.batch_time_ms)?;
        Ok(DecodedImage {
            configuration,
            clock,
            revoked_observers,
            last_answers,
            snapshot,
        })
    }

    fn read_part<T: BorshDeserialize>(&mut self, name: &str) -> Result<T, String> {
        T::deserialize(&mut self.bytes).map_err(|error| format!("{name}: {error}"))
    }

    fn read_device(&mut self, device: DeviceId) -> Result<(Session, Option<LastAnswer>), String> {
        let flags = self.read_slice(1)?[0];
        let has_generation = flags & GENERATION_FLAG != 0;
        let generation = match has_generation {
            true => self.read_integer("generation")?,
            false => 0,
        };
        let is_open = flags & OPEN_FLAG != 0;
        let unused_flags = if is_open { 0 } else { !GENERATION_FLAG };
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
            reference_height: self.read_difference(height)?,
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
        let answer = match (class, flags & IDLE_FLAG != 0) {
            (DeviceClass::Sensor(_), false) => None,
            (_, false) => Some(LastAnswer::Complete(self.read_answer(&session, class)?)),
            (DeviceClass::Train(_), true) if last_input.kind == InputKind::Open => {
                self.previous_tag ^= self.read_integer::<u64>("layout_tag")?;
                Some(LastAnswer::IdleOpen(self.previous_tag.to_le_bytes()))
            }
            (_, true) => return Err(format!("flags={flags:#04x} requires the open of a train")),
        };
        Ok((session, answer))
    }

    fn read_answer(
        &mut self,
        session: &Session,
        class: DeviceClass,
    ) -> Result<Arc<Answer>, String> {
        let input_digest = self.read_part("input_digest")?;
        let byte_count = self.read_integer("decision_byte_count")?;
        let decision = self.read_slice(byte_count)?;
        let is_valid = match (class, session.last_input.kind) {
            (DeviceClass::Train(_), _) => TrainReply::decode(decision).is_ok(),
            (_, InputKind::Command) => {
                CommandReply::decode(decision).is_ok() || ClusterReply::decode(decision).is_ok()
            }
            (_, InputKind::Request) => SwitchReply::decode(decision).is_ok(),
            // A controller's opening states its block.
            _ => [0, size_of::<u32>()].contains(&decision.len()),
        };
        if !is_valid {
            return Err(format!(
                "the decision of byte_count={byte_count} is malformed"
            ));
        }
        Ok(create_answer(session, input_digest, decision))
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
