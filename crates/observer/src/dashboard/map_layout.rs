//! What the page needs of a layout, for one area or several.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use vumara_authority::{BlockId, Layout, SegmentId};
use vumara_config::ClusterConfig;
use vumara_layout::{BoundaryId, Coordinate, escape_invisible};
use vumara_protocol::{ClusterId, Digest};

use super::http::{BINARY, Content, encode_json};

/// A link is a pair of segments: link `k` is `2k` and `2k + 1`. Part of [`super::interface`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MapLayout {
    pub digest: String,
    pub origin: Option<Coordinate>,
    pub link_blocks: Vec<u32>,
    /// Each link's polyline along its even segment, in decimetres.
    pub link_points: Vec<Vec<[i32; 2]>>,
    /// `None` for a retired block.
    pub block_names: Vec<Option<String>>,
    pub block_lengths_m: Vec<u32>,
    /// [`Layout::compute_safe_length_m`] of each link, rounded down.
    pub link_lengths_dm: Vec<u64>,
    pub retired_block_names: Vec<(u32, String)>,
    /// The block and the name of each switch.
    pub switch_names: Vec<(u32, String)>,
    pub stations: BTreeMap<String, Vec<u32>>,
    pub borders: Vec<MapBorder>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct MapBorder {
    pub name: String,
    /// That of the neighbour.
    pub cluster_id: ClusterId,
    pub position_dm: [i32; 2],
    /// The segments that start at the border.
    pub entering_segments: Vec<SegmentId>,
}

impl MapLayout {
    /// `layout` is a successor of `initial_layout`. A retired block keeps its name if `config` has
    /// the change that added it.
    pub fn new(config: &ClusterConfig, initial_layout: &Layout, layout: &Layout) -> Self {
        let escape_name = |name: &str| escape_invisible(name).to_string();
        let changes = (config.published_changes().iter()).map_while(|it| it.layout.as_ref());
        let added_names = (changes.flat_map(|change| &change.added_blocks)).map(|it| &*it.name);
        let initial_names = (initial_layout.blocks()).map(|block| initial_layout.block_name(block));
        let mut stations: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for block in layout.blocks() {
            if let Some(name) = layout.block_station(block) {
                stations.entry(name.to_owned()).or_default().push(block.0);
            }
        }
        let iter_links = || layout.segments().step_by(2);
        let borders = layout.borders().map(|(number, border)| MapBorder {
            name: escape_name(&border.name),
            cluster_id: ClusterId(border.cluster_id),
            position_dm: layout.boundary_position(BoundaryId(2 * number)).to_dm(),
            entering_segments: ([2 * number, 2 * number + 1].into_iter())
                .flat_map(|boundary| layout.entered_segments(BoundaryId(boundary)))
                .collect(),
        });
        Self {
            digest: Digest(layout.digest()).to_string(),
            origin: layout.origin().map(|origin| origin.to_coordinate()),
            link_blocks: iter_links().map(|it| layout.segment_block(it).0).collect(),
            link_points: iter_links()
                .map(|it| Vec::from_iter(layout.segment_polyline(it).iter().map(|it| it.to_dm())))
                .collect(),
            block_names: (layout.blocks())
                .map(|it| (!layout.is_retired(it)).then(|| escape_name(layout.block_name(it))))
                .collect(),
            block_lengths_m: Vec::from_iter(layout.blocks().map(|it| layout.block_length_m(it))),
            link_lengths_dm: iter_links()
                .map(|it| (layout.compute_safe_length_m(it) * 10.0) as u64)
                .collect(),
            retired_block_names: (layout.blocks().zip(initial_names.chain(added_names)))
                .filter(|&(block, _)| layout.is_retired(block))
                .map(|(block, name)| (block.0, escape_name(name)))
                .collect(),
            switch_names: (layout.iter_live_blocks())
                .flat_map(|block| {
                    let switches = layout.block_switches(block).iter();
                    switches.map(move |it| (block.0, escape_name(&it.name)))
                })
                .collect(),
            stations,
            borders: borders.collect(),
        }
    }

    pub fn get_block(&self, segment: SegmentId) -> BlockId {
        BlockId(self.link_blocks[segment.0 as usize / 2])
    }

    /// Returns at most the length of `segment`.
    pub fn get_safe_length_m(&self, segment: SegmentId) -> f64 {
        self.link_lengths_dm[segment.index() / 2] as f64 / 10.0
    }

    /// Little-endian words: the link count, each link's block, the index of each link's first point,
    /// the point count, and `x` and `y` of each point.
    fn encode_geometry(&self) -> Vec<u8> {
        let mut words = [&[self.link_blocks.len() as u32], &*self.link_blocks, &[0]].concat();
        words.extend(self.link_points.iter().scan(0, |point_count, points| {
            *point_count += points.len() as u32;
            Some(*point_count)
        }));
        let coordinates = self.link_points.iter().flatten().flatten();
        words.extend(coordinates.map(|value| value.cast_unsigned()));
        words.into_iter().flat_map(u32::to_le_bytes).collect()
    }

    /// `areas` is the response to `/api/areas`.
    pub fn encode_responses(&self, areas: &Value) -> LayoutResponses {
        let stations =
            (self.stations.iter()).map(|(name, it)| json!({ "name": name, "blocks": it }));
        LayoutResponses(vec![
            ("/api/geometry", (BINARY, self.encode_geometry().into())),
            ("/api/block-names", encode_json(&self.block_names)),
            (
                "/api/retired-block-names",
                encode_json(&self.retired_block_names),
            ),
            ("/api/switch-names", encode_json(&self.switch_names)),
            ("/api/stations", encode_json(&Vec::from_iter(stations))),
            ("/api/areas", encode_json(areas)),
        ])
    }
}

/// The responses that change only with a layout, by path.
pub struct LayoutResponses(Vec<(&'static str, Content)>);

impl LayoutResponses {
    pub fn find_content(&self, path: &str) -> Option<Content> {
        Some(self.0.iter().find(|it| it.0 == path)?.1.clone())
    }
}
