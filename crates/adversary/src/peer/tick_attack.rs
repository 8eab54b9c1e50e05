//! Runs a [`Strategy`]: replaces everything that the node says about an attacked tick.
//!
//! Every move depends only on the tick and the traffic, so the colluders act together without
//! exchanging anything but their sets. An effect is one replaced set.

use std::collections::BTreeMap;
use std::sync::Arc;

use vumara_consensus::Micros;
use vumara_consensus::message::{Heartbeat, InputSet, Message};
use vumara_consensus::timing::{WINDOW_TICKS, compute_ballot_timeout};
use vumara_protocol::{
    Ballot, Claim, Digest, MAX_FAULTY_COUNT, PackedInputs, REPLICA_COUNT, ReplicaId, ReplicaMask,
    TickStatement,
};

use super::context::{Behaviour, Context};
use super::knowledge::Knowledge;
use super::{Delivery, HeartbeatLies, OtherSets, Strategy, VoteMove};

/// Just after the echo deadline, in percent of the hop bound.
const LATE_SET_PERCENT: u16 = 130;

#[derive(Default)]
struct AttackedTick {
    /// When the node sent its set.
    started_at: Option<Micros>,
    digests: [Option<Digest>; REPLICA_COUNT],
    /// By ballot, the correct replicas that have voted on this replica's set.
    voters: BTreeMap<Ballot, ReplicaMask>,
}

pub(super) struct TickAttack {
    /// Cycled through, one per tick.
    strategies: Vec<Strategy>,
    ticks: BTreeMap<u64, AttackedTick>,
    /// By the time at which an echo is signed and its tick, the start of that tick.
    pending_echoes: BTreeMap<(Micros, u64), Micros>,
    old_inputs: Option<PackedInputs>,
}

fn select_recipients(context: &Context<'_>, delivery: Delivery) -> ReplicaMask {
    (context.knowledge).select_victims(delivery.first_index, delivery.count)
}

/// Three colluders who voted only for each other would halt the cluster, which would hide their
/// forgeries. They leave echoes and votes to their nodes instead.
fn keeps_node_statements(strategy: Strategy, knowledge: &Knowledge) -> bool {
    strategy.vote_move == VoteMove::SelfServing && knowledge.list_faulty().len() > MAX_FAULTY_COUNT
}

fn scale_duration(duration: Micros, percent: u16) -> Micros {
    duration * Micros::from(percent) / 100
}

/// Sends `message` so that it reaches each of `recipients` at `arrives_at`, or as soon as it can.
fn deliver_message(
    context: &mut Context<'_>,
    arrives_at: Micros,
    recipients: ReplicaMask,
    message: &Message,
) {
    for recipient in recipients.iter() {
        let hop = context.knowledge.round_trips[recipient.index()] / 2;
        let due_at = arrives_at.saturating_sub(hop);
        context.send_message_at(due_at, ReplicaMask::of(recipient), message.clone());
    }
}

/// Signs `claim`, and delivers it `delivery.delay_percent` of `duration` after `start`.
fn deliver_claim(
    context: &mut Context<'_>,
    start: Micros,
    duration: Micros,
    delivery: Delivery,
    tick: u64,
    claim: Claim,
) {
    let recipients = select_recipients(context, delivery);
    if !recipients.is_empty() {
        let arrives_at = start + scale_duration(duration, delivery.delay_percent);
        let message = context.knowledge.sign_claim(tick, claim);
        deliver_message(context, arrives_at, recipients, &message);
    }
}

fn create_votes(ballot: Ballot, is_yes: bool) -> Claim {
    let yes = if is_yes {
        ReplicaMask::ALL
    } else {
        ReplicaMask::default()
    };
    let no = yes.complement();
    Claim::Votes { ballot, yes, no }
}

impl TickAttack {
    pub fn new(strategies: Vec<Strategy>) -> Self {
        Self {
            strategies,
            ticks: BTreeMap::new(),
            pending_echoes: BTreeMap::new(),
            old_inputs: None,
        }
    }

    fn get_strategy(&self, tick: u64) -> Strategy {
        self.strategies[(tick % self.strategies.len() as u64) as usize]
    }

    fn is_attacked(&self, tick: u64) -> bool {
        tick.is_multiple_of(self.get_strategy(tick).period_ticks.into())
    }

    /// Returns the state of `tick`, if it is attacked and near the node's own.
    fn open_tick(&mut self, context: &Context<'_>, tick: u64) -> Option<&mut AttackedTick> {
        let is_near = tick.abs_diff(context.knowledge.tick) <= 2 * WINDOW_TICKS;
        (is_near && self.is_attacked(tick)).then(|| self.ticks.entry(tick).or_default())
    }

