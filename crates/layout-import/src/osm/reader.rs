//! Extracts railway ways and their nodes from a PBF file, in two passes so that other nodes are
//! never stored.

use std::collections::{HashMap, HashSet};
use std::io::{self, SeekFrom};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::available_parallelism;

use osmpbf::{BlobDecode, BlobError, BlobReader, Element, ErrorKind, HeaderBlock, Way};
use rayon::ThreadPoolBuilder;
use rayon::iter::{ParallelBridge, ParallelIterator};
use vumara_layout::{FormatError, LayoutError, sanitize_name};

use super::copies::{ElementCopy, reconcile_copies};
use super::hazards::list_hazards;
use super::speeds::{
    SWITCH_KEYS, WAY_KEYS, has_unclear_speed, parse_branch_speeds, parse_partial_speed,
    parse_way_speeds,
};
use crate::LimitCause;
use crate::network::{Coordinate, SpeedPair};

const SUPPORTED_FEATURES: [&str; 3] = ["OsmSchema-V0.6", "DenseNodes", "LocationsOnWays"];
/// Each thread reserves address space, which `ulimit -v` counts.
const MAX_THREAD_COUNT: usize = 8;
/// The latitude that osmium stores in a way for a node that the extract lacks.
const UNDEFINED_NANO_LATITUDE: i64 = 100 * i32::MAX as i64;

/// The string table of a block, to which tags refer by index.
type Strings = [Vec<u8>];
/// Values stay bytes, because the library's text iterator ends at the first invalid UTF-8.
pub(super) type Tags<'a> = HashMap<&'a [u8], &'a [u8]>;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum NodeKind {
    #[default]
    Plain,
    Switch,
    SingleSlip,
    DoubleSlip,
    Turntable,
    Crossing,
    BufferStop,
    /// A main signal or a mapped detector.
    Detector,
    Station,
}

impl NodeKind {
    pub fn is_junction(self) -> bool {
        matches!(
            self,
            Self::Switch | Self::SingleSlip | Self::DoubleSlip | Self::Turntable | Self::Crossing
        )
    }
}

#[derive(Default, PartialEq)]
pub(super) struct Node {
    pub coordinate: Coordinate,
    pub kind: NodeKind,
    /// A valid name, or empty.
    pub station_name: String,
    /// Over the left and the right branch of a turnout.
    pub branch_speeds_kmh: SpeedPair,
    pub partial_speed_kmh: Option<u16>,
    pub has_unclear_speed: bool,
    pub has_speed_signal: bool,
    pub hazards: Vec<LimitCause>,
}

#[derive(Default, PartialEq)]
pub(super) struct WayTags {
    /// Along the way, and against it.
    pub line_speeds_kmh: SpeedPair,
    pub partial_speed_kmh: Option<u16>,
    pub has_unclear_speed: bool,
    pub hazards: Vec<LimitCause>,
}

pub(super) struct Map {
    /// Each way's id and node ids, sorted by way id.
    pub ways: Vec<(i64, Vec<i64>)>,
    pub way_tags: HashMap<i64, WayTags>,
    /// An extract may lack nodes that its ways name.
    pub nodes: HashMap<i64, Node>,
    pub has_node_tags: bool,
}

impl Map {
    /// Counterclockwise from the east, in radians.
    pub fn compute_heading(&self, nodes: [i64; 2]) -> f64 {
        let [from, to] = nodes.map(|node| self.nodes[&node].coordinate);
        let offset = to.project(from);
        offset.y_m.atan2(offset.x_m)
    }

    pub fn compute_distance_m(&self, nodes: [i64; 2]) -> f64 {
        let [from, to] = nodes.map(|node| self.nodes[&node].coordinate);
        from.compute_distance_m(to)
    }
}

#[derive(PartialEq)]
struct WayRecord {
    is_track: bool,
    node_ids: Vec<i64>,
    tags: WayTags,
    /// The nodes whose coordinates the way itself stores.
    nodes: Vec<(i64, Node)>,
}

enum TrackElement {
    Node(ElementCopy<Node>),
    /// A copy of a track's way that is deleted, or not tagged as track.
    Way(ElementCopy<WayRecord>),
}

