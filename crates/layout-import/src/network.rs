//! The format-independent description of a source network.

pub(crate) use vumara_layout::Coordinate;
use vumara_layout::MAX_LINE_SPEED_KMH;

use crate::LimitedElements;
use crate::clearance::FoulingZone;

/// The most tracks that meet in one switch. A large turntable has about 50.
pub(crate) const MAX_PORTS_PER_SWITCH: usize = 64;

const MAX_NAMES_PER_WARNING: usize = 10;

/// The distance along `geometry` of each of its points.
pub(crate) fn accumulate_distances_m(geometry: &[Coordinate]) -> Vec<f64> {
    let mut distances_m = vec![0.0];
    for (index, pair) in geometry.windows(2).enumerate() {
        distances_m.push(distances_m[index] + pair[0].compute_distance_m(pair[1]));
    }
    distances_m
}

/// A position at which a track is cut.
pub(crate) struct Cut {
    pub name: String,
    pub position_m: f64,
    /// Otherwise it is a detector.
    pub is_buffer_stop: bool,
}

#[derive(Default)]
pub(crate) struct Track {
    pub name: String,
    pub length_m: f64,
    /// May be empty, and need not match `length_m`.
    pub geometry: Vec<Coordinate>,
    pub cuts: Vec<Cut>,
    pub station_points: Vec<StationPoint>,
    pub speed_limits: Vec<SpeedLimit>,
}

impl Track {
    /// Sorts by position. Of the cuts at one position, it keeps a buffer stop, and the lowest name.
    pub fn sort_points(&mut self) {
        self.cuts.sort_by(|left, right| {
            (left.position_m.total_cmp(&right.position_m))
                .then(right.is_buffer_stop.cmp(&left.is_buffer_stop))
                .then_with(|| left.name.cmp(&right.name))
        });
        (self.cuts).dedup_by(|later, earlier| later.position_m == earlier.position_m);
        self.station_points.sort_by(|left, right| {
            (left.position_m.total_cmp(&right.position_m)).then_with(|| left.name.cmp(&right.name))
        });
    }
}

/// Two optional speeds in km/h.
pub(crate) type SpeedPair = [Option<u16>; 2];

pub(crate) struct SpeedLimit {
    pub range_m: std::ops::Range<f64>,
    /// Along the track, and against it.
    pub speeds_kmh: SpeedPair,
}

/// Rounds down, except for the error of a source's own rounding: 16.66 m/s is 60 km/h. Returns `None`
/// below 1 km/h.
pub(crate) fn round_line_speed(speed_kmh: f64) -> Option<u16> {
    const ROUNDING_ERROR_KMH: f64 = 0.05;
    let speed_kmh = (speed_kmh + ROUNDING_ERROR_KMH) as u16;
    (speed_kmh > 0).then_some(speed_kmh.min(MAX_LINE_SPEED_KMH))
}

pub(crate) fn find_lowest_speeds(pairs: impl IntoIterator<Item = SpeedPair>) -> SpeedPair {
    pairs.into_iter().fold([None; 2], |lowest, pair| {
        [0, 1].map(|index| lowest[index].into_iter().chain(pair[index]).min())
    })
}

/// A position on a track that belongs to a station.
pub(crate) struct StationPoint {
    pub position_m: f64,
    /// A valid name, or empty.
    pub name: String,
    /// Whether passenger trains stop here.
    pub is_platform: bool,
}

/// `2 * track_index` for the beginning of a track, and one more for its end.
pub(crate) type TrackEnd = usize;

/// A switch, a crossing or a plain joint. Each track end is a port of at most one.
pub(crate) struct Switch {
    pub name: String,
    pub ports: Vec<TrackEnd>,
    /// Only a movable switch has more than one.
    pub positions: Vec<Position>,
}

pub(crate) struct Position {
    pub name: String,
    /// The pairs of ports that a train can pass, in both directions.
    pub connections: Vec<(TrackEnd, TrackEnd)>,
    pub speed_kmh: Option<u16>,
}

impl Position {
    /// The only position of a crossing or joint. Layouts do not record it, so it has no name.
    pub fn new_fixed(connections: Vec<(TrackEnd, TrackEnd)>) -> Self {
        Self {
            name: String::new(),
            connections,
            speed_kmh: None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Network {
    pub tracks: Vec<Track>,
    pub switches: Vec<Switch>,
    pub fouling_zones: Vec<FoulingZone>,
    pub warnings: Vec<String>,
    pub limited_elements: LimitedElements,
}

impl Network {
    /// Per track: whether its beginning and its end are ports.
    pub fn list_connected_ends(&self) -> Vec<[bool; 2]> {
        let mut is_connected = vec![[false; 2]; self.tracks.len()];
        for &port in self.switches.iter().flat_map(|switch| &switch.ports) {
            is_connected[port / 2][port % 2] = true;
        }
        is_connected
    }
}

/// Adds one warning for all `names`, if there are any.
pub(crate) fn add_warning(warnings: &mut Vec<String>, description: &str, names: &[String]) {
    if !names.is_empty() {
        let examples = names.iter().take(MAX_NAMES_PER_WARNING);
        let examples = Vec::from_iter(examples.map(|name| format!("{name:?}"))).join(", ");
        warnings.push(format!(
            "{description}: {}, for example {examples}",
            names.len()
        ));
    }
}