    /// Schedules the moves that depend only on the start of `tick`.
    fn start_tick(&mut self, context: &mut Context<'_>, tick: u64) {
        let (strategy, knowledge) = (self.get_strategy(tick), context.knowledge);
        if keeps_node_statements(strategy, knowledge) {
            return;
        }
        let (start, duration) = (context.now, knowledge.hop_bound);
        let longest_hop = knowledge
            .round_trips
            .iter()
            .max()
            .map_or(0, |time| time / 2);
        let echo_delay = scale_duration(knowledge.hop_bound, strategy.echo.delay_percent);
        // The colluders' sets need one hop to arrive.
        let signed_at = context.now + echo_delay.saturating_sub(longest_hop).max(longest_hop);
        self.pending_echoes.insert((signed_at, tick), context.now);
        let absent = Claim::from_digests([None; REPLICA_COUNT]);
        deliver_claim(context, start, duration, strategy.absent_echo, tick, absent);
        let (faulty, none) = (knowledge.list_faulty(), ReplicaMask::default());
        let yes_masks = match strategy.vote_move {
            VoteMove::EarlyNo => &[none; 3][..],
            VoteMove::SelfServing => &[faulty, faulty.complement()],
            _ => &[],
        };
        for (ballot, &yes) in (1..).zip(yes_masks) {
            let no = yes.complement();
            deliver_claim(
                context,
                start,
                duration,
                strategy.votes,
                tick,
                Claim::Votes { ballot, yes, no },
            );
        }
    }

    fn replace_set(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        set: Arc<InputSet>,
    ) {
        let (tick, knowledge) = (set.tick, context.knowledge);
        let strategy = self.get_strategy(tick);
        let set = (strategy.contents).rewrite_set(knowledge, set, self.old_inputs.as_ref());
        let Some(state) = self.open_tick(context, tick) else {
            return;
        };
        state.digests[set.owner.index()].get_or_insert_with(|| set.compute_digest());
        let is_first = state.started_at.is_none();
        let start = *state.started_at.get_or_insert(context.now);
        if is_first {
            self.start_tick(context, tick);
            context.record_effect();
        }
        let selected = recipients.intersection(select_recipients(context, strategy.set));
        let colluders = recipients.intersection(knowledge.list_faulty());
        let others = recipients.difference(selected).difference(colluders);
        let compute_arrival = |percent| start + scale_duration(knowledge.hop_bound, percent);
        let arrives_at = compute_arrival(strategy.set.delay_percent);
        let message = Message::Set(set.clone());
        context.send_message(colluders, message.clone());
        deliver_message(context, arrives_at, selected, &message);
        match strategy.other_sets {
            OtherSets::Nothing => {}
            OtherSets::Late => {
                deliver_message(context, compute_arrival(LATE_SET_PERCENT), others, &message);
            }
            OtherSets::Conflicting => {
                let mut conflicting = Arc::unwrap_or_clone(set);
                conflicting.wall_clock_ms ^= 1;
                deliver_message(
                    context,
                    arrives_at,
                    others,
                    &Message::Set(conflicting.into()),
                );
            }
            OtherSets::Abstention => {
                context.send_message(others, knowledge.sign_claim(tick, Claim::Abstain));
            }
        }
    }

    fn send_echo(&self, context: &mut Context<'_>, tick: u64, start: Micros) {
        let (strategy, knowledge) = (self.get_strategy(tick), context.knowledge);
        let mut digests = self
            .ticks
            .get(&tick)
            .map_or([None; _], |state| state.digests);
        if strategy.denies_correct_sets {
            (knowledge.list_correct().iter()).for_each(|owner| digests[owner.index()] = None);
        }
        let colluder = knowledge
            .iter_identities()
            .nth(1)
            .filter(|_| strategy.swaps_echoes);
        let signer = colluder.unwrap_or(&knowledge.identity);
        // This entry counts for nothing, but makes the echo conflict with the absent one.
        digests[signer.replica.index()] = Some(Digest::default());
        let echo = TickStatement::sign(signer, tick, Claim::from_digests(digests));
        let arrives_at = start + scale_duration(knowledge.hop_bound, strategy.echo.delay_percent);
        let recipients = select_recipients(context, strategy.echo);
        deliver_message(
            context,
            arrives_at,
            recipients,
            &Message::Statements(vec![echo.into()]),
        );
    }

    /// Reacts to a statement that its correct signer sent.
    fn observe_statement(&mut self, context: &mut Context<'_>, statement: &TickStatement) {
        let (tick, knowledge) = (statement.tick, context.knowledge);
        let strategy = self.get_strategy(tick);
        let Claim::Votes { ballot, yes, no } = statement.claim else {
            return;
        };
        let is_relevant = yes.union(no).contains(knowledge.identity.replica);
        let Some(state) = self.open_tick(context, tick).filter(|_| is_relevant) else {
            return;
        };
        let voters = state.voters.entry(ballot).or_default();
        if !voters.insert(statement.signer) {
            return;
        }
        match strategy.vote_move {
            VoteMove::Conflicting if voters.len() == 1 => {
                let selected = select_recipients(context, strategy.votes);
                let others = knowledge.list_correct().difference(selected);
                for (recipients, is_yes) in [(selected, true), (others, false)] {
                    let message = knowledge.sign_claim(tick, create_votes(ballot, is_yes));
                    context.send_message(recipients, message);
                }
            }
            VoteMove::LateNo | VoteMove::LateYes if *voters == knowledge.list_correct() => {
                let timeout = compute_ballot_timeout(knowledge.hop_bound, ballot.saturating_add(1));
                let claim = create_votes(ballot, strategy.vote_move == VoteMove::LateYes);
                deliver_claim(context, context.now, timeout, strategy.votes, tick, claim);
            }
            _ => {}
        }
    }

