//! The inverse of the encoder.

use super::{
    ACKNOWLEDGEMENT_TYPE, AcknowledgementEvent, CERTIFICATE_TYPE, DeltaBases, Dictionary, Event,
    GENERATION_FLAG, INPUT_TYPE, SAME_PATH_FLAG, SESSION_FLAG, TYPE_MASK,
};
use crate::Micros;
use vumara_protocol::{
    Answer, AnswerCertificate, AnswerProof, DeviceId, Digest, InputHeader, InputKind, InputVersion,
    Outcome, ReplicaId, Signature,
};

const KINDS: [InputKind; 4] = [
    InputKind::Open,
    InputKind::Report,
    InputKind::Request,
    InputKind::Command,
];
const OUTCOMES: [Outcome; 5] = [
    Outcome::Executed,
    Outcome::SessionOpened,
    Outcome::SessionMismatch,
    Outcome::KeysRevoked,
    Outcome::LayoutMismatch,
];

/// The unread part of a chunk. Every method returns `None` on truncated or invalid data.
struct Cursor<'a>(&'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    fn read_integer<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return value.try_into().ok();
            }
        }
        None
    }

    #[inline]
    fn read_delta(&mut self, base: &mut u64) -> Option<u64> {
        let zigzag: u64 = self.read_integer()?;
        *base = base.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg());
        Some(*base)
    }

    fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let length: usize = self.read_integer()?;
        self.0.split_off(..length)
    }

    fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    fn read_entry<const N: usize>(&mut self, dictionary: &mut Dictionary<N>) -> Option<[u8; N]> {
        if let Some(index) = self.read_integer::<usize>()?.checked_sub(1) {
            return dictionary.get_entries().get(index).copied();
        }
        let value = self.read_array()?;
        dictionary.insert(&value);
        Some(value)
    }
}

/// Reads the body of one chunk.
pub(crate) struct Decoder<'a> {
    cursor: Cursor<'a>,
    bases: DeltaBases,
    digests: Dictionary<32>,
    signatures: Dictionary<64>,
}

impl<'a> Decoder<'a> {
    /// Passes each event of `body` to `visit`, in recording order.
    pub fn visit_events(body: &'a [u8], mut visit: impl FnMut(Event<'_>)) -> Result<(), String> {
        let mut decoder = Self {
            cursor: Cursor(body),
            bases: DeltaBases::default(),
            digests: Dictionary::default(),
            signatures: Dictionary::default(),
        };
        while let Some(first_byte) = decoder.cursor.read_byte() {
            let result = match first_byte & TYPE_MASK {
                INPUT_TYPE => decoder.read_input(first_byte).map(&mut visit),
                ACKNOWLEDGEMENT_TYPE => decoder.read_acknowledgement(first_byte).map(&mut visit),
                CERTIFICATE_TYPE => {
                    (decoder.read_certificate(first_byte)).map(|(certificate, received_us)| {
                        visit(Event::Certificate {
                            certificate: &certificate,
                            received_us,
                        })
                    })
                }
                _ => None,
            };
            result.ok_or_else(|| format!("an event with first_byte={first_byte} is malformed"))?;
        }
        Ok(())
    }

    #[inline]
    fn read_input_key(&mut self, first_byte: u8) -> Option<(DeviceId, InputVersion)> {
        let cursor = &mut self.cursor;
        let generation = match first_byte & GENERATION_FLAG {
            0 => 0,
            _ => cursor.read_integer()?,
        };
        let device = cursor.read_delta(&mut self.bases.device)?.try_into().ok()?;
        let version = (generation, cursor.read_integer()?, cursor.read_integer()?);
        Some((DeviceId(device), version))
    }

    #[inline]
    fn read_reception(&mut self) -> Option<(u64, u64, Micros)> {
        Some((
            self.cursor.read_delta(&mut self.bases.height)?,
            self.cursor.read_delta(&mut self.bases.batch_time_ms)?,
            self.cursor.read_delta(&mut self.bases.clock_us)?,
        ))
    }

    #[inline]
    fn read_input(&mut self, first_byte: u8) -> Option<Event<'a>> {
        let (device, (generation, session, sequence)) = self.read_input_key(first_byte)?;
        let header = InputHeader {
            device,
            generation,
            kind: KINDS[usize::from(first_byte >> 2 & 3)],
            value: first_byte >> 4 & 7,
            session,
            sequence,
            reference_height: self.cursor.read_delta(&mut self.bases.reference_height)?,
        };
        let sent_us = self.cursor.read_delta(&mut self.bases.clock_us)?;
        Some(Event::Input {
            header,
            sent_us,
            scheduled_us: self.cursor.read_delta(&mut { sent_us })?,
            payload: match header.kind.max_payload_bytes() {
                0 => &[],
                _ => self.cursor.read_bytes()?,
            },
        })
    }

    #[inline]
    fn read_acknowledgement(&mut self, first_byte: u8) -> Option<Event<'a>> {
        let (device, version) = self.read_input_key(first_byte)?;
        let (nonce, session) = match first_byte & SESSION_FLAG {
            0 => (0, version.1),
            _ => (self.cursor.read_integer()?, self.cursor.read_integer()?),
        };
        let (height, batch_time_ms, received_us) = self.read_reception()?;
        Some(Event::Acknowledgement(AcknowledgementEvent {
            device,
            version,
            nonce,
            outcome: *OUTCOMES.get(usize::from(first_byte >> 2 & 7))?,
            session,
            height,
            batch_time_ms,
            received_us,
        }))
    }

    fn read_certificate(&mut self, first_byte: u8) -> Option<(AnswerCertificate, Micros)> {
        let (height, batch_time_ms, received_us) = self.read_reception()?;
        let cursor = &mut self.cursor;
        let answer = Answer {
            device: DeviceId(cursor.read_integer()?),
            session: cursor.read_integer()?,
            input_digest: Digest(cursor.read_array()?),
            decision: cursor.read_bytes()?.to_vec(),
            outcome: *OUTCOMES.get(usize::from(first_byte >> 2 & 7))?,
            height,
            batch_time_ms,
        };
        let mut proofs: Vec<AnswerProof> = Vec::new();
        for _ in 0..cursor.read_integer::<usize>()? {
            let replica_byte = cursor.read_byte()?;
            let replica = ReplicaId::new((replica_byte & !SAME_PATH_FLAG).into())?;
            let signature = Signature(cursor.read_entry(&mut self.signatures)?);
            let path = match replica_byte & SAME_PATH_FLAG {
                0 => (0..cursor.read_integer::<usize>()?)
                    .map(|_| cursor.read_entry(&mut self.digests).map(Digest))
                    .collect::<Option<_>>()?,
                _ => proofs.last()?.path.clone(),
            };
            proofs.push(AnswerProof {
                replica,
                signature,
                path,
            });
        }
        Some((AnswerCertificate { answer, proofs }, received_us))
    }
}
