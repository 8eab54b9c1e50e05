//! The peer side of `false_statements`.

use vumara_consensus::message::Message;
use vumara_protocol::{ReplicaMask, UpgradeStatement, UpgradeVote};

use super::context::{Behaviour, Context};
use crate::StatementFault;
use crate::false_statements::forge_certificate;

pub(super) struct FalseUpgrades(pub StatementFault);

/// Sends a vote and a certificate for another state than that of `statement`.
fn send_forgeries(context: &mut Context<'_>, mut statement: UpgradeStatement) {
    let knowledge = context.knowledge;
    statement.checkpoint.root.0[0] ^= 1;
    let vote = UpgradeVote::sign(&knowledge.identity, statement.clone());
    let repeats_signers = knowledge.identity.replica.index().is_multiple_of(2);
    let certificate = forge_certificate(knowledge.iter_identities(), statement, repeats_signers);
    for message in [
        Message::UpgradeVote(vote.into()),
        Message::UpgradeCertificate(certificate.into()),
    ] {
        context.send_message(knowledge.list_correct(), message);
    }
}

impl Behaviour for FalseUpgrades {
    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        let statement = match &message {
            Message::UpgradeVote(vote) if self.0.is_about_upgrades() => &vote.statement,
            Message::UpgradeCertificate(it) if self.0.is_about_upgrades() => &it.statement,
            _ => return context.send_message(recipients, message),
        };
        context.record_effect();
        let faulty = context.knowledge.list_faulty();
        let informed = match self.0 {
            StatementFault::PartialUpgrade => faulty.union(context.knowledge.select_victims(0, 1)),
            _ => faulty,
        };
        if self.0 == StatementFault::ForgedUpgrade {
            send_forgeries(context, statement.clone());
        }
        context.send_message(recipients.intersection(informed), message);
    }
}
