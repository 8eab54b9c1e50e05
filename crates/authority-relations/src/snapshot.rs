//! Conversion between the relations and the canonical snapshot.

use std::{collections::BTreeSet, sync::Arc};

use vumara_authority::{
    BlockRecord, Configuration, Release, Removal, RestrictionRecord, Snapshot, Succession,
    SwitchRecord, Texts, TrainId,
};

use crate::{
    schema::{Database, Observation},
    switches::SwitchLayout,
};

pub fn import_snapshot(configuration: &Configuration, snapshot: &Snapshot) -> Database {
    let time_ms = snapshot.batch_time_ms;
    let mut database = Database {
        configuration: configuration.clone(),
        time_ms,
        counted_time_ms: snapshot.counted_time_ms,
        min_command_ms: snapshot.min_command_ms,
        next_serial: snapshot.next_serial,
        ticket_count: snapshot.ticket_count,
        observed: Default::default(),
        fences: Default::default(),
        released: Default::default(),
        holds: Default::default(),
        held_by: Default::default(),
        permits: Default::default(),
        passages: Default::default(),
        restorable: Default::default(),
        unconfirmed: Default::default(),
        withholdings: Default::default(),
        tickets: Default::default(),
        yields: Default::default(),
        texts: Texts::restore(snapshot),
        statuses: Default::default(),
        removals: Default::default(),
        restrictions: Default::default(),
        lifted_buckets: Arc::new(snapshot.lifted_buckets.iter().copied().collect()),
        owns: Default::default(),
        covers: Default::default(),
        stops_train: Default::default(),
        stops_all: Default::default(),
        proposes: Default::default(),
        successions: Default::default(),
        switch_layout: Arc::new(SwitchLayout::project_layout(&configuration.layout)),
        switches: Default::default(),
    };
    let block_records = configuration.layout.blocks().zip(&snapshot.blocks);
    let observations = block_records.filter_map(|(block, record)| {
        let observation = match *record {
            BlockRecord::Silent => return None,
            BlockRecord::Clear { age_ms } => {
                Observation::Clear(time_ms.saturating_sub(age_ms.into()).into())
            }
            BlockRecord::Occupied => Observation::Occupied,
            BlockRecord::Disturbed => Observation::Disturbed,
        };
        Some((block, observation))
    });
    database.observed.upsert_all(observations);
    let releases = snapshot.releases.iter();
    let releases = releases.map(|release| (release.block, release.released_at_ms.into()));
    database.released.upsert_all(releases);
    for (train, record) in (0..).map(TrainId).zip(&snapshot.trains) {
        database.set_status(train, record.status);
        let path = Vec::from_iter(database.join_layout(&record.path));
        database.replace_holds(train, &path, &[]);
        for tuple in &path {
            if snapshot
                .restorable_blocks
                .binary_search(&tuple.block)
                .is_ok()
            {
                database.restorable.insert(train, tuple.block);
            }
        }
        database.permits.replace_group(train, &record.permit);
    }
    (database.unconfirmed).upsert_all(snapshot.unconfirmed_trains.iter().map(|&train| (train, ())));
    for tuple in &snapshot.proposals {
        (database.proposes).upsert(tuple.dispatcher, &tuple.command, tuple.expires_at_ms);
    }
    for &passage in &snapshot.passages {
        database.passages.upsert(passage);
    }
    database.load_restrictions(&snapshot.restrictions);
    for removal in &snapshot.removals {
        database.removals.upsert(removal.train, removal.creation);
    }
    for &withholding in &snapshot.withholdings {
        database.withholdings.upsert(withholding);
    }
    for ticket in &snapshot.tickets {
        database
            .tickets
            .upsert(ticket.clone(), &configuration.layout);
    }
    for &order in &snapshot.yield_orders {
        database.yields.upsert(order);
    }
    for tuple in &snapshot.successions {
        database
            .successions
            .upsert(tuple.retired, Arc::new(tuple.clone()));
    }
    database.fences.duration_ms = snapshot.fence_duration_ms;
    for fence in &snapshot.fences {
        database.fences.upsert(fence.block, fence.ends_at_ms);
    }
    for record in &snapshot.switches {
        database.switches.import_record(record);
    }
    database
}

pub fn export_snapshot(database: &Database) -> Snapshot {
    let (time_ms, configuration) = (database.time_ms, &database.configuration);
    let project_block = |block| match database.observed.get(block) {
        Some(&Observation::Clear(date)) if database.is_fresh(date, time_ms) => BlockRecord::Clear {
            // A date is at most `time_ms`, and `report_max_age_ms` is at most 60,000.
            age_ms: (time_ms - date.to_ms()) as u16,
        },
        Some(Observation::Clear(_)) | None => BlockRecord::Silent,
        Some(Observation::Occupied) => BlockRecord::Occupied,
        Some(Observation::Disturbed) => BlockRecord::Disturbed,
    };
    let select_release = |block| {
        let time = *database.released.get(block)?;
        database.is_fresh(time, time_ms).then(|| Release {
            block,
            released_at_ms: time.to_ms(),
        })
    };
    let select_removal = |train| {
        let creation = *database.removals.get(train)?;
        Some(Removal { train, creation })
    };
    let trains = (0..configuration.train_count).map(TrainId);
    let layout = &configuration.layout;
    Snapshot {
        batch_time_ms: time_ms,
        counted_time_ms: database.counted_time_ms,
        blocks: layout.blocks().map(project_block).collect(),
        releases: layout.blocks().filter_map(select_release).collect(),
        trains: (trains.clone())
            .map(|train| database.select_train_record(train))
            .collect(),
        restrictions: (database.restrictions.values())
            .map(|record| RestrictionRecord::clone(record))
            .collect(),
        proposals: database.proposes.select_live(time_ms),
        passages: (trains.clone())
            .flat_map(|train| database.passages.select_records(train))
            .collect(),
        names: database.texts.export_names(),
        reasons: database.texts.export_reasons(),
        min_command_ms: database.min_command_ms,
        next_serial: database.next_serial,
        lifted_buckets: database.lifted_buckets.iter().copied().collect(),
        removals: trains.clone().filter_map(select_removal).collect(),
        withholdings: layout
            .blocks()
            .filter_map(|block| database.withholdings.get(block).copied())
            .collect(),
        ticket_count: database.ticket_count,
        tickets: trains
            .clone()
            .filter_map(|train| database.tickets.get(train).cloned())
            .collect(),
        restorable_blocks: Vec::from_iter(BTreeSet::from_iter(
            (trains.clone()).flat_map(|train| database.restorable.select(train).iter().copied()),
        )),
        unconfirmed_trains: (trains.clone())
            .filter(|&train| database.unconfirmed.get(train).is_some())
            .collect(),
        yield_orders: trains
            .filter_map(|train| database.yields.get(train))
            .collect(),
        successions: layout
            .blocks()
            .filter_map(|block| database.successions.get(block))
            .map(|tuple| Succession::clone(tuple))
            .collect(),
        fence_duration_ms: database.fences.duration_ms,
        fences: layout
            .blocks()
            .filter_map(|block| database.fences.get(block))
            .collect(),
        switches: layout
            .blocks()
            .filter(|&block| database.switch_layout.has_switches(block))
            .map(|block| database.select_switch_record(block))
            .filter(|record| *record != SwitchRecord::new(record.block))
            .collect(),
    }
}
