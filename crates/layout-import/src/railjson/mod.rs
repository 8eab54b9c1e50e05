//! Reads OSRD RailJSON. Signals, routes and electrification are ignored. So are unknown fields,
//! with a warning if they belong to the top level.
//!
//! Tracks and switches are taken in the byte order of their `id`.
//!
//! 1. Tracks are cut at detectors and buffer stops. Track behind a terminal buffer stop is
//!    discarded.
//! 2. Pieces joined by switches form a block. A ring or reversing loop needs 2 detectors.
//!    Blocks are merged where a detector lies within the clearance of a junction.
//! 3. Each walk between boundaries is a link, and the longest gives the block's length.
//!
//! Built-in and declared switch types are supported, with up to 64 ports. A block is named after
//! its first switch, or `TRACK/1`, `TRACK/2`, ... A track without `geo`, or with one under 1% of
//! its length, is drawn as a line to the east, placed by its length and its detector with the
//! lowest name. A change of either retires its blocks. An operational point gives its station, and
//! a platform unless `is_passenger_station` is false.
//!
//! - **A buffer stop with track on both sides:** Refused. Remove it, or end the track there without
//!   a connection.
//! - **A buffer stop that would discard over half of its track, and over 50 m:** Refused. Move it,
//!   or shorten the track.
//! - **Any other that discards over 50 m, a detector or an operational point:** A warning
//! - **A port that its switch type lacks:** Refused
//! - **A switch whose type has several groups:** A switch with these as positions. If a group has a
//!   port twice, each connection and each empty group of the type is a position.
//! - **A speed section:** Its `speed_limit` applies on all routes, and so does a lower one in
//!   `speed_limit_by_tag`. Track outside every `speed_limit` has an unknown speed.
//! - **Hazards:** Level crossings, and switches with a position that connects nothing

mod hazards;
mod speed_sections;
mod switch_types;

use std::collections::{BTreeMap, HashMap};

use serde::Deserialize;
use serde::de::IgnoredAny;
use vumara_layout::{FormatError, LayoutError, parse_json, sanitize_name};

use crate::ImportOptions;
use crate::clearance::find_fouling_zones;
use crate::network::{
    Coordinate, Cut, MAX_PORTS_PER_SWITCH, Network, Position, StationPoint, Switch, Track,
    TrackEnd, add_warning,
};
use hazards::LevelCrossing;
use speed_sections::SpeedSection;
use switch_types::{SwitchType, convert_declared_types, list_built_in_types};

const SUPPORTED_MAJOR_VERSION: u32 = 3;
/// Exporters round positions and lengths separately.
const POSITION_TOLERANCE_M: f64 = 0.5;

/// The fields of [`Infrastructure`], and those that affect no movement authority.
const KNOWN_FIELDS: [&str; 16] = [
    "track_sections",
    "switches",
    "detectors",
    "buffer_stops",
    "operational_points",
    "speed_sections",
    "level_crossings",
    "extended_switch_types",
    "switch_types",
    "track_section_links",
    "version",
    "routes",
    "signals",
    "electrifications",
    "catenaries",
    "neutral_sections",
];

#[derive(Deserialize)]
struct Infrastructure {
    track_sections: Vec<TrackSection>,
    switches: Vec<SwitchRecord>,
    detectors: Vec<Waypoint>,
    buffer_stops: Vec<Waypoint>,
    #[serde(default)]
    operational_points: Vec<OperationalPoint>,
    #[serde(default)]
    speed_sections: Vec<SpeedSection>,
    #[serde(default)]
    level_crossings: Vec<LevelCrossing>,
    #[serde(default)]
    extended_switch_types: Vec<SwitchType>,
    /// Early 3.x versions declare every type here.
    #[serde(default)]
    switch_types: Vec<SwitchType>,
    /// Early 3.x versions join tracks with these instead of with `link` switches.
    #[serde(default)]
    track_section_links: Vec<Connection<Port>>,
}

#[derive(Deserialize)]
struct TrackSection {
    id: String,
    length: f64,
    geo: Option<LineString>,
}

