//! Restriction summaries, pages, and descriptions of blocks and trains for dispatchers.

use std::collections::BTreeSet;

use vumara_authority::{
    BlockId, CommandHeader, CommandReply, Detection, Proposal, ReasonEntry, Restriction,
    RestrictionDetails, RestrictionId, RestrictionKind, RestrictionRecord, RestrictionSummary,
    TrainDetails, TrainEntry, TrainId, TrainStatus, build_page,
};

use crate::Tables;

impl Tables {
    pub(crate) fn summarize_restriction(
        &self,
        header: &CommandHeader,
        record: &RestrictionRecord,
    ) -> RestrictionSummary {
        let mut is_in_force = true;
        let (kind, block_count) = match record.restriction {
            Restriction::Closure { ref blocks } => {
                is_in_force = self.is_closure_in_force(header, blocks)
                    && !self.passages.has_exemption(record.id, blocks);
                (RestrictionKind::Closure, blocks.len())
            }
            Restriction::StopBlocks { ref blocks } => (RestrictionKind::StopBlocks, blocks.len()),
            Restriction::StopTrain { train } => (RestrictionKind::StopTrain { train }, 0),
            Restriction::StopAll => (RestrictionKind::StopAll, 0),
            Restriction::SpeedLimit {
                ref blocks,
                speed_kmh,
            } => (RestrictionKind::SpeedLimit { speed_kmh }, blocks.len()),
        };
        RestrictionSummary {
            id: record.id,
            owner: record.owner,
            kind,
            block_count: block_count as u16,
            is_in_force,
        }
    }

    fn is_closure_in_force(&self, header: &CommandHeader, blocks: &[BlockId]) -> bool {
        let mut has_existing_block = false;
        for &block in blocks {
            if self.contains_block(block) {
                if self.find_holder(block).is_some()
                    || self.get_command_detection(header, block) != Detection::Clear
                {
                    return false;
                }
                has_existing_block = true;
            }
        }
        has_existing_block
    }

    fn get_command_detection(&self, header: &CommandHeader, block: BlockId) -> Detection {
        let judged_at_ms = header.detection_timestamp_ms.max(self.batch_time_ms);
        self.blocks.get_detection(block, judged_at_ms)
    }

    fn build_restriction_page<Entry>(
        &self,
        first_id: RestrictionId,
        build_entry: impl Fn(&RestrictionRecord) -> Entry,
    ) -> (Vec<Entry>, Option<RestrictionId>) {
        let records = self.restrictions.list_records(first_id);
        build_page(records.map(|record| (record.id, record)), |_, record| {
            build_entry(record)
        })
    }

    pub(crate) fn list_restrictions(
        &self,
        header: &CommandHeader,
        first_id: RestrictionId,
    ) -> CommandReply {
        let (entries, next_id) = self.build_restriction_page(first_id, |record| {
            self.summarize_restriction(header, record)
        });
        CommandReply::Restrictions { entries, next_id }
    }

    pub(crate) fn list_reasons(
        &self,
        header: &CommandHeader,
        first_id: RestrictionId,
    ) -> CommandReply {
        let (entries, next_id) = self.build_restriction_page(first_id, |record| ReasonEntry {
            summary: self.summarize_restriction(header, record),
            reason: self.texts.get_reason(record.id).to_owned(),
        });
        CommandReply::Reasons { entries, next_id }
    }

    pub(crate) fn list_restriction_details(
        &self,
        header: &CommandHeader,
        first_id: RestrictionId,
    ) -> CommandReply {
        let (entries, next_id) =
            self.build_restriction_page(first_id, |record| RestrictionDetails {
                summary: self.summarize_restriction(header, record),
                serial: record.creation.serial,
                reason: self.texts.get_reason(record.id).to_owned(),
            });
        CommandReply::RestrictionDetails { entries, next_id }
    }

    pub(crate) fn list_trains(&self, first_train: TrainId) -> CommandReply {
        let trains =
            (first_train.0..self.configuration.train_count).map(|index| (TrainId(index), ()));
        let (entries, next_train) = build_page(trains, |train, ()| TrainEntry {
            train,
            name: self.texts.get_name(train).to_owned(),
            record: self.trains.export_record(train),
            // At most `MAX_PATH_LENGTH` passages are in the path, and as many outside it.
            passage_count: self.passages.get_row(train).len() as u8,
        });
        CommandReply::Trains {
            entries,
            next_train,
        }
    }

    pub(crate) fn list_proposals(&self, header: &CommandHeader, first_index: u32) -> CommandReply {
        let proposals = self.proposals.export_records(self.batch_time_ms);
        let rows = (0..proposals.len() as u32)
            .zip(proposals)
            .skip(first_index as usize);
        let (entries, next_index) = build_page(rows, |_, proposal| Proposal {
            expires_at_ms: header.label_expiry(proposal.expires_at_ms),
            ..proposal
        });
        CommandReply::Proposals {
            entries,
            next_index,
        }
    }

    pub(crate) fn build_train_details(&self, train: TrainId) -> TrainDetails {
        let record = self.trains.export_record(train);
        let removal = self
            .removals
            .get(train.0)
            .filter(|_| record.status != TrainStatus::Active);
        let mut details = TrainDetails {
            record,
            remaining_wait_ms: self.compute_remaining_wait_ms(train),
            removal_serial: removal.map(|removal| removal.creation.serial),
            yield_order: self.yield_orders.get_order(train),
            awaited_blocks: Vec::new(),
            queue_position: 0,
        };
        if let Some(ticket) = self.tickets.get_ticket(train, self.batch_time_ms) {
            let older_trains: BTreeSet<_> = self
                .list_preceding_tickets(ticket)
                .map(|older| older.train)
                .collect();
            details.awaited_blocks = self.list_ticket_blocks(ticket).collect();
            details.queue_position = 1 + older_trains.len() as u32;
        }
        details
    }

    pub(crate) fn describe_block(&self, header: &CommandHeader, block: BlockId) -> CommandReply {
        let effect = self.restrictions.get_effect(block);
        CommandReply::Block {
            holder: self.find_holder(block),
            detection: self.get_command_detection(header, block),
            closure: effect.closure,
            speed_limit_kmh: effect.speed_limit_kmh,
            is_stopped: effect.is_stopped,
        }
    }
}
