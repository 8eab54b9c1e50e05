//! The configuration changes during a history.

use crate::RecordedChange;
use crate::{Header, HistoryError};
use std::sync::Arc;
use vumara_change::{Link, PublishedChange};
use vumara_layout::{Layout, LayoutChange};
use vumara_protocol::DeviceRoster;

impl Header {
    /// Adds the next change. The checker supports all but changes of the parameters.
    pub fn add_change(
        &mut self,
        link: Link,
        difference: &LayoutChange,
    ) -> Result<(), HistoryError> {
        let amendment = &link.amendment;
        let refuse = |reason: &str| {
            HistoryError::from_reason(format!("change {}", amendment.number), reason)
        };
        if amendment.parameters != self.parameters {
            return Err(refuse("the checker needs constant parameters"));
        }
        let layout = (self.layout.apply_changes([difference]))
            .map_err(|error| refuse(&error.to_string()))?;
        let roster = (self.roster.grow_to(amendment.device_counts))
            .filter(|_| layout.digest() == amendment.layout_digest.0)
            .ok_or_else(|| {
                refuse("its roster or layout_digest does not follow the previous one")
            })?;
        self.changes.push(RecordedChange {
            link,
            replacements: self.layout.list_replacements(difference),
            roster: std::mem::replace(&mut self.roster, roster),
            layout: std::mem::replace(&mut self.layout, Arc::new(layout)),
        });
        Ok(())
    }

    pub(crate) fn add_published_change(
        &mut self,
        change: &PublishedChange,
    ) -> Result<(), HistoryError> {
        match (change.signed_link.decode_link(), &change.layout) {
            (Ok(link), Some(difference)) => self.add_change(link, difference),
            _ => Err(HistoryError::from_reason(
                "changes",
                "a link or a layout is missing",
            )),
        }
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

    /// The roster and the layout with which the batch at `height` executes.
    pub(crate) fn get_configuration(&self, height: u64) -> (&DeviceRoster, &Layout) {
        (self.iter_configurations(height).next()).unwrap_or((&self.roster, &self.layout))
    }
}
