//! The configuration changes during a history.

use crate::RecordedChange;
use crate::{Header, HistoryError};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use vumara_authority::Parameters;
use vumara_change::{AddedRoles, Link, PublishedChange};
use vumara_layout::{BlockId, Layout, LayoutChange};
use vumara_protocol::DeviceRoster;

impl RecordedChange {
    /// Returns the ascending blocks that a restriction of `blocks` has after this change.
    pub(crate) fn follow_track(&self, blocks: &[BlockId]) -> Vec<BlockId> {
        let before = BTreeSet::from_iter(blocks.iter().copied());
        let mut after = before.clone();
        for succession in &self.successions {
            if after.contains(&succession.retired) {
                after.extend(&succession.successors);
                // A change of an earlier version can lead through another block that it retires.
                if succession.is_complete || !before.contains(&succession.retired) {
                    after.remove(&succession.retired);
                }
            }
        }
        Vec::from_iter(after)
    }
}

impl Header {
    /// Adds the next change.
    pub fn add_change(
        &mut self,
        link: Link,
        difference: &LayoutChange,
    ) -> Result<(), HistoryError> {
        let amendment = &link.amendment;
        let refuse = |reason: &str| {
            HistoryError::from_reason(format!("change {}", amendment.number), reason)
        };
        (amendment.parameters.validate()).map_err(|error| refuse(&error.to_string()))?;
        let layout = (self.layout.apply_changes([difference]))
            .map_err(|error| refuse(&error.to_string()))?;
        let roster = (self.roster.grow_to(amendment.device_counts))
            .filter(|_| layout.digest() == amendment.layout_digest.0)
            .ok_or_else(|| {
                refuse("its roster or layout_digest does not follow the previous one")
            })?;
        self.changes.push(RecordedChange {
            link,
            successions: difference.successions.clone(),
            roster: std::mem::replace(&mut self.roster, roster),
            layout: std::mem::replace(&mut self.layout, Arc::new(layout)),
        });
        Ok(())
    }

    /// Adds the controllers and the start of control of the change with `link`. It is idempotent.
    pub fn add_roles(&mut self, link: &Link, roles: &AddedRoles) {
        (self.controllers).extend(roles.iter_controllers(link.amendment.device_counts[2]));
        self.controllers.sort_unstable();
        self.controllers.dedup();
        if roles.starts_switch_control {
            self.first_controlled_height = Some(link.height + 1);
        }
    }

    pub(crate) fn add_published_changes(
        &mut self,
        changes: &[PublishedChange],
    ) -> Result<(), HistoryError> {
        let differences = vumara_config::list_differences(&self.layout, changes)
            .map_err(|error| HistoryError::from_reason("changes", error))?;
        for (index, change) in changes.iter().enumerate() {
            let (Ok(link), Some(difference)) =
                (change.signed_link.decode_link(), differences.get(index))
            else {
                return Err(HistoryError::from_reason(
                    "changes",
                    "a link or a layout is missing",
                ));
            };
            if let Some(roles) = &change.roles {
                self.add_roles(&link, roles);
            }
            self.add_change(link, difference)?;
        }
        Ok(())
    }

    /// Iterates over the rosters and layouts, from those of the batch at `height` on.
    pub(crate) fn iter_configurations(
        &self,
        height: u64,
    ) -> impl Iterator<Item = (&DeviceRoster, &Layout)> {
        let later = (self.changes.iter()).filter(move |change| change.link.height >= height);
        (later.map(|change| (&change.roster, &*change.layout)))
            .chain([(&self.roster, &*self.layout)])
    }

    /// The parameters with which the batch at `height` executes.
    pub(crate) fn get_parameters(&self, height: u64) -> &Parameters {
        let last = (self.changes.iter()).rfind(|change| change.link.height < height);
        last.map_or(&self.parameters, |it| &it.link.amendment.parameters)
    }

    /// Iterates over the parameters with which the batches at `heights` execute.
    pub(crate) fn iter_parameters(
        &self,
        heights: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &Parameters> {
        let (first, last) = heights.into_inner();
        let links = self.changes.iter().map(|change| &change.link);
        let later = links.filter(move |link| (first..last).contains(&link.height));
        std::iter::once(self.get_parameters(first)).chain(later.map(|it| &it.amendment.parameters))
    }

    /// The longest `permission_lifetime_ms` up to `height`. A train may have missed later changes.
    pub(crate) fn get_longest_lifetime_ms(&self, height: u64) -> u64 {
        (self.iter_parameters(0..=height))
            .fold(0, |max_ms, it| it.permission_lifetime_ms.max(max_ms))
    }

    /// Whether a change has retired `block` before the batch at `height`.
    pub(crate) fn is_retired(&self, block: BlockId, height: u64) -> bool {
        let layout = self.get_configuration(height).1;
        layout.contains_block(block) && layout.is_retired(block)
    }

    /// The roster and the layout with which the batch at `height` executes.
    pub(crate) fn get_configuration(&self, height: u64) -> (&DeviceRoster, &Layout) {
        (self.iter_configurations(height).next()).unwrap_or((&self.roster, &self.layout))
    }
}
