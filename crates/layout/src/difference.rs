//! Computes the change from a cluster's layout to a new one.

use std::collections::{BTreeMap, BTreeSet};

use crate::change::Draft;
use crate::drawing::{Shape, is_along};
use crate::matching::Matching;
use crate::{BlockId, BlockLabels, Layout, LayoutChange, LinkDetails, SegmentId, Switch};

/// Whether a switch's or position's name has another index in `target`. Clamps, commands and
/// detections refer to indexes, so they would then apply to another switch or position.
fn has_moved_switch_name(current: &[Switch], target: &[Switch]) -> bool {
    fn has_moved_name<T>(current: &[T], target: &[T], get_name: fn(&T) -> &String) -> bool {
        let indexes = BTreeMap::from_iter(current.iter().map(get_name).zip(0_usize..));
        (target.iter().map(get_name).zip(0..))
            .any(|(name, index)| indexes.get(name).is_some_and(|&it| it != index))
    }
    has_moved_name(current, target, |switch| &switch.name)
        || (current.iter().zip(target))
            .any(|(current, target)| has_moved_name(&current.positions, &target.positions, |it| it))
}

impl Layout {
    /// Returns the change that gives this layout the track of `target`, whose own numbering is
    /// irrelevant. [`crate::TrackComparison`] proposes its successions.
    pub fn compute_change(&self, target: &Self) -> LayoutChange {
        self.compute_change_retiring(target, &BTreeSet::new()).0
    }

    /// Like [`Self::compute_change`], but retires the live `retired_blocks` in any case. Also returns
    /// the identifier that each live block of `target` has after the change.
    pub fn compute_change_retiring(
        &self,
        target: &Self,
        retired_blocks: &BTreeSet<BlockId>,
    ) -> (LayoutChange, BTreeMap<BlockId, BlockId>) {
        let mut matching = Matching::new(self, target, retired_blocks);
        let mut change = LayoutChange {
            retired_blocks: std::mem::take(&mut matching.unmatched_blocks),
            origin: target.origin.filter(|_| self.origin.is_none()),
            ..LayoutChange::default()
        };
        for (&block, &own) in &matching.blocks {
            let labels = self.convert_labels(target, block, &matching);
            if labels != self.get_labels(own) {
                change.relabeled_blocks.insert(own, labels);
            }
        }
        let altered_blocks = (change.relabeled_blocks.iter()).filter(|&(&block, labels)| {
            !self.keeps_switches(block, &labels.details)
                || has_moved_switch_name(self.block_switches(block), &labels.details.switches)
        });
        let altered_blocks = BTreeSet::from_iter(altered_blocks.map(|(&block, _)| block));
        if !altered_blocks.is_empty() {
            return self.compute_change_retiring(target, &(retired_blocks | &altered_blocks));
        }
        self.add_unmatched_blocks(target, &mut matching, &mut change);
        self.compare_boundaries(target, &matching, &mut change);
        let border_blocks = self.list_blocks_at_changed_borders(&change);
        if !border_blocks.is_empty() {
            return self.compute_change_retiring(target, &(retired_blocks | &border_blocks));
        }

        let mut routes: BTreeSet<(String, Vec<SegmentId>)> = (target.routes.iter())
            .filter_map(|route| {
                let segments = route
                    .segments
                    .iter()
                    .map(|it| matching.segments.get(it).copied());
                Some((route.name.clone(), segments.collect::<Option<_>>()?))
            })
            .collect();
        for (index, route) in (0..).zip(&self.routes) {
            if !routes.remove(&(route.name.clone(), route.segments.clone())) {
                change.removed_routes.insert(index);
            }
        }
        change.added_routes = routes.into_iter().collect();
        (change, matching.blocks)
    }

