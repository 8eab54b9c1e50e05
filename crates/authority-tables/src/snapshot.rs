//! Conversion between the tables and the canonical snapshot.

use vumara_authority::{Configuration, RestrictionId, Snapshot, TrainId};

use crate::{
    BlockTable, NameTable, PassageTable, ProposalTable, RestrictionTable, Tables, TrainTable,
};

impl Tables {
    pub(crate) fn from_snapshot(
        configuration: &Configuration,
        snapshot: &Snapshot,
        restrictions: RestrictionTable,
    ) -> Self {
        let mut blocks = BlockTable::from_records(
            &configuration.parameters,
            &snapshot.blocks,
            snapshot.batch_time_ms,
        );
        for release in &snapshot.releases {
            blocks.store_release(release.block, release.released_at_ms);
        }
        Self {
            configuration: configuration.clone(),
            batch_time_ms: snapshot.batch_time_ms,
            counted_time_ms: snapshot.counted_time_ms,
            blocks,
            trains: TrainTable::from_records(&configuration.layout, &snapshot.trains),
            restrictions,
            proposals: ProposalTable::from_records(configuration, &snapshot.proposals),
            passages: PassageTable::from_records(&snapshot.passages),
            names: NameTable::from_records(configuration.train_count, &snapshot.names),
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
            names: self.names.export_records(),
            reasons: self.restrictions.export_reasons(),
        }
    }
}
