//! Names and reasons (rule 22).

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{
    CommandRefusal, MAX_NAME_BYTE_COUNT, MAX_REASON_BYTE_COUNT, NameRecord, ReasonRecord,
    RestrictionId, Snapshot, TrainId,
};

#[derive(Clone, Default)]
pub struct Texts(Arc<Tables>);

#[derive(Clone, Default)]
struct Tables {
    names: BTreeMap<TrainId, Arc<str>>,
    trains_by_name: BTreeMap<Arc<str>, TrainId>,
    reasons: BTreeMap<RestrictionId, Arc<str>>,
}

pub(crate) fn check_text(text: &str, max_byte_count: usize) -> Result<(), CommandRefusal> {
    let is_unprintable = |character: char| {
        character.is_control()
            || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    if text.len() > max_byte_count {
        Err(CommandRefusal::TextTooLong)
    } else if text.contains(is_unprintable) {
        Err(CommandRefusal::UnprintableText)
    } else {
        Ok(())
    }
}

impl Texts {
    pub fn restore(snapshot: &Snapshot) -> Self {
        let mut texts = Self::default();
        for record in &snapshot.names {
            texts.store_name(record.train, &record.name);
        }
        for record in &snapshot.reasons {
            texts.set_reason(record.id, &record.reason);
        }
        texts
    }

    pub fn set_name(&mut self, train: TrainId, name: &str) -> Result<(), CommandRefusal> {
        check_text(name, MAX_NAME_BYTE_COUNT)?;
        if let Some(&other) = self.0.trains_by_name.get(name)
            && other != train
        {
            return Err(CommandRefusal::NameInUse { train: other });
        }
        self.store_name(train, name);
        Ok(())
    }

    fn store_name(&mut self, train: TrainId, name: &str) {
        let tables = Arc::make_mut(&mut self.0);
        if let Some(previous) = tables.names.remove(&train) {
            tables.trains_by_name.remove(&previous);
        }
        if !name.is_empty() {
            let name = Arc::<str>::from(name);
            tables.trains_by_name.insert(name.clone(), train);
            tables.names.insert(train, name);
        }
    }

    pub fn check_reason(reason: &str) -> Result<(), CommandRefusal> {
        check_text(reason, MAX_REASON_BYTE_COUNT)
    }

    pub fn set_reason(&mut self, id: RestrictionId, reason: &str) {
        if reason == self.get_reason(id) {
            return;
        }
        let reasons = &mut Arc::make_mut(&mut self.0).reasons;
        match reason {
            "" => reasons.remove(&id),
            _ => reasons.insert(id, reason.into()),
        };
    }

    pub fn get_name(&self, train: TrainId) -> &str {
        self.0.names.get(&train).map_or("", |name| name)
    }

    pub fn get_reason(&self, id: RestrictionId) -> &str {
        self.0.reasons.get(&id).map_or("", |reason| reason)
    }

    pub fn export_names(&self) -> Vec<NameRecord> {
        let names = self.0.names.iter();
        Vec::from_iter(names.map(|(&train, name)| NameRecord {
            train,
            name: name.to_string(),
        }))
    }

    pub fn export_reasons(&self) -> Vec<ReasonRecord> {
        let reasons = self.0.reasons.iter();
        Vec::from_iter(reasons.map(|(&id, reason)| ReasonRecord {
            id,
            reason: reason.to_string(),
        }))
    }
}
