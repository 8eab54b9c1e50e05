//! The queries.

use vumara_authority::{
    BlockId, Command, CommandHeader, CommandRefusal, CommandReply, Detection, PAGE_LENGTH,
    Proposal, ReasonEntry, Restriction, RestrictionDetails, RestrictionId, RestrictionKind,
    RestrictionRecord, RestrictionSummary, TrainDetails, TrainEntry, TrainId,
};

use super::{Model, get_blocks};

/// Returns the page of the ascending `(key, entry)` pairs from `first_key` on, and the next key.
fn build_page<Key: Ord, Entry>(
    pairs: impl Iterator<Item = (Key, Entry)>,
    first_key: Key,
) -> (Vec<Entry>, Option<Key>) {
    let mut pairs = pairs.filter(|(key, _)| *key >= first_key);
    let entries = pairs
        .by_ref()
        .take(PAGE_LENGTH)
        .map(|(_, entry)| entry)
        .collect();
    (entries, pairs.next().map(|(key, _)| key))
}

impl Model {
    pub(super) fn answer_query(
        &self,
        header: &CommandHeader,
        query: &Command,
    ) -> Result<CommandReply, CommandRefusal> {
        Ok(match *query {
            Command::ListRestrictions { first_id } => {
                let (entries, next_id) = self.list_details(header, first_id, |it| it.summary);
                CommandReply::Restrictions { entries, next_id }
            }
            Command::ListReasons { first_id } => {
                let (entries, next_id) = self.list_details(header, first_id, |it| ReasonEntry {
                    summary: it.summary,
                    reason: it.reason,
                });
                CommandReply::Reasons { entries, next_id }
            }
            Command::ListRestrictionDetails { first_id } => {
                let (entries, next_id) = self.list_details(header, first_id, |it| it);
                CommandReply::RestrictionDetails { entries, next_id }
            }
            Command::ListTrains { first_train } => self.list_trains(first_train),
            Command::ListPassages { train } => CommandReply::Passages {
                entries: self.list_passages(train),
            },
            Command::ListProposals { first_index } => self.list_proposals(header, first_index),
            Command::ShowRestriction { id } => {
                let record = self.find_restriction(id)?;
                CommandReply::Restriction {
                    summary: self.summarize_restriction(header, record),
                    restriction: record.restriction.clone(),
                }
            }
            Command::ShowTrain { train } => {
                let TrainDetails {
                    record,
                    remaining_wait_ms,
                    ..
                } = self.describe_train(train);
                CommandReply::Train {
                    record,
                    remaining_wait_ms,
                }
            }
            Command::ShowTrainDetails { train } => {
                CommandReply::TrainDetails(self.describe_train(train))
            }
            Command::ShowTrainHolding { train } => CommandReply::TrainHolding {
                details: self.describe_train(train),
                is_confirmed: !self.state.unconfirmed_trains.contains(&train),
            },
            Command::ShowBlock { block } => CommandReply::Block {
                holder: self.find_holder(block),
                detection: self.get_queried_detection(header, block),
                closure: self.find_closure(block, None),
                speed_limit_kmh: self.find_speed_limit(block),
                is_stopped: self.is_stopped(block),
            },
            Command::ShowSwitches { block } => CommandReply::Switches {
                record: self.get_switch_record(block),
                controls_switches: self.configuration.controls_switches,
            },
            _ => unreachable!("command={query:?} is no query"),
        })
    }

    fn get_queried_detection(&self, header: &CommandHeader, block: BlockId) -> Detection {
        self.get_detection(
            block,
            header
                .detection_timestamp_ms
                .saturating_sub(self.state.batch_time_ms),
        )
    }

    pub(super) fn summarize_restriction(
        &self,
        header: &CommandHeader,
        record: &RestrictionRecord,
    ) -> RestrictionSummary {
        let kind = match record.restriction {
            Restriction::Closure { .. } => RestrictionKind::Closure,
            Restriction::StopBlocks { .. } => RestrictionKind::StopBlocks,
            Restriction::StopTrain { train } => RestrictionKind::StopTrain { train },
            Restriction::StopAll => RestrictionKind::StopAll,
            Restriction::SpeedLimit { speed_kmh, .. } => RestrictionKind::SpeedLimit { speed_kmh },
        };
        let blocks = get_blocks(&record.restriction).unwrap_or_default();
        let mut live_blocks = blocks
            .iter()
            .filter(|&&block| self.block_exists(block))
            .peekable();
        let is_in_force = kind != RestrictionKind::Closure
            || (live_blocks.peek().is_some()
                && live_blocks.all(|&block| {
                    self.get_queried_detection(header, block) == Detection::Clear
                        && self.find_holder(block).is_none()
                        && !(self.state.passages.iter())
                            .any(|it| it.block == block && it.closure == Some(record.id))
                }));
        RestrictionSummary {
            id: record.id,
            owner: record.owner,
            kind,
            block_count: blocks.len() as u16,
            is_in_force,
        }
    }

    fn list_details<Entry>(
        &self,
        header: &CommandHeader,
        first_id: RestrictionId,
        select_fields: impl Fn(RestrictionDetails) -> Entry,
    ) -> (Vec<Entry>, Option<RestrictionId>) {
        let pairs = self.state.restrictions.iter().map(|record| {
            let details = RestrictionDetails {
                summary: self.summarize_restriction(header, record),
                serial: record.creation.serial,
                reason: self.state.find_reason(record.id).unwrap_or_default().into(),
            };
            (record.id, select_fields(details))
        });
        build_page(pairs, first_id)
    }

    fn describe_train(&self, train: TrainId) -> TrainDetails {
        let (record, ticket) = (self.get_train(train), self.find_ticket(train));
        let removal = self
            .state
            .find_removal(train)
            .filter(|_| record.status != vumara_authority::TrainStatus::Active);
        TrainDetails {
            record: record.clone(),
            remaining_wait_ms: self.get_remaining_wait(record.status),
            removal_serial: removal.map(|it| it.creation.serial),
            yield_order: self.find_yield_order(train),
            awaited_blocks: ticket
                .map(|it| self.list_awaited_blocks(it))
                .unwrap_or_default(),
            queue_position: ticket.map_or(0, |it| 1 + self.list_earlier_tickets(it).len() as u32),
        }
    }

    fn list_trains(&self, first_train: TrainId) -> CommandReply {
        let pairs = (0..self.configuration.train_count)
            .map(TrainId)
            .map(|train| {
                let record = self.state.names.iter().find(|record| record.train == train);
                let entry = TrainEntry {
                    train,
                    name: record.map_or("", |record| &record.name).into(),
                    record: self.get_train(train).clone(),
                    passage_count: self.list_passages(train).len() as u8,
                };
                (train, entry)
            });
        let (entries, next_train) = build_page(pairs, first_train);
        CommandReply::Trains {
            entries,
            next_train,
        }
    }

    fn list_proposals(&self, header: &CommandHeader, first_index: u32) -> CommandReply {
        let pairs = (0..).zip(self.state.proposals.iter().map(|it| Proposal {
            expires_at_ms: header.label_expiry(it.expires_at_ms),
            ..it.clone()
        }));
        let (entries, next_index) = build_page(pairs, first_index);
        CommandReply::Proposals {
            entries,
            next_index,
        }
    }
}
