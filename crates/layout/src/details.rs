//! The optional data of a block: its switches, and each link's curve, line speeds and positions.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::builder::{convert_position, parse_label};
use crate::{BlockId, Layout, LayoutBuilder, LayoutError, Point, SegmentId};

/// The most points of one curve.
pub const MAX_POINTS_PER_CURVE: usize = 10_000;
/// The most switches in one block.
pub const MAX_SWITCHES_PER_BLOCK: usize = 1024;
/// The most positions of one switch.
pub const MAX_POSITIONS_PER_SWITCH: usize = 1024;
/// The highest line speed.
pub const MAX_LINE_SPEED_KMH: u16 = 1000;

/// A movable track element. Its block and its index in [`Layout::block_switches`] identify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with name and positions")]
pub struct Switch {
    /// Unique in its block.
    pub name: String,
    /// The unique names of its positions, at least 2.
    pub positions: Vec<String>,
}

/// The position that a link needs of one switch.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct SwitchPosition {
    /// An index into [`Layout::block_switches`].
    pub switch_index: u16,
    /// An index into [`Switch::positions`].
    pub position_index: u16,
}

/// The optional data of one link.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkDetails {
    /// The points between the link's first and second boundary, without these, in decimetres.
    pub curve_dm: Vec<[i32; 2]>,
    /// From the first boundary to the second, and in reverse.
    pub line_speeds_kmh: [Option<u16>; 2],
    /// See [`Layout::segment_switch_positions`].
    pub switch_positions: Vec<SwitchPosition>,
}

/// The optional data of one block. The default is that of a block without any.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockDetails {
    /// See [`Layout::block_switches`].
    pub switches: Vec<Switch>,
    /// Empty, or one for each of [`Layout::block_links`].
    pub links: Vec<LinkDetails>,
}

impl Layout {
    /// The polyline of `segment`: its entry, the points of its curve, and its exit.
    pub fn segment_polyline(&self, segment: SegmentId) -> Vec<Point> {
        let forward = SegmentId(segment.0 & !1);
        let mut points = vec![self.boundary_position(self.segment_entry(forward))];
        let curve_dm = self.curves_dm.get(&forward).into_iter().flatten();
        points.extend(curve_dm.copied().map(Point::from_dm));
        points.push(self.boundary_position(self.segment_exit(forward)));
        if segment != forward {
            points.reverse();
        }
        points
    }

    /// The line speed of `segment`, if the layout states one.
    #[inline]
    pub fn segment_line_speed_kmh(&self, segment: SegmentId) -> Option<u16> {
        *self.line_speeds_kmh.get(segment.index())?
    }

    /// The switches of `block`. If it has any, two of its links that share a boundary need different
    /// positions of one of them.
    #[inline]
    pub fn block_switches(&self, block: BlockId) -> &[Switch] {
        self.switches.get_list(block.index())
    }

    /// The positions that `segment` and its reverse need, in ascending order of distinct switches.
    #[inline]
    pub fn segment_switch_positions(&self, segment: SegmentId) -> &[SwitchPosition] {
        self.switch_positions.get_list(segment.index() / 2)
    }

    /// A copy of all optional data of `block`, as [`LayoutBuilder::set_details`] takes it.
    pub fn block_details(&self, block: BlockId) -> BlockDetails {
        let links = (self.block_segments(block).step_by(2)).map(|segment| LinkDetails {
            curve_dm: self.curves_dm.get(&segment).cloned().unwrap_or_default(),
            line_speeds_kmh: [segment, self.segment_reverse(segment)]
                .map(|segment| self.segment_line_speed_kmh(segment)),
            switch_positions: self.segment_switch_positions(segment).to_vec(),
        });
        BlockDetails {
            switches: self.block_switches(block).to_vec(),
            links: match links.clone().all(|link| link == LinkDetails::default()) {
                true => Vec::new(),
                false => links.collect(),
            },
        }
    }

    /// Whether `block` is live, has two links that share a boundary, and lists no switch that selects one.
    pub fn has_undeclared_switch(&self, block: BlockId) -> bool {
        self.block_switches(block).is_empty()
            && self.block_links(block).len() > 1
            && self.list_boundaries(block).len() < 2 * self.block_links(block).len()
            && !self.is_retired(block)
    }