    fn falsify_heartbeat(&self, context: &Context<'_>, peer: ReplicaId, heartbeat: &mut Heartbeat) {
        let strategy = self.get_strategy(context.knowledge.tick);
        let is_selected = select_recipients(context, strategy.set).contains(peer);
        (strategy.heartbeats).falsify_heartbeat(context.knowledge, peer, is_selected, heartbeat);
    }
}

impl HeartbeatLies {
    /// Alters a heartbeat for `peer`, whose clock offset is added if it `is_selected`.
    pub(super) fn falsify_heartbeat(
        self,
        knowledge: &Knowledge,
        peer: ReplicaId,
        is_selected: bool,
        heartbeat: &mut Heartbeat,
    ) {
        let offset = i64::from(self.clock_offset_ticks) * if is_selected { 1 } else { -1 };
        heartbeat.clock_position = heartbeat.clock_position.saturating_add_signed(offset << 20);
        if heartbeat.returned_at != 0 {
            let round_trip = knowledge.round_trips[peer.index()];
            heartbeat.returned_at = (heartbeat.returned_at.saturating_add(round_trip))
                .saturating_sub(scale_duration(round_trip, self.round_trip_percent))
                .max(1);
        }
        if let Some(interval_us) = self.tick_interval_us {
            heartbeat.needed_interval_ms = (interval_us / 1_000).try_into().unwrap_or(u8::MAX);
        }
        heartbeat.tick_interval_us = self.tick_interval_us.unwrap_or(heartbeat.tick_interval_us);
        heartbeat.hop_bound_us = self.hop_bound_us.unwrap_or(heartbeat.hop_bound_us);
        heartbeat.applied_bound_us = self.hop_bound_us.unwrap_or(heartbeat.applied_bound_us);
    }
}

impl Behaviour for TickAttack {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        let is_correct = context.knowledge.list_correct().contains(sender);
        match message {
            Message::Set(set) if set.owner == sender => {
                if is_correct && self.old_inputs.is_none() && set.get_input_count() > 0 {
                    self.old_inputs = Some(set.inputs.clone());
                }
                let is_denied = is_correct && self.get_strategy(set.tick).denies_correct_sets;
                if let Some(state) = self.open_tick(context, set.tick).filter(|_| !is_denied) {
                    state.digests[sender.index()].get_or_insert_with(|| set.compute_digest());
                }
            }
            Message::Statements(statements) if is_correct => {
                for statement in statements.iter().filter(|held| held.signer == sender) {
                    self.observe_statement(context, statement);
                }
            }
            Message::SetRequest { tick, .. } => return !is_correct || !self.is_attacked(*tick),
            Message::SetRepair(sets) if is_correct => {
                return !sets.iter().any(|set| self.is_attacked(set.tick));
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
        let own = context.knowledge.identity.replica;
        match message {
            Message::Set(set) if set.owner == own && self.is_attacked(set.tick) => {
                self.replace_set(context, recipients, set);
            }
            Message::Statements(statements)
                if statements.first().is_some_and(|held| {
                    self.is_attacked(held.tick)
                        && !keeps_node_statements(self.get_strategy(held.tick), context.knowledge)
                }) => {}
            Message::Equivocation(_) | Message::Finalize(_) => {}
            Message::Heartbeat(heartbeat) => {
                for peer in recipients.iter() {
                    let mut heartbeat = heartbeat.clone();
                    if context.knowledge.list_correct().contains(peer) {
                        self.falsify_heartbeat(context, peer, &mut heartbeat);
                    }
                    context.send_message(ReplicaMask::of(peer), Message::Heartbeat(heartbeat));
                }
            }
            message => context.send_message(recipients, message),
        }
    }

    fn handle_tick(&mut self, context: &mut Context<'_>) -> Micros {
        let later = self.pending_echoes.split_off(&(context.now + 1, 0));
        for ((_, tick), start) in std::mem::replace(&mut self.pending_echoes, later) {
            self.send_echo(context, tick, start);
        }
        let first_tick = context.knowledge.tick.saturating_sub(2 * WINDOW_TICKS);
        self.ticks = self.ticks.split_off(&first_tick);
        (self.pending_echoes.keys().next()).map_or(Micros::MAX, |key| key.0)
    }
}
