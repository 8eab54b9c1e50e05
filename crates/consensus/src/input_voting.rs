//! Input voting: a batch is a pure function of 5 to 7 signed input sets.
//!
//! Any 5 sets include 3 correct ones. A leader can therefore neither forge an input, nor omit one
//! that all correct replicas listed, nor choose the order, nor invent a time.

use crate::Limits;
use crate::merge::merge_lists;
use crate::message::{InputSet, Proposal, SetHeader};
use crate::parallel::{map_in_parallel, run_in_parallel};
use std::hint::select_unpredictable;
use vumara_protocol::input_codec::{EncodedInputs, InputEncoder};
use vumara_protocol::{
    AGREEMENT_QUORUM, Batch, BatchId, Cluster, DecodeError, Digest, HashDomain, Identity,
    InputHeader, InputList, InputRef, MATCH_QUORUM, REPLICA_COUNT, ReplicaMask, Signature,
    SignatureDomain, SignedMessage, Statement, Vote,
};

/// Why a set or a proposal cannot come from a correct replica.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VotingError {
    /// The inputs are not a valid encoding.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// A count is outside its bounds.
    #[error("{0}={1} is outside its bounds")]
    OutOfBounds(&'static str, usize),
    /// A list is not strictly ascending.
    #[error("{0} are not strictly ascending")]
    Unordered(&'static str),
    /// A mask is empty, names an absent set, or gives one set two inputs in a slot.
    #[error("mask={0:#b} is not valid")]
    InvalidMask(u8),
    /// A signature does not verify.
    #[error("a signature is not valid")]
    InvalidSignature,
    /// The proposal names another batch than its sets yield.
    #[error("the sets do not yield the proposed batch")]
    BatchMismatch,
}

fn hash_set(inputs: &InputList) -> Digest {
    HashDomain::INPUT_SET.hash_bytes(inputs.as_bytes())
}

/// Returns [`hash_set`] of those `inputs` whose mask has `bit`.
fn hash_subset(inputs: &InputList, masks: &[u8], bit: u8) -> Digest {
    /// BLAKE3 fills all SIMD lanes only on aligned runs of 16 KiB.
    const RUN_BYTES: usize = 16 << 10;
    let mut hasher = HashDomain::INPUT_SET.create_hasher();
    let mut buffer = Vec::with_capacity(inputs.as_bytes().len().min(2 * RUN_BYTES));
    for (record, mask) in inputs.iter_records().zip(masks) {
        // Which sets list an input is unpredictable, so it is written and then truncated.
        let length = buffer.len();
        record.append_bytes(&mut buffer);
        buffer.truncate(select_unpredictable(mask & bit != 0, buffer.len(), length));
        if buffer.len() >= RUN_BYTES {
            let length = buffer.len() / RUN_BYTES * RUN_BYTES;
            hasher.update(&buffer[..length]);
            buffer.drain(..length);
        }
    }
    hasher.update(&buffer).finalize().into()
}

fn encode_set_message(cluster: &Cluster, view: u64, header: &SetHeader, digest: Digest) -> Vec<u8> {
    let payload = (
        view,
        header.clock_ms,
        header.aged_height,
        &header.restart_nonces,
        digest,
    );
    cluster.encode_message(SignatureDomain::InputSet, &payload)
}

fn check_bound(name: &'static str, value: usize, limit: usize) -> Result<(), VotingError> {
    if value > limit {
        return Err(VotingError::OutOfBounds(name, value));
    }
    Ok(())
}

fn check_nonces(header: &SetHeader) -> Result<(), VotingError> {
    check_bound("nonce_count", header.restart_nonces.len(), REPLICA_COUNT)?;
    if !header
        .restart_nonces
        .is_sorted_by(|first, second| first < second)
    {
        return Err(VotingError::Unordered("restart nonces"));
    }
    Ok(())
}

/// An input set with its inputs decoded.
#[derive(Clone, Debug)]
pub struct DecodedSet {
    /// The only view in which the set counts.
    pub view: u64,
    /// The signer and the signature.
    pub header: SetHeader,
    /// In strictly ascending slot order.
    pub inputs: InputList,
    /// The bytes that the signature must cover.
    message: Vec<u8>,
}

impl DecodedSet {
    /// Like [`Self::sign_with_aged_height`], without an aged height.
    pub fn sign(
        identity: &Identity,
        view: u64,
        clock_ms: u64,
        restart_nonces: Vec<u64>,
        inputs: impl Into<InputList>,
    ) -> Self {
        Self::sign_with_aged_height(identity, view, clock_ms, 0, restart_nonces, inputs)
    }

    /// Signs `inputs`, which are in strictly ascending slot order.
    pub fn sign_with_aged_height(
        identity: &Identity,
        view: u64,
        clock_ms: u64,
        aged_height: u64,
        restart_nonces: Vec<u64>,
        inputs: impl Into<InputList>,
    ) -> Self {
        let inputs = inputs.into();
        let mut header = SetHeader {
            signer: identity.replica,
            clock_ms,
            aged_height,
            restart_nonces,
            signature: Signature([0; 64]),
        };
        let message = encode_set_message(&identity.cluster, view, &header, hash_set(&inputs));
        header.signature = identity.signer.sign_message(&message);
        Self {
            view,
            header,
            inputs,
            message,
        }
    }

    /// Decodes `set` and checks everything but its signature.
    pub fn decode(cluster: &Cluster, limits: &Limits, set: &InputSet) -> Result<Self, VotingError> {
        check_nonces(&set.header)?;
        check_bound(
            "input_count",
            set.inputs.input_count as usize,
            limits.max_set_inputs,
        )?;
        let (mut payload_bytes, mut next_slot, mut is_ordered) = (0, 0, true);
        let inputs = set.inputs.decode_list(|input| {
            payload_bytes += input.payload.len();
            is_ordered &= input.header.slot() >= next_slot;
            next_slot = input.header.slot() + 1;
        })?;
        check_bound("payload_bytes", payload_bytes, limits.max_set_payload_bytes)?;
        if !is_ordered {
            return Err(VotingError::Unordered("slots"));
        }
        Ok(Self {
            view: set.view,
            header: set.header.clone(),
            message: encode_set_message(cluster, set.view, &set.header, hash_set(&inputs)),
            inputs,
        })
    }

    /// The set as it is sent.
    pub fn encode(&self) -> InputSet {
        InputSet {
            view: self.view,
            header: self.header.clone(),
            inputs: EncodedInputs::from(&self.inputs),
        }
    }

    /// The signature to verify.
    pub fn signed_message(&self) -> SignedMessage<'_> {
        SignedMessage {
            signer: self.header.signer,
            message: &self.message,
            signature: &self.header.signature,
        }
    }
}

