//! Gives released restrictions and removals their creations (rule 24).

use crate::replay::authority::{Creation, Removal, Snapshot, TrainId, TrainStatus};
use crate::state::{ObjectId, ReleasedState};
use std::collections::BTreeSet;

impl ReleasedState {
    /// Dates every object of `snapshot` at the last batch, so that only a later command, or one with
    /// the new serial, applies to it.
    pub(super) fn assign_serials(&self, snapshot: &mut Snapshot) {
        let identifiers = &self.reused_identifiers;
        let mut create_next = |object| {
            let serial = snapshot.next_serial;
            snapshot.next_serial.number += 1;
            Creation {
                serial,
                time_ms: snapshot.batch_time_ms,
                session: None,
                is_reused: identifiers.fences.contains_key(&object),
            }
        };
        for record in &mut snapshot.restrictions {
            record.creation = create_next(ObjectId::Restriction(record.id.0));
        }
        let deleted = BTreeSet::from_iter(identifiers.deletions.iter().map(|entry| entry.0));
        let has_unlisted_deletions = self.has_unlisted_deletions();
        for (train, record) in (0..).map(TrainId).zip(&snapshot.trains) {
            let object = ObjectId::Removal(train.0);
            if record.status != TrainStatus::Active
                || has_unlisted_deletions
                || deleted.contains(&object)
            {
                let creation = create_next(object);
                snapshot.removals.push(Removal { train, creation });
            }
        }
        let buckets = deleted.iter().filter_map(|object| match *object {
            ObjectId::Restriction(id) => Some(id as u16),
            ObjectId::Removal(_) => None,
        });
        snapshot.lifted_buckets = match has_unlisted_deletions {
            true => Vec::from_iter(0..=u16::MAX),
            false => Vec::from_iter(BTreeSet::from_iter(buckets)),
        };
    }

    /// Returns whether a delayed command can name a deleted object that is not listed. Versions 1
    /// and 2 listed none, and no command is dated before the oldest step of the clock.
    fn has_unlisted_deletions(&self) -> bool {
        let identifiers = &self.reused_identifiers;
        identifiers.evicted_height > 0
            || (self.clock.as_ref())
                .is_some_and(|clock| identifiers.upgrade_height > clock.step_heights[0])
    }
}
