//! Commands that wait for a second dispatcher (rule 19).

use std::collections::BTreeMap;

use crate::replay::authority::{
    BlockId, Command, Configuration, DispatcherId, Proposal, RestrictionId,
};

#[derive(Clone)]
pub struct ProposalStore {
    /// Per dispatcher, each proposed command's expiry time. Expired entries remain until that
    /// dispatcher's next proposal, so readers must filter them.
    expiry_times_ms: Vec<BTreeMap<Command, u64>>,
}

impl ProposalStore {
    pub fn import(dispatcher_count: u32, proposals: &[Proposal], time_ms: u64) -> Self {
        let mut store = Self {
            expiry_times_ms: vec![BTreeMap::new(); dispatcher_count as usize],
        };
        for proposal in proposals {
            store.insert_proposal(proposal.clone(), time_ms);
        }
        store
    }

    pub fn reconfigure(&mut self, next: &Configuration) {
        self.expiry_times_ms
            .resize_with(next.dispatcher_count as usize, BTreeMap::new);
    }

    pub fn export(&self, time_ms: u64) -> Vec<Proposal> {
        self.iter_all_live(time_ms)
            .map(|(dispatcher, (command, &expires_at_ms))| Proposal {
                dispatcher,
                command: command.clone(),
                expires_at_ms,
            })
            .collect()
    }

    /// Returns the items of [`Self::iter_live`] for each dispatcher, in snapshot order.
    pub fn iter_all_live(
        &self,
        time_ms: u64,
    ) -> impl Iterator<Item = (DispatcherId, (&Command, &u64))> {
        (0..self.expiry_times_ms.len() as u32)
            .map(DispatcherId)
            .flat_map(move |dispatcher| {
                self.iter_live(dispatcher, time_ms)
                    .map(move |entry| (dispatcher, entry))
            })
    }

    /// Returns the proposals of `dispatcher` that are live at `time_ms`, with their expiry times.
    pub fn iter_live(
        &self,
        dispatcher: DispatcherId,
        time_ms: u64,
    ) -> impl Iterator<Item = (&Command, &u64)> {
        self.expiry_times_ms[dispatcher.0 as usize]
            .iter()
            .filter(move |&(_, &expires_at_ms)| expires_at_ms >= time_ms)
    }

    /// Tests whether a dispatcher other than `sender` has a proposal of `command` live at `time_ms`.
    pub fn is_proposed_by_other(
        &self,
        sender: DispatcherId,
        command: &Command,
        time_ms: u64,
    ) -> bool {
        (0..)
            .zip(&self.expiry_times_ms)
            .filter(|&(dispatcher, _)| dispatcher != sender.0)
            .filter_map(|(_, proposals)| proposals.get(command))
            .any(|&expires_at_ms| expires_at_ms >= time_ms)
    }

    /// Creates or overwrites `proposal`, and discards its dispatcher's proposals expired at `time_ms`.
    pub fn insert_proposal(&mut self, proposal: Proposal, time_ms: u64) {
        let proposals = &mut self.expiry_times_ms[proposal.dispatcher.0 as usize];
        proposals.insert(proposal.command, proposal.expires_at_ms);
        proposals.retain(|_, expires_at_ms| *expires_at_ms >= time_ms);
    }

    pub fn delete_all(&mut self) {
        self.expiry_times_ms.fill_with(BTreeMap::new);
    }

    pub fn delete_expiring_before(&mut self, time_ms: u64) {
        for proposals in &mut self.expiry_times_ms {
            proposals.retain(|_, expires_at_ms| *expires_at_ms >= time_ms);
        }
    }

    pub fn delete_by_command(&mut self, command: &Command) {
        for proposals in &mut self.expiry_times_ms {
            proposals.remove(command);
        }
    }

    /// Deletes every proposal of `PermitPassage` whose `closure` is `id`.
    pub fn delete_by_closure(&mut self, id: RestrictionId) {
        for proposals in &mut self.expiry_times_ms {
            proposals.retain(|command, _| {
                !matches!(command, Command::PermitPassage { closure, .. } if *closure == Some(id))
            });
        }
    }

    /// Deletes every proposal of `ClampSwitch` for that switch, whatever its position.
    pub fn delete_by_clamped_switch(&mut self, clamped_block: BlockId, clamped_index: u16) {
        for proposals in &mut self.expiry_times_ms {
            proposals.retain(|command, _| {
                !matches!(*command, Command::ClampSwitch { block, switch_index, .. }
                    if (block, switch_index) == (clamped_block, clamped_index))
            });
        }
    }

    pub fn delete_by_dispatcher(&mut self, dispatcher: DispatcherId) {
        self.expiry_times_ms[dispatcher.0 as usize].clear();
    }
}
