//! The track model: blocks, the directed segments through them, and their boundaries.
//!
//! Segment `b` follows segment `a` exactly when `segment_exit(a) == segment_entry(b)`. A
//! [`BoundaryId`] includes the direction of travel, so a segment is never followed by its own
//! reverse or by any other segment of its own block.
//!
//! [`Layout`] offers data only. Each implementation of the authority rules validates paths itself.
//!
//! ```
//! use vumara_layout::{BlockId, Layout, SegmentId};
//!
//! // A switch between boundary 1 and boundaries 2 and 3. Link k has segments 2k and 2k + 1.
//! let layout = Layout::from_links(&[&[(0, 1)], &[(1, 2), (1, 3)], &[(2, 4)], &[(3, 5)]])?;
//! let successors: Vec<_> = layout.successors(SegmentId(0)).collect();
//! assert_eq!(successors, [SegmentId(2), SegmentId(4)]);
//! assert_eq!(layout.segment_block(SegmentId(4)), BlockId(1));
//! # Ok::<(), vumara_layout::LayoutError>(())
//! ```

mod alignment;
mod binary;
mod border;
mod builder;
mod change;
mod comparison;
mod details;
mod difference;
mod drawing;
mod error;
mod file;
mod format;
mod generator;
mod ids;
mod json;
mod lengths;
mod matching;
mod model;
mod names;
mod network;
mod origin;
mod partition;
mod prefetch;
mod sparse_lists;
mod succession;
mod summary;
mod text;

pub use binary::BINARY_MAGIC;
pub use border::Border;
pub use builder::{LayoutBuilder, MAX_LINKS_PER_BLOCK};
pub use change::{BlockDefinition, BlockLabels, LayoutChange};
pub use comparison::{Ambiguity, RemovedTrack, TrackComparison};
pub use details::{
    BlockDetails, LinkDetails, MAX_LINE_SPEED_KMH, MAX_POINTS_PER_CURVE, MAX_POSITIONS_PER_SWITCH,
    MAX_SWITCHES_PER_BLOCK, Switch, SwitchPosition,
};
pub use error::{FileError, FormatError, LayoutError};
pub use generator::{GeneratorConfig, generate_layout, generate_through_layout};
pub use ids::{AreaId, BlockId, BoundaryId, SegmentId};
pub use json::parse_json;
pub use model::{Layout, Point, Route};
pub use network::{
    Area, MAX_AREA_COUNT, MergedLayout, Network, NetworkBlock, NetworkBorder, NetworkError,
    NetworkRoute, NetworkSegment, PathRun, check_area_names,
};
pub use origin::{Coordinate, Origin};
pub use partition::{AreaBlocks, Assignment, Partition};
pub use prefetch::{prefetch_counts, prefetch_value};
pub use succession::{Succession, list_removed_blocks, list_successors};
pub use summary::LayoutSummary;
pub use text::{EscapingWriter, escape_invisible, is_invisible, normalize_name, sanitize_name};
