//! The frames that carry [`SignedStatement`]s. They need no key, because a statement proves itself.

use super::write_frame;
use crate::reader::Reader;
use crate::{DecodeError, MAX_STATEMENT_BYTES, RecoveryState, SignedStatement, StatementError};

pub(super) const RECOVERY_REQUEST_TYPE: u8 = 34;
pub(super) const RECOVERY_PART_TYPE: u8 = 35;

/// The length of every part of a statement but the last.
pub const RECOVERY_PART_BYTES: usize = 8 << 10;

/// Asks for one part of the statement that follows the sender's state, now or once it exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryRequest {
    /// The sender's newest key set.
    pub key_set: u32,
    /// The sender's newest epoch.
    pub epoch: u32,
    /// How many bytes of the statement the sender has.
    pub offset: u32,
}

impl RecoveryRequest {
    /// Returns the request for the start of the statement after `state`.
    pub fn new(state: &RecoveryState) -> Self {
        Self {
            key_set: state.keys.key_set,
            epoch: state.epoch,
            offset: 0,
        }
    }

    /// Appends the frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        write_frame(output, RECOVERY_REQUEST_TYPE, |body| {
            let fields = [self.key_set, self.epoch, self.offset];
            body.extend(fields.map(u32::to_le_bytes).as_flattened());
        });
    }

    pub(super) fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            key_set: reader.read_u32()?,
            epoch: reader.read_u32()?,
            offset: reader.read_u32()?,
        })
    }
}

/// A part of an encoded statement, which has not been verified.
#[derive(Clone, Copy, Debug)]
pub struct RecoveryPart<'a> {
    /// The length of the whole statement.
    pub length: u32,
    /// The position of `bytes` in it.
    pub offset: u32,
    /// [`RECOVERY_PART_BYTES`], or the rest.
    pub bytes: &'a [u8],
}

impl<'a> RecoveryPart<'a> {
    /// Returns the part of the encoded `statement` at `offset`, unless that is beyond its end.
    pub fn from_statement(statement: &'a [u8], offset: u32) -> Option<Self> {
        let rest = statement.get(offset as usize..)?;
        Some(Self {
            length: statement.len() as u32,
            offset,
            bytes: rest.chunks(RECOVERY_PART_BYTES).next()?,
        })
    }

    /// Appends the frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        write_frame(output, RECOVERY_PART_TYPE, |body| {
            let fields = [self.length, self.offset];
            body.extend(fields.map(u32::to_le_bytes).as_flattened());
            body.extend_from_slice(self.bytes);
        });
    }

    pub(super) fn read_body(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (length, offset) = (reader.read_u32()?, reader.read_u32()?);
        let rest = length.saturating_sub(offset) as usize;
        if rest == 0 || length as usize > MAX_STATEMENT_BYTES {
            return Err(DecodeError::invalid_field("statement_length", length));
        }
        Ok(Self {
            length,
            offset,
            bytes: reader.read_slice(rest.min(RECOVERY_PART_BYTES))?,
        })
    }
}

/// What a [`RecoveryPart`] has led to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AssemblyStep {
    /// Send this request for the next part.
    Request(RecoveryRequest),
    /// The statement, for [`RecoveryState::verify_statement`].
    Complete(SignedStatement),
}

/// Joins the parts that one replica has sent. It holds at most [`MAX_STATEMENT_BYTES`].
#[derive(Clone, Debug, Default)]
pub struct StatementAssembler {
    bytes: Vec<u8>,
}

impl StatementAssembler {
    /// Returns the offset of the next part.
    pub fn get_offset(&self) -> u32 {
        self.bytes.len() as u32
    }

    /// Adds `part`, whose request named `state`. A first part starts another statement. After an
    /// error, which a new statement on either side can also cause, start again on a new connection.
    pub fn add_part(
        &mut self,
        state: &RecoveryState,
        part: &RecoveryPart<'_>,
    ) -> Result<AssemblyStep, StatementError> {
        if part.offset == 0 {
            self.bytes.clear();
        } else if part.offset as usize != self.bytes.len() {
            self.bytes.clear();
            return Err(StatementError::Malformed);
        }
        self.bytes.extend_from_slice(part.bytes);
        if self.bytes.len() >= part.length as usize {
            let bytes = std::mem::take(&mut self.bytes);
            return SignedStatement::decode(&bytes).map(AssemblyStep::Complete);
        }
        Ok(AssemblyStep::Request(RecoveryRequest {
            offset: self.get_offset(),
            ..RecoveryRequest::new(state)
        }))
    }
}
