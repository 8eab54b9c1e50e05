//! Keeps an input from getting 3 listings, although every tick includes 5 sets.
//!
//! Beside a distant correct replica, a near owner's set is notarized early only with a colluder's echo. So the
//! colluders choose which 2 near owners are excluded, and an input that the owners list in different
//! ticks can lose its listings in each. An effect is one such choice.

use std::collections::BTreeMap;
use std::sync::Arc;

use vumara_consensus::MAX_SET_INPUTS;
use vumara_consensus::message::{InputSet, Message};
use vumara_consensus::timing::{PERIOD_TICKS, WINDOW_TICKS};
use vumara_protocol::{
    Claim, InputHeader, MATCH_QUORUM, MAX_FAULTY_COUNT, PackedInputs, REPLICA_COUNT, ReplicaId,
    ReplicaMask,
};

use super::context::{Behaviour, Context};

#[derive(Default)]
pub(super) struct Censor {
    /// By tick and owner.
    sets: BTreeMap<u64, BTreeMap<ReplicaId, Arc<InputSet>>>,
    /// For each input, the tick of its first listing, and the owners whose included sets list it.
    listings: BTreeMap<InputHeader, (u64, ReplicaMask)>,
    /// The last tick that has been echoed.
    echoed_tick: u64,
}

impl Censor {
    /// Returns the 2 of `near` whose exclusion from `tick` keeps the oldest input from being ordered.
    fn select_victims(&mut self, tick: u64, near: ReplicaMask) -> ReplicaMask {
        let mut listers = BTreeMap::<InputHeader, ReplicaMask>::new();
        for (owner, set) in &self.sets[&tick] {
            for input in set.inputs.unpack(MAX_SET_INPUTS).unwrap_or_default().iter() {
                listers.entry(input.header).or_default().insert(*owner);
            }
        }
        let choices = listers.iter().filter_map(|(header, owners)| {
            let (first_tick, counted) =
                *(self.listings.entry(*header)).or_insert((tick, ReplicaMask::default()));
            let candidates = owners.difference(counted).intersection(near);
            let victims: ReplicaMask = candidates.iter().take(MAX_FAULTY_COUNT).collect();
            let count = counted.union(*owners).difference(victims).len();
            (count < MATCH_QUORUM && !victims.is_empty()).then_some((first_tick, victims))
        });
        let victims = choices.min_by_key(|choice| choice.0).unwrap_or_default().1;
        for (header, owners) in listers {
            (self.listings.entry(header))
                .and_modify(|(_, counted)| *counted = counted.union(owners.difference(victims)));
        }
        victims
    }

    /// The first colluder echoes and votes, once it has all sets.
    fn record_set(&mut self, context: &mut Context<'_>, set: &Arc<InputSet>) {
        let (tick, knowledge) = (set.tick, context.knowledge);
        let sets = self.sets.entry(tick).or_default();
        sets.insert(set.owner, set.clone());
        if knowledge.list_faulty().iter().next() != Some(knowledge.identity.replica)
            || tick <= self.echoed_tick
            || sets.len() < REPLICA_COUNT
        {
            return;
        }
        self.echoed_tick = tick;
        let correct = knowledge.list_correct();
        let farthest = correct
            .iter()
            .max_by_key(|id| knowledge.round_trips[id.index()]);
        let near = correct.iter().filter(|id| Some(*id) != farthest).collect();
        let included = self.select_victims(tick, near).complement();
        let mut echo = [None; _];
        for owner in included.iter() {
            echo[owner.index()] = Some(self.sets[&tick][&owner].compute_digest());
        }
        let (excluded, none) = (included.complement(), ReplicaMask::default());
        for claim in [
            Claim::from_digests(echo),
            Claim::Votes {
                ballot: 1,
                yes: included,
                no: excluded,
            },
            Claim::Votes {
                ballot: 2,
                yes: excluded,
                no: none,
            },
        ] {
            context.send_message(ReplicaMask::ALL, knowledge.sign_claim(tick, claim));
        }
        let (ballot, yes, no) = (1, none, excluded);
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
        self.sets = self.sets.split_off(&tick.saturating_sub(WINDOW_TICKS));
        if tick.is_multiple_of(PERIOD_TICKS) {
            // The ledger forgets the listings of a period.
            self.listings
                .retain(|_, (_, counted)| std::mem::take(counted).len() < MATCH_QUORUM);
        }
    }
}

impl Behaviour for Censor {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        if let Message::Set(set) = message
            && set.owner == sender
        {
            self.record_set(context, set);
        }
        true
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        match message {
            Message::Set(set) if set.owner == context.knowledge.identity.replica => {
                let inputs = PackedInputs::default();
                let set = Arc::new(InputSet {
                    inputs,
                    ..Arc::unwrap_or_clone(set)
                });
                self.record_set(context, &set);
                context.send_message(recipients, Message::Set(set));
            }
            Message::Statements(_) | Message::Proposal { .. } | Message::Equivocation(_) => {}
            message => context.send_message(recipients, message),
        }
    }
}
