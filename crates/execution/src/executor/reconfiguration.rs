//! What a replica does when its state has crossed a configuration change.

use super::Executor;
use std::sync::Arc;
use vumara_change::Chain;
use vumara_consensus::ExecutionEvent;
use vumara_protocol::{Identity, LinkSignature, SignatureDomain, SignedMessage};

/// No signed message begins like this.
const PROBE_MESSAGE: &[u8] = b"\0key probe";

/// Returns the first tick at which the key of `identity` no longer counts, if `chain` replaces it.
pub fn find_retirement_tick(identity: &Identity, chain: &Chain) -> Option<u64> {
    let signature = identity.signer.sign_message(PROBE_MESSAGE);
    let item = SignedMessage {
        signer: identity.replica,
        message: PROBE_MESSAGE,
        signature: &signature,
    };
    let link = chain.iter_links().find(|link| {
        let previous = chain.get_cluster(link.amendment.number - 1);
        (link.amendment.get_new_key()).is_some_and(|(replica, _)| replica == identity.replica)
            && previous.verifier.verify_signatures(&[item])
    })?;
    Some(if link.epoch < identity.cluster.epoch {
        0
    } else {
        link.first_tick
    })
}

impl Executor {
    /// Follows the state's device table, controllers, chain and implementation. Call it whenever it has changed.
    pub(super) fn follow_state(&mut self) {
        let Some(state) = &mut self.state else {
            return;
        };
        state.start_watcher();
        if !Arc::ptr_eq(&self.table, state.table()) {
            self.table = state.table().clone();
            self.routes.set_table(self.table.clone());
        }
        let controllers = &state.configuration().controllers;
        if controllers.len() > self.controller_count {
            self.controller_count = controllers.len();
            for outbox in &mut self.output.outboxes {
                outbox.controllers = Some(controllers.clone());
            }
        }
        let identity = &self.replies.identity;
        if state.chain().is_ahead_of(&self.chain) {
            self.chain = state.chain().clone();
            // Peers must ask again, since the change may replace their key.
            self.responder = Default::default();
            self.output.chain = Some(self.chain.clone());
            for outbox in &mut self.output.outboxes {
                outbox.chain = Some(self.chain.clone());
            }
            self.retirement_tick = find_retirement_tick(identity, &self.chain);
            if let Some(upgrade) = state.change_log().find_last_upgrade(identity.cluster.epoch) {
                self.upgrade_tick = Some(upgrade.last_tick);
                (self.output.events).push(ExecutionEvent::UpgradeScheduled(upgrade));
            }
            let name = (self.chain.iter_links().rev())
                .filter_map(|link| link.amendment.replica.as_ref())
                .filter(|replica| replica.index == identity.replica)
                .find_map(|replica| replica.implementation.as_deref());
            if let Some(other) = name.and_then(|name| self.implementation.switch_to(name)) {
                self.implementation = other.clone();
                // The state reports a failure itself.
                let _ = state.replace_implementation(other);
            }
        }
        let link_answer = state.change_log().create_link_answer();
        if link_answer != self.link_answer {
            self.link_answer.clone_from(&link_answer);
            let signed = link_answer.map(|answer| {
                let signature =
                    identity.sign_payload(SignatureDomain::AnswerRoot, &answer.compute_leaf());
                Arc::new(LinkSignature { answer, signature })
            });
            self.output.events.push(ExecutionEvent::LinkSigned(signed));
        }
        // A certificate with a later answer under the old key would fail an audit.
        if (self.retirement_tick).is_some_and(|tick| state.last_batch().tick >= tick) {
            self.output.is_key_retired = true;
            self.is_reply_enabled = false;
            self.replies.discard_resends();
        }
    }
}
