//! Conversion between the relations and the canonical snapshot.

use vumara_authority::{
    BlockRecord, Configuration, NameRecord, ReasonRecord, Release, RestrictionRecord, Snapshot,
    TrainId,
};

use crate::schema::{Database, Observation};

pub fn import_snapshot(configuration: &Configuration, snapshot: &Snapshot) -> Database {
    let mut database = import_without_restrictions(configuration, snapshot);
    for record in &snapshot.restrictions {
        database.insert_restriction(record.clone());
    }
    database
}

/// Takes the relations of the restrictions from `previous`, whose own differ at most in their blocks.
pub fn reimport_snapshot(
    previous: &Database,
    configuration: &Configuration,
    snapshot: &Snapshot,
) -> Database {
    let mut database = Database {
        restrictions: previous.restrictions.clone(),
        owns: previous.owns.clone(),
        covers: previous.covers.clone(),
        stops_train: previous.stops_train.clone(),
        stops_all: previous.stops_all.clone(),
        ..import_without_restrictions(configuration, snapshot)
    };
    for record in &snapshot.restrictions {
        database.update_coverage(record);
    }
    database
}

fn import_without_restrictions(configuration: &Configuration, snapshot: &Snapshot) -> Database {
    let time_ms = snapshot.batch_time_ms;
    let mut database = Database {
        configuration: configuration.clone(),
        time_ms,
        counted_time_ms: snapshot.counted_time_ms,
        observed: Default::default(),
        released: Default::default(),
        holds: Default::default(),
        held_by: Default::default(),
        permits: Default::default(),
        passages: Default::default(),
        names: Default::default(),
        removals: Default::default(),
        restrictions: Default::default(),
        reasons: Default::default(),
        owns: Default::default(),
        covers: Default::default(),
        stops_train: Default::default(),
        stops_all: Default::default(),
        proposes: Default::default(),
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
        database.replace_holds(train, &database.join_layout(&record.path));
        database.permits.replace_group(train, &record.permit);
    }
    for tuple in &snapshot.proposals {
        (database.proposes).upsert(tuple.dispatcher, &tuple.command, tuple.expires_at_ms);
    }
    for &passage in &snapshot.passages {
        database.passages.upsert(passage);
    }
    for record in &snapshot.names {
        database.names.set_name(record.train, &record.name);
    }
    for record in &snapshot.reasons {
        database.insert_reason(record.id, &record.reason);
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
    let select_name = |train| {
        let name = database.names.get_name(train)?.to_owned();
        Some(NameRecord { train, name })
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
        names: trains.filter_map(select_name).collect(),
        reasons: (database.reasons.iter())
            .map(|(&id, reason)| ReasonRecord {
                id,
                reason: reason.to_string(),
            })
            .collect(),
    }
}
