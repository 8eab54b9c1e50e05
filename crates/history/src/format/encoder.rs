//! Encodes events as variable-length integers and differences.

use super::{
    ACKNOWLEDGEMENT_TYPE, AcknowledgementEvent, CERTIFICATE_TYPE, DeltaBases, Dictionary,
    GENERATION_FLAG, INPUT_TYPE, SAME_PATH_FLAG, SESSION_FLAG,
};
use crate::Micros;
use vumara_protocol::{Answer, AnswerProof, DeviceId, InputHeader, InputVersion};

/// Builds the body of one chunk.
#[derive(Default)]
pub(crate) struct Encoder {
    pub body: Vec<u8>,
    bases: DeltaBases,
    digests: Dictionary<32>,
    signatures: Dictionary<64>,
}

#[inline]
fn write_integer(body: &mut Vec<u8>, value: impl Into<u64>) {
    let mut value = value.into();
    while value >= 0x80 {
        body.push(value as u8 | 0x80);
        value >>= 7;
    }
    body.push(value as u8);
}

/// Writes the zigzag encoding of `value - base`, and makes `value` the new `base`.
#[inline]
fn write_delta(body: &mut Vec<u8>, base: &mut u64, value: u64) {
    let delta = value.wrapping_sub(std::mem::replace(base, value)) as i64;
    write_integer(body, ((delta << 1) ^ (delta >> 63)) as u64);
}

fn write_bytes(body: &mut Vec<u8>, bytes: &[u8]) {
    write_integer(body, bytes.len() as u64);
    body.extend_from_slice(bytes);
}

/// Writes one more than the index of `value` in `dictionary`, or 0 and `value`.
fn write_entry<const N: usize>(
    body: &mut Vec<u8>,
    dictionary: &mut Dictionary<N>,
    value: &[u8; N],
) {
    match dictionary.insert(value) {
        Some(index) => write_integer(body, index as u64 + 1),
        None => {
            body.push(0);
            body.extend_from_slice(value);
        }
    }
}

impl Encoder {
    /// Starts the next chunk.
    pub fn reset(&mut self) {
        self.body.clear();
        self.bases = DeltaBases::default();
        self.digests.0.clear();
        self.signatures.0.clear();
    }

    #[inline]
    fn write_input_key(&mut self, first_byte: u8, device: DeviceId, version: InputVersion) {
        let (generation, session, sequence) = version;
        if generation == 0 {
            self.body.push(first_byte);
        } else {
            self.body.push(first_byte | GENERATION_FLAG);
            write_integer(&mut self.body, generation);
        }
        write_delta(&mut self.body, &mut self.bases.device, device.0.into());
        write_integer(&mut self.body, session);
        write_integer(&mut self.body, sequence);
    }

    #[inline]
    fn write_reception(&mut self, height: u64, batch_time_ms: u64, received_us: Micros) {
        write_delta(&mut self.body, &mut self.bases.height, height);
        write_delta(&mut self.body, &mut self.bases.batch_time_ms, batch_time_ms);
        write_delta(&mut self.body, &mut self.bases.clock_us, received_us);
    }

    #[inline]
    pub fn write_input(
        &mut self,
        header: &InputHeader,
        payload: &[u8],
        scheduled_us: Micros,
        mut sent_us: Micros,
    ) {
        let first_byte = INPUT_TYPE | (header.kind as u8) << 2 | (header.value & 7) << 4;
        self.write_input_key(first_byte, header.device, header.version());
        let Self { body, bases, .. } = self;
        write_delta(body, &mut bases.reference_height, header.reference_height);
        write_delta(body, &mut bases.clock_us, sent_us);
        write_delta(body, &mut sent_us, scheduled_us);
        if header.kind.max_payload_bytes() > 0 {
            write_bytes(body, payload);
        }
    }

    #[inline]
    pub fn write_acknowledgement(&mut self, event: &AcknowledgementEvent) {
        let first_byte = ACKNOWLEDGEMENT_TYPE | (event.outcome as u8) << 2;
        if (event.nonce, event.session) == (0, event.version.1) {
            self.write_input_key(first_byte, event.device, event.version);
        } else {
            self.write_input_key(first_byte | SESSION_FLAG, event.device, event.version);
            write_integer(&mut self.body, event.nonce);
            write_integer(&mut self.body, event.session);
        }
        self.write_reception(event.height, event.batch_time_ms, event.received_us);
    }

    pub fn write_certificate(
        &mut self,
        answer: &Answer,
        proofs: &[AnswerProof],
        received_us: Micros,
    ) {
        let first_byte = CERTIFICATE_TYPE | (answer.outcome as u8) << 2;
        self.body.push(first_byte);
        self.write_reception(answer.height, answer.batch_time_ms, received_us);
        let body = &mut self.body;
        write_integer(body, answer.device.0);
        write_integer(body, answer.session);
        body.extend_from_slice(&answer.input_digest.0);
        write_bytes(body, &answer.decision);
        write_integer(body, proofs.len() as u64);
        let mut previous_path = None;
        for proof in proofs {
            let is_same_path = previous_path.replace(&proof.path) == Some(&proof.path);
            body.push(proof.replica.index() as u8 | if is_same_path { SAME_PATH_FLAG } else { 0 });
            write_entry(body, &mut self.signatures, &proof.signature.0);
            if !is_same_path {
                write_integer(body, proof.path.len() as u64);
                for sibling in &proof.path {
                    write_entry(body, &mut self.digests, &sibling.0);
                }
            }
        }
    }
}