/// Refuses a file whose track has more than `max_element_count` ways, nodes or node references.
pub(super) fn read_map(
    path: &Path,
    railway_types: &[String],
    max_element_count: u64,
) -> Result<Map, FormatError> {
    let element_count = AtomicU64::new(0);
    let count_elements = |count: usize| {
        let total = element_count.fetch_add(count as u64, Ordering::Relaxed) + count as u64;
        if total <= max_element_count {
            return Ok(());
        }
        let reason = format!("exceeds {max_element_count}, the limit for a file of this size");
        Err(LayoutError::new("track_node_count", total, reason))
    };
    let is_live_track = |way: &Way, strings: &Strings| {
        way.info().visible() && is_track(way, strings, railway_types)
    };
    let copy_way = |way: &Way, strings: &Strings| {
        count_elements(way.raw_refs().len().max(1))?;
        let record = convert_way(way, strings, is_live_track(way, strings))?;
        Ok(ElementCopy {
            id: way.id(),
            version: way.info().version(),
            has_tags: way.raw_tags().len() > 0,
            content: way.info().visible().then_some(record),
        })
    };
    let mut ways = collect_elements(path, |element, strings| match element {
        Element::Way(way) if is_live_track(&way, strings) => copy_way(&way, strings).map(Some),
        _ => Ok(None),
    })?;
    check_file_length(path)?;
    let way_ids = HashSet::<i64>::from_iter(ways.iter().map(|way| way.id));
    let node_ids: HashSet<i64> = (ways.iter().flat_map(|way| &way.content))
        .flat_map(|way| way.node_ids.iter().copied())
        .collect();
    element_count.store(0, Ordering::Relaxed);
    let elements = collect_elements(path, |element, strings| {
        let (id, position, version, is_visible, tags): (_, _, _, _, Tags) = match element {
            Element::Way(way) if way_ids.contains(&way.id()) && !is_live_track(&way, strings) => {
                return copy_way(&way, strings).map(|copy| Some(TrackElement::Way(copy)));
            }
            Element::Node(node) if node_ids.contains(&node.id()) => (
                node.id(),
                [node.lon(), node.lat()],
                node.info().version(),
                node.info().visible(),
                resolve_tags(node.raw_tags(), strings).collect(),
            ),
            Element::DenseNode(node) if node_ids.contains(&node.id()) => {
                let indexes = node
                    .raw_tags()
                    .map(|(key, value)| (key as u32, value as u32));
                (
                    node.id(),
                    [node.lon(), node.lat()],
                    node.info().map(|info| info.version()),
                    node.info().is_none_or(|info| info.visible()),
                    resolve_tags(indexes, strings).collect(),
                )
            }
            _ => return Ok(None),
        };
        count_elements(1)?;
        let node = is_visible.then(|| create_node(id, position, &tags));
        Ok(Some(TrackElement::Node(ElementCopy {
            id,
            version,
            has_tags: !tags.is_empty(),
            content: node.transpose()?,
        })))
    })?;
    let mut nodes = Vec::new();
    for element in elements {
        match element {
            TrackElement::Node(node) => nodes.push(node),
            TrackElement::Way(way) => ways.push(way),
        }
    }
    let has_node_tags = nodes.iter().any(|node| node.has_tags);
    let ways = reconcile_copies("way", ways, |left, right| left.node_ids == right.node_ids)?;
    let nodes = reconcile_copies("node", nodes, |left, right| {
        left.coordinate == right.coordinate
    })?;
    let mut map = Map {
        ways: Vec::new(),
        way_tags: HashMap::new(),
        nodes: HashMap::new(),
        has_node_tags,
    };
    for (id, way) in ways {
        map.ways.push((id, way.node_ids));
        map.way_tags.insert(id, way.tags);
        map.nodes.extend(way.nodes);
    }
    // A separate node has tags, so it replaces a way's copy.
    map.nodes.extend(nodes);
    Ok(map)
}

/// Returns the converted elements in any order.
fn collect_elements<T: Send>(
    path: &Path,
    convert: impl Fn(Element, &Strings) -> Result<Option<T>, LayoutError> + Sync,
) -> Result<Vec<T>, FormatError> {
    let convert_blob = |blob: osmpbf::Result<osmpbf::Blob>| -> Result<Vec<_>, FormatError> {
        match blob
            .map_err(convert_error)?
            .decode()
            .map_err(convert_error)?
        {
            BlobDecode::OsmHeader(header) => check_features(&header)?,
            BlobDecode::OsmData(block) => {
                let strings = block.raw_stringtable();
                let elements = block
                    .elements()
                    .filter_map(|element| convert(element, strings).transpose());
                return Ok(elements.collect::<Result<_, _>>()?);
            }
            BlobDecode::Unknown(_) => {}
        }
        Ok(Vec::new())
    };
    let mut blobs = BlobReader::from_path(path).map_err(convert_error)?;
    // The header comes first, and its error takes precedence over those that it explains.
    let mut elements = blobs.next().map_or(Ok(Vec::new()), convert_blob)?;
    let thread_count = available_parallelism().map_or(1, |it| it.get().min(MAX_THREAD_COUNT));
    let pool = (ThreadPoolBuilder::new().num_threads(thread_count).build()).map_err(|error| {
        io::Error::other(format!("cannot start thread_count={thread_count}: {error}"))
    })?;
    let lists: Vec<_> =
        pool.install(|| (blobs.par_bridge().map(convert_blob)).collect::<Result<_, _>>())?;
    elements.extend(lists.into_iter().flatten());
    Ok(elements)
}

