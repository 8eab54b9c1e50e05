//! Attacks on progress, which need a correct replica that is slower or further away than the others,
//! or absent. An effect is one attacked tick.

use std::collections::BTreeMap;

use vumara_consensus::Micros;
use vumara_consensus::message::{Heartbeat, Message};
use vumara_consensus::timing::{MAX_LEAD_TICKS, SILENCE_TIMEOUT, WINDOW_TICKS};
use vumara_protocol::{
    Ballot, Claim, Digest, EchoEntry, MATCH_QUORUM, MAX_BALLOT, REPLICA_COUNT, ReplicaId,
    ReplicaMask, TickStatement,
};

use super::MILLISECOND;
use super::context::{Behaviour, Context};

/// Without a variant, each one lasts this long.
const VARIANT_DURATION: Micros = 1_500 * MILLISECOND;
/// [`Obstruction::Ballots`] attacks the ticks that are multiples of this.
const RACED_TICK_SPACING: u64 = 16;
/// One fewer than a quorum, so the colluders decide how the ballot ends.
const RACED_VOTE_COUNT: usize = 4;
/// [`Obstruction::Returns`] is silent once in each such time.
const RETURN_INTERVAL: Micros = 3 * SILENCE_TIMEOUT;

/// How the colluders try to keep inputs from being ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstruction {
    /// They end each ballot before the fifth correct vote, and then reject the one before it.
    Ballots,
    /// They claim to be near, echo every set as absent, and vote to exclude it.
    Exclusions,
    /// The same, and they abstain from ticks that have not started.
    Abstentions,
    /// They have their own sets included, and exclude those of 2 correct owners that change with each tick.
    Rotation,
    /// Like `Exclusions`, but they claim to be distant and to need the highest hop bound.
    Distance,
    /// Like `Exclusions`, but they keep falling silent, restarting and returning.
    Returns,
}

impl Obstruction {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("ballots", Self::Ballots),
        ("exclusions", Self::Exclusions),
        ("abstentions", Self::Abstentions),
        ("rotation", Self::Rotation),
        ("distance", Self::Distance),
        ("returns", Self::Returns),
    ];
}

/// What the correct replicas have sent about one set.
#[derive(Default)]
struct Race {
    digest: Option<Digest>,
    /// By ballot and value.
    voters: BTreeMap<(Ballot, bool), ReplicaMask>,
}

pub(super) struct Obstructor {
    variant: Option<Obstruction>,
    /// By tick and owner.
    races: BTreeMap<(u64, ReplicaId), Race>,
    /// The last tick whose correct sets it has voted to exclude.
    denied_tick: u64,
}

fn create_votes(ballot: Ballot, owners: ReplicaMask, is_yes: bool) -> Claim {
    let none = ReplicaMask::default();
    let (yes, no) = if is_yes {
        (owners, none)
    } else {
        (none, owners)
    };
    Claim::Votes { ballot, yes, no }
}

fn broadcast_claims(context: &mut Context<'_>, tick: u64, claims: impl IntoIterator<Item = Claim>) {
    for claim in claims {
        let message = context.knowledge.sign_claim(tick, claim);
        context.send_message(context.knowledge.list_correct(), message);
    }
}

/// Returns the owners whose sets [`Obstruction::Rotation`] excludes from `tick`.
fn select_rotated_owners(context: &Context<'_>, tick: u64) -> ReplicaMask {
    context.knowledge.select_victims((tick % 5 * 2) as u8, 2)
}

impl Obstructor {
    pub fn new(variant: Option<Obstruction>) -> Self {
        Self {
            variant,
            races: BTreeMap::new(),
            denied_tick: 0,
        }
    }

    fn get_variant(&self, now: Micros) -> Obstruction {
        let index = (now / VARIANT_DURATION) as usize % Obstruction::VARIANTS.len();
        self.variant.unwrap_or(Obstruction::VARIANTS[index].1)
    }

    /// Abstains from the ticks through `last_tick`, calls all their sets absent, and excludes them.
    fn deny_ticks(&mut self, context: &mut Context<'_>, last_tick: u64) {
        for tick in (self.denied_tick + 1).max(last_tick.saturating_sub(MAX_LEAD_TICKS))..=last_tick
        {
            let votes = [1, 2].map(|ballot| create_votes(ballot, ReplicaMask::ALL, ballot == 2));
            let echoes = [Claim::Abstain, Claim::from_digests([None; REPLICA_COUNT])];
            broadcast_claims(context, tick, echoes.into_iter().chain(votes));
            context.record_effect();
            self.denied_tick = tick;
        }
    }

