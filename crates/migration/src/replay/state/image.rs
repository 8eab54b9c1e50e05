//! The canonical encoding of the replicated state: a header, the changes, the clock, one entry per
//! device and the rules' snapshot. Only the snapshot differs between the versions.

use super::{LastAnswer, ReplayState, create_answer};
use crate::replay::authority::{Configuration, Snapshot, Version};
use crate::replay::change::{ChangeLog, Configurations};
use crate::state::{LogicalClock, Session};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use vumara_protocol::{
    BatchId, Cluster, DeviceClass, DeviceId, DeviceRoster, Input, InputHeader, InputKind,
    SnapshotImage,
};

const GENERATION_FLAG: u8 = 1 << 5;
const OPEN_FLAG: u8 = 1 << 6;
const IDLE_FLAG: u8 = 1 << 7;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    version: Version,
    roster: DeviceRoster,
    height: u64,
    batch_time_ms: u64,
}

/// Returns the unverified changes of `image`, if it is of version 4 or 5.
pub fn read_changes(image: &SnapshotImage) -> Option<ChangeLog> {
    Some(ImageReader::open(image).ok()?.1)
}

impl ReplayState {
    /// Decodes `image`. `cluster` and `initial` precede its changes.
    pub(in crate::replay) fn decode_image(
        cluster: &Arc<Cluster>,
        initial: &Configuration,
        image: &SnapshotImage,
    ) -> Result<Self, String> {
        let (mut reader, changes) = ImageReader::open(image)?;
        let (version, height) = (reader.header.version, reader.header.height);
        let mut configurations = Configurations::new(changes, cluster, initial)
            .map_err(|error| format!("changes: {error}"))?;
        configurations.current.version = version;
        let roster = configurations.chain.current().roster;
        if reader.header.roster.counts() != roster.counts() {
            return Err(format!(
                "roster={:?}, expected {roster:?}",
                reader.header.roster
            ));
        }
        reader.header.roster = roster;
        let clock: LogicalClock = reader.read_part("clock")?;
        let mut sessions = Vec::with_capacity(roster.device_count() as usize);
        let mut last_answers = Vec::new();
        for device in (0..roster.device_count()).map(DeviceId) {
            let (session, answer) = (reader.read_device(device))
                .map_err(|error| format!("device={device}: {error}"))?;
            sessions.push(session);
            if device.0 >= roster.initial_counts()[0] {
                last_answers.push(answer);
            }
        }
        let snapshot =
            Snapshot::decode(version, reader.bytes).map_err(|error| error.to_string())?;
        clock.validate(height, snapshot.batch_time_ms)?;
        let batch = image.checkpoint.batch;
        Ok(Self::new(
            batch,
            clock,
            sessions,
            last_answers,
            configurations,
            snapshot,
        ))
    }

    /// Returns the image that the replicas signed for this state.
    pub fn encode_image(&self) -> SnapshotImage {
        let (version, batch) = (self.configurations.current.version, self.last_batch);
        let header = Header {
            version,
            roster: self.get_roster(),
            height: batch.height,
            batch_time_ms: batch.time_ms,
        };
        let message = "writing to a Vec cannot fail";
        let mut writer = ImageWriter {
            batch,
            previous_tag: 0,
            bytes: borsh::to_vec(&(header, &self.configurations.log, &self.clock)).expect(message),
        };
        for session in &self.sessions {
            writer.write_device(session, self.find_last_answer(session.last_input.device));
        }
        (self.export_snapshot().encode(version, &mut writer.bytes)).expect(message);
        SnapshotImage::new(batch, writer.bytes)
    }
}

struct ImageWriter {
    batch: BatchId,
    previous_tag: u64,
    bytes: Vec<u8>,
}

impl ImageWriter {
    fn write_device(&mut self, session: &Session, answer: Option<&LastAnswer>) {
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

    fn write_integer(&mut self, value: u64) {
        let mut buffer = unsigned_varint::encode::u64_buffer();
        (self.bytes).extend_from_slice(unsigned_varint::encode::u64(value, &mut buffer));
    }

    fn write_difference(&mut self, value: u64, reference: u64) {
        let difference = value.wrapping_sub(reference);
        self.write_integer(difference.rotate_left(1) ^ ((difference as i64 >> 63) << 1) as u64);
    }
}

struct ImageReader<'a> {
    header: Header,
    previous_tag: u64,
    bytes: &'a [u8],
}

impl<'a> ImageReader<'a> {
    /// Reads the header and the changes.
    fn open(image: &'a SnapshotImage) -> Result<(Self, ChangeLog), String> {
        let mut bytes = &image.bytes[..];
        let header = Header::deserialize(&mut bytes).map_err(|error| format!("header: {error}"))?;
        let mut reader = Self {
            header,
            previous_tag: 0,
            bytes,
        };
        let changes = reader.read_part("changes")?;
        Ok((reader, changes))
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
            (_, false) => {
                let input_digest = self.read_part("input_digest")?;
                let byte_count = self.read_integer("decision_byte_count")?;
                let decision = self.read_slice(byte_count)?;
                Some(LastAnswer::Complete(create_answer(
                    &session,
                    input_digest,
                    decision,
                )))
            }
            (DeviceClass::Train(_), true) if last_input.kind == InputKind::Open => {
                self.previous_tag ^= self.read_integer::<u64>("layout_tag")?;
                Some(LastAnswer::IdleOpen(self.previous_tag.to_le_bytes()))
            }
            (_, true) => return Err(format!("flags={flags:#04x} requires the open of a train")),
        };
        Ok((session, answer))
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
