//! Commands that need two dispatchers (rule 19).

use crate::BitsetAuthority;
use crate::refusals::require;
use vumara_authority::CommandRefusal as Refusal;
use vumara_authority::{BlockId, Command, CommandHeader, CommandReply, RestrictionId};

impl BitsetAuthority {
    pub(crate) fn delete_proposals(&mut self, command: &Command) {
        for proposals in &mut self.proposals {
            proposals.remove(command);
        }
    }

    /// Deletes every proposal of `PermitPassage` whose `closure` is `id`.
    pub(crate) fn delete_passage_proposals(&mut self, id: RestrictionId) {
        for proposals in &mut self.proposals {
            proposals.retain(|command, _| !matches!(command, Command::PermitPassage { closure, .. } if *closure == Some(id)));
        }
    }

    /// Deletes every proposal of `ClampSwitch` for the switch with `index` in `switch_block`.
    pub(crate) fn delete_clamp_proposals(&mut self, switch_block: BlockId, index: u16) {
        for proposals in &mut self.proposals {
            proposals.retain(|command, _| !matches!(*command, Command::ClampSwitch { block, switch_index, .. } if (block, switch_index) == (switch_block, index)));
        }
    }

    /// Rule 19. Returns `None` if another dispatcher has confirmed `command`.
    pub(crate) fn record_proposal(
        &mut self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<Option<CommandReply>, Refusal> {
        let (sender, timestamp_ms) = (header.session.dispatcher, header.timestamp_ms);
        let defer = |expires_at_ms| {
            Ok(Some(CommandReply::AwaitingConfirmation {
                expires_at_ms: header.label_expiry(expires_at_ms),
            }))
        };
        if timestamp_ms < self.min_command_ms {
            return defer(0);
        }
        let (time_ms, parameters) = (self.time_ms, self.configuration.parameters);
        let is_confirmed = self.proposals.iter().zip(0..).any(|(proposals, index)| {
            index != sender.0 && proposals.get(command) >= Some(&timestamp_ms.max(time_ms))
        });
        let expires_at_ms = timestamp_ms
            .min(time_ms)
            .saturating_add(parameters.confirmation_window_ms);
        if is_confirmed && expires_at_ms >= time_ms {
            self.delete_proposals(command);
            return Ok(None);
        }
        let own = &mut self.proposals[sender.0 as usize];
        own.retain(|_, expires_at_ms| *expires_at_ms >= time_ms);
        let has_capacity = own.len() < parameters.max_proposals_per_dispatcher as usize;
        require(
            has_capacity || own.contains_key(command),
            Refusal::TooManyProposals,
        )?;
        own.insert(command.clone(), expires_at_ms);
        defer(expires_at_ms)
    }
}
