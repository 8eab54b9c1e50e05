//! `faulty_devices`: trains with valid keys that misuse the device protocol.
//!
//! They never register, so they hold no block that a correct train needs.

use rand::rngs::ChaCha8Rng;
use rand::{Rng, RngExt, SeedableRng};
use vumara_authority::{Encoding, MAX_PATH_LENGTH, Request, SegmentId};
use vumara_protocol::frame::{
    Grouping, InputGroup, PING_FRAME, compute_input_tags, write_input_frame,
};
use vumara_protocol::{
    Challenge, DeviceKeys, Input, InputHeader, InputKind, LayoutTag, MATCH_QUORUM, REPLICA_COUNT,
    ReplicaId, get_layout_tag,
};

/// At one step per 10 ms, this exceeds the rate limit of 64 inputs per 100 ms.
const EXCESSIVE_INPUTS_PER_STEP: u32 = 8;

/// What a device does wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceFault {
    /// Different requests under one sequence number, in groups of 1 to 3 replicas.
    Conflicting,
    /// Old requests and opens, each of which asks for a stored answer to be signed again.
    Replayed,
    /// Random bytes, oversized frames, wrong tags, wrong kinds and undecodable payloads.
    Malformed,
    /// The longest requests, above the rate limit.
    Excessive,
    /// Requests that reach only 1 to 3 replicas, so that they may never gain 3 listings.
    PartialReach,
    /// A new open in every step, each with another nonce.
    Reopening,
    /// Requests whose answers it never reads.
    SlowReader,
}

impl DeviceFault {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("conflicting", Self::Conflicting),
        ("replayed", Self::Replayed),
        ("malformed", Self::Malformed),
        ("excessive", Self::Excessive),
        ("partial_reach", Self::PartialReach),
        ("reopening", Self::Reopening),
        ("slow_reader", Self::SlowReader),
    ];
}

/// One faulty train.
pub struct FaultyDevice {
    keys: DeviceKeys,
    layout_tag: LayoutTag,
    fault: DeviceFault,
    random: ChaCha8Rng,
}

impl FaultyDevice {
    /// The first steps only open session 1.
    pub const OPENING_STEP_COUNT: u32 = 3;

    /// Creates the train that has `keys`.
    pub fn new(keys: DeviceKeys, layout_digest: &[u8; 32], fault: DeviceFault, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(keys.device.0.into());
        Self {
            keys,
            layout_tag: get_layout_tag(layout_digest),
            fault,
            random,
        }
    }

    /// Appends what the device sends to `replica` in `step`, which counts from 0, to `output`.
    pub fn write_frames(
        &mut self,
        step: u32,
        replica: ReplicaId,
        challenge: Challenge,
        output: &mut Vec<u8>,
    ) {
        let key = self.keys.keys[replica.index()];
        let mut inputs = self.list_inputs(step, replica);
        // Runs of 4 steps alternate between single frames and groups.
        if step / 4 % 2 == 1 && !inputs.is_empty() {
            if self.fault == DeviceFault::Malformed {
                // The tags of two copies would cancel in an exclusive or.
                let mut forged = self.create_request(step, 0);
                forged.header.generation += 1;
                inputs.splice(..(step as usize % 2), [forged.clone(), forged]);
            }
            let mut group = InputGroup::default();
            let tags = (inputs
                .iter()
                .filter(|input| input.header.generation == self.keys.generation))
            .map(|input| compute_input_tags(input, &[(key, challenge)])[0]);
            let tag_sum = tags.sum();
            inputs.drain(..).for_each(|input| group.push_input(input));
            Grouping::with_interval(step as u8).write_frame(output);
            group.write_frame(output, tag_sum);
        }
        for input in inputs {
            write_input_frame(output, &input, &key, challenge);
        }
        match (self.fault, step % 4) {
            (DeviceFault::Malformed, 2) => {
                let start = output.len();
                output.resize(start + self.random.random_range(1..256), 0);
                self.random.fill_bytes(&mut output[start..]);
            }
            (DeviceFault::Malformed, 3) => {
                let input = self.create_request(step, 0);
                write_input_frame(output, &input, &key, Challenge(self.random.random()));
            }
            (DeviceFault::Excessive, _) => output.extend(PING_FRAME.repeat(16)),
            _ => {}
        }
    }

    fn list_inputs(&self, step: u32, replica: ReplicaId) -> Vec<Input> {
        if step < Self::OPENING_STEP_COUNT {
            return vec![self.create_open(0, 0)];
        }
        let rotation = self.keys.device.0 as usize;
        let rotated_index = (replica.index() + rotation) % REPLICA_COUNT;
        let group_size = 1 + (rotation + step as usize / 8) % MATCH_QUORUM;
        let request = self.create_request(step, 0);
        match self.fault {
            DeviceFault::Conflicting => vec![self.create_request(step, rotated_index / group_size)],
            DeviceFault::Replayed => vec![
                self.create_open(0, 0),
                self.create_request(1, 0),
                self.create_request(step / 16 + 1, 0),
            ],
            DeviceFault::Malformed => {
                let mut header = request.header;
                match step % 4 {
                    0 => header.kind = InputKind::Command,
                    1 => {}
                    _ => return Vec::new(),
                }
                vec![Input::new(header, &[0xff; 64])]
            }
            DeviceFault::Excessive => (0..EXCESSIVE_INPUTS_PER_STEP)
                .map(|index| self.create_request(step * EXCESSIVE_INPUTS_PER_STEP + index, 0))
                .collect(),
            DeviceFault::PartialReach if rotated_index >= group_size => Vec::new(),
            DeviceFault::PartialReach | DeviceFault::SlowReader => vec![request],
            DeviceFault::Reopening => vec![self.create_open(step / 2, step.into())],
        }
    }

    fn create_open(&self, session: u32, nonce: u64) -> Input {
        let header = InputHeader {
            device: self.keys.device,
            generation: self.keys.generation,
            session,
            reference_height: nonce,
            ..InputHeader::default()
        };
        Input::new(header, &self.layout_tag)
    }

    fn create_request(&self, sequence: u32, path_offset: usize) -> Input {
        let header = InputHeader {
            kind: InputKind::Request,
            sequence,
            ..self.create_open(1, u64::MAX).header
        };
        let path = (path_offset..).take(MAX_PATH_LENGTH);
        let request = Request::Move {
            path: path.map(|index| SegmentId(index as u32)).collect(),
            marks: u64::MAX,
        };
        Input::new(header, &request.encode())
    }
}