    /// Whether `block` has no switches, or `details` gives it the same ones, up to their names, and
    /// its links the same positions. Otherwise a change must retire it.
    pub(crate) fn keeps_switches(&self, block: BlockId, details: &BlockDetails) -> bool {
        let count_positions =
            |switches: &[Switch]| Vec::from_iter(switches.iter().map(|it| it.positions.len()));
        let keeps_positions = |(index, segment): (usize, SegmentId)| {
            let link = details.links.get(index);
            self.segment_switch_positions(segment)
                == link.map_or(&[][..], |it| &it.switch_positions)
        };
        let switches = self.block_switches(block);
        switches.is_empty()
            || (count_positions(switches) == count_positions(&details.switches)
                && (self.block_segments(block).step_by(2).enumerate()).all(keeps_positions))
    }

    /// The same layout without curves, line speeds, switches and nominal boundaries, as earlier
    /// versions imported it.
    pub fn without_details(self) -> Self {
        Self {
            curves_dm: Default::default(),
            line_speeds_kmh: Default::default(),
            switches: Default::default(),
            switch_positions: Default::default(),
            nominal_boundaries: Default::default(),
            digest: Default::default(),
            ..self
        }
    }

    pub(crate) fn has_details(&self) -> bool {
        !self.curves_dm.is_empty()
            || !self.switches.is_empty()
            || !self.nominal_boundaries.is_empty()
            || self.line_speeds_kmh.iter().any(Option::is_some)
    }
}

impl LayoutBuilder {
    /// Sets the optional data of `block`, which was added before. Call it at most once per block.
    pub fn set_details(
        &mut self,
        block: BlockId,
        details: BlockDetails,
    ) -> Result<(), LayoutError> {
        if details == BlockDetails::default() {
            return Ok(());
        }
        let boundary_pairs = Vec::from_iter(self.layout.block_links(block));
        let details = (details.normalize(&boundary_pairs))
            .map_err(|error| error.prefix_field(format_args!("blocks[{block}]")))?;
        self.insert_details(block, details);
        Ok(())
    }

    /// Like [`Self::set_details`], for `details` that are known to be valid and canonical.
    pub(crate) fn insert_details(&mut self, block: BlockId, details: BlockDetails) {
        let layout = &mut self.layout;
        layout.switches.insert_list(block.index(), details.switches);
        for (segment, link) in layout.block_segments(block).step_by(2).zip(details.links) {
            if !link.curve_dm.is_empty() {
                layout.curves_dm.insert(segment, link.curve_dm);
            }
            (layout.switch_positions).insert_list(segment.index() / 2, link.switch_positions);
            if link.line_speeds_kmh != [None; 2] {
                (layout.line_speeds_kmh).resize(layout.segment_entries.len(), None);
                layout.line_speeds_kmh[segment.index()..][..2]
                    .copy_from_slice(&link.line_speeds_kmh);
            }
        }
    }
}

impl BlockDetails {
    /// Validates the data of a block with the links `boundary_pairs`, and returns its canonical form.
    fn normalize(mut self, boundary_pairs: &[(u32, u32)]) -> Result<Self, LayoutError> {
        if self.links.is_empty() {
            self.links = vec![LinkDetails::default(); boundary_pairs.len()];
        }
        let link_count = boundary_pairs.len();
        check_count("link_details", self.links.len(), link_count..=link_count)?;
        check_count("switches", self.switches.len(), 0..=MAX_SWITCHES_PER_BLOCK)?;
        let names = self.switches.iter_mut().map(|switch| &mut switch.name);
        normalize_unique_names(names, |index| format!("switches[{index}].name"))?;
        for (index, Switch { positions, .. }) in self.switches.iter_mut().enumerate() {
            let field = format!("switches[{index}].positions");
            check_count(&field, positions.len(), 2..=MAX_POSITIONS_PER_SWITCH)?;
            normalize_unique_names(positions.iter_mut(), |index| format!("{field}[{index}]"))?;
        }
        for (index, link) in self.links.iter_mut().enumerate() {
            (link.normalize(&self.switches))
                .map_err(|error| error.prefix_field(format_args!("link_details[{index}]")))?;
        }
        if !self.switches.is_empty() {
            self.check_exclusive_links(boundary_pairs)?;
        }
        Ok(self)
    }

