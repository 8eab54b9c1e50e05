//! Commands that wait for a second dispatcher (rule 19).

use vumara_authority::{
    BlockId, Command, CommandRefusal, Configuration, DispatcherId, Proposal, RestrictionId,
};

/// One row per dispatcher, of at most `max_proposals_per_dispatcher` proposals in any order.
/// Expired ones stay until their dispatcher proposes again.
#[derive(Clone)]
pub(crate) struct ProposalTable {
    max_row_length: usize,
    rows: Vec<Vec<Proposal>>,
}

impl ProposalTable {
    pub fn from_records(configuration: &Configuration, proposals: &[Proposal]) -> Self {
        let mut rows = vec![Vec::new(); configuration.dispatcher_count as usize];
        for proposal in proposals {
            rows[proposal.dispatcher.0 as usize].push(proposal.clone());
        }
        Self {
            max_row_length: configuration.parameters.max_proposals_per_dispatcher as usize,
            rows,
        }
    }

    /// Whether a dispatcher other than `sender` has a proposal of `command` at `time_ms`.
    pub fn is_proposed_by_other(
        &self,
        sender: DispatcherId,
        command: &Command,
        time_ms: u64,
    ) -> bool {
        self.rows.iter().flatten().any(|proposal| {
            proposal.dispatcher != sender
                && proposal.expires_at_ms >= time_ms
                && proposal.command == *command
        })
    }

    /// Creates or overwrites `proposal`, unless that would exceed its dispatcher's quota.
    pub fn store_proposal(
        &mut self,
        proposal: Proposal,
        batch_time_ms: u64,
    ) -> Result<(), CommandRefusal> {
        let row = &mut self.rows[proposal.dispatcher.0 as usize];
        // Removing an equal live proposal frees its slot, so a refusal never loses one.
        row.retain(|stored| {
            stored.expires_at_ms >= batch_time_ms && stored.command != proposal.command
        });
        if row.len() >= self.max_row_length {
            return Err(CommandRefusal::TooManyProposals);
        }
        row.push(proposal);
        Ok(())
    }

    /// Deletes every dispatcher's proposal of `command`.
    pub fn delete_by_command(&mut self, command: &Command) {
        for row in &mut self.rows {
            row.retain(|proposal| proposal.command != *command);
        }
    }

    /// Deletes every dispatcher's proposals of `Lift { id }` and of passages through closure `id`.
    pub fn delete_by_restriction(&mut self, id: RestrictionId) {
        for row in &mut self.rows {
            row.retain(|proposal| match proposal.command {
                Command::Lift { id: lifted_id } => lifted_id != id,
                Command::PermitPassage { closure, .. } => closure != Some(id),
                _ => true,
            });
        }
    }

    /// Deletes every dispatcher's proposals of `ClampSwitch` for one switch.
    pub fn delete_by_switch(&mut self, clamped_block: BlockId, clamped_index: u16) {
        for row in &mut self.rows {
            row.retain(|proposal| {
                !matches!(proposal.command, Command::ClampSwitch { block, switch_index, .. }
                    if (block, switch_index) == (clamped_block, clamped_index))
            });
        }
    }

    /// Deletes the proposals that expire before `time_ms`.
    pub fn delete_expired(&mut self, time_ms: u64) {
        for row in &mut self.rows {
            row.retain(|proposal| proposal.expires_at_ms >= time_ms);
        }
    }

    pub fn count_live(&self, dispatcher: DispatcherId, batch_time_ms: u64) -> usize {
        let row = self.rows[dispatcher.0 as usize].iter();
        row.filter(|proposal| proposal.expires_at_ms >= batch_time_ms)
            .count()
    }

    pub fn delete_by_dispatcher(&mut self, dispatcher: DispatcherId) {
        self.rows[dispatcher.0 as usize].clear();
    }

    /// Returns the live proposals, by ascending dispatcher and then command.
    pub fn export_records(&self, batch_time_ms: u64) -> Vec<Proposal> {
        let mut proposals = Vec::new();
        for row in &self.rows {
            let row_start = proposals.len();
            for proposal in row {
                if proposal.expires_at_ms >= batch_time_ms {
                    proposals.push(proposal.clone());
                }
            }
            proposals[row_start..].sort_by(|left, right| left.command.cmp(&right.command));
        }
        proposals
    }
}
