//! The format-independent description of a source network.

pub(crate) use vumara_layout::Coordinate;

/// The most tracks that meet in one switch. A large turntable has about 50.
pub(crate) const MAX_PORTS_PER_SWITCH: usize = 64;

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
    /// The pairs of ports that a train can pass, in both directions.
    pub connections: Vec<(TrackEnd, TrackEnd)>,
}

#[derive(Default)]
pub(crate) struct Network {
    pub tracks: Vec<Track>,
    pub switches: Vec<Switch>,
    pub warnings: Vec<String>,
}

/// Adds one warning for all `names`, if there are any.
pub(crate) fn add_warning(warnings: &mut Vec<String>, description: &str, names: &[String]) {
    if let Some(first) = names.first() {
        warnings.push(format!(
            "{description}: {}, for example {first:?}",
            names.len()
        ));
    }
}