    /// Reacts to what the `statement` of a correct replica says about `owner` in a raced tick.
    fn race_votes(
        &mut self,
        context: &mut Context<'_>,
        owner: ReplicaId,
        statement: &TickStatement,
    ) {
        let tick = statement.tick;
        let (race, owners) = (
            self.races.entry((tick, owner)).or_default(),
            ReplicaMask::of(owner),
        );
        let (ballot, is_yes) = match statement.claim {
            Claim::Echo(digests) => {
                race.digest = race.digest.or(digests[owner.index()].get_digest());
                // Beside 4 correct replicas, this completes the 5 echoes that start the timeouts.
                let abstention = context.knowledge.sign_claim(tick, Claim::Abstain);
                return context.send_message(ReplicaMask::of(statement.signer), abstention);
            }
            Claim::Votes { ballot, yes, no } if yes.union(no).contains(owner) => {
                (ballot, yes.contains(owner))
            }
            _ => return,
        };
        let voters = race.voters.entry((ballot, is_yes)).or_default();
        if !voters.insert(statement.signer) || voters.len() != RACED_VOTE_COUNT {
            return;
        }
        let mut digests = [None; REPLICA_COUNT];
        digests[owner.index()] = race.digest;
        let late_evidence = match ballot {
            1 => Claim::from_digests(digests),
            _ => create_votes(ballot - 1, owners, false),
        };
        broadcast_claims(
            context,
            tick,
            [late_evidence, create_votes(ballot, owners, !is_yes)],
        );
        let (ballot, correct) = (
            (ballot + 1).min(MAX_BALLOT),
            context.knowledge.list_correct(),
        );
        // A correct replica follows the first intent that it gets from a faulty coordinator.
        let (no, yes) = (owners, ReplicaMask::default());
        context.send_message(
            correct,
            Message::Proposal {
                tick,
                ballot,
                yes,
                no,
            },
        );
        let (ballot, yes) = (ballot - 1, owners);
        context.send_message(
            correct,
            Message::Proposal {
                tick,
                ballot,
                yes,
                no,
            },
        );
        context.record_effect();
    }

    fn falsify_heartbeat(&self, now: Micros, heartbeat: &mut Heartbeat) -> bool {
        let variant = self.get_variant(now);
        if variant == Obstruction::Distance {
            heartbeat.returned_at = heartbeat.returned_at.saturating_sub(500 * MILLISECOND);
            heartbeat.hop_bound_us = u32::MAX;
            heartbeat.applied_bound_us = u32::MAX;
        } else {
            heartbeat.hop_bound_us = 0;
            (heartbeat.applied_bound_us, heartbeat.tick_interval_us) = (0, 0);
        }
        let phase = (variant == Obstruction::Returns).then_some(now % RETURN_INTERVAL);
        if phase.is_some_and(|phase| phase < 2 * SILENCE_TIMEOUT) {
            heartbeat.restart_nonce = Some(now / RETURN_INTERVAL);
        }
        phase.is_none_or(|phase| phase > SILENCE_TIMEOUT)
    }
}

impl Behaviour for Obstructor {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        if !context.knowledge.list_correct().contains(sender) {
            return true;
        }
        match (self.get_variant(context.now), message) {
            (Obstruction::Ballots, Message::Statements(statements)) => {
                for statement in statements.iter().filter(|held| held.signer == sender) {
                    if statement.tick.is_multiple_of(RACED_TICK_SPACING) {
                        // A single liar cannot notarize its own set, but in an outage it can that of another.
                        let owners = [
                            context.knowledge.list_faulty(),
                            context.knowledge.list_correct(),
                        ];
                        for owner in owners.iter().filter_map(|owners| owners.iter().next()) {
                            self.race_votes(context, owner, statement);
                        }
                    }
                }
            }
            (Obstruction::Ballots | Obstruction::Rotation, _) => {}
            (Obstruction::Abstentions, Message::Heartbeat(heartbeat)) => {
                self.deny_ticks(context, heartbeat.applied_tick + MAX_LEAD_TICKS * 3 / 4)
            }
            (_, Message::Set(set)) => self.deny_ticks(context, set.tick),
            _ => {}
        }
        true
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        mut message: Message,
    ) {
        let (variant, knowledge) = (self.get_variant(context.now), context.knowledge);
        let tick = match &mut message {
            Message::Heartbeat(heartbeat) => {
                if self.falsify_heartbeat(context.now, heartbeat) {
                    context.send_message(recipients, message);
                }
                return;
            }
            Message::Set(set) => set.tick,
            Message::Statements(statements) if !statements.is_empty() => statements[0].tick,
            Message::Proposal { tick, .. } => *tick,
            Message::Equivocation(_) => return,
            _ => return context.send_message(recipients, message),
        };
        match (variant, &message) {
            (Obstruction::Ballots, _) if !tick.is_multiple_of(RACED_TICK_SPACING) => {
                context.send_message(recipients, message)
            }
            (Obstruction::Ballots, Message::Set(set)) => {
                // One echo fewer than a notarization needs.
                let is_raced = knowledge.list_faulty().iter().next() == Some(set.owner);
                let selected = knowledge.select_victims(0, u8::from(is_raced) * MATCH_QUORUM as u8);
                let abstention = knowledge.sign_claim(tick, Claim::Abstain);
                context.send_message(recipients.difference(selected), abstention);
                context.send_message(recipients.intersection(selected), message)
            }
            (Obstruction::Rotation, Message::Set(_)) => context.send_message(recipients, message),
            (Obstruction::Rotation, Message::Statements(statements)) => {
                if let [statement] = &statements[..]
                    && let Claim::Echo(mut digests) = statement.claim
                    && statement.signer == knowledge.identity.replica
                {
                    let denied = select_rotated_owners(context, tick);
                    denied
                        .iter()
                        .for_each(|owner| digests[owner.index()] = EchoEntry::Absent);
                    let (yes, no) = (denied.complement(), denied);
                    let votes = [
                        Claim::Votes { ballot: 1, yes, no },
                        create_votes(2, denied, true),
                    ];
                    broadcast_claims(
                        context,
                        tick,
                        [Claim::Echo(digests)].into_iter().chain(votes),
                    );
                    context.record_effect();
                }
            }
            _ => {}
        }
    }

    fn handle_tick(&mut self, context: &mut Context<'_>) -> Micros {
        let first_tick = context.knowledge.tick.saturating_sub(2 * WINDOW_TICKS);
        self.races = self.races.split_off(&(first_tick, ReplicaId::FIRST));
        Micros::MAX
    }
}
