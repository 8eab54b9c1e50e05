//! Gives the last applied change its certificate, from the signatures that replicas order.

use super::{AppliedChange, ChangeLog, Configurations};
use crate::{ChangeRefusal, ClusterReply, SignedLink};
use vumara_protocol::{Answer, Batch, BatchId};

impl ChangeLog {
    /// Returns what each replica signs while a link is in force and has no certificate.
    pub fn create_link_answer(&self) -> Option<Answer> {
        let change = self.get_unpublished_change()?;
        (change.activation_height).map(|height| change.link.clone().into_answer(height))
    }

    fn get_unpublished_change(&self) -> Option<&AppliedChange> {
        self.changes
            .last()
            .filter(|last| last.signed_link.is_none())
    }
}

impl Configurations {
    /// Records whether the newest link is in force in `batch`, and publishes it if `batch` has 3 valid
    /// signatures. Call it after the batch's inputs.
    pub fn finish_batch(&mut self, batch: &Batch) {
        let Some(last) = (self.log.changes.last_mut()).filter(|last| last.signed_link.is_none())
        else {
            return;
        };
        if self.chain.find_number_at_tick(batch.id().tick) == self.chain.number() {
            last.activation_height.get_or_insert(batch.id().height);
            let epoch = self.chain.current().epoch;
            last.signed_link = (SignedLink::list_publications(batch).into_iter())
                .map(|candidate| SignedLink { epoch, ..candidate })
                .find(|candidate| self.chain.publish_link(candidate.clone()).is_ok());
        }
    }

    /// Executes [`crate::ClusterCommand::ShowConfiguration`] in `batch`.
    pub fn show_configuration(&self, batch: BatchId) -> ClusterReply {
        let number = self.chain.number();
        match self.log.get_unpublished_change().map(|it| it.link.clone()) {
            None => ClusterReply::Published { number },
            Some(link) if self.chain.find_number_at_tick(batch.tick) < number => {
                ClusterReply::Pending { link }
            }
            Some(link) => ClusterReply::Current { link },
        }
    }

    /// Executes [`crate::ClusterCommand::ReadChange`].
    pub fn read_change(&self, number: u32, offset: u32) -> ClusterReply {
        let Some(change) = self.log.changes.get((number as usize).wrapping_sub(1)) else {
            return ClusterReply::Refused(ChangeRefusal::UnknownChange);
        };
        let (byte_count, bytes) = (change.bytes.len() as u32, change.copy_part(offset));
        match change.signed_link.clone() {
            Some(signed_link) => ClusterReply::ChangePart {
                byte_count,
                signed_link,
                bytes,
            },
            None => ClusterReply::AppliedChangePart { byte_count, bytes },
        }
    }
}
