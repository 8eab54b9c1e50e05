//! Structural validation of a snapshot, so that an implementation can import it without checks.

use std::collections::BTreeSet;

use crate::texts::check_text;
use crate::{
    BlockId, BlockRecord, Command, Configuration, MAX_NAME_BYTE_COUNT, MAX_PASSAGE_SPEED_KMH,
    MAX_PATH_LENGTH, MAX_REASON_BYTE_COUNT, MAX_STORED_RESTRICTION_BLOCK_COUNT, Recovery,
    Restriction, RestrictionId, Snapshot, TrainRecord, TrainStatus,
};

/// A snapshot that is not canonical or does not fit the configuration.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid authority snapshot: {0}")]
pub struct SnapshotError(String);

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(SnapshotError(format!($($message)+)));
        }
    };
}

mod claims;
mod identities;
mod switches;

type Validation = Result<(), SnapshotError>;

impl Snapshot {
    /// Checks the sizes, orders, identifier ranges and times, that each path is connected
    /// and that no block has two holders. It takes about linear time.
    pub fn validate(&self, configuration: &Configuration) -> Validation {
        let (time_ms, counted_ms) = (self.batch_time_ms, self.counted_time_ms);
        require!(
            counted_ms <= time_ms,
            "counted_time_ms={counted_ms} exceeds batch_time_ms={time_ms}"
        );
        self.validate_blocks(configuration)?;
        self.validate_successions()?;
        self.validate_trains(configuration)?;
        self.validate_restrictions(configuration)?;
        self.validate_proposals(configuration)?;
        self.validate_passages(configuration)?;
        self.validate_serials()?;
        self.validate_withholdings(configuration)?;
        self.validate_tickets(configuration)?;
        self.validate_yield_orders()?;
        self.validate_fences()?;
        self.validate_switches(configuration)?;
        self.validate_texts()
    }

    fn validate_fences(&self) -> Validation {
        require!(
            (self.fences).is_sorted_by(|left, right| left.block < right.block),
            "fences are not in strictly ascending order"
        );
        let latest_end_ms = self.batch_time_ms.saturating_add(self.fence_duration_ms);
        for fence in &self.fences {
            require!(
                (self.blocks.get(fence.block.index()))
                    .is_some_and(|it| !matches!(it, BlockRecord::Clear { .. }))
                    && (self.is_retired(fence.block) || fence.ends_at_ms <= Some(latest_end_ms)),
                "{fence:?} has an unknown or clear block, or an invalid time"
            );
        }
        Ok(())
    }

    fn validate_blocks(&self, configuration: &Configuration) -> Validation {
        let (block_count, expected_count) = (
            self.blocks.len(),
            configuration.layout.block_count() as usize,
        );
        require!(
            block_count == expected_count,
            "block_count={block_count}, expected {expected_count}"
        );
        let max_age_ms = configuration
            .parameters
            .report_max_age_ms
            .min(self.batch_time_ms);
        for (block, record) in self.blocks.iter().enumerate() {
            if let BlockRecord::Clear { age_ms } = *record {
                require!(
                    u64::from(age_ms) <= max_age_ms,
                    "block={block} has age_ms={age_ms}, expected at most {max_age_ms}"
                );
            }
        }
        require!(
            self.releases
                .is_sorted_by(|left, right| left.block < right.block),
            "releases are not in strictly ascending order"
        );
        let release_times = self.batch_time_ms - max_age_ms..=self.batch_time_ms;
        for release in &self.releases {
            require!(
                (release.block.0 as usize) < block_count
                    && release_times.contains(&release.released_at_ms),
                "{release:?} is outside block_count={block_count} or times {release_times:?}"
            );
        }
        Ok(())
    }

