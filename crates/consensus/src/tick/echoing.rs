//! When a replica echoes. An absent entry is final, so no measured timeout causes one.

use super::phases::Phase;
use super::{Context, Role, Tick};
use crate::message::Message;
use crate::schedule::Schedule;
use std::sync::Arc;
use vumara_protocol::{AGREEMENT_QUORUM, Claim, ReplicaMask, TickStatement};

impl Tick {
    /// Echoes once every owner that is not down has been heard, or at T+δ.
    pub(super) fn send_first_echo(&mut self, context: &mut Context<'_>) {
        if self.echo_senders.contains(self.own) {
            return;
        }
        match (context.role, self.sets.get_start()) {
            (Role::Abstainer, _) => {
                self.sets.record_heard(context.now, self.own, 0);
                self.abstainers.insert(self.own);
                self.send_claim(context, Claim::Abstain);
            }
            (Role::Participant, Some((start, quorum_at))) => {
                // Sets that queue on their links arrive late together, so the fifth moves the deadline.
                let hop_bound = context.common_bound.min(context.max_hop);
                let deadline = (start + hop_bound).max(quorum_at + hop_bound / 4);
                let settled_owners = self.sets.get_heard().union(context.down_peers);
                if settled_owners == ReplicaMask::ALL || context.is_due(deadline) {
                    self.pending_owners = ReplicaMask::ALL;
                    self.echo_sets(context, settled_owners);
                }
            }
            _ => {}
        }
    }

    /// Echoes the pending sets that have arrived. Within the fast phase, that would let a faulty
    /// owner time the last echo of a notarization. From T+Δ on, a missing set is absent if 5 others are accepted.
    pub(super) fn send_later_echo(&mut self, context: &mut Context<'_>) {
        let Some(start) = self
            .get_start()
            .filter(|_| !self.pending_owners.is_empty() && !self.is_decided())
        else {
            return;
        };
        let max_hop = context.max_hop;
        let is_last = !self.has_echo_deadline_passed
            && context.is_due(Schedule { start, max_hop }.get_echo_deadline());
        let is_due = match self.has_echo_deadline_passed {
            true => self.ignores_deadlines(context),
            false => is_last || self.phase > Phase::Fast,
        };
        self.has_echo_deadline_passed |= is_last;
        let is_overdue = self.has_echo_deadline_passed
            && self.accepted_owners.len() >= AGREEMENT_QUORUM
            && !self.ignores_deadlines(context);
        let missing_owners = self.pending_owners.difference(self.sets.get_heard());
        let owners = match (is_due, is_overdue) {
            (true, true) => self.pending_owners,
            (true, false) => self.pending_owners.difference(missing_owners),
            (false, true) => missing_owners,
            (false, false) => return,
        };
        if !owners.is_empty() && context.role == Role::Participant {
            self.echo_sets(context, owners);
        }
    }

    /// Binds this replica about `owners`, which were pending. One without a usable set is absent.
    fn echo_sets(&mut self, context: &mut Context<'_>, owners: ReplicaMask) {
        let peers = owners.difference(ReplicaMask::of(self.own));
        self.sets.drop_padded_sets(peers, context.set_sizes);
        self.pending_owners = self.pending_owners.difference(owners);
        for owner in owners.iter() {
            let digest = self.sets.get_direct(owner).map(|(digest, _)| digest);
            self.own_echo[owner.index()] = digest.into();
        }
        self.send_claim(context, Claim::Echo(self.own_echo));
    }

    fn send_claim(&mut self, context: &mut Context<'_>, claim: Claim) {
        let statement = Arc::new(TickStatement::sign(context.identity, self.number, claim));
        if self.echo_senders.insert(self.own) {
            crate::trace_stage(self.number, "echoed");
        }
        (self.statements).add_trusted(statement.clone(), context.now, false);
        (context.outbox).broadcast(Message::Statements(vec![statement]));
    }
}
