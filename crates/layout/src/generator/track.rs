//! Appends blocks to tracks that grow outward from a hub.

use crate::{BlockId, BoundaryId, LayoutBuilder, LayoutError, Point, SegmentId};

pub(super) const SWITCH_LENGTH_M: u32 = 60;

/// One direction of one line, on one side of a hub.
#[derive(Clone)]
pub(super) struct Track {
    pub line_index: usize,
    /// The boundary number at the outer end.
    pub end_boundary: u32,
    /// The segments so far, directed outward.
    pub segments: Vec<SegmentId>,
}

/// Adds the blocks of one hub, and names them.
pub(super) struct TrackWriter<'a> {
    pub builder: &'a mut LayoutBuilder,
    pub hub_name: String,
    pub block_count: u32,
}

impl<'a> TrackWriter<'a> {
    pub fn new(builder: &'a mut LayoutBuilder, hub_name: String) -> Self {
        Self {
            builder,
            hub_name,
            block_count: 0,
        }
    }

    pub fn add_named_block(
        &mut self,
        length_m: u32,
        links: &[(u32, u32)],
    ) -> Result<BlockId, LayoutError> {
        self.block_count += 1;
        let name = format!("{}-{}", self.hub_name, self.block_count);
        self.builder.add_block(&name, length_m, links)
    }

    /// Joins two boundaries with `block_count` plain blocks in a straight line.
    pub fn join_boundaries(
        &mut self,
        (from, to): (u32, u32),
        block_count: u32,
        length_m: u32,
    ) -> Result<(), LayoutError> {
        let [start, end] =
            [from, to].map(|it| self.builder.layout.boundary_position(BoundaryId(2 * it)));
        let mut previous = from;
        for index in 1..block_count {
            let fraction = f64::from(index) / f64::from(block_count);
            let next = self
                .builder
                .add_boundary(start.interpolate(end, fraction))?;
            self.add_named_block(length_m, &[(previous, next)])?;
            previous = next;
        }
        self.add_named_block(length_m, &[(previous, to)]).map(drop)
    }

    /// Extends one or two `tracks` through one new block, to one common end or one end each.
    ///
    /// Two tracks with separate starts form a switch (one end) or a crossing (two ends). Two with
    /// a common start form shared plain track (one end) or a switch (two ends).
    pub fn extend_tracks(
        &mut self,
        tracks: &mut [Track],
        ends: &[Point],
        length_m: u32,
    ) -> Result<BlockId, LayoutError> {
        let first_segment = self.builder.next_segment();
        let mut links = Vec::with_capacity(2);
        let mut end_boundary = 0;
        for (index, track) in tracks.iter_mut().enumerate() {
            if let Some(&end) = ends.get(index) {
                end_boundary = self.builder.add_boundary(end)?;
            }
            links.push((track.end_boundary, end_boundary));
            links.dedup();
            track
                .segments
                .push(SegmentId(first_segment.0 + 2 * (links.len() as u32 - 1)));
            track.end_boundary = end_boundary;
        }
        self.add_named_block(length_m, &links)
    }
}
