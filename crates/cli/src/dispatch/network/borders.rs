//! Finds the trains that a restriction may not reach. A train whose front has passed a border can leave
//! the area under its rear before its permission there lapses, and so miss that area's order.

use std::collections::BTreeSet;

use anyhow::Result;
use vumara_authority::{BlockId, Command, CommandReply, Layout, SegmentId, TrainId};
use vumara_client::AreaStatus;
use vumara_layout::{Border, BoundaryId};
use vumara_observer::audit::get_restricted_blocks;

use super::NetworkOrder;
use super::area::{AreaConsole, AreaTask};
use crate::dispatch::action::Action;
use crate::dispatch::blocks::list_held_blocks;

/// A restricted train that holds a block at `border`.
pub struct BorderTrain {
    pub train: TrainId,
    pub border: Border,
    /// Whether the order restricts that block. Only then does it apply from the moment at which the
    /// train's front enters the area there.
    pub is_border_block_restricted: bool,
}

impl AreaTask<'_> {
    /// Sets the report's `border_trains`. The order is in effect in `applied_clusters`.
    pub fn find_border_trains(
        &mut self,
        order: &NetworkOrder<'_>,
        applied_clusters: &[[u8; 16]],
    ) -> Result<()> {
        if !self.report.restrictions.is_empty() && self.report.status < AreaStatus::NotSent {
            let trains = self
                .open_console(order)?
                .list_border_trains(applied_clusters);
            self.report.border_trains = trains.map_err(|error| format!("{error:#}"));
        }
        Ok(())
    }
}

impl AreaConsole<'_, '_> {
    fn list_border_trains(&mut self, applied_clusters: &[[u8; 16]]) -> Result<Vec<BorderTrain>> {
        let restricted_blocks = match self.order.action {
            Action::StopAll(_) => None,
            _ => Some(self.read_restricted_blocks()?),
        };
        let is_open = |cluster_id: &[u8; 16]| {
            restricted_blocks.is_some() || !applied_clusters.contains(cluster_id)
        };
        self.known.update_layout(&mut self.session.console)?;
        let layout = (self.known.get_layout()).expect("update_layout() loads the layout");
        let borders = layout.borders().filter(|it| is_open(&it.1.cluster_id));
        let border_blocks = BTreeSet::from_iter(
            (borders.flat_map(|(number, _)| [2 * number, 2 * number + 1]))
                .filter_map(|it| layout.entered_block(BoundaryId(it))),
        );
        // Such a train holds a block of each set.
        let blocks = (restricted_blocks.as_ref())
            .filter(|it| it.len() < border_blocks.len())
            .unwrap_or(&border_blocks);
        let mut holders = BTreeSet::new();
        for &block in blocks {
            if let CommandReply::Block { holder, .. } =
                self.session.send_query(&Command::ShowBlock { block })?
            {
                holders.extend(holder);
            }
        }
        let mut trains = Vec::new();
        for train in holders {
            let Some(location) = self.fetch_location(train)? else {
                continue;
            };
            let (layout, record) = (&location.layout, &location.details.record);
            let is_restricted = |it| {
                restricted_blocks
                    .as_ref()
                    .is_none_or(|all| all.contains(it))
            };
            if list_held_blocks(layout, record).iter().any(is_restricted) {
                for (block, border) in list_borders(layout, &record.path) {
                    trains.extend(is_open(&border.cluster_id).then(|| {
                        BorderTrain {
                            train,
                            border: border.clone(),
                            is_border_block_restricted: restricted_blocks
                                .as_ref()
                                .is_none_or(|it| it.contains(&block)),
                        }
                    }));
                }
            }
        }
        Ok(trains)
    }

    fn read_restricted_blocks(&mut self) -> Result<BTreeSet<BlockId>> {
        let mut blocks = BTreeSet::new();
        for &(id, _) in &self.report.restrictions {
            if let CommandReply::Restriction { restriction, .. } =
                self.session.send_query(&Command::ShowRestriction { id })?
            {
                blocks.extend(get_restricted_blocks(&restriction));
            }
        }
        Ok(blocks)
    }
}

/// Returns the borders of `path` with their blocks, also behind it, since the train may have reversed.
fn list_borders<'a>(layout: &'a Layout, path: &[SegmentId]) -> Vec<(BlockId, &'a Border)> {
    (path.iter())
        .flat_map(|&it| [layout.segment_entry(it), layout.segment_exit(it)].map(|end| (it, end)))
        .filter_map(|(it, end)| Some((layout.segment_block(it), layout.boundary_border(end)?)))
        .collect()
}