    fn validate_trains(&self, configuration: &Configuration) -> Validation {
        let (train_count, expected_count) = (self.trains.len(), configuration.train_count as usize);
        require!(
            train_count == expected_count,
            "train_count={train_count}, expected {expected_count}"
        );
        let layout = &configuration.layout;
        let mut is_held = vec![false; self.blocks.len()];
        for (
            train,
            TrainRecord {
                status,
                path,
                permit,
            },
        ) in self.trains.iter().enumerate()
        {
            require!(
                path.len() <= MAX_PATH_LENGTH,
                "train={train} has path_length={}",
                path.len()
            );
            for &id in path {
                require!(
                    layout.contains_segment(id),
                    "train={train} holds unknown segment={}",
                    id.0
                );
                let block = layout.segment_block(id);
                let was_held = std::mem::replace(&mut is_held[block.index()], true);
                require!(
                    !was_held && !self.is_retired(block),
                    "train={train} holds block={}, which is already held or retired",
                    block.0
                );
            }
            let is_consistent = match *status {
                TrainStatus::Active => {
                    permit.is_empty() || self.is_block_list(permit, MAX_PATH_LENGTH)
                }
                TrainStatus::Removing { since_counted_ms } => {
                    let is_own =
                        |block: &BlockId| path.iter().any(|&id| layout.segment_block(id) == *block);
                    (permit.is_empty() || self.is_block_list(permit, MAX_PATH_LENGTH))
                        && permit.iter().all(is_own)
                        && since_counted_ms <= self.counted_time_ms
                }
                TrainStatus::Removed => permit.is_empty() && path.is_empty(),
            };
            require!(
                is_consistent,
                "train={train} has status={status:?} with path={path:?} and permit={permit:?}"
            );
        }
        require!(
            (self.restorable_blocks).is_sorted_by(|left, right| left < right)
                && (self.restorable_blocks.iter()).all(|it| is_held.get(it.index()) == Some(&true)),
            "restorable_blocks are not held blocks in strictly ascending order"
        );
        require!(
            (self.unconfirmed_trains).is_sorted_by(|left, right| left < right)
                && (self.unconfirmed_trains.iter()).all(|it| (it.0 as usize) < train_count),
            "unconfirmed_trains are not existing trains in strictly ascending order"
        );
        Ok(())
    }

    fn validate_restrictions(&self, configuration: &Configuration) -> Validation {
        require!(
            self.restrictions
                .is_sorted_by(|left, right| left.id < right.id),
            "restrictions are not in strictly ascending order"
        );
        for record in &self.restrictions {
            let is_block_list =
                |blocks| self.is_block_list(blocks, MAX_STORED_RESTRICTION_BLOCK_COUNT);
            let is_valid = match &record.restriction {
                Restriction::Closure { blocks } | Restriction::StopBlocks { blocks } => {
                    is_block_list(blocks)
                }
                Restriction::SpeedLimit { blocks, speed_kmh } => {
                    is_block_list(blocks) && *speed_kmh > 0
                }
                Restriction::StopTrain { train } => train.0 < configuration.train_count,
                Restriction::StopAll => true,
            };
            require!(
                is_valid,
                "restriction={} has an invalid block list, train or speed",
                record.id.0
            );
        }
        let owners = (self.restrictions.iter())
            .filter(|record| record.owner != Recovery::OWNER)
            .map(|record| record.owner.0);
        validate_quota(
            "restrictions",
            owners,
            configuration.dispatcher_count,
            configuration.parameters.max_restrictions_per_dispatcher,
        )
    }

    fn validate_proposals(&self, configuration: &Configuration) -> Validation {
        require!(
            self.proposals
                .is_sorted_by(|left, right| (left.dispatcher, &left.command)
                    < (right.dispatcher, &right.command)),
            "proposals are not in strictly ascending order"
        );
        let parameters = &configuration.parameters;
        let expiry_times = self.batch_time_ms
            ..=self
                .batch_time_ms
                .saturating_add(parameters.confirmation_window_ms);
        for proposal in &self.proposals {
            // A stored command is only ever compared, so its identifiers need no range check.
            let is_proposable = match &proposal.command {
                Command::PermitOnSight { blocks, .. } | Command::PermitPassage { blocks, .. } => {
                    self.is_block_list(blocks, MAX_PATH_LENGTH)
                }
                Command::Lift { .. }
                | Command::BeginRemoval { .. }
                | Command::CompleteRemoval { .. }
                | Command::ReinstateTrain { .. }
                | Command::MoveSwitch { .. }
                | Command::ClampSwitch { .. }
                | Command::RevokeKeys { .. } => true,
                _ => false,
            };
            require!(
                is_proposable && expiry_times.contains(&proposal.expires_at_ms),
                "{proposal:?} is not a two-dispatcher command that expires within {expiry_times:?}"
            );
        }
        let senders = self.proposals.iter().map(|proposal| proposal.dispatcher.0);
        validate_quota(
            "proposals",
            senders,
            configuration.dispatcher_count,
            parameters.max_proposals_per_dispatcher,
        )
    }

