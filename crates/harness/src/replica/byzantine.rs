//! Connects the Byzantine fault kinds to a replica's hooks.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use anyhow::Result;
use vumara_adversary::peer::{Adversary, PeerFault, Transmission};
use vumara_adversary::{Defect, DefectiveAuthority, FalseStatements, WrongReplies};
use vumara_config::{ClusterConfig, ReplicaKeys};
use vumara_consensus::Micros;
use vumara_consensus::message::Message;
use vumara_protocol::frame::Sealer;
use vumara_protocol::{Identity, Input, MasterSecret, ReplicaId, ReplicaMask};
use vumara_server::{
    DeviceContext, DeviceInterceptor, Hooks, PeerContext, PeerInterceptor, ReplicaConfig,
};

use super::{FaultSwitch, ReplicaPlan};
use crate::scenario::{Behaviour, Fault};

/// Installs the behaviours of `faults`, each of which deviates only while its switch is active.
pub(super) fn install_faults(
    plan: &ReplicaPlan,
    faults: Vec<(&Fault, Arc<FaultSwitch>)>,
    active_colluders: Arc<AtomicU8>,
    hooks: &mut Hooks,
) -> Result<()> {
    let (identity, master_secret) = load_keys(&plan.config_file)?;
    let colluders = plan.colluder_config_files.iter();
    let colluders = colluders.map(|path| Ok(load_keys(path)?.0));
    let colluders: Vec<_> = colluders.collect::<Result<_>>()?;
    let signers = Vec::from_iter([&identity].into_iter().chain(&colluders).cloned());
    let mut adversary = Adversary::new(identity.clone(), colluders, plan.seed);
    let mut statement_faults = Vec::new();
    let (mut defects, mut reply_faults, mut has_peer_fault) = (Vec::new(), Vec::new(), false);
    for (fault, switch) in faults {
        let peer_fault = match fault.parse_behaviour()? {
            Some(Behaviour::Peer(peer_fault)) => peer_fault,
            Some(Behaviour::WrongReplies(variant)) => {
                reply_faults.push((variant, Arc::clone(&switch)));
                PeerFault::WithheldVotes
            }
            Some(Behaviour::Defect(variant)) => {
                let index = plan.seed as usize % Defect::VARIANTS.len();
                defects.push((variant.unwrap_or(Defect::VARIANTS[index].1), switch));
                continue;
            }
            Some(Behaviour::Devices(_)) | None => continue,
        };
        if let PeerFault::FalseStatements(variant) = peer_fault {
            let (signers, switch) = (signers.clone(), Arc::clone(&switch));
            statement_faults.push(FalseStatements {
                signers,
                active_colluders: Arc::clone(&active_colluders),
                variant,
                switch,
            });
        }
        adversary.add_fault(peer_fault, switch);
        has_peer_fault = true;
    }
    if has_peer_fault {
        hooks.peer_interceptor = Some(Box::new(PeerAdapter {
            adversary,
            active_colluders,
        }));
    }
    if !reply_faults.is_empty() || !statement_faults.is_empty() {
        hooks.create_device_interceptor = Some(Box::new(move || {
            let behaviours = reply_faults.iter().cloned().map(|(variant, switch)| {
                let behaviour =
                    WrongReplies::new(identity.clone(), master_secret, variant, switch.clone());
                (behaviour, switch)
            });
            Box::new(DeviceAdapter {
                replies: behaviours.collect(),
                statements: statement_faults.clone(),
            })
        }));
    }
    hooks.wrap_implementation = Some(Box::new(move |implementation| {
        implementation.wrap(move |authority, _| {
            (defects.iter().cloned()).fold(authority, |inner, (defect, switch)| {
                Box::new(DefectiveAuthority {
                    inner,
                    defect,
                    switch,
                })
            })
        })
    }));
    Ok(())
}

fn load_keys(config_file: &Path) -> Result<(Identity, MasterSecret)> {
    let config = ReplicaConfig::load(config_file)?.resolve_paths(config_file);
    let keys = ReplicaKeys::load(&config.key_file)?;
    let identity = Identity {
        cluster: ClusterConfig::load_installed(&config.cluster_file)?.to_cluster(),
        replica: config.replica_index,
        signer: Arc::new(keys.to_signing_key()),
    };
    Ok((identity, keys.master_secret))
}

struct PeerAdapter {
    adversary: Adversary,
    active_colluders: Arc<AtomicU8>,
}

impl PeerAdapter {
    fn send_transmissions(&mut self, context: &mut PeerContext<'_>) {
        let colluders = ReplicaMask(self.active_colluders.load(Ordering::Relaxed));
        self.adversary.set_active_colluders(colluders);
        for (recipients, transmission) in self.adversary.poll(context.now, context.node) {
            match transmission {
                Transmission::Message(message) => context.send_message(recipients, &message),
                Transmission::Bytes(bytes) => context.send_bytes(recipients, &bytes),
            }
        }
    }
}

impl PeerInterceptor for PeerAdapter {
    fn intercept_incoming(
        &mut self,
        context: &mut PeerContext<'_>,
        sender: ReplicaId,
        message: Message,
    ) {
        (self.adversary).handle_incoming(context.now, context.node, sender, message);
    }

    /// Sends at once, so that a message that precedes a sync does not wait for it.
    fn intercept_outgoing(
        &mut self,
        context: &mut PeerContext<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        (self.adversary).handle_outgoing(context.now, context.node, recipients, message);
        self.send_transmissions(context);
    }

    fn handle_tick(&mut self, context: &mut PeerContext<'_>) -> Micros {
        self.send_transmissions(context);
        self.adversary.next_deadline()
    }
}

/// The first active behaviour of each kind applies.
struct DeviceAdapter {
    replies: Vec<(WrongReplies, Arc<FaultSwitch>)>,
    statements: Vec<FalseStatements>,
}

impl DeviceAdapter {
    fn select_behaviour(&mut self) -> Option<&mut WrongReplies> {
        let active = self
            .replies
            .iter_mut()
            .find(|(_, switch)| switch.is_active());
        active.map(|(behaviour, _)| behaviour)
    }
}

impl DeviceInterceptor for DeviceAdapter {
    fn inspect_inputs(&mut self, context: &mut DeviceContext<'_>, inputs: &[Input]) {
        if let Some(behaviour) = self.select_behaviour() {
            behaviour.answer_inputs(inputs, context.output);
        }
    }

    fn intercept_frames(&mut self, context: &mut DeviceContext<'_>, frames: &[u8]) {
        let mut rewritten = Vec::new();
        let frames = match self.statements.iter().find(|it| it.switch.is_active()) {
            Some(behaviour) => {
                behaviour.rewrite_frames(frames, &mut rewritten);
                &rewritten
            }
            None => frames,
        };
        match self.select_behaviour() {
            Some(behaviour) => behaviour.rewrite_frames(frames, context.output),
            None => context.output.extend_from_slice(frames),
        }
    }

    fn intercept_seals(&mut self, sealing: (Sealer, u32), output: &mut Vec<u8>, start: usize) {
        if let Some(behaviour) = self.select_behaviour() {
            behaviour.rewrite_seals(sealing, output, start);
        }
    }
}