    /// Returns the labels of the matched `block` of `target`, for this layout's order of links.
    fn convert_labels(&self, target: &Self, block: BlockId, matching: &Matching) -> BlockLabels {
        let mut labels = target.get_labels(block);
        let first_segment = self.block_segments(matching.blocks[&block]).next();
        let first_index = first_segment.expect("a block has a link").index();
        (labels.details.links).resize(target.block_links(block).len(), LinkDetails::default());
        let links = labels.details.links.clone();
        for (segment, mut link) in target.block_segments(block).step_by(2).zip(links) {
            let own_segment = matching.segments[&segment];
            let forward_segment = SegmentId(own_segment.0 & !1);
            if own_segment != forward_segment {
                link.curve_dm.reverse();
                link.line_speeds_kmh.reverse();
            }
            // Under another origin, an import keeps other points of the same curve.
            let [own, new] = [
                self.segment_polyline(own_segment),
                target.segment_polyline(segment),
            ];
            if target.has_origin() && (own == new || (is_along(&own, &new) && is_along(&new, &own)))
            {
                link.curve_dm = self
                    .curves_dm
                    .get(&forward_segment)
                    .cloned()
                    .unwrap_or_default();
            }
            labels.details.links[(own_segment.index() - first_index) / 2] = link;
        }
        if labels
            .details
            .links
            .iter()
            .all(|it| *it == LinkDetails::default())
        {
            labels.details.links.clear();
        }
        labels
    }

    /// Adds the other blocks of `target` to `change` and to `matching`.
    fn add_unmatched_blocks(
        &self,
        target: &Self,
        matching: &mut Matching,
        change: &mut LayoutChange,
    ) {
        // An importer renumbers blocks, so a name can be that of other track in this layout.
        let drafts = (target.has_origin() && target.origin == self.origin)
            .then(|| [self, target].map(Draft::new));
        let is_name_taken = |block: BlockId| {
            self.find_block(target.block_name(block))
                .is_some_and(|own| {
                    !change.retired_blocks.contains(&own)
                        || drafts.as_ref().is_some_and(|[current, target]| {
                            let shape = Shape::new(&target.blocks[block.index()], target);
                            !shape
                                .may_share_track(&Shape::new(&current.blocks[own.index()], current))
                        })
                })
        };
        let mut new_segments = (self.segment_count()..).map(SegmentId);
        for block in target.iter_live_blocks() {
            let new_block = BlockId(self.block_count() + change.added_blocks.len() as u32);
            if *matching.blocks.entry(block).or_insert(new_block) != new_block {
                continue;
            }
            (matching.segments).extend(target.block_segments(block).zip(&mut new_segments));
            let mut definition = target.define_block(block);
            for number in (definition.links.iter_mut()).flat_map(|(from, to)| [from, to]) {
                *number = *matching.boundaries.entry(*number).or_insert_with(|| {
                    let added = &mut change.added_boundaries_dm;
                    added.push(target.positions_dm[*number as usize]);
                    self.boundary_count() + added.len() as u32 - 1
                });
            }
            if is_name_taken(block) {
                definition.name = (2_u32..)
                    .map(|suffix| format!("{}-{suffix}", definition.name))
                    .find(|name| self.find_block(name).or(target.find_block(name)).is_none())
                    .expect("there are more suffixes than blocks");
            }
            change.added_blocks.push(definition);
        }
    }

    fn compare_boundaries(&self, target: &Self, matching: &Matching, change: &mut LayoutChange) {
        let convert_number = |number: &u32| matching.boundaries.get(number).copied();
        let convert_set = |numbers: &BTreeSet<u32>| {
            BTreeSet::from_iter(numbers.iter().filter_map(convert_number))
        };
        change.schematic_boundaries =
            &convert_set(&target.schematic_boundaries) - &self.schematic_boundaries;
        change.nominal_boundaries =
            &convert_set(&target.nominal_boundaries) - &self.nominal_boundaries;
        change.borders = BTreeMap::from_iter(self.borders.keys().map(|&number| (number, None)));
        for (number, border) in &target.borders {
            (change.borders).extend(convert_number(number).map(|it| (it, Some(border.clone()))));
        }
        (change.borders).retain(|number, border| self.borders.get(number) != border.as_ref());
    }
}