#[derive(Deserialize)]
struct LineString {
    coordinates: Vec<Vec<f64>>,
}

#[derive(Deserialize)]
struct SwitchRecord {
    id: String,
    switch_type: String,
    ports: BTreeMap<String, Port>,
}

#[derive(Deserialize)]
struct Port {
    track: String,
    endpoint: Endpoint,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
enum Endpoint {
    Begin = 0,
    End = 1,
}

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Connection<T> {
    src: T,
    dst: T,
}

#[derive(Deserialize)]
struct Waypoint {
    id: String,
    track: String,
    position: f64,
}

#[derive(Deserialize)]
struct OperationalPoint {
    id: Option<String>,
    name: Option<String>,
    /// Earlier versions have the name here.
    extensions: Option<OperationalPointExtensions>,
    /// Earlier versions lack it, and all their points count as passenger stations.
    is_passenger_station: Option<bool>,
    #[serde(default)]
    parts: Vec<TrackLocation>,
}

#[derive(Deserialize)]
struct OperationalPointExtensions {
    identifier: Option<Identifier>,
}

#[derive(Deserialize)]
struct Identifier {
    name: Option<String>,
}

impl OperationalPoint {
    fn find_name(&self) -> Option<&String> {
        (self.name.as_ref())
            .or_else(|| self.extensions.as_ref()?.identifier.as_ref()?.name.as_ref())
            .or(self.id.as_ref())
    }
}

#[derive(Deserialize)]
struct TrackLocation {
    track: String,
    position: f64,
}

#[derive(Default)]
struct Converter<'a> {
    network: Network,
    track_indexes: HashMap<&'a str, usize>,
    /// The switch at each connected track end.
    port_owners: HashMap<TrackEnd, usize>,
}

pub(crate) fn read_network(
    bytes: &[u8],
    version: Option<serde_json::Value>,
    options: &ImportOptions,
) -> Result<Network, FormatError> {
    let mut converter = Converter::default();
    if let Some(version) = version {
        let text = version
            .as_str()
            .map_or_else(|| version.to_string(), str::to_owned);
        match text.split('.').next().and_then(|major| major.parse().ok()) {
            Some(SUPPORTED_MAJOR_VERSION) => {}
            Some(major) if major > SUPPORTED_MAJOR_VERSION => {
                converter.network.warnings.push(format!(
                    "version={text:?} was read as RailJSON {SUPPORTED_MAJOR_VERSION}"
                ));
            }
            _ => {
                let reason = format!(
                    "RailJSON must have version {SUPPORTED_MAJOR_VERSION} or later, and a layout file must have a `format` field"
                );
                return Err(LayoutError::new("version", text, reason).into());
            }
        }
    }
    let infrastructure: Infrastructure = parse_json(bytes)?;
    converter.add_tracks(&infrastructure.track_sections)?;
    converter.add_cuts("detectors", &infrastructure.detectors, false)?;
    converter.add_cuts("buffer_stops", &infrastructure.buffer_stops, true)?;
    converter.add_stations(&infrastructure.operational_points);
    converter.add_switches(&infrastructure)?;
    converter.add_links(&infrastructure.track_section_links)?;
    converter.add_speed_limits(&infrastructure.speed_sections, options.unknown_speed_kmh)?;
    converter.limit_hazards(&infrastructure.level_crossings, options.hazard_speed_kmh)?;
    let mut network = converter.network;
    let fields = parse_json::<BTreeMap<String, IgnoredAny>>(bytes)?.into_keys();
    let unknown_fields = Vec::from_iter(fields.filter(|it| !KNOWN_FIELDS.contains(&it.as_str())));
    let description = "unknown fields of the infrastructure, which were ignored";
    add_warning(&mut network.warnings, description, &unknown_fields);
    (network.switches)
        .sort_by(|left, right| (&left.name, &left.ports).cmp(&(&right.name, &right.ports)));
    network.fouling_zones = find_fouling_zones(&network);
    Ok(network)
}

