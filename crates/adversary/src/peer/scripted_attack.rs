//! Runs a [`Script`]: replaces everything that the node says about an attacked tick. An effect is
//! one attacked tick.

use std::collections::BTreeMap;
use std::sync::Arc;

use vumara_consensus::Micros;
use vumara_consensus::message::{InputSet, Message};
use vumara_consensus::timing::{MAX_HEARTBEAT_INTERVAL, MAX_OPEN_TICKS, WINDOW_TICKS};
use vumara_protocol::{
    AGREEMENT_QUORUM, Claim, Digest, EchoEntry, MATCH_QUORUM, PackedInputs, REPLICA_COUNT,
    ReplicaId, ReplicaMask, TickStatement,
};

use super::MILLISECOND;
use super::context::{Behaviour, Context};
use super::script::{Content, Move, Script, Time};

/// With [`Script::pauses`], the last quarter of this many ticks is attacked.
const PAUSE_CYCLE_TICKS: u64 = 256;

/// See [`Script::restarts`].
const RESTART_INTERVAL: Micros = 400 * MILLISECOND;

#[derive(Default)]
struct AttackedTick {
    /// The set that this colluder sends, once the tick has started.
    own_set: Option<Arc<InputSet>>,
    digests: [Option<Digest>; REPLICA_COUNT],
    correct_echoes: Vec<Arc<TickStatement>>,
}

pub(super) struct ScriptedAttack {
    script: Script,
    ticks: BTreeMap<u64, AttackedTick>,
    /// The node's last set.
    template: Option<Arc<InputSet>>,
    /// The sending time, the tick, the recipient and the index of each move that is still to be made.
    pending_moves: std::collections::BTreeSet<(Micros, u64, ReplicaId, usize)>,
}

/// Returns the replicas that have `roles` after `shift` rotations.
fn resolve_roles(context: &Context<'_>, shift: u64, roles: ReplicaMask) -> ReplicaMask {
    let knowledge = context.knowledge;
    let correct = knowledge.list_correct().iter().collect::<Vec<_>>();
    let shifted = (correct.iter().copied().cycle()).skip(shift as usize % AGREEMENT_QUORUM);
    let replicas = (shifted.take(AGREEMENT_QUORUM)).chain(knowledge.list_faulty().iter());
    (ReplicaId::all().zip(replicas))
        .filter_map(|(role, replica)| roles.contains(role).then_some(replica))
        .collect()
}

impl ScriptedAttack {
    pub fn new(script: Script) -> Self {
        Self {
            script,
            ticks: BTreeMap::new(),
            template: None,
            pending_moves: Default::default(),
        }
    }

    fn is_attacked(&self, tick: u64) -> bool {
        tick.is_multiple_of(self.script.period_ticks.into())
            && (!self.script.pauses || tick % PAUSE_CYCLE_TICKS >= PAUSE_CYCLE_TICKS * 3 / 4)
    }

    fn resolve_tick_roles(
        &self,
        context: &Context<'_>,
        tick: u64,
        roles: ReplicaMask,
    ) -> ReplicaMask {
        let shift = tick / u64::from(self.script.period_ticks) * u64::from(self.script.rotates);
        resolve_roles(context, shift, roles)
    }

    /// Schedules the moves of `tick`, which began at `start`, unless that has been done.
    fn start_tick(&mut self, context: &mut Context<'_>, tick: u64, start: Micros) {
        let (knowledge, state) = (context.knowledge, self.ticks.entry(tick).or_default());
        let Some(template) = self.template.as_deref().filter(|_| state.own_set.is_none()) else {
            return;
        };
        let set = Arc::new(InputSet {
            tick,
            inputs: PackedInputs::default(),
            ..template.clone()
        });
        state.digests[set.owner.index()] = Some(set.compute_digest());
        state.own_set = Some(set.clone());
        context.send_message(knowledge.list_faulty(), Message::Set(set));
        context.record_effect();
        for (index, held) in self.script.moves.iter().enumerate() {
            let Some(held) = held.filter(|held| held.ticks.contains(tick)) else {
                continue;
            };
            let delay = match held.time {
                Time::Measured(percent) => knowledge.hop_bound * Micros::from(percent) / 100,
                Time::Maximum(percent) => knowledge.max_hop * Micros::from(percent) / 100,
            };
            for recipient in self
                .resolve_tick_roles(context, tick, held.recipients)
                .iter()
            {
                let hop = knowledge.round_trips[recipient.index()] / 2;
                let due_at = (start + delay).saturating_sub(hop);
                self.pending_moves.insert((due_at, tick, recipient, index));
            }
        }
    }