/// The outcome of input voting.
#[derive(Clone, Debug)]
pub struct VotedBatch {
    /// The batch.
    pub batch: Batch,
    /// The headers of its inputs.
    pub accepted: Vec<InputHeader>,
    /// The slots, ascending, whose newest input had fewer than 3 votes.
    pub rejected_slots: Vec<u64>,
}

/// Several input sets of one view: each distinct input once, with the sets that list it.
#[derive(Clone, Debug)]
pub struct MergedSets {
    headers: Vec<SetHeader>,
    inputs: InputList,
    masks: Vec<u8>,
}

impl MergedSets {
    /// Merges at least one set. They are in strictly ascending signer order.
    pub fn merge(sets: &[&DecodedSet]) -> Self {
        let (inputs, masks) = merge_lists(&Vec::from_iter(
            sets.iter().map(|set| (set.header.signer, &set.inputs)),
        ));
        Self {
            headers: sets.iter().map(|set| set.header.clone()).collect(),
            inputs,
            masks,
        }
    }

    /// Decodes `proposal` and checks its structure, but not its signatures.
    pub fn decode(proposal: &Proposal, limits: &Limits) -> Result<Self, VotingError> {
        let Proposal { sets, masks, .. } = proposal;
        if sets.len() < AGREEMENT_QUORUM {
            return Err(VotingError::OutOfBounds("set_count", sets.len()));
        }
        if !sets.is_sorted_by(|first, second| first.signer < second.signer) {
            return Err(VotingError::Unordered("set signers"));
        }
        sets.iter().try_for_each(check_nonces)?;
        let listing_count = masks.iter().map(|mask| mask.count_ones() as usize).sum();
        check_bound(
            "listing_count",
            listing_count,
            sets.len() * limits.max_set_inputs,
        )?;
        let signers: ReplicaMask = sets.iter().map(|set| set.signer).collect();
        if let Some(mask) = masks
            .iter()
            .find(|mask| **mask == 0 || **mask & !signers.0 != 0)
        {
            return Err(VotingError::InvalidMask(*mask));
        }
        if masks.len() != proposal.inputs.input_count as usize {
            return Err(VotingError::OutOfBounds("mask_count", masks.len()));
        }
        let (mut payload_bytes, mut order) = (0, OrderCheck::default());
        let mut remaining_masks = masks.iter();
        let inputs = proposal.inputs.decode_list(|input| {
            payload_bytes += input.payload.len();
            order.add_input(input, remaining_masks.next().copied().unwrap_or(0));
        })?;
        let payload_limit = sets.len() * limits.max_set_payload_bytes;
        check_bound("payload_bytes", payload_bytes, payload_limit)?;
        if let Some(error) = order.error {
            return Err(error);
        }
        Ok(Self {
            headers: sets.clone(),
            inputs,
            masks: masks.clone(),
        })
    }