impl<'a> Converter<'a> {
    fn add_tracks(&mut self, sections: &'a [TrackSection]) -> Result<(), LayoutError> {
        if sections.is_empty() {
            return Err(LayoutError::new(
                "track_sections.length",
                0,
                "must be at least 1",
            ));
        }
        for (index, section) in sections.iter().enumerate() {
            let field = |name: &str| format!("track_sections[{index}].{name}");
            if let Some(first) = self.track_indexes.insert(&section.id, index) {
                return Err(LayoutError::new(
                    field("id"),
                    &section.id,
                    format!("is also the id of track_sections[{first}]"),
                ));
            }
            if section.length < 0.0 {
                return Err(LayoutError::new(
                    field("length"),
                    section.length,
                    "must not be negative",
                ));
            }
            let convert_coordinate = |values: &Vec<f64>| match values[..] {
                [longitude, latitude, ..] => {
                    Coordinate::new(longitude, latitude, || field("geo.coordinates"))
                }
                _ => Err(LayoutError::new(
                    field("geo.coordinates"),
                    values,
                    "must have a longitude and a latitude",
                )),
            };
            let coordinates = section.geo.iter().flat_map(|line| &line.coordinates);
            self.network.tracks.push(Track {
                name: section.id.clone(),
                length_m: section.length,
                geometry: coordinates
                    .map(convert_coordinate)
                    .collect::<Result<_, _>>()?,
                ..Track::default()
            });
        }
        // The order of the tracks determines the names and identifiers of the blocks.
        let tracks = &mut self.network.tracks;
        tracks.sort_by(|left, right| left.name.cmp(&right.name));
        for (id, index) in &mut self.track_indexes {
            *index = tracks.partition_point(|track| track.name.as_str() < *id);
        }
        Ok(())
    }

    fn find_track(&self, id: &str, field: &str) -> Result<usize, LayoutError> {
        let index = self.track_indexes.get(id).copied();
        index.ok_or_else(|| {
            LayoutError::new(format!("{field}.track"), id, "no track section has this id")
        })
    }

    fn find_port(&self, port: &Port, field: &str) -> Result<TrackEnd, LayoutError> {
        Ok(2 * self.find_track(&port.track, field)? + port.endpoint as usize)
    }

    fn find_position(
        &mut self,
        id: &str,
        position: f64,
        field: &str,
    ) -> Result<(&mut Track, f64), LayoutError> {
        let track_index = self.find_track(id, field)?;
        let track = &mut self.network.tracks[track_index];
        // `abs` turns -0 into 0, which would otherwise sort after it.
        let position_m = position.clamp(0.0, track.length_m).abs();
        if (position_m - position).abs() > POSITION_TOLERANCE_M {
            let reason = format!(
                "must be between 0 and length={} of track {:?}",
                track.length_m, track.name
            );
            return Err(LayoutError::new(
                format!("{field}.position"),
                position,
                reason,
            ));
        }
        Ok((track, position_m))
    }

    fn add_cuts(
        &mut self,
        list_name: &str,
        waypoints: &[Waypoint],
        is_buffer_stop: bool,
    ) -> Result<(), LayoutError> {
        for (index, waypoint) in waypoints.iter().enumerate() {
            let field = format!("{list_name}[{index}]");
            let (track, position_m) =
                self.find_position(&waypoint.track, waypoint.position, &field)?;
            track.cuts.push(Cut {
                name: waypoint.id.clone(),
                position_m,
                is_buffer_stop,
            });
        }
        Ok(())
    }

    fn add_stations(&mut self, points: &[OperationalPoint]) {
        let mut unknown_tracks = Vec::new();
        for point in points {
            let name = sanitize_name(point.find_name().map_or("", String::as_str));
            for part in &point.parts {
                let Some(&index) = self.track_indexes.get(part.track.as_str()) else {
                    unknown_tracks.push(part.track.clone());
                    continue;
                };
                let track = &mut self.network.tracks[index];
                track.station_points.push(StationPoint {
                    position_m: part.position.clamp(0.0, track.length_m),
                    name: name.clone(),
                    is_platform: point.is_passenger_station.unwrap_or(true),
                });
            }
        }
        add_warning(
            &mut self.network.warnings,
            "operational point parts on unknown tracks, which were ignored",
            &unknown_tracks,
        );
    }

