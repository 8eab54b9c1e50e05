//! Facts about a tick's statements that only grow. They let a step skip the owners for which it has
//! nothing to do, and no rule depends on them.

use crate::agreement::{Decision, Instance};
use vumara_protocol::{
    Claim, Digest, EchoEntry, REPLICA_COUNT, ReplicaId, ReplicaMask, TickStatement,
};

#[derive(Debug, Default)]
pub(crate) struct Summary {
    pub(crate) notarized_owners: ReplicaMask,
    pub(crate) decided_owners: ReplicaMask,
    pub(crate) included_owners: ReplicaMask,
    /// The owners that absent echoes have excluded.
    absent_owners: ReplicaMask,
    /// The first echo. This and the following fields also cover unverified and discarded statements.
    first_echo: Option<[EchoEntry; REPLICA_COUNT]>,
    /// The owners about which two echoes differ.
    pub(crate) disputed_owners: ReplicaMask,
    pub(crate) voters: ReplicaMask,
    /// The owners with a yes in ballot 1.
    supported_owners: ReplicaMask,
    /// The owners with any other vote.
    pub(crate) opposed_owners: ReplicaMask,
}

impl Summary {
    pub(crate) fn record_statement(&mut self, statement: &TickStatement) {
        match &statement.claim {
            Claim::Echo(echo) => {
                let first = self.first_echo.get_or_insert(*echo);
                let disputed = ReplicaId::all().filter(|id| first[id.index()] != echo[id.index()]);
                self.disputed_owners = self.disputed_owners.union(disputed.collect());
            }
            Claim::Votes { ballot, yes, no } => {
                self.voters.insert(statement.signer);
                let owners = match ballot {
                    1 => &mut self.supported_owners,
                    _ => &mut self.opposed_owners,
                };
                *owners = owners.union(*yes);
                self.opposed_owners = self.opposed_owners.union(*no);
            }
            Claim::Abstain => {}
        }
    }

    /// Returns the owners without a notarization or 5 absent echoes.
    pub(crate) fn find_unechoed_owners(&self) -> ReplicaMask {
        self.notarized_owners.union(self.absent_owners).complement()
    }

    pub(crate) fn record_quorums(&mut self, instances: &[Instance]) {
        for owner in self.find_unechoed_owners().iter() {
            let instance = &instances[owner.index()];
            if instance.get_decision() == Some(Decision::Absent) {
                self.absent_owners.insert(owner);
            } else if instance.get_notarized().is_some() {
                self.notarized_owners.insert(owner);
            }
        }
        for owner in self.decided_owners.complement().iter() {
            if let Some(decision) = instances[owner.index()].get_decision() {
                self.decided_owners.insert(owner);
                if decision.is_inclusion() {
                    self.included_owners.insert(owner);
                }
            }
        }
    }

    /// Returns whether an echo may have another value than `digest` for `owner`.
    pub(crate) fn may_differ(&self, owner: ReplicaId, digest: Option<Digest>) -> bool {
        self.disputed_owners.contains(owner)
            || (self.first_echo.as_ref()).is_some_and(|echo| echo[owner.index()] != digest.into())
    }

    /// Returns the decided owners with a vote that may be no part of the decision.
    pub(crate) fn find_contested_owners(&self) -> ReplicaMask {
        let overruled = self.supported_owners.intersection(self.absent_owners);
        (self.opposed_owners.union(overruled)).intersection(self.decided_owners)
    }
}
