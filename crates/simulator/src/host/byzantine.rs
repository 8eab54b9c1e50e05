//! Connects the behaviours of `vumara-adversary` to a replica process.

use crate::world::{HostId, World};
use crate::{Behaviour, Effect};
use rand::RngExt;
use std::sync::Arc;
use vumara_adversary::peer::{Adversary, PeerFault};
use vumara_adversary::{Defect, DefectiveAuthority, FaultSwitch, WrongReplies};
use vumara_execution::Implementation;
use vumara_protocol::MAX_FAULTY_COUNT;

/// The behaviours of one faulty process.
pub(super) struct Byzantine {
    pub(super) adversary: Adversary,
    pub(super) wrong_replies: Vec<WrongReplies>,
    /// The length of the prefix of [`World::behaviours`] that has been examined.
    known_count: usize,
}

impl Byzantine {
    pub(super) fn new(host: HostId, world: &mut World) -> Self {
        let deployment = &world.deployment;
        let colluders = world
            .config
            .faulty
            .iter()
            .filter(|other| *other != host.replica);
        let colluders = colluders
            .map(|other| deployment.get_identity(other))
            .collect();
        Self {
            adversary: Adversary::new(
                deployment.get_identity(host.replica),
                colluders,
                world.random.random(),
            ),
            wrong_replies: Vec::new(),
            known_count: 0,
        }
    }

    /// Adds the behaviours that began since the last call.
    pub(super) fn add_behaviours(&mut self, host: HostId, world: &World) {
        if world.config.faulty.len() > MAX_FAULTY_COUNT {
            (self.adversary).set_active_colluders(world.faults.find_attackers());
        }
        let added = &world.behaviours[self.known_count..];
        self.known_count = world.behaviours.len();
        for entry in added
            .iter()
            .filter(|entry| entry.replicas.contains(host.replica))
        {
            let switch = entry.switch.clone();
            match entry.behaviour {
                Behaviour::Peer(fault) => self.adversary.add_fault(fault, switch),
                Behaviour::Replies(variant) => {
                    let identity = world.deployment.get_identity(host.replica);
                    let secret = world.deployment.master_secrets[host.replica.index()];
                    self.wrong_replies
                        .push(WrongReplies::new(identity, secret, variant, switch));
                }
            }
        }
    }
}

impl Behaviour {
    pub(crate) fn get_effect(self) -> Effect {
        match self {
            Self::Peer(PeerFault::Equivocate) => Effect::Equivocate,
            Self::Peer(PeerFault::LateProposal(_)) => Effect::LateProposal,
            Self::Peer(PeerFault::PartialProposal) => Effect::PartialProposal,
            Self::Peer(PeerFault::FalseInputSets(_) | PeerFault::Padding(_)) => {
                Effect::FalseInputSets
            }
            Self::Peer(PeerFault::WithheldVotes) => Effect::WithheldVotes,
            Self::Peer(PeerFault::FalseStatements(_)) => Effect::FalseUpgradeStatements,
            Self::Peer(PeerFault::LyingStateTransfer(_) | PeerFault::SlowSnapshot) => {
                Effect::LyingStateTransfer
            }
            Self::Peer(PeerFault::Flood { .. }) => Effect::Flood,
            Self::Peer(
                PeerFault::Adaptive(_)
                | PeerFault::Obstruction(_)
                | PeerFault::Script(_)
                | PeerFault::Censorship,
            ) => Effect::Adaptive,
            Self::Replies(fault) if fault.has_true_answers() => Effect::FalseNotifications,
            Self::Replies(_) => Effect::WrongReplies,
        }
    }
}

/// One switch per defect, because an implementation is wrapped before its defect is chosen.
pub(crate) struct DefectSwitches(Vec<(Defect, Arc<FaultSwitch>)>);

impl DefectSwitches {
    pub(super) fn new() -> Self {
        Self(
            (Defect::VARIANTS.iter().chain(Defect::SWITCH_VARIANTS))
                .map(|(_, defect)| (*defect, Arc::default()))
                .collect(),
        )
    }

    pub(crate) fn update_switches(&self, is_active: impl Fn(Defect) -> bool) {
        self.0
            .iter()
            .for_each(|(defect, switch)| switch.set_active(is_active(*defect)));
    }

    pub(super) fn count_effects(&self) -> u64 {
        self.0
            .iter()
            .map(|(_, switch)| switch.get_effect_count())
            .sum()
    }

    pub(super) fn wrap_implementation(&self, implementation: Implementation) -> Implementation {
        self.0
            .iter()
            .cloned()
            .fold(implementation, |implementation, (defect, switch)| {
                implementation.wrap(move |inner, _| {
                    let switch = switch.clone();
                    Box::new(DefectiveAuthority {
                        inner,
                        defect,
                        switch,
                    })
                })
            })
    }
}
