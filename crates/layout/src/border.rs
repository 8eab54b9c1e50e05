//! Borders: the track ends at which the track continues in another cluster's layout.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::builder::parse_label;
use crate::{BlockId, BoundaryId, Layout, LayoutBuilder, LayoutChange, LayoutError};

/// A boundary that the layouts of two areas both name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with name and cluster_id")]
pub struct Border {
    /// Unique in a layout, and equal in the neighbouring area's.
    pub name: String,
    /// The `cluster_id` of the neighbouring area.
    #[serde(
        serialize_with = "hex::serialize",
        deserialize_with = "parse_cluster_id"
    )]
    pub cluster_id: [u8; 16],
}

fn parse_cluster_id<'de, D: serde::Deserializer<'de>>(input: D) -> Result<[u8; 16], D::Error> {
    let text = <String as Deserialize>::deserialize(input)?;
    hex::FromHex::from_hex(&text).map_err(|_| {
        let expected = &"the 32 hexadecimal digits in the area's cluster.toml";
        serde::de::Error::invalid_value(serde::de::Unexpected::Str(&text), expected)
    })
}

impl Layout {
    /// The border at `boundary`, in either direction.
    pub fn boundary_border(&self, boundary: BoundaryId) -> Option<&Border> {
        self.borders.get(&boundary.number())
    }

    /// All borders with their boundary numbers, in ascending order. Each adjoins exactly one block.
    pub fn borders(&self) -> impl ExactSizeIterator<Item = (u32, &Border)> {
        (self.borders.iter()).map(|(&number, border)| (number, border))
    }

    /// Returns the blocks that `change` keeps although it removes or alters a border of theirs. A train
    /// with the earlier layout would still join them to the neighbour's track, which no area can check.
    pub fn list_blocks_at_changed_borders(&self, change: &LayoutChange) -> BTreeSet<BlockId> {
        let is_altered = |&(number, border): &(u32, &Border)| {
            (change.borders.get(&number)).is_some_and(|it| it.as_ref() != Some(border))
        };
        (self.borders().filter(is_altered))
            .flat_map(|(number, _)| [2 * number, 2 * number + 1])
            .filter_map(|it| self.entered_block(BoundaryId(it)))
            .filter(|block| !change.retired_blocks.contains(block))
            .collect()
    }

    pub(crate) fn check_borders(&self) -> Result<(), LayoutError> {
        let mut numbers_by_name = BTreeMap::new();
        for (number, Border { name, .. }) in self.borders() {
            let directions = [2 * number, 2 * number + 1].map(BoundaryId);
            let blocks = directions.iter().filter_map(|&id| self.entered_block(id));
            let reason = match (numbers_by_name.insert(name, number), blocks.count()) {
                (None, 1) => continue,
                (None, count) => format!("must adjoin 1 block, but adjoins block_count={count}"),
                (Some(earlier), _) => format!("is also the name of boundaries[{earlier}].border"),
            };
            return Err(LayoutError::new(format_name_field(number), name, reason));
        }
        Ok(())
    }
}

impl LayoutBuilder {
    /// Makes boundary `number` a border. In the finished layout it must adjoin exactly one block.
    pub fn set_border(&mut self, number: u32, mut border: Border) -> Result<(), LayoutError> {
        self.check_boundary_number("borders.boundary", number)?;
        border.name = parse_label(&border.name, || format_name_field(number))?;
        self.layout.borders.insert(number, border);
        Ok(())
    }
}

fn format_name_field(number: u32) -> String {
    format!("boundaries[{number}].border.name")
}
