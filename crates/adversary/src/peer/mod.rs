//! Behaviours that sit between a correct [`Node`] and its peer links.

mod censorship;
mod context;
mod false_upgrades;
mod flood;
mod knowledge;
mod lying_state_transfer;
mod obstruction;
mod padding;
mod presets;
pub mod script;
mod scripted_attack;
mod set_contents;
mod slow_snapshot;
mod strategy;
mod tick_attack;
mod timed_attacks;
mod withheld_votes;

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use vumara_consensus::message::Message;
use vumara_consensus::{Micros, Node};
use vumara_protocol::{Identity, ReplicaId, ReplicaMask};

use crate::{FaultSwitch, StatementFault};
use context::{Behaviour, Context, Effect};
use knowledge::Knowledge;
use tick_attack::TickAttack;

pub use context::Transmission;
pub use flood::{DEFAULT_FLOOD_BYTES_PER_S, FloodFault};
pub use lying_state_transfer::Lie;
pub use obstruction::Obstruction;
pub use padding::Padding;
pub use presets::{Lateness, SetFault};
pub use script::Script;
pub use set_contents::SetContents;
pub use strategy::{Delivery, HeartbeatLies, OtherSets, Strategy, VoteMove};
pub use timed_attacks::{SCRIPTS, list_timed_attacks};

const MILLISECOND: Micros = 1_000;

/// A peer-level fault. A variant of `None` combines the kind's variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerFault {
    /// Different sets, echoes and votes to different replicas.
    Equivocate,
    /// Delays or withholds its sets.
    LateProposal(Option<Lateness>),
    /// Sends its sets to only 3 correct replicas, and reveals its echoes to one at the deadline.
    PartialProposal,
    /// Forges, omits, replays and pads inputs, and reports false clock readings.
    FalseInputSets(Option<SetFault>),
    /// Any combination of the moves of the 4 kinds above.
    Adaptive(Strategy),
    /// Any messages at any times, against the timing rules of a tick.
    Script(Script),
    /// Excludes the owners that list an input, beside a distant correct replica.
    Censorship,
    /// Attacks on progress, beside a correct replica that is slow, distant or absent.
    Obstruction(Option<Obstruction>),
    /// The peer side of `wrong_replies`: no votes, and the colluders' common false results.
    WithheldVotes,
    /// False data and heights for replicas that are catching up.
    LyingStateTransfer(Option<Lie>),
    /// Padded sets, without the votes that would let correct replicas drop them.
    Padding(Padding),
    /// True chunks of a snapshot, slowly, and also after correct replicas have deleted it.
    SlowSnapshot,
    /// The peer side of `false_statements`.
    FalseStatements(StatementFault),
    /// Useless messages at a high rate.
    Flood {
        /// Which messages.
        variant: Option<FloodFault>,
        /// The rate to each correct replica.
        bytes_per_s: u64,
    },
}

/// The faults of one replica.
///
/// A driver passes peer messages to [`Self::handle_incoming`] instead of the node, and the node's
/// `Send` actions to [`Self::handle_outgoing`]. After each poll of the node it sends what
/// [`Self::poll`] returns, and it polls again by [`Self::next_deadline`]. Equal seeds and calls
/// give equal results.
pub struct Adversary {
    knowledge: Knowledge,
    /// What one behaviour sends passes through the later ones.
    behaviours: Vec<(Box<dyn Behaviour>, Arc<FaultSwitch>)>,
    random: ChaCha8Rng,
    /// By due time and order of insertion.
    queue: BTreeMap<(Micros, u64), (ReplicaMask, Transmission)>,
    queued_count: u64,
    tick_at: Micros,
}

impl Adversary {
    /// Creates an adversary without faults. It may sign as any of `colluders`.
    pub fn new(identity: Identity, colluders: Vec<Identity>, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(identity.replica.index() as u64);
        Self {
            knowledge: Knowledge::new(identity, colluders),
            behaviours: Vec::new(),
            random,
            queue: BTreeMap::new(),
            queued_count: 0,
            tick_at: Micros::MAX,
        }
    }

