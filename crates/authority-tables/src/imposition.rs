//! The commands that impose and lift restrictions (rules 13 to 15).

use vumara_authority::{
    BlockId, CommandHeader, CommandRefusal, CommandReply, MAX_RESTRICTION_BLOCK_COUNT, Restriction,
    RestrictionId, RestrictionRecord, Texts,
};

use crate::Tables;
use crate::checks::check_block_list;

impl Tables {
    /// Runs the checks of `ImposeWithReason`, and stores `restriction` if they pass.
    pub(crate) fn impose_restriction(
        &mut self,
        header: &CommandHeader,
        id: RestrictionId,
        restriction: &Restriction,
        reason: &str,
    ) -> Result<CommandReply, CommandRefusal> {
        Texts::check_reason(reason)?;
        let mut restriction = restriction.clone();
        let removed_blocks = self.resolve_restriction(&mut restriction)?;
        if self.restrictions.get_record(id).is_some() {
            return Err(CommandRefusal::IdentifierInUse);
        }
        let owner = header.session.dispatcher;
        let parameters = &self.configuration.parameters;
        if self.restrictions.get_owned_count(owner) >= parameters.max_restrictions_per_dispatcher {
            return Err(CommandRefusal::TooManyRestrictions);
        }

        if let Restriction::Closure { blocks } = &restriction {
            for &block in blocks {
                if self.trains.get_holder(block).is_none() {
                    self.clear_commanded_positions(block);
                }
            }
        }
        let is_reused = self.lifted_buckets.get(get_bucket(id).into()).is_some();
        let creation = self.issue_creation(Some(header.session), is_reused);
        let record = RestrictionRecord {
            id,
            owner,
            restriction,
            creation,
        };
        let summary = self.summarize_restriction(header, &record);
        self.restrictions.insert_record(record);
        self.texts.set_reason(id, reason);
        if removed_blocks.is_empty() {
            return Ok(CommandReply::Imposed(summary));
        }
        Ok(CommandReply::PartlyImposed {
            summary,
            removed_blocks,
        })
    }

    /// Checks the fields of `restriction`, and replaces the retired blocks of a `StopBlocks`.
    /// Returns the `removed_blocks` of rule 27.
    fn resolve_restriction(
        &self,
        restriction: &mut Restriction,
    ) -> Result<Vec<BlockId>, CommandRefusal> {
        match restriction {
            Restriction::Closure { blocks } => {
                self.check_existing_blocks(blocks, MAX_RESTRICTION_BLOCK_COUNT)?;
            }
            Restriction::SpeedLimit { blocks, speed_kmh } => {
                self.check_existing_blocks(blocks, MAX_RESTRICTION_BLOCK_COUNT)?;
                if *speed_kmh == 0 {
                    return Err(CommandRefusal::ZeroSpeed);
                }
            }
            Restriction::StopBlocks { blocks } => {
                let block_count = self.configuration.layout.block_count();
                check_block_list(blocks, MAX_RESTRICTION_BLOCK_COUNT, |block| {
                    block.0 < block_count
                })?;
                let resolution = self.successions.resolve_blocks(blocks);
                if resolution.existing_blocks.is_empty() {
                    return Err(CommandRefusal::UnknownBlock { block: blocks[0] });
                }
                if resolution.existing_blocks.len() > MAX_RESTRICTION_BLOCK_COUNT {
                    return Err(CommandRefusal::TooManyBlocks);
                }
                *blocks = resolution.existing_blocks;
                return Ok(resolution.removed_blocks);
            }
            Restriction::StopTrain { train } => {
                self.find_train_status(*train)?;
            }
            Restriction::StopAll => {}
        }
        Ok(Vec::new())
    }

    pub(crate) fn lift_restriction(&mut self, id: RestrictionId) {
        let bucket = get_bucket(id);
        self.lifted_buckets.insert(bucket.into(), bucket);
        self.restrictions.remove_record(id);
        self.texts.set_reason(id, "");
        self.proposals.delete_by_restriction(id);
        self.passages.clear_closure(id);
    }
}

/// Returns `id` modulo 65,536.
fn get_bucket(id: RestrictionId) -> u16 {
    id.0 as u16
}
