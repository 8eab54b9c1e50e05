//! The replies to commands, including the dispatchers' queries. Nothing here changes the state.

use std::collections::BTreeSet;

use vumara_authority::{
    Command, CommandHeader, CommandRefusal as Refusal, CommandReply, Proposal, ReasonEntry,
    Restriction, RestrictionDetails, RestrictionId, RestrictionRecord, TrainDetails, TrainEntry,
    TrainId, build_page,
};

use crate::{schema::Database, tickets::project_blocks};

impl Database {
    fn select_restrictions_from(
        &self,
        first_id: RestrictionId,
    ) -> impl Iterator<Item = (RestrictionId, &RestrictionRecord)> {
        (self.restrictions.range(first_id..)).map(|(&id, record)| (id, record.as_ref()))
    }

    fn select_train_details(&self, train: TrainId) -> TrainDetails {
        let ticket = self.tickets.get(train);
        let awaited_blocks: Vec<_> = ticket
            .into_iter()
            .flat_map(|ticket| project_blocks(ticket, &self.configuration.layout))
            .collect();
        let queue_position = ticket.map_or(0, |ticket| {
            let older = awaited_blocks
                .iter()
                .flat_map(|&block| self.tickets.select_older(block, ticket.number));
            1 + BTreeSet::from_iter(older).len() as u32
        });
        let removal = self.removals.get(train).filter(|_| self.is_removed(train));
        TrainDetails {
            record: self.select_train_record(train),
            remaining_wait_ms: self.select_remaining_wait(train).unwrap_or(0),
            removal_serial: removal.map(|creation| creation.serial),
            yield_order: self.yields.get(train),
            awaited_blocks,
            queue_position,
        }
    }

    fn select_train_entry(&self, train: TrainId) -> TrainEntry {
        TrainEntry {
            train,
            name: self.texts.get_name(train).to_owned(),
            record: self.select_train_record(train),
            // A train has at most 64 passages in its path and 64 outside it.
            passage_count: self.passages.select(train).len() as u8,
        }
    }

    /// Returns the reply to `command`, from the state after its effect.
    pub fn select_command_reply(
        &self,
        header: &CommandHeader,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        let judged_at_ms = self.time_ms.max(header.detection_timestamp_ms);
        let select_summary = |record| self.select_summary(record, judged_at_ms);
        Ok(match *command {
            Command::Impose {
                id,
                ref restriction,
            }
            | Command::ImposeWithReason {
                id,
                ref restriction,
                ..
            } => {
                let summary = select_summary(self.get_restriction(id)?);
                let removed_blocks = match restriction {
                    Restriction::StopBlocks { blocks } => self.select_removed_blocks(blocks),
                    _ => Vec::new(),
                };
                if removed_blocks.is_empty() {
                    CommandReply::Imposed(summary)
                } else {
                    CommandReply::PartlyImposed {
                        summary,
                        removed_blocks,
                    }
                }
            }
            Command::RevokeKeys { device } => CommandReply::KeysRevoked { device },
            Command::ListRestrictions { first_id } => {
                let tuples = self.select_restrictions_from(first_id);
                let (entries, next_id) = build_page(tuples, |_, record| select_summary(record));
                CommandReply::Restrictions { entries, next_id }
            }
            Command::ListReasons { first_id } => {
                let tuples = self.select_restrictions_from(first_id);
                let (entries, next_id) = build_page(tuples, |id, record| ReasonEntry {
                    summary: select_summary(record),
                    reason: self.texts.get_reason(id).to_owned(),
                });
                CommandReply::Reasons { entries, next_id }
            }
            Command::ListRestrictionDetails { first_id } => {
                let tuples = self.select_restrictions_from(first_id);
                let (entries, next_id) = build_page(tuples, |id, record| RestrictionDetails {
                    summary: select_summary(record),
                    serial: record.creation.serial,
                    reason: self.texts.get_reason(id).to_owned(),
                });
                CommandReply::RestrictionDetails { entries, next_id }
            }
            Command::ListTrains { first_train } => {
                let trains = (first_train.0..self.configuration.train_count).map(TrainId);
                let tuples = trains.map(|train| (train, ()));
                let (entries, next_train) =
                    build_page(tuples, |train, ()| self.select_train_entry(train));
                CommandReply::Trains {
                    entries,
                    next_train,
                }
            }
            Command::ListPassages { train } => CommandReply::Passages {
                entries: self.passages.select_records(train).collect(),
            },
            Command::ListProposals { first_index } => {
                let tuples = (0..u32::MAX).zip(self.proposes.select_live(self.time_ms));
                let (entries, next_index) =
                    build_page(tuples.skip(first_index as usize), |_, proposal| Proposal {
                        expires_at_ms: header.label_expiry(proposal.expires_at_ms),
                        ..proposal
                    });
                CommandReply::Proposals {
                    entries,
                    next_index,
                }
            }
            Command::ShowRestriction { id } => {
                let record = self.get_restriction(id)?;
                CommandReply::Restriction {
                    summary: select_summary(record),
                    restriction: record.restriction.clone(),
                }
            }
            Command::ShowTrain { train } => CommandReply::Train {
                record: self.select_train_record(train),
                remaining_wait_ms: self.select_remaining_wait(train).unwrap_or(0),
            },
            Command::ShowTrainDetails { train } => {
                CommandReply::TrainDetails(self.select_train_details(train))
            }
            Command::ShowTrainHolding { train } => CommandReply::TrainHolding {
                details: self.select_train_details(train),
                is_confirmed: self.unconfirmed.get(train).is_none(),
            },
            Command::ShowBlock { block } => CommandReply::Block {
                holder: self.select_holder(block),
                detection: self.select_detection(block, judged_at_ms),
                closure: self.select_closure(block, None),
                speed_limit_kmh: self.select_speed_limit(block),
                is_stopped: self.is_stopped(block),
            },
            Command::ShowSwitches { block } => CommandReply::Switches {
                record: self.select_switch_record(block),
                controls_switches: self.configuration.controls_switches,
            },
            _ => CommandReply::Applied,
        })
    }
}
