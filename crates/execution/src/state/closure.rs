//! Judges all blocks of a closure at one height.

use super::CurrentState;
use crate::ExecutionError;
use vumara_authority::{Command, CommandHeader, CommandReply, Restriction, RestrictionId};
use vumara_change::{ChangeRefusal, ClusterReply, TrackState};

impl CurrentState {
    /// Executes [`vumara_change::ClusterCommand::CheckClosure`] through the queries of the rules.
    pub(super) fn check_closure(
        &mut self,
        header: &CommandHeader,
        id: RestrictionId,
    ) -> Result<ClusterReply, ExecutionError> {
        let layout = self.configuration.layout.clone();
        let mut run_query = |query: Command| -> Result<_, ExecutionError> {
            let reply = (self.authority).apply_command(header, &query);
            self.monitor
                .check_command(header.session.dispatcher, &query, &reply)?;
            Ok(reply)
        };
        let CommandReply::Restriction {
            restriction: Restriction::Closure { mut blocks },
            ..
        } = run_query(Command::ShowRestriction { id })?
        else {
            return Ok(ClusterReply::Refused(ChangeRefusal::UnknownClosure));
        };
        blocks.retain(|&block| layout.contains_block(block) && !layout.is_retired(block));
        let mut states = Vec::with_capacity(blocks.len());
        for &block in &blocks {
            let CommandReply::Block {
                holder, detection, ..
            } = run_query(Command::ShowBlock { block })?
            else {
                return Ok(ClusterReply::Refused(ChangeRefusal::UnknownClosure));
            };
            states.push((block, holder.is_some(), detection));
        }
        let track = TrackState::evaluate(states);
        Ok(ClusterReply::Closure { track, blocks })
    }
}
