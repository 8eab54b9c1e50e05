//! Appends blocks to tracks that grow outward from a hub.

use crate::{
    BlockDetails, BlockId, BoundaryId, LayoutBuilder, LayoutError, LinkDetails, Point, SegmentId,
    Switch, SwitchPosition,
};

pub(super) const SWITCH_LENGTH_M: u32 = 60;
/// The name and the line speed of each position of a switch.
const SWITCH_LEGS: [(&str, u16); 2] = [("normal", 160), ("reverse", 140)];

/// Returns the details of a block whose two links are the legs of one switch.
fn create_switch_details() -> BlockDetails {
    let links = (0..)
        .zip(SWITCH_LEGS)
        .map(|(position_index, (_, speed_kmh))| LinkDetails {
            curve_dm: Vec::new(),
            line_speeds_kmh: [Some(speed_kmh); 2],
            switch_positions: vec![SwitchPosition {
                switch_index: 0,
                position_index,
            }],
        });
    BlockDetails {
        switches: vec![Switch {
            name: "W1".to_owned(),
            positions: Vec::from(SWITCH_LEGS.map(|(name, _)| name.to_owned())),
        }],
        links: links.collect(),
    }
}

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
        let block = self.add_named_block(length_m, &links)?;
        if matches!(links[..], [first, second] if first.0 == second.0 || first.1 == second.1) {
            self.builder.set_details(block, create_switch_details())?;
        }
        Ok(block)
    }
}
