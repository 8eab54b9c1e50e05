//! Conversion to and from the canonical snapshot.

use crate::mask::{build_prefix, iter_bits};
use crate::planes::{Plane, Planes};
use crate::restrictions::Restrictions;
use crate::{BitsetAuthority, Train};
use std::sync::Arc;
use vumara_authority::{
    Authority, BlockId, BlockRecord, Command, Configuration, DispatcherId, NameRecord, Proposal,
    ReasonRecord, Release, RestrictionRecord, SensorState, Snapshot, TrainId,
};

/// Creates the implementation from `snapshot`, which passed [`Snapshot::validate`].
pub fn restore(configuration: &Configuration, snapshot: &Snapshot) -> Box<dyn Authority> {
    let mut authority = restore_without_restrictions(configuration, snapshot);
    for record in &snapshot.restrictions {
        let index = snapshot
            .reasons
            .binary_search_by_key(&record.id, |reason| reason.id);
        let reason = index.map_or("", |index| &snapshot.reasons[index].reason);
        authority
            .restrictions
            .insert(record, reason, &mut authority.planes);
    }
    Box::new(authority)
}

pub(crate) fn restore_without_restrictions(
    configuration: &Configuration,
    snapshot: &Snapshot,
) -> BitsetAuthority {
    let block_count = snapshot.blocks.len();
    let mut authority = BitsetAuthority {
        configuration: configuration.clone(),
        time_ms: snapshot.batch_time_ms,
        counted_ms: snapshot.counted_time_ms,
        planes: Planes::new(block_count),
        clear_dates_ms: vec![0; block_count],
        release_times_ms: vec![0; block_count],
        holders: vec![0; block_count],
        trains: vec![Train::default(); snapshot.trains.len()],
        passage_trains: Default::default(),
        receivers: Default::default(),
        names: Default::default(),
        restrictions: Restrictions::default(),
        proposals: vec![Default::default(); configuration.dispatcher_count as usize],
    };
    for (record, block) in snapshot.blocks.iter().zip((0..).map(BlockId)) {
        let (state, age_ms) = match *record {
            BlockRecord::Silent => continue,
            BlockRecord::Clear { age_ms } => (SensorState::Clear, age_ms),
            BlockRecord::Occupied => (SensorState::Occupied, 0),
            BlockRecord::Disturbed => (SensorState::Disturbed, 0),
        };
        authority.store_report(block, state, snapshot.batch_time_ms - u64::from(age_ms));
    }
    for release in &snapshot.releases {
        authority.store_release(release.block, release.released_at_ms);
    }
    for (index, record) in snapshot.trains.iter().enumerate() {
        let blocks = authority.list_blocks(&record.path);
        authority.replace_path(TrainId(index as u32), &record.path, &blocks);
        let train = &mut authority.trains[index];
        train.status = record.status;
        train.permit_mask = build_prefix(record.permit.len());
        train.permit_blocks = (train.permit_mask != 0).then(|| record.permit.as_slice().into());
    }
    for passages in snapshot
        .passages
        .chunk_by(|left, right| left.train == right.train)
    {
        authority.replace_passages(passages[0].train, passages.to_vec());
    }
    let names = Arc::make_mut(&mut authority.names);
    for record in &snapshot.names {
        names.set_name(record.train, &record.name);
    }
    for proposal in &snapshot.proposals {
        let proposals = &mut authority.proposals[proposal.dispatcher.0 as usize];
        proposals.insert(proposal.command.clone(), proposal.expires_at_ms);
    }
    authority
}

/// A proposal's dispatcher, command and expiry.
type BorrowedProposal<'a> = (DispatcherId, &'a Command, u64);

pub(crate) fn build_proposal((dispatcher, command, expires_at_ms): BorrowedProposal) -> Proposal {
    Proposal {
        dispatcher,
        command: command.clone(),
        expires_at_ms,
    }
}

impl BitsetAuthority {
    pub(crate) fn iter_live_proposals(&self) -> impl Iterator<Item = BorrowedProposal<'_>> {
        (self.proposals.iter().zip(0..))
            .flat_map(|(proposals, index)| {
                (proposals.iter()).map(move |(command, expires_at_ms)| {
                    (DispatcherId(index), command, *expires_at_ms)
                })
            })
            .filter(|(.., expires_at_ms)| *expires_at_ms >= self.time_ms)
    }

    fn iter_plane(&self, plane: Plane) -> impl Iterator<Item = usize> {
        (0..self.holders.len().div_ceil(64)).flat_map(move |index| {
            iter_bits(self.planes.get_word(plane, index)).map(move |bit| index * 64 + bit)
        })
    }

    pub(crate) fn build_snapshot(&self) -> Snapshot {
        let oldest_ms =
            (self.time_ms).saturating_sub(self.configuration.parameters.report_max_age_ms);
        let mut blocks = vec![BlockRecord::Silent; self.holders.len()];
        for index in self.iter_plane(Plane::ReportedClear) {
            if self.clear_dates_ms[index] >= oldest_ms {
                let age_ms = (self.time_ms - self.clear_dates_ms[index]) as u16;
                blocks[index] = BlockRecord::Clear { age_ms };
            }
        }
        (self.iter_plane(Plane::ReportedOccupied))
            .for_each(|index| blocks[index] = BlockRecord::Occupied);
        (self.iter_plane(Plane::ReportedDisturbed))
            .for_each(|index| blocks[index] = BlockRecord::Disturbed);
        let releases = self.iter_plane(Plane::Released).map(|index| Release {
            block: BlockId(index as u32),
            released_at_ms: self.release_times_ms[index],
        });
        let restrictions = self
            .restrictions
            .entries
            .iter()
            .map(|(id, entry)| RestrictionRecord {
                id: *id,
                owner: entry.owner,
                restriction: entry.expand_restriction(),
            });
        let passages = (self.passage_trains.iter())
            .flat_map(|train| self.trains[train.0 as usize].list_passages());
        let names = self.names.by_train.iter().map(|(train, name)| NameRecord {
            train: *train,
            name: name.to_string(),
        });
        let reasons = (self.restrictions.entries.iter())
            .filter(|(_, entry)| !entry.reason.is_empty())
            .map(|(id, entry)| ReasonRecord {
                id: *id,
                reason: entry.reason.to_string(),
            });
        Snapshot {
            batch_time_ms: self.time_ms,
            counted_time_ms: self.counted_ms,
            blocks,
            releases: releases
                .filter(|release| release.released_at_ms >= oldest_ms)
                .collect(),
            trains: self.trains.iter().map(Train::to_record).collect(),
            restrictions: restrictions.collect(),
            proposals: self.iter_live_proposals().map(build_proposal).collect(),
            passages: passages.copied().collect(),
            names: names.collect(),
            reasons: reasons.collect(),
        }
    }
}
