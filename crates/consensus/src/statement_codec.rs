//! The encoding of the statements in one message. Echoes mostly name the same sets, so a digest
//! that repeats the last one for its owner takes one byte. A relayed notarization then fits in a packet.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::sync::Arc;
use vumara_protocol::{
    Ballot, Claim, Digest, EchoEntry, REPLICA_COUNT, ReplicaMask, TickStatement,
};

#[derive(BorshSerialize, BorshDeserialize)]
enum EncodedDigest {
    Absent,
    New(Digest),
    Repeated,
    Pending,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "it is never stored")]
enum EncodedClaim {
    Echo([EncodedDigest; REPLICA_COUNT]),
    Abstain,
    Votes(Ballot, ReplicaMask, ReplicaMask),
}

/// By owner, the last digest in the message so far.
#[derive(Default)]
struct LastDigests([Option<Digest>; REPLICA_COUNT]);

impl LastDigests {
    fn encode_claim(&mut self, claim: &Claim) -> EncodedClaim {
        match *claim {
            Claim::Echo(digests) => {
                EncodedClaim::Echo(std::array::from_fn(|index| match digests[index] {
                    EchoEntry::Absent => EncodedDigest::Absent,
                    EchoEntry::Pending => EncodedDigest::Pending,
                    EchoEntry::Set(digest) if self.0[index].replace(digest) == Some(digest) => {
                        EncodedDigest::Repeated
                    }
                    EchoEntry::Set(digest) => EncodedDigest::New(digest),
                }))
            }
            Claim::Abstain => EncodedClaim::Abstain,
            Claim::Votes { ballot, yes, no } => EncodedClaim::Votes(ballot, yes, no),
        }
    }

    /// Returns `None` unless [`Self::encode_claim`] gives `claim`.
    fn decode_claim(&mut self, claim: EncodedClaim) -> Option<Claim> {
        let encoded_digests = match claim {
            EncodedClaim::Echo(digests) => digests,
            EncodedClaim::Abstain => return Some(Claim::Abstain),
            EncodedClaim::Votes(ballot, yes, no) => return Some(Claim::Votes { ballot, yes, no }),
        };
        let mut digests = [EchoEntry::Absent; REPLICA_COUNT];
        for (index, encoded) in encoded_digests.into_iter().enumerate() {
            digests[index] = match encoded {
                EncodedDigest::Absent => EchoEntry::Absent,
                EncodedDigest::Pending => EchoEntry::Pending,
                EncodedDigest::New(digest) if self.0[index] == Some(digest) => return None,
                EncodedDigest::New(digest) => EchoEntry::Set(*self.0[index].insert(digest)),
                EncodedDigest::Repeated => EchoEntry::Set(self.0[index]?),
            };
        }
        Some(Claim::Echo(digests))
    }
}

pub(crate) fn write_statements<W: io::Write>(
    statements: &[Arc<TickStatement>],
    writer: &mut W,
) -> io::Result<()> {
    let count = u32::try_from(statements.len()).map_err(io::Error::other)?;
    count.serialize(writer)?;
    let mut last_digests = LastDigests::default();
    statements.iter().try_for_each(|held| {
        let claim = last_digests.encode_claim(&held.claim);
        (held.tick, held.signer, claim, &held.signature).serialize(writer)
    })
}

pub(crate) fn read_statements<R: io::Read>(reader: &mut R) -> io::Result<Vec<Arc<TickStatement>>> {
    let (count, mut last_digests) = (u32::deserialize_reader(reader)?, LastDigests::default());
    let read_statement = |index| {
        let (tick, signer, claim, signature) = BorshDeserialize::deserialize_reader(reader)?;
        let claim = last_digests.decode_claim(claim).ok_or_else(|| {
            let message = format!("the echo at index={index} repeats a digest incorrectly");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })?;
        Ok(Arc::new(TickStatement {
            tick,
            signer,
            claim,
            signature,
        }))
    };
    (0..count).map(read_statement).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Message;
    use crate::test_support::create_identities;

    /// Owner 0 has sent two sets, and owner 1 has reached only some replicas.
    fn create_message(echo_count: usize) -> Message {
        let identities = create_identities();
        let echoes = (0..echo_count as u8).map(|signer| {
            let mut digests =
                std::array::from_fn(|index| EchoEntry::Set(Digest([index as u8; 32])));
            digests[0] = EchoEntry::Set(Digest([signer % 2; 32]));
            digests[1] =
                [digests[1], EchoEntry::Absent, EchoEntry::Pending][usize::from(signer % 3)];
            Claim::Echo(digests)
        });
        let (ballot, yes, no) = (2, ReplicaMask::ALL, ReplicaMask::default());
        let claims = echoes.chain([Claim::Abstain, Claim::Votes { ballot, yes, no }]);
        let sign = |(identity, claim)| Arc::new(TickStatement::sign(identity, 1, claim));
        Message::Statements(identities.iter().zip(claims).map(sign).collect())
    }

    #[test]
    fn five_echoes_fit_in_one_packet() {
        let message = create_message(5);
        let bytes = borsh::to_vec(&message).unwrap();
        assert!(bytes.len() < 1_000, "byte_count={}", bytes.len());
        assert_eq!(borsh::from_slice::<Message>(&bytes).unwrap(), message);
    }

    #[test]
    fn only_the_shortest_encoding_is_accepted() {
        let create_echo = |create: fn() -> _| EncodedClaim::Echo(std::array::from_fn(|_| create()));
        let mut last_digests = LastDigests::default();
        let mut is_valid = |create| last_digests.decode_claim(create_echo(create)).is_some();
        assert!(!is_valid(|| EncodedDigest::Repeated));
        assert!(is_valid(|| EncodedDigest::New(Digest::default())));
        assert!(is_valid(|| EncodedDigest::Repeated));
        assert!(!is_valid(|| EncodedDigest::New(Digest::default())));
    }
}
