//! The replies to commands, including the dispatchers' queries. Nothing here changes the state.

use vumara_authority::{
    Command, CommandRefusal as Refusal, CommandReply, PAGE_LENGTH, ReasonEntry, RestrictionId,
    RestrictionRecord, TrainEntry, TrainId,
};

use crate::schema::Database;

/// Projects the first `PAGE_LENGTH` of the `(key, value)` `tuples`, and returns the next key.
fn select_page<K, V, Entry>(
    mut tuples: impl Iterator<Item = (K, V)>,
    project: impl Fn(V) -> Entry,
) -> (Vec<Entry>, Option<K>) {
    let page = tuples.by_ref().take(PAGE_LENGTH);
    let entries = page.map(|(_, value)| project(value)).collect();
    (entries, tuples.next().map(|(key, _)| key))
}

impl Database {
    fn select_restrictions_from(
        &self,
        first_id: RestrictionId,
    ) -> impl Iterator<Item = (RestrictionId, &RestrictionRecord)> {
        (self.restrictions.range(first_id..)).map(|(&id, record)| (id, record.as_ref()))
    }

    fn select_reason_entry(&self, record: &RestrictionRecord) -> ReasonEntry {
        ReasonEntry {
            summary: self.select_summary(record),
            reason: self
                .reasons
                .get(&record.id)
                .map_or("", AsRef::as_ref)
                .to_owned(),
        }
    }

    fn select_train_entry(&self, train: TrainId) -> TrainEntry {
        TrainEntry {
            train,
            name: self.names.get_name(train).unwrap_or_default().to_owned(),
            record: self.select_train_record(train),
            // A train has at most 64 passages in its path and 64 outside it.
            passage_count: self.passages.select(train).len() as u8,
        }
    }

    /// Returns the reply to `command`, from the state after its effect.
    pub fn select_command_reply(
        &self,
        timestamp_ms: u64,
        command: &Command,
    ) -> Result<CommandReply, Refusal> {
        Ok(match *command {
            Command::Impose { id, .. } | Command::ImposeWithReason { id, .. } => {
                CommandReply::Imposed(self.select_summary(self.get_restriction(id)?))
            }
            Command::RevokeKeys { device } => CommandReply::KeysRevoked { device },
            Command::ListRestrictions { first_id } => {
                let tuples = self.select_restrictions_from(first_id);
                let (entries, next_id) = select_page(tuples, |record| self.select_summary(record));
                CommandReply::Restrictions { entries, next_id }
            }
            Command::ListReasons { first_id } => {
                let tuples = self.select_restrictions_from(first_id);
                let (entries, next_id) =
                    select_page(tuples, |record| self.select_reason_entry(record));
                CommandReply::Reasons { entries, next_id }
            }
            Command::ListTrains { first_train } => {
                let trains = (first_train.0..self.configuration.train_count).map(TrainId);
                let tuples = trains.map(|train| (train, train));
                let (entries, next_train) =
                    select_page(tuples, |train| self.select_train_entry(train));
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
                    select_page(tuples.skip(first_index as usize), |proposal| proposal);
                CommandReply::Proposals {
                    entries,
                    next_index,
                }
            }
            Command::ShowRestriction { id } => {
                let record = self.get_restriction(id)?;
                CommandReply::Restriction {
                    summary: self.select_summary(record),
                    restriction: record.restriction.clone(),
                }
            }
            Command::ShowTrain { train } => CommandReply::Train {
                record: self.select_train_record(train),
                remaining_wait_ms: self.select_remaining_wait(train).unwrap_or(0),
            },
            Command::ShowBlock { block } => CommandReply::Block {
                holder: self.select_holder(block),
                detection: self.select_detection(block, self.time_ms.max(timestamp_ms)),
                closure: self.select_closure(block, None),
                speed_limit_kmh: self.select_speed_limit(block),
                is_stopped: self.is_stopped(block),
            },
            _ => CommandReply::Applied,
        })
    }
}