    /// Otherwise proven positions would not determine the link that a train takes from a boundary.
    fn check_exclusive_links(&self, boundary_pairs: &[(u32, u32)]) -> Result<(), LayoutError> {
        for (index, &(from, to)) in boundary_pairs.iter().enumerate() {
            for (other_index, other) in boundary_pairs[..index].iter().enumerate() {
                if ([from, to].contains(&other.0) || [from, to].contains(&other.1))
                    && !self.links[index].excludes_link(&self.links[other_index])
                {
                    let names = Vec::from_iter(self.switches.iter().map(|switch| &switch.name));
                    let reason = format!(
                        "links[{other_index}] and links[{index}] share a boundary, so their switch_positions must differ in one of these switches"
                    );
                    return Err(LayoutError::new("switches", names, reason));
                }
            }
        }
        Ok(())
    }
}

impl LinkDetails {
    fn normalize(&mut self, switches: &[Switch]) -> Result<(), LayoutError> {
        check_count("curve", self.curve_dm.len(), 0..=MAX_POINTS_PER_CURVE)?;
        for (index, &point_dm) in self.curve_dm.iter().enumerate() {
            convert_position(Point::from_dm(point_dm), format_args!("curve[{index}]"))?;
        }
        for speed_kmh in self.line_speeds_kmh.into_iter().flatten() {
            convert_line_speed(speed_kmh.into())?;
        }
        self.switch_positions.sort_unstable();
        let mut previous_index = None;
        for position in &self.switch_positions {
            let switch = (switches.get(usize::from(position.switch_index)))
                .filter(|switch| usize::from(position.position_index) < switch.positions.len())
                .ok_or_else(|| {
                    let reason = "the block has no such switch or position";
                    LayoutError::new("switch_positions", position, reason)
                })?;
            if previous_index.replace(position.switch_index) == Some(position.switch_index) {
                let reason = "the switch is listed twice";
                return Err(LayoutError::new("switch_positions", &switch.name, reason));
            }
        }
        Ok(())
    }

    /// Whether both links need different positions of one switch.
    fn excludes_link(&self, other: &Self) -> bool {
        let others = &other.switch_positions;
        self.switch_positions.iter().any(|position| {
            (others.binary_search_by_key(&position.switch_index, |other| other.switch_index))
                .is_ok_and(|index| others[index] != *position)
        })
    }
}

/// Rounds down, so that a stored line speed never exceeds the stated one.
pub(crate) fn convert_line_speed(speed_kmh: f64) -> Result<u16, LayoutError> {
    if (1.0..=MAX_LINE_SPEED_KMH.into()).contains(&speed_kmh) {
        return Ok(speed_kmh as u16);
    }
    let reason = format!("must be between 1 and {MAX_LINE_SPEED_KMH}");
    Err(LayoutError::new("line_speeds_kmh", speed_kmh, reason))
}

fn check_count(
    list_name: &str,
    count: usize,
    range: std::ops::RangeInclusive<usize>,
) -> Result<(), LayoutError> {
    if range.contains(&count) {
        return Ok(());
    }
    let reason = match range.into_inner() {
        (minimum, maximum) if minimum == maximum => format!("must be {minimum}"),
        (minimum, maximum) => format!("must be between {minimum} and {maximum}"),
    };
    let field = format!("{list_name}.length");
    Err(LayoutError::new(field, count, reason))
}

fn normalize_unique_names<'a>(
    names: impl Iterator<Item = &'a mut String>,
    create_field: impl Fn(usize) -> String,
) -> Result<(), LayoutError> {
    let mut earlier_names = BTreeSet::new();
    for (index, name) in names.enumerate() {
        *name = parse_label(name, || create_field(index))?;
        let name = &*name;
        if !earlier_names.insert(name) {
            let reason = "is listed twice";
            return Err(LayoutError::new(create_field(index), name, reason));
        }
    }
    Ok(())
}
