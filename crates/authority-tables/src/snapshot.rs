//! Conversion between the tables and the canonical snapshot.

use vumara_authority::{Configuration, RestrictionId, Snapshot, Texts, TrainId};

use crate::{
    BlockTable, FenceTable, PagedArray, PassageTable, ProposalTable, QueueCache, RestrictionTable,
    SuccessionTable, SwitchTable, Tables, TicketTable, TrainTable, WithholdingTable, YieldTable,
};

impl Tables {
    pub(crate) fn from_snapshot(configuration: &Configuration, snapshot: &Snapshot) -> Self {
        let mut blocks = BlockTable::from_records(
            &configuration.parameters,
            &snapshot.blocks,
            snapshot.batch_time_ms,
        );
        for release in &snapshot.releases {
            blocks.store_release(release.block, release.released_at_ms);
        }
        let mut lifted_buckets = PagedArray::default();
        for &bucket in &snapshot.lifted_buckets {
            lifted_buckets.insert(bucket.into(), bucket);
        }
        let mut removals = PagedArray::default();
        for &removal in &snapshot.removals {
            removals.insert(removal.train.0, removal);
        }
        let mut restorable_blocks = PagedArray::default();
        for &block in &snapshot.restorable_blocks {
            restorable_blocks.insert(block.0, block);
        }
        let mut unconfirmed_trains = PagedArray::default();
        for &train in &snapshot.unconfirmed_trains {
            unconfirmed_trains.insert(train.0, train);
        }
        Self {
            configuration: configuration.clone(),
            batch_time_ms: snapshot.batch_time_ms,
            counted_time_ms: snapshot.counted_time_ms,
            blocks,
            trains: TrainTable::from_records(&configuration.layout, &snapshot.trains),
            restrictions: RestrictionTable::from_records(configuration, &snapshot.restrictions),
            proposals: ProposalTable::from_records(configuration, &snapshot.proposals),
            passages: PassageTable::from_records(&snapshot.passages),
            withholdings: WithholdingTable::from_records(
                &configuration.parameters,
                &snapshot.withholdings,
            ),
            tickets: TicketTable::from_snapshot(&configuration.layout, snapshot),
            queue_cache: QueueCache::default(),
            yield_orders: YieldTable::from_records(&snapshot.yield_orders),
            successions: SuccessionTable::from_records(&snapshot.successions),
            fences: FenceTable::from_snapshot(snapshot),
            switches: SwitchTable::from_records(configuration, snapshot.switches.clone()),
            texts: Texts::restore(snapshot),
            min_command_ms: snapshot.min_command_ms,
            next_serial: snapshot.next_serial,
            lifted_buckets,
            removals,
            restorable_blocks,
            unconfirmed_trains,
        }
    }

    pub(crate) fn build_snapshot(&self) -> Snapshot {
        let mut trains = Vec::with_capacity(self.configuration.train_count as usize);
        for train in 0..self.configuration.train_count {
            trains.push(self.trains.export_record(TrainId(train)));
        }
        let restrictions = self.restrictions.list_records(RestrictionId(0));
        Snapshot {
            batch_time_ms: self.batch_time_ms,
            counted_time_ms: self.counted_time_ms,
            blocks: self.blocks.export_records(self.batch_time_ms),
            releases: self.blocks.export_releases(self.batch_time_ms),
            trains,
            restrictions: restrictions.cloned().collect(),
            proposals: self.proposals.export_records(self.batch_time_ms),
            passages: self.passages.export_records(),
            names: self.texts.export_names(),
            reasons: self.texts.export_reasons(),
            min_command_ms: self.min_command_ms,
            next_serial: self.next_serial,
            lifted_buckets: self.lifted_buckets.iter().copied().collect(),
            removals: self.removals.iter().copied().collect(),
            withholdings: self.withholdings.export_records(self.batch_time_ms),
            ticket_count: self.tickets.get_issued_count(),
            tickets: self.tickets.export_records(self.batch_time_ms),
            yield_orders: self.yield_orders.export_records(),
            successions: self.successions.export_records(),
            fence_duration_ms: self.fences.duration_ms,
            fences: self.fences.export_records(),
            switches: self.switches.export_records(self.batch_time_ms),
            restorable_blocks: self.restorable_blocks.iter().copied().collect(),
            unconfirmed_trains: self.unconfirmed_trains.iter().copied().collect(),
        }
    }
}
