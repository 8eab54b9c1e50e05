//! Conversion to and from the canonical snapshot.

use crate::mask::{build_mask, build_prefix, iter_bits};
use crate::planes::{Plane, Planes};
use crate::restrictions::Restrictions;
use crate::serials::BUCKET_WORD_COUNT;
use crate::tickets::PackedTicket;
use crate::{BitsetAuthority, Train};
use std::sync::Arc;
use vumara_authority::{
    Authority, BlockId, BlockRecord, Command, Configuration, DispatcherId, Proposal, Release,
    Removal, RestrictionRecord, SensorState, Snapshot, Texts, TrainId,
};

/// Creates the implementation from `snapshot`, which passed [`Snapshot::validate`].
pub fn restore(configuration: &Configuration, snapshot: &Snapshot) -> Box<dyn Authority> {
    let block_count = snapshot.blocks.len();
    let mut authority = BitsetAuthority {
        configuration: configuration.clone(),
        time_ms: snapshot.batch_time_ms,
        counted_ms: snapshot.counted_time_ms,
        planes: Planes::new(block_count),
        clear_dates_ms: vec![0; block_count],
        release_times_ms: vec![0; block_count],
        owners: vec![0; block_count],
        fence_ends_ms: Vec::new(),
        fence_duration_ms: snapshot.fence_duration_ms,
        trains: vec![Train::default(); snapshot.trains.len()],
        passage_trains: Default::default(),
        receivers: Default::default(),
        restorable_blocks: snapshot.restorable_blocks.iter().copied().collect(),
        unconfirmed_trains: Vec::new(),
        texts: Texts::restore(snapshot),
        min_command_ms: snapshot.min_command_ms,
        next_serial: snapshot.next_serial,
        lifted_buckets: vec![0; BUCKET_WORD_COUNT],
        removals: (snapshot.removals.iter().map(|it| (it.train, it.creation))).collect(),
        withholdings: Default::default(),
        tickets: Default::default(),
        yield_orders: Default::default(),
        switches: Default::default(),
        successions: Arc::new(
            (snapshot.successions.iter())
                .map(|it| (it.retired, it.clone()))
                .collect(),
        ),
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
        authority.register_train(TrainId(index as u32), &record.path);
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
    authority.restrictions =
        Restrictions::from_records(&snapshot.restrictions, &mut authority.planes);
    for succession in &snapshot.successions {
        (authority.planes).set_bit(Plane::Retired, succession.retired, true);
    }
    authority.restore_switches(&snapshot.switches);
    for &bucket in &snapshot.lifted_buckets {
        authority.add_lifted_bucket(bucket.into());
    }
    for &withholding in &snapshot.withholdings {
        authority.store_withholding(withholding);
    }
    for &fence in &snapshot.fences {
        authority.store_fence(fence);
    }
    for &order in &snapshot.yield_orders {
        authority.yield_orders.insert(order);
    }
    authority.replace_unconfirmed_trains(&snapshot.unconfirmed_trains);
    authority.tickets.issued_count = snapshot.ticket_count;
    for ticket in &snapshot.tickets {
        let segments: Arc<[_]> = ticket.entries.iter().map(|entry| entry.segment).collect();
        let packed = PackedTicket {
            number: ticket.number,
            renewed_at_ms: ticket.renewed_at_ms,
            blocks: authority.list_blocks(&segments).as_slice().into(),
            segments,
            overtaken: build_mask(&ticket.entries, |entry| entry.is_overtaken),
            claimed_at_ms: ticket.claimed_at_ms,
            expiry_count: ticket.expiry_count,
            is_paused: ticket.is_paused,
            deadline_ms: 0,
        };
        (authority.tickets).insert(ticket.train, packed, &mut authority.planes);
    }
    for proposal in &snapshot.proposals {
        let proposals = &mut authority.proposals[proposal.dispatcher.0 as usize];
        proposals.insert(proposal.command.clone(), proposal.expires_at_ms);
    }
    Box::new(authority)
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

    pub(crate) fn iter_plane(&self, plane: Plane) -> impl Iterator<Item = usize> {
        (0..self.owners.len().div_ceil(64)).flat_map(move |index| {
            iter_bits(self.planes.get_word(plane, index)).map(move |bit| index * 64 + bit)
        })
    }

    pub(crate) fn build_snapshot(&self) -> Snapshot {
        let oldest_ms = self.compute_oldest_fresh_date(self.time_ms);
        let mut blocks = vec![BlockRecord::Silent; self.owners.len()];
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
                creation: entry.creation,
            });
        let passages = (self.passage_trains.iter())
            .flat_map(|train| self.trains[train.0 as usize].list_passages());
        let lifted_buckets = (self.lifted_buckets.iter().enumerate())
            .flat_map(|(index, word)| iter_bits(*word).map(move |bit| (index * 64 + bit) as u16));
        let removals =
            (self.removals.iter()).map(|(&train, &creation)| Removal { train, creation });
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
            names: self.texts.export_names(),
            reasons: self.texts.export_reasons(),
            min_command_ms: self.min_command_ms,
            next_serial: self.next_serial,
            lifted_buckets: lifted_buckets.collect(),
            removals: removals.collect(),
            withholdings: self.withholdings.by_block.values().copied().collect(),
            ticket_count: self.tickets.issued_count,
            tickets: self.tickets.export_tickets(),
            yield_orders: self.yield_orders.list_orders(),
            successions: self.successions.values().cloned().collect(),
            fence_duration_ms: self.fence_duration_ms,
            switches: self.export_switches(),
            restorable_blocks: self.restorable_blocks.iter().copied().collect(),
            unconfirmed_trains: ((0..self.configuration.train_count).map(TrainId))
                .filter(|train| self.is_unconfirmed(*train))
                .collect(),
            fences: (self.iter_plane(Plane::Fenced))
                .map(|index| self.get_fence(BlockId(index as u32)))
                .collect(),
        }
    }
}
