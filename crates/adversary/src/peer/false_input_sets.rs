//! `false_input_sets`: validly signed sets with false contents.
//!
//! The contents depend only on the view, so that the colluders list the same inputs. Each set is
//! sent one view early, to be among the first 5 that the leader receives.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vumara_consensus::Micros;
use vumara_consensus::input_voting::DecodedSet;
use vumara_consensus::message::Message;
use vumara_protocol::{DeviceId, Input, InputHeader, InputKind, ReplicaId, ReplicaMask};

use super::MILLISECOND;
use super::context::{Behaviour, Context};
use super::knowledge::Knowledge;

/// Just within the leader's wait for late sets.
const LATE_SET_DELAY: Micros = 9 * MILLISECOND;
/// The default changes its variant after this many views.
const VIEWS_PER_VARIANT: u64 = 49;
/// At about 9 bytes each, these fit the size tolerance within which a leader uses every set.
const TOLERATED_INPUT_COUNT: u32 = 384;

/// What a set falsifies, besides its clock reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetFault {
    /// Makes each correct leader wait for a late set, and makes that wait appear to gain a vote.
    Stall,
    /// Lists reports that no sensor sent, as the newest of their slots.
    Forge,
    /// Lists nothing, so that an input needs all 3 correct sets among the first 5.
    Omit,
    /// Lists inputs that were ordered long ago.
    Replay,
    /// Lists as many forged reports as a valid set can hold.
    Pad,
}

impl SetFault {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("stall", Self::Stall),
        ("forge", Self::Forge),
        ("omit", Self::Omit),
        ("replay", Self::Replay),
        ("pad", Self::Pad),
    ];
}

pub(super) struct FalseInputSets {
    variant: Option<SetFault>,
    /// The highest view for which an early set was sent.
    early_view: u64,
    /// The inputs of the first proposal with any, which all colluders received.
    old_inputs: Vec<Input>,
}

/// Forges clear reports of `count` consecutive sensors, which are chosen by `view`.
fn forge_reports(knowledge: &Knowledge, view: u64, count: u32) -> Vec<Input> {
    let sensor_count = knowledge.identity.cluster.roster.sensor_count;
    let count = count.min(sensor_count);
    let first = ChaCha8Rng::seed_from_u64(view).random_range(0..=sensor_count - count);
    let forge_report = |index| {
        let header = InputHeader {
            device: DeviceId(index),
            kind: InputKind::Report,
            session: 1,
            sequence: u32::MAX,
            ..InputHeader::default()
        };
        Input::new(header, &[])
    };
    (first..first + count).map(forge_report).collect()
}

fn sign_set(knowledge: &Knowledge, view: u64, mut inputs: Vec<Input>) -> Message {
    inputs.sort_by_key(|input| input.header.slot());
    inputs.dedup_by_key(|input| input.header.slot());
    let clock_ms = if view.is_multiple_of(2) { u64::MAX } else { 0 };
    let set = DecodedSet::sign_with_aged_height(
        &knowledge.identity,
        view,
        clock_ms,
        clock_ms,
        vec![view],
        inputs,
    );
    Message::InputSet(Arc::new(set.encode()))
}

impl FalseInputSets {
    pub fn new(variant: Option<SetFault>) -> Self {
        Self {
            variant,
            early_view: 0,
            old_inputs: Vec::new(),
        }
    }

    fn select_variant(&self, view: u64) -> SetFault {
        let index = (view / VIEWS_PER_VARIANT) as usize % SetFault::VARIANTS.len();
        self.variant.unwrap_or(SetFault::VARIANTS[index].1)
    }

    fn send_early_set(&mut self, context: &mut Context<'_>, view: u64) {
        let knowledge = context.knowledge;
        if view <= self.early_view {
            return;
        }
        self.early_view = view;
        let inputs = match self.select_variant(view) {
            // The last faulty replica is the one that the leader waits for.
            SetFault::Stall if is_awaited(knowledge) => return,
            // One slot was short of votes in the previous proposal, and one will be in this one.
            SetFault::Stall => [view - 1, view]
                .map(|view| forge_reports(knowledge, view, 1))
                .concat(),
            SetFault::Forge => forge_reports(knowledge, view / 8, TOLERATED_INPUT_COUNT),
            SetFault::Omit => Vec::new(),
            SetFault::Replay => self.old_inputs.clone(),
            SetFault::Pad => forge_reports(knowledge, view, knowledge.limits.max_set_inputs as u32),
        };
        context.record_effect();
        let leader = ReplicaMask::of(ReplicaId::leader_of(view));
        context.send_message(leader, sign_set(knowledge, view, inputs));
    }
}

fn is_awaited(knowledge: &Knowledge) -> bool {
    let faulty = knowledge.list_faulty();
    faulty.len() > 1 && faulty.iter().last() == Some(knowledge.identity.replica)
}

impl Behaviour for FalseInputSets {
    fn accept_incoming(
        &mut self,
        _context: &mut Context<'_>,
        _sender: ReplicaId,
        message: &Message,
    ) -> bool {
        if let Message::Proposal(proposal) = message
            && self.old_inputs.is_empty()
        {
            self.old_inputs = proposal.inputs.decode().unwrap_or_default();
            self.old_inputs.truncate(TOLERATED_INPUT_COUNT as usize);
        }
        true
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        let knowledge = context.knowledge;
        match &message {
            Message::InputSet(set) => {
                let view = set.view;
                self.send_early_set(context, view);
                // This replaces the early set, without the slot that the leader was waiting on.
                if self.select_variant(view) == SetFault::Stall {
                    let late_set = sign_set(knowledge, view, forge_reports(knowledge, view, 1));
                    let is_faulty_leader =
                        (knowledge.list_faulty()).contains(ReplicaId::leader_of(view));
                    let delay = match (is_faulty_leader, is_awaited(knowledge)) {
                        (true, _) => 0,
                        (false, true) => LATE_SET_DELAY,
                        (false, false) => LATE_SET_DELAY - MILLISECOND,
                    };
                    context.record_effect();
                    context.send_message_at(context.now + delay, recipients, late_set);
                }
                self.send_early_set(context, view + 1);
            }
            Message::Proposal(proposal) => {
                self.send_early_set(context, proposal.batch.view + 1);
                context.send_message(recipients, message);
            }
            _ => context.send_message(recipients, knowledge.falsify_suspects(message)),
        }
    }
}