    fn add_switches(&mut self, infrastructure: &Infrastructure) -> Result<(), LayoutError> {
        let mut types = list_built_in_types();
        for (list_name, records) in [
            ("switch_types", &infrastructure.switch_types),
            (
                "extended_switch_types",
                &infrastructure.extended_switch_types,
            ),
        ] {
            types.extend(convert_declared_types(list_name, records)?);
        }
        for (index, record) in infrastructure.switches.iter().enumerate() {
            let positions = types.get(record.switch_type.as_str()).ok_or_else(|| {
                let reason = "is neither built in nor declared in extended_switch_types";
                LayoutError::new(
                    format!("switches[{index}].switch_type"),
                    &record.switch_type,
                    reason,
                )
            })?;
            if record.ports.len() > MAX_PORTS_PER_SWITCH {
                let field = format!("switches[{index}].ports.length");
                let reason = format!("must be at most {MAX_PORTS_PER_SWITCH}");
                return Err(LayoutError::new(field, record.ports.len(), reason));
            }
            let mut ports = BTreeMap::new();
            for (name, port) in &record.ports {
                let field = format!("switches[{index}].ports.{}", name.escape_debug());
                let track_end = self.find_port(port, &field)?;
                if let Some(owner) = self.port_owners.insert(track_end, index) {
                    let reason = format!(
                        "this endpoint of the track is already a port of switches[{owner}]"
                    );
                    return Err(LayoutError::new(
                        format!("{field}.track"),
                        &port.track,
                        reason,
                    ));
                }
                ports.insert(name.as_str(), track_end);
            }
            let get_port = |name: &str| {
                ports.get(name).copied().ok_or_else(|| {
                    let reason =
                        format!("switch_type={:?} needs port {name:?}", record.switch_type);
                    LayoutError::new(format!("switches[{index}].ports"), ports.keys(), reason)
                })
            };
            let converted_positions = positions.iter().map(|(name, pairs)| {
                let connections =
                    (pairs.iter()).map(|(from, to)| Ok((get_port(from)?, get_port(to)?)));
                Ok(Position {
                    name: name.clone(),
                    connections: connections.collect::<Result<_, LayoutError>>()?,
                    speed_kmh: None,
                })
            });
            let converted_positions = converted_positions.collect::<Result<_, LayoutError>>()?;
            for name in ports.keys() {
                let mut pairs = positions.iter().flat_map(|(_, pairs)| pairs);
                if !pairs.any(|(from, to)| from == name || to == name) {
                    let reason =
                        format!("switch_type={:?} has no port {name:?}", record.switch_type);
                    let field = format!("switches[{index}].ports");
                    return Err(LayoutError::new(field, ports.keys(), reason));
                }
            }
            self.network.switches.push(Switch {
                name: record.id.clone(),
                positions: converted_positions,
                ports: ports.into_values().collect(),
            });
        }
        Ok(())
    }

    fn add_links(&mut self, links: &[Connection<Port>]) -> Result<(), LayoutError> {
        let switch_count = self.network.switches.len();
        for (index, link) in links.iter().enumerate() {
            let field = format!("track_section_links[{index}]");
            let from = self.find_port(&link.src, &format!("{field}.src"))?;
            let to = self.find_port(&link.dst, &format!("{field}.dst"))?;
            match [from, to].map(|port| self.port_owners.get(&port).copied()) {
                [None, None] => {
                    self.port_owners
                        .extend([from, to].map(|port| (port, switch_count + index)));
                    self.network.switches.push(Switch {
                        name: field,
                        ports: vec![from, to],
                        positions: vec![Position::new_fixed(vec![(from, to)])],
                    });
                }
                // These versions also list each connection of a switch as a link.
                [first, second] if first == second => {}
                _ => {
                    let tracks = [&link.src.track, &link.dst.track];
                    return Err(LayoutError::new(
                        field,
                        tracks,
                        "an endpoint is already connected to another track",
                    ));
                }
            }
        }
        Ok(())
    }
}