/// The library takes an incomplete length prefix for the end of the file.
fn check_file_length(path: &Path) -> Result<(), FormatError> {
    let mut blobs = BlobReader::seekable_from_path(path).map_err(convert_error)?;
    let mut expected_length = 0;
    while let Some(header) = blobs.next_header_skip_blob() {
        header.map_err(convert_error)?;
        expected_length = blobs
            .seek_raw(SeekFrom::Current(0))
            .map_err(convert_error)?;
    }
    match path.metadata()?.len() {
        length if length == expected_length => Ok(()),
        length => Err(FormatError::Malformed(format!(
            "the PBF file is truncated: it has length={length}, but its last blob ends at offset={expected_length}"
        ))),
    }
}

fn check_features(header: &HeaderBlock) -> Result<(), LayoutError> {
    let mut features = header.required_features().iter();
    let Some(feature) = features.find(|name| !SUPPORTED_FEATURES.contains(&name.as_str())) else {
        return Ok(());
    };
    let reason = match feature.as_str() {
        "HistoricalInformation" => {
            "is not supported; extract the current map with `osmium time-filter FILE -o current.osm.pbf`"
        }
        _ => "is not supported",
    };
    Err(LayoutError::new("required_features", feature, reason))
}

fn convert_error(error: osmpbf::Error) -> FormatError {
    FormatError::Malformed(match error.kind() {
        // The library reports a blob without raw or zlib data as empty.
        ErrorKind::Blob(BlobError::Empty) => "the PBF file uses a compression other than zlib, such as LZ4; convert it with `osmium cat FILE -o zlib.osm.pbf`".into(),
        _ => format!("invalid OpenStreetMap PBF: {error}"),
    })
}

fn resolve_tags(
    indexes: impl Iterator<Item = (u32, u32)>,
    strings: &Strings,
) -> impl Iterator<Item = (&[u8], &[u8])> {
    let get_string = |index: u32| strings.get(index as usize).map(Vec::as_slice);
    indexes.filter_map(move |(key, value)| get_string(key).zip(get_string(value)))
}

fn is_track(way: &Way, strings: &Strings, railway_types: &[String]) -> bool {
    resolve_tags(way.raw_tags(), strings).any(|(key, value)| {
        key == b"railway" && railway_types.iter().any(|name| name.as_bytes() == value)
    })
}

fn convert_way(way: &Way, strings: &Strings, is_track: bool) -> Result<WayRecord, LayoutError> {
    let nodes = (way.refs().zip(way.node_locations()))
        .filter(|(_, location)| location.nano_lat() != UNDEFINED_NANO_LATITUDE)
        .map(|(id, location)| {
            Ok((
                id,
                create_node(id, [location.lon(), location.lat()], &Tags::new())?,
            ))
        });
    let tags = resolve_tags(way.raw_tags(), strings).collect();
    Ok(WayRecord {
        is_track,
        node_ids: way.refs().collect(),
        tags: WayTags {
            line_speeds_kmh: parse_way_speeds(&tags),
            partial_speed_kmh: parse_partial_speed(&tags, &WAY_KEYS),
            has_unclear_speed: has_unclear_speed(&tags),
            hazards: list_hazards(&tags),
        },
        nodes: nodes.collect::<Result<_, LayoutError>>()?,
    })
}

fn create_node(id: i64, [longitude, latitude]: [f64; 2], tags: &Tags) -> Result<Node, LayoutError> {
    let kind = classify_node(tags);
    let name = tags.get(&b"name"[..]).filter(|_| kind == NodeKind::Station);
    Ok(Node {
        coordinate: Coordinate::new(longitude, latitude, || format!("node/{id}"))?,
        kind,
        branch_speeds_kmh: parse_branch_speeds(tags),
        partial_speed_kmh: parse_partial_speed(tags, &SWITCH_KEYS),
        has_unclear_speed: has_unclear_speed(tags),
        has_speed_signal: tags.contains_key(&b"railway:signal:speed_limit:speed"[..]),
        hazards: list_hazards(tags),
        station_name: name.map_or_else(String::new, |name| {
            sanitize_name(&String::from_utf8_lossy(name))
        }),
    })
}

fn classify_node(tags: &Tags) -> NodeKind {
    let get_tag = |key: &str| tags.get(key.as_bytes()).copied();
    let has_signal = |key: &str| get_tag(key).is_some_and(|value| value != b"no");
    match get_tag("railway") {
        Some(b"switch") => match get_tag("railway:switch") {
            Some(b"single_slip") => NodeKind::SingleSlip,
            Some(b"double_slip") => NodeKind::DoubleSlip,
            _ => NodeKind::Switch,
        },
        Some(b"turntable") => NodeKind::Turntable,
        Some(b"railway_crossing") => NodeKind::Crossing,
        Some(b"buffer_stop") => NodeKind::BufferStop,
        Some(b"vacancy_detection") => NodeKind::Detector,
        Some(b"stop" | b"halt" | b"station") => NodeKind::Station,
        _ if has_signal("railway:signal:main") || has_signal("railway:signal:combined") => {
            NodeKind::Detector
        }
        _ if get_tag("public_transport") == Some(b"stop_position") => NodeKind::Station,
        _ => NodeKind::Plain,
    }
}
