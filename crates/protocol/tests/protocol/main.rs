//! Tests the encodings and certificates through the public interface. The vectors of
//! `docs/protocol.md` are checked in the execution crate, against a whole replica.

mod certificates;
mod decoders;
mod fixtures;
mod groups;
mod packed_inputs;
mod recovery;
mod signatures;
mod vectors;
