//! `Noise_NNpsk0` under the key that a device shares with one replica.
//!
//! The Initial can carry a first input. A replica checks its tag before any curve operation.

use crate::channel::{Channel, TAG_LENGTH};
use crate::connection::{
    CONNECTION_ID_LIMIT, INITIAL_NONCE_INDEX, IndexedNonce, ReplicaConnection, SLOT_LIMIT,
    TrainConnection,
};
use crate::wire::{Reader, Writer};
use crate::{Datagram, Error, MAX_DATAGRAM_LENGTH, Result};
use alloc::boxed::Box;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_ChaChaPoly_BLAKE2s";
const PROLOGUE_LABEL: &[u8] = b"vumara radio 1";
const KEY_LABEL: &[u8; 32] = b"vumara radio key\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
const INITIAL_TYPE: u8 = 0x40;
const RESPONSE_TYPE: u8 = 0x80;
const INITIAL_HEADER_LENGTH: usize = 8;
const NOISE_OVERHEAD: usize = 32 + TAG_LENGTH;

/// What both ends must agree on, and no datagram states.
#[derive(Clone, Copy)]
pub struct Credentials {
    /// The area's identifier.
    pub cluster_id: [u8; 16],
    /// The replica's index.
    pub replica_index: u8,
    /// The key of the device and generation at that replica.
    pub device_key: [u8; 16],
}

/// The plaintext start of an Initial, from which a replica derives the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InitialHeader {
    /// The device identifier.
    pub device: u32,
    /// The generation of its keys.
    pub generation: u16,
    /// The train's name for the connection, below [`SLOT_LIMIT`].
    pub slot: u8,
}

impl InitialHeader {
    /// Fails for any other datagram than an Initial.
    pub fn parse(datagram: &[u8]) -> Result<Self> {
        let mut reader = Reader(datagram);
        let datagram_type = reader.read_u8()?;
        let header = Self {
            device: reader.read_u32()?,
            generation: reader.read_u16()?,
            slot: reader.read_u8()?,
        };
        let is_valid = datagram_type == INITIAL_TYPE
            && header.slot < SLOT_LIMIT
            && reader.0.len() >= NOISE_OVERHEAD
            && datagram.len() <= MAX_DATAGRAM_LENGTH;
        is_valid.then_some(header).ok_or(Error::Malformed)
    }

    fn encode(self) -> [u8; INITIAL_HEADER_LENGTH] {
        let ([a, b, c, d], [e, f]) = (self.device.to_le_bytes(), self.generation.to_le_bytes());
        [INITIAL_TYPE, a, b, c, d, e, f, self.slot]
    }
}

/// What a train states in its Initial.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrainOptions {
    /// The session of its requests, until a `Start` on the connection has another.
    pub session: u32,
    /// Sequences are relative to it.
    pub base_sequence: u32,
    /// The most siblings that an answer's Merkle path may have.
    pub max_path_length: u8,
    /// The replica must prove the device key under its signing key.
    pub needs_key_proof: bool,
}

/// What a replica states in its Response. A false one spoils only that replica's own answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplicaState {
    /// Its epoch.
    pub epoch: u32,
    /// The number of its newest change.
    pub configuration_number: u32,
    /// Heights are relative to it.
    pub height: u64,
    /// Batch times are relative to it.
    pub time_ms: u64,
    /// A reply omits its `overlap_m` if it is this one.
    pub overlap_m: u16,
}

/// The values of a handshake. They never change, so the ends cannot come to differ about them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bases {
    /// From the Initial.
    pub train: TrainOptions,
    /// From the Response.
    pub replica: ReplicaState,
}

/// Supplies the caller's random bytes as the ephemeral key, which is all that Noise draws.
#[derive(Clone, Copy)]
struct EphemeralSecret([u8; 32]);

impl Random for EphemeralSecret {
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> core::result::Result<(), snow::Error> {
        *<&mut [u8; 32]>::try_from(output).map_err(|_| snow::Error::Rng)? = self.0;
        Ok(())
    }
}

impl CryptoResolver for EphemeralSecret {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(*self))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

fn create_noise_state(
    credentials: &Credentials,
    header: InitialHeader,
    secret: [u8; 32],
    is_initiator: bool,
) -> HandshakeState {
    let replica = [credentials.replica_index];
    let prologue = [
        PROLOGUE_LABEL,
        &credentials.cluster_id,
        &replica,
        &header.encode(),
    ]
    .concat();
    let key = blake3::keyed_hash(KEY_LABEL, &credentials.device_key);
    let build_state = || {
        let builder =
            Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(EphemeralSecret(secret)))
                .prologue(&prologue)?
                .psk(0, key.as_bytes())?;
        if is_initiator {
            builder.build_initiator()
        } else {
            builder.build_responder()
        }
    };
    build_state().expect("the features of snow in Cargo.toml support NOISE_PROTOCOL")
}

fn write_noise_message(
    noise: &mut HandshakeState,
    header: &[u8],
    payload: &[u8],
) -> Result<Datagram> {
    let mut datagram = Datagram::from([0; MAX_DATAGRAM_LENGTH]);
    datagram[..header.len()].copy_from_slice(header);
    let length = (noise.write_message(payload, &mut datagram[header.len()..]))
        .map_err(|_| Error::TooLong(MAX_DATAGRAM_LENGTH))?;
    datagram.truncate(header.len() + length);
    Ok(datagram)
}

