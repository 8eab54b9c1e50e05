//! The fences of rule 28.

use vumara_authority::{BlockId, Fence, Layout, Report};

use crate::{relation::UniqueRelation, schema::PackedTime};

/// The relation `(block, ends_at_ms)`.
#[derive(Clone, Default)]
pub struct Fences {
    pub duration_ms: u64,
    ends: UniqueRelation<BlockId, Option<PackedTime>>,
    tuple_count: usize,
}

impl Fences {
    pub fn is_empty(&self) -> bool {
        self.tuple_count == 0
    }

    pub fn get(&self, block: BlockId) -> Option<Fence> {
        let ends_at_ms = self.ends.get(block)?.map(PackedTime::to_ms);
        Some(Fence { block, ends_at_ms })
    }

    pub fn upsert(&mut self, block: BlockId, ends_at_ms: Option<u64>) {
        self.tuple_count += usize::from(self.ends.get(block).is_none());
        self.ends.upsert(block, ends_at_ms.map(PackedTime::from));
    }

    /// Runs steps 1 and 2 for `report`, and returns whether its block then has a fence.
    pub fn apply_report(&mut self, report: &Report, time_ms: u64) -> bool {
        let Some(Fence { block, ends_at_ms }) = self.get(report.block) else {
            return false;
        };
        let Some(ends_at_ms) = ends_at_ms else {
            // No timestamp is both after this end and at most `time_ms`.
            self.upsert(block, Some(time_ms.saturating_add(self.duration_ms)));
            return true;
        };
        let has_ended = ends_at_ms < report.timestamp_ms && report.timestamp_ms <= time_ms;
        if has_ended {
            self.ends.delete(block);
            self.tuple_count -= 1;
        }
        !has_ended
    }

    /// After a recovery, inserts the blocks of `next` minus those of `previous`.
    pub fn insert_added(&mut self, previous: &Layout, next: &Layout) {
        if self.duration_ms > 0 {
            let added = next.blocks().skip(previous.block_count() as usize);
            added.for_each(|block| self.upsert(block, None));
        }
    }
}
