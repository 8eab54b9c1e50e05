//! Withheld blocks (rule 23). `Plane::Withheld` guards every lookup.

use crate::BitsetAuthority;
use crate::planes::Plane;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use vumara_authority::{BlockId, Withholding};

#[derive(Clone, Default)]
pub(crate) struct Withholdings {
    pub(crate) by_block: BTreeMap<BlockId, Withholding>,
    by_time: BTreeSet<(u64, BlockId)>,
}

impl BitsetAuthority {
    pub(crate) fn find_withholding(&self, block: BlockId) -> Option<&Withholding> {
        (self.planes.get_bit(Plane::Withheld, block))
            .then(|| self.withholdings.by_block.get(&block))?
    }

    pub(crate) fn store_withholding(&mut self, withholding: Withholding) {
        let block = withholding.block;
        self.delete_withholding(block);
        self.planes.set_bit(Plane::Withheld, block, true);
        let withholdings = Arc::make_mut(&mut self.withholdings);
        withholdings.by_block.insert(block, withholding);
        withholdings.by_time.insert((withholding.since_ms, block));
    }

    pub(crate) fn delete_withholding(&mut self, block: BlockId) {
        if let Some(&Withholding { since_ms, .. }) = self.find_withholding(block) {
            self.planes.set_bit(Plane::Withheld, block, false);
            let withholdings = Arc::make_mut(&mut self.withholdings);
            withholdings.by_block.remove(&block);
            withholdings.by_time.remove(&(since_ms, block));
        }
    }

    /// The time `E` of rule 23.
    pub(crate) fn compute_withholding_end(&self, since_ms: u64) -> u64 {
        let parameters = &self.configuration.parameters;
        since_ms.saturating_add(parameters.removal_wait_ms + parameters.max_batch_step_ms)
    }

    pub(crate) fn expire_withholdings(&mut self) {
        let oldest_ms = self.compute_oldest_fresh_date(self.time_ms);
        while let Some(&(since_ms, block)) = self.withholdings.by_time.first()
            && self.compute_withholding_end(since_ms) < oldest_ms
        {
            self.delete_withholding(block);
        }
    }
}