fn read_noise_message(noise: &mut HandshakeState, message: &[u8]) -> Result<Datagram> {
    let mut payload = Datagram::from([0; MAX_DATAGRAM_LENGTH]);
    let length = (noise.read_message(message, &mut payload)).map_err(|_| Error::WrongTag)?;
    payload.truncate(length);
    Ok(payload)
}

/// The first bytes of the train's ephemeral key serve as the nonce of an Initial's input.
fn read_initial_nonce(initial: &[u8]) -> Result<IndexedNonce> {
    Ok(IndexedNonce {
        index: INITIAL_NONCE_INDEX,
        nonce: Reader(&initial[INITIAL_HEADER_LENGTH..]).read_array()?,
    })
}

/// A train that waits for a Response.
pub struct Initiator {
    noise: HandshakeState,
    slot: u8,
    options: TrainOptions,
    initial: Datagram,
}

impl Initiator {
    /// `secret` must be random, and serve no other handshake.
    pub fn new(
        credentials: &Credentials,
        header: InitialHeader,
        options: TrainOptions,
        messages: &[u8],
        secret: [u8; 32],
    ) -> Result<Self> {
        let mut payload = Datagram::new();
        payload.write_bytes(&options.session.to_le_bytes())?;
        payload.write_varint(options.base_sequence)?;
        payload.write_bytes(&[options.max_path_length, options.needs_key_proof.into()])?;
        payload.write_bytes(messages)?;
        let mut noise = create_noise_state(credentials, header, secret, true);
        Ok(Self {
            initial: write_noise_message(&mut noise, &header.encode(), &payload)?,
            noise,
            slot: header.slot,
            options,
        })
    }

    /// Returns the Initial, with the same bytes for each resend.
    pub fn get_initial(&self) -> &[u8] {
        &self.initial
    }

    /// Completes the handshake. A forged Response does not keep the real one from doing so.
    pub fn accept_response(&mut self, datagram: &[u8]) -> Result<TrainConnection> {
        let message =
            (datagram.strip_prefix(&[RESPONSE_TYPE, self.slot])).ok_or(Error::Malformed)?;
        let payload = read_noise_message(&mut self.noise, message)?;
        let mut reader = Reader(&payload);
        let connection_id = reader.read_u32()?;
        let replica = ReplicaState {
            epoch: reader.read_varint()?,
            configuration_number: reader.read_varint()?,
            height: reader.read_varint()?,
            time_ms: reader.read_varint()?,
            overlap_m: reader.read_varint()?,
        };
        reader.expect_end()?;
        if connection_id >= CONNECTION_ID_LIMIT {
            return Err(Error::Malformed);
        }
        let (uplink_key, downlink_key) = self.noise.dangerously_get_raw_split();
        Ok(TrainConnection {
            channel: Channel::new(uplink_key, downlink_key),
            connection_id,
            bases: Bases {
                train: self.options,
                replica,
            },
            nonces: [(read_initial_nonce(&self.initial)?, 0)]
                .into_iter()
                .collect(),
            confirmed_counter: 0,
        })
    }
}

/// An authentic Initial, for which a replica has not yet spent a curve operation.
pub struct Responder {
    noise: HandshakeState,
    slot: u8,
    /// What the train has stated.
    pub options: TrainOptions,
    /// The nonce of the input in `messages`. It also tells a resent Initial from a new one.
    pub nonce: IndexedNonce,
    /// They may be a replay.
    pub messages: Datagram,
}

impl Responder {
    /// `credentials` are those of the datagram's [`InitialHeader`]. `secret` must be random, and
    /// serve no other handshake.
    pub fn accept_initial(
        credentials: &Credentials,
        datagram: &[u8],
        secret: [u8; 32],
    ) -> Result<Self> {
        let header = InitialHeader::parse(datagram)?;
        let mut noise = create_noise_state(credentials, header, secret, false);
        let payload = read_noise_message(&mut noise, &datagram[INITIAL_HEADER_LENGTH..])?;
        let mut reader = Reader(&payload);
        let options = TrainOptions {
            session: reader.read_u32()?,
            base_sequence: reader.read_varint()?,
            max_path_length: reader.read_u8()?,
            needs_key_proof: reader.read_bool()?,
        };
        Ok(Self {
            noise,
            slot: header.slot,
            options,
            nonce: read_initial_nonce(datagram)?,
            messages: reader.0.iter().copied().collect(),
        })
    }

    /// Returns the connection and its Response. Only the low 30 bits of `connection_id` count.
    pub fn respond(
        mut self,
        connection_id: u32,
        state: ReplicaState,
    ) -> Result<(ReplicaConnection, Datagram)> {
        let mut payload = Datagram::new();
        payload.write_bytes(&(connection_id % CONNECTION_ID_LIMIT).to_le_bytes())?;
        payload.write_varint(state.epoch)?;
        payload.write_varint(state.configuration_number)?;
        payload.write_varint(state.height)?;
        payload.write_varint(state.time_ms)?;
        payload.write_varint(state.overlap_m)?;
        let response = write_noise_message(&mut self.noise, &[RESPONSE_TYPE, self.slot], &payload)?;
        let (uplink_key, downlink_key) = self.noise.dangerously_get_raw_split();
        let connection = ReplicaConnection {
            channel: Channel::new(downlink_key, uplink_key),
            slot: self.slot,
            bases: Bases {
                train: self.options,
                replica: state,
            },
        };
        Ok((connection, response))
    }
}