    /// Rebuilds each set from the masks, and verifies the sets' signatures and `leader_vote`.
    fn verify_signatures(&self, cluster: &Cluster, leader_vote: &Vote) -> Result<(), VotingError> {
        let view = leader_vote.statement.view();
        let messages = map_in_parallel(&self.headers, self.inputs.len(), |header| {
            let bit = 1 << header.signer.index();
            let digest = hash_subset(&self.inputs, &self.masks, bit);
            encode_set_message(cluster, view, header, digest)
        });
        let vote_message = cluster.encode_message(SignatureDomain::Vote, &leader_vote.statement);
        let mut items = vec![SignedMessage {
            signer: leader_vote.signer,
            message: &vote_message,
            signature: &leader_vote.signature,
        }];
        items.extend(
            self.headers
                .iter()
                .zip(&messages)
                .map(|(header, message)| SignedMessage {
                    signer: header.signer,
                    message,
                    signature: &header.signature,
                }),
        );
        if !cluster.verifier.verify_signatures(&items) {
            return Err(VotingError::InvalidSignature);
        }
        Ok(())
    }

    /// Passes to `accept`, per slot, the first input that 3 sets list. Returns the slots,
    /// ascending, whose newest input has fewer votes.
    #[inline]
    fn count_votes(&self, mut accept: impl FnMut(InputRef<'_>)) -> Vec<u64> {
        let mut rejected_slots = Vec::new();
        let (mut previous_slot, mut accepted_slot) = (None, None);
        for (input, mask) in self.inputs.iter().zip(&self.masks) {
            let slot = input.header.slot();
            let is_newest = previous_slot.replace(slot) != Some(slot);
            if !has_input_quorum(*mask) {
                rejected_slots.extend(is_newest.then_some(slot));
            } else if accepted_slot.replace(slot) != Some(slot) {
                accept(input);
            }
        }
        rejected_slots
    }

    /// The slots, ascending, whose newest input has fewer than 3 votes.
    pub fn find_rejected_slots(&self) -> Vec<u64> {
        self.count_votes(|_| {})
    }

    /// The batch of the accepted inputs, at the lower median clock reading.
    fn build_batch(&self, parent: BatchId, view: u64) -> VotedBatch {
        let mut clock_readings: Vec<_> = self.headers.iter().map(|set| set.clock_ms).collect();
        clock_readings.sort_unstable();
        let clock_ms = clock_readings[(clock_readings.len() - 1) / 2];
        let mut aged_heights: Vec<_> = self.headers.iter().map(|set| set.aged_height).collect();
        aged_heights.sort_unstable();
        let aged_height = *aged_heights.iter().nth_back(MATCH_QUORUM - 1).unwrap_or(&0);

        let listed_nonces = self.headers.iter().flat_map(|set| &set.restart_nonces);
        let mut listed_nonces: Vec<u64> = listed_nonces.copied().collect();
        listed_nonces.sort_unstable();
        let restart_nonces = (listed_nonces.chunk_by(u64::eq))
            .filter_map(|listings| listings.get(MATCH_QUORUM - 1).copied())
            .collect();

        let mut encoder = InputEncoder::with_capacity_for(&self.inputs);
        let mut accepted = Vec::with_capacity(self.inputs.len());
        let rejected_slots = self.count_votes(|input| {
            encoder.push(input);
            accepted.push(input.header);
        });
        VotedBatch {
            batch: Batch::with_aged_height(
                parent,
                view,
                clock_ms,
                aged_height,
                restart_nonces,
                encoder.finish(),
            ),
            accepted,
            rejected_slots,
        }
    }

    /// Derives the batch of `view`, and signs it as that view's leader.
    pub fn create_proposal(
        self,
        identity: &Identity,
        parent: BatchId,
        view: u64,
    ) -> (Proposal, VotedBatch) {
        let (voted, inputs) = run_in_parallel(
            self.inputs.len(),
            || self.build_batch(parent, view),
            || EncodedInputs::from(&self.inputs),
        );
        let batch = voted.batch.id();
        let proposal = Proposal {
            batch,
            signature: Vote::sign(identity, Statement::Notarize(batch)).signature,
            parent,
            sets: self.headers,
            inputs,
            masks: self.masks,
        };
        (proposal, voted)
    }

    /// Derives the batch, and checks that it is the one that `proposal` names. With a `cluster`,
    /// it also verifies the proposal's signatures.
    pub fn derive_proposed_batch(
        self,
        proposal: &Proposal,
        cluster: Option<&Cluster>,
    ) -> Result<VotedBatch, VotingError> {
        let (voted, verification) = run_in_parallel(
            self.inputs.len(),
            || self.build_batch(proposal.parent, proposal.batch.view),
            || cluster.map(|cluster| self.verify_signatures(cluster, &proposal.leader_vote())),
        );
        verification.transpose()?;
        if voted.batch.id() != proposal.batch {
            return Err(VotingError::BatchMismatch);
        }
        Ok(voted)
    }
}

/// Checks that inputs are strictly ascending in voting order, and that no set lists two in a slot.
#[derive(Default)]
struct OrderCheck<'a> {
    previous: Option<InputRef<'a>>,
    /// The sets that list an input in the slot of `previous`.
    slot_mask: u8,
    error: Option<VotingError>,
}

impl<'a> OrderCheck<'a> {
    #[inline]
    fn add_input(&mut self, input: InputRef<'a>, mask: u8) {
        match self.previous.replace(input) {
            Some(previous) if previous.header.slot() >= input.header.slot() => {
                if previous.compare_for_voting(&input).is_ge() {
                    self.error.get_or_insert(VotingError::Unordered("inputs"));
                } else if self.slot_mask & mask != 0 {
                    self.error.get_or_insert(VotingError::InvalidMask(mask));
                }
                self.slot_mask |= mask;
            }
            _ => self.slot_mask = mask,
        }
    }
}

#[inline]
fn has_input_quorum(mask: u8) -> bool {
    // Clearing the lowest bit repeatedly is faster than counting bits without a POPCNT instruction.
    (1..MATCH_QUORUM).fold(mask, |mask, _| mask & mask.wrapping_sub(1)) != 0
}