    /// Returns what this colluder sends for `held`, if it has a part in it.
    fn create_messages(
        &self,
        context: &Context<'_>,
        tick: u64,
        held: Move,
    ) -> Option<Vec<Message>> {
        let (knowledge, state) = (context.knowledge, self.ticks.get(&tick)?);
        let resolve = |roles| self.resolve_tick_roles(context, tick, roles);
        let is_forwarded = held.is_forwarded && held.content != Content::Set;
        let signer = knowledge.iter_identities().nth(is_forwarded.into())?;
        if !resolve(held.signers).contains(signer.replica) {
            return None;
        }
        let create_echo = |owners: ReplicaMask, digests: [Option<Digest>; REPLICA_COUNT]| {
            let mut echo = [EchoEntry::Pending; REPLICA_COUNT];
            for owner in resolve(owners).iter() {
                echo[owner.index()] = digests[owner.index()].into();
            }
            Claim::Echo(echo)
        };
        let none = ReplicaMask::default();
        let create_intent = |yes, no| Message::Proposal {
            tick,
            ballot: 1,
            yes,
            no,
        };
        let claim = match held.content {
            Content::Set => return Some(vec![Message::Set(state.own_set.clone()?)]),
            Content::Abstention(lead) => {
                return Some(vec![
                    knowledge.sign_claim(tick + u64::from(lead), Claim::Abstain),
                ]);
            }
            Content::NoIntent(owners) => return Some(vec![create_intent(none, resolve(owners))]),
            Content::Echo(owners) | Content::Relay(owners) => create_echo(owners, state.digests),
            Content::AbsentEcho(owners) => create_echo(owners, [None; _]),
            Content::Yes(ballot, owners) => Claim::Votes {
                ballot,
                yes: resolve(owners),
                no: none,
            },
            Content::No(ballot, owners) => Claim::Votes {
                ballot,
                yes: none,
                no: resolve(owners),
            },
        };
        let mut statement = TickStatement::sign(signer, tick, claim);
        statement.signature.0[0] ^= u8::from(held.is_forged);
        let mut statements = vec![Arc::new(statement)];
        let Content::Relay(owners) = held.content else {
            return Some(vec![Message::Statements(statements)]);
        };
        statements.extend(state.correct_echoes.iter().cloned());
        Some(vec![
            Message::Statements(statements),
            create_intent(resolve(owners), none),
        ])
    }
}

impl Behaviour for ScriptedAttack {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        let correct = context.knowledge.list_correct();
        match message {
            Message::Set(set) if set.owner == sender && self.is_attacked(set.tick) => {
                let digests = &mut self.ticks.entry(set.tick).or_default().digests;
                digests[sender.index()].get_or_insert_with(|| set.compute_digest());
                // The attack can hold up this replica's own node.
                let heard = correct.iter().filter(|id| digests[id.index()].is_some());
                if heard.count() >= MATCH_QUORUM {
                    let hop = context.knowledge.round_trips[sender.index()] / 2;
                    self.start_tick(context, set.tick, context.now.saturating_sub(hop));
                }
            }
            Message::Statements(statements) if correct.contains(sender) => {
                for statement in statements.iter().filter(|held| held.signer == sender) {
                    if let Some(state) = self.ticks.get_mut(&statement.tick)
                        && matches!(statement.claim, Claim::Echo(_))
                        && !state.correct_echoes.contains(statement)
                    {
                        state.correct_echoes.push(statement.clone());
                    }
                }
            }
            _ => {}
        }
        true
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        let tick = match &message {
            Message::Set(set) => {
                if set.owner == context.knowledge.identity.replica {
                    self.template = Some(set.clone());
                    if self.is_attacked(set.tick) {
                        self.start_tick(context, set.tick, context.now);
                    }
                }
                Some(set.tick)
            }
            Message::Statements(statements) => statements.first().map(|held| held.tick),
            Message::Proposal { tick, .. } => Some(*tick),
            Message::Equivocation(_) => return,
            Message::Heartbeat(heartbeat) => {
                let misled = resolve_roles(context, 0, self.script.misled);
                for peer in recipients.iter() {
                    let (mut heartbeat, is_misled) = (heartbeat.clone(), misled.contains(peer));
                    (self.script.heartbeats).falsify_heartbeat(
                        context.knowledge,
                        peer,
                        is_misled,
                        &mut heartbeat,
                    );
                    if self.script.restarts
                        && context.now % RESTART_INTERVAL < MAX_HEARTBEAT_INTERVAL
                    {
                        heartbeat.restart_nonce = Some(context.now / RESTART_INTERVAL);
                    }
                    heartbeat.applied_tick += MAX_OPEN_TICKS * u64::from(is_misled);
                    context.send_message(ReplicaMask::of(peer), Message::Heartbeat(heartbeat));
                }
                return;
            }
            _ => None,
        };
        if !tick.is_some_and(|tick| self.is_attacked(tick)) {
            context.send_message(recipients, message);
        }
    }

    fn handle_tick(&mut self, context: &mut Context<'_>) -> Micros {
        while let Some(&(due_at, tick, recipient, index)) = self.pending_moves.first() {
            if due_at > context.now {
                return due_at;
            }
            self.pending_moves.pop_first();
            let held = self.script.moves[index].expect("only moves are scheduled");
            for message in self
                .create_messages(context, tick, held)
                .unwrap_or_default()
            {
                context.send_message(ReplicaMask::of(recipient), message);
            }
            let first_tick = context.knowledge.tick.saturating_sub(WINDOW_TICKS);
            self.ticks = self.ticks.split_off(&first_tick);
        }
        Micros::MAX
    }
}