    fn validate_passages(&self, configuration: &Configuration) -> Validation {
        require!(
            self.passages
                .is_sorted_by(|left, right| (left.train, left.block) < (right.train, right.block)),
            "passages are not in strictly ascending order"
        );
        let mut handover_blocks = BTreeSet::new();
        for passages in self
            .passages
            .chunk_by(|left, right| left.train == right.train)
        {
            let train = passages[0].train.0;
            let Some(record) = self.trains.get(train as usize) else {
                return Err(SnapshotError(format!(
                    "a passage names unknown train={train}"
                )));
            };
            let mut unheld_count = 0;
            for passage in passages {
                let names_closure =
                    |id| matches!(self.find_restriction(id), Some(Restriction::Closure { .. }));
                require!(
                    passage.block.index() < self.blocks.len()
                        && (1..=MAX_PASSAGE_SPEED_KMH).contains(&passage.speed_kmh)
                        && passage.closure.is_none_or(names_closure),
                    "{passage:?} has an invalid block, speed or closure"
                );
                let is_held = (record.path.iter())
                    .any(|&segment| configuration.layout.segment_block(segment) == passage.block);
                unheld_count += usize::from(!is_held);
                require!(
                    !passage.is_handover || (!is_held && handover_blocks.insert(passage.block)),
                    "{passage:?} hands over a block that its train holds or that has another receiver"
                );
            }
            let max_count = if record.status == TrainStatus::Active {
                MAX_PATH_LENGTH
            } else {
                0
            };
            require!(
                unheld_count <= max_count,
                "train={train} has {unheld_count} passages outside its path, expected at most {max_count}"
            );
        }
        Ok(())
    }

    fn validate_texts(&self) -> Validation {
        require!(
            self.names
                .is_sorted_by(|left, right| left.train < right.train),
            "names are not in strictly ascending order"
        );
        let mut names = BTreeSet::new();
        for record in &self.names {
            require!(
                (record.train.0 as usize) < self.trains.len()
                    && is_stored_text(&record.name, MAX_NAME_BYTE_COUNT)
                    && names.insert(&record.name),
                "{record:?} has an unknown train, or an invalid or repeated name"
            );
        }
        require!(
            self.reasons.is_sorted_by(|left, right| left.id < right.id),
            "reasons are not in strictly ascending order"
        );
        for record in &self.reasons {
            require!(
                self.find_restriction(record.id).is_some()
                    && is_stored_text(&record.reason, MAX_REASON_BYTE_COUNT),
                "{record:?} has an unknown restriction or an invalid reason"
            );
        }
        Ok(())
    }

    fn find_restriction(&self, id: RestrictionId) -> Option<&Restriction> {
        let index = self
            .restrictions
            .binary_search_by_key(&id, |record| record.id);
        Some(&self.restrictions[index.ok()?].restriction)
    }

    fn is_block_list(&self, blocks: &[BlockId], max_length: usize) -> bool {
        blocks.len() <= max_length
            && blocks.is_sorted_by(|left, right| left < right)
            && blocks
                .last()
                .is_some_and(|block| (block.0 as usize) < self.blocks.len())
    }
}

fn is_stored_text(text: &str, max_byte_count: usize) -> bool {
    !text.is_empty() && check_text(text, max_byte_count).is_ok()
}

fn validate_quota(
    list_name: &str,
    dispatchers: impl Iterator<Item = u32>,
    dispatcher_count: u32,
    quota: u32,
) -> Validation {
    let mut counts = vec![0; dispatcher_count as usize];
    for dispatcher in dispatchers {
        require!(
            dispatcher < dispatcher_count,
            "{list_name} name dispatcher={dispatcher}, but dispatcher_count={dispatcher_count}"
        );
        counts[dispatcher as usize] += 1;
        require!(
            counts[dispatcher as usize] <= quota,
            "dispatcher={dispatcher} has more than {quota} {list_name}"
        );
    }
    Ok(())
}