    /// Adds a fault, which deviates only while `switch` is active.
    pub fn add_fault(&mut self, fault: PeerFault, switch: Arc<FaultSwitch>) {
        let behaviour: Box<dyn Behaviour> = match fault {
            PeerFault::Equivocate => Box::new(TickAttack::new(vec![presets::EQUIVOCATE])),
            PeerFault::LateProposal(variant) => {
                Box::new(TickAttack::new(presets::list_late_strategies(variant)))
            }
            PeerFault::PartialProposal => Box::new(TickAttack::new(vec![presets::PARTIAL])),
            PeerFault::FalseInputSets(variant) => {
                Box::new(TickAttack::new(presets::list_false_strategies(variant)))
            }
            PeerFault::Adaptive(strategy) => Box::new(TickAttack::new(vec![strategy])),
            PeerFault::Script(script) => Box::new(scripted_attack::ScriptedAttack::new(script)),
            PeerFault::Censorship => Box::<censorship::Censor>::default(),
            PeerFault::Obstruction(variant) => Box::new(obstruction::Obstructor::new(variant)),
            PeerFault::FalseStatements(variant) => Box::new(false_upgrades::FalseUpgrades(variant)),
            PeerFault::Padding(padding) => Box::new(padding),
            PeerFault::SlowSnapshot => Box::<slow_snapshot::SlowSnapshot>::default(),
            PeerFault::WithheldVotes => Box::new(withheld_votes::WithheldVotes),
            PeerFault::LyingStateTransfer(variant) => {
                Box::new(lying_state_transfer::LyingStateTransfer::new(variant))
            }
            PeerFault::Flood {
                variant,
                bytes_per_s,
            } => Box::new(flood::Flood::new(variant, bytes_per_s)),
        };
        self.behaviours.push((behaviour, switch));
    }

    /// Treats only `replicas` of the colluders as faulty, and uses only their keys.
    pub fn set_active_colluders(&mut self, replicas: ReplicaMask) {
        self.knowledge.active_colluders = replicas;
    }

    /// Handles a message from `sender`, and passes it to `node` unless a behaviour drops it.
    pub fn handle_incoming(
        &mut self,
        now: Micros,
        node: &mut Node,
        sender: ReplicaId,
        message: Message,
    ) {
        let mut is_delivered = true;
        for index in 0..self.behaviours.len() {
            self.run_behaviour(now, node, index, |behaviour, context| {
                is_delivered &= behaviour.accept_incoming(context, sender, &message);
            });
        }
        if is_delivered {
            node.handle_message(now, sender, message);
        }
    }

    /// Handles a message that `node` sends.
    pub fn handle_outgoing(
        &mut self,
        now: Micros,
        node: &Node,
        recipients: ReplicaMask,
        message: Message,
    ) {
        self.knowledge.observe_outgoing(now, node, &message);
        let effect = Effect {
            due_at: now,
            recipients,
            transmission: Transmission::Message(message),
            is_final: false,
        };
        self.forward_effect(node, 0, effect);
    }

    /// Returns what to send at `now`, in order.
    #[must_use]
    pub fn poll(&mut self, now: Micros, node: &Node) -> Vec<(ReplicaMask, Transmission)> {
        let mut tick_at = Micros::MAX;
        for index in 0..self.behaviours.len() {
            self.run_behaviour(now, node, index, |behaviour, context| {
                tick_at = tick_at.min(behaviour.handle_tick(context));
            });
        }
        self.tick_at = tick_at;
        let later = self.queue.split_off(&(now + 1, 0));
        let due = std::mem::replace(&mut self.queue, later);
        due.into_values().collect()
    }

    /// The latest time for the next call of [`Self::poll`].
    pub fn next_deadline(&self) -> Micros {
        let due_at = self.queue.keys().next().map_or(Micros::MAX, |key| key.0);
        due_at.min(self.tick_at)
    }

    fn run_behaviour(
        &mut self,
        now: Micros,
        node: &Node,
        index: usize,
        call: impl FnOnce(&mut dyn Behaviour, &mut Context<'_>),
    ) {
        let (behaviour, switch) = &mut self.behaviours[index];
        if !switch.is_active() {
            return;
        }
        let mut context = Context {
            now,
            node,
            knowledge: &self.knowledge,
            random: &mut self.random,
            switch,
            effects: Vec::new(),
        };
        call(&mut **behaviour, &mut context);
        for effect in context.effects {
            self.forward_effect(node, index + 1, effect);
        }
    }

    /// Passes `effect` to the behaviour at `index`, at the effect's due time, or queues it.
    fn forward_effect(&mut self, node: &Node, index: usize, effect: Effect) {
        let mut recipients = effect.recipients;
        recipients.remove(self.knowledge.identity.replica);
        if recipients.is_empty() {
            return;
        }
        let is_intercepted = !effect.is_final && index < self.behaviours.len();
        match (effect.transmission, is_intercepted) {
            (Transmission::Message(message), true) => {
                let mut pending = Some(message);
                self.run_behaviour(effect.due_at, node, index, |behaviour, context| {
                    if let Some(message) = pending.take() {
                        behaviour.intercept_outgoing(context, recipients, message);
                    }
                });
                if let Some(message) = pending {
                    let transmission = Transmission::Message(message);
                    let effect = Effect {
                        transmission,
                        ..effect
                    };
                    self.forward_effect(node, index + 1, effect);
                }
            }
            (transmission, _) => {
                self.queued_count += 1;
                let key = (effect.due_at, self.queued_count);
                self.queue.insert(key, (recipients, transmission));
            }
        }
    }
}
