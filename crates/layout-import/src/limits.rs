//! Speed limits for what a source leaves unknown, and for hazards that no authority rule protects.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use vumara_layout::{LayoutError, MAX_LINE_SPEED_KMH};

use crate::ImportOptions;
use crate::network::{Network, SpeedLimit, add_warning};

/// A limit at a point, such as the centre of a road, extends this far to either side.
const POINT_RADIUS_M: f64 = 5.0;

/// Why an import limits a speed, other than by the source's line speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LimitCause {
    /// The source gives no line speed.
    UnknownSpeed,
    /// The source gives a lower speed for some trains or times, or at a point.
    PartialSpeed,
    /// A derailer or trap.
    Derailer,
    /// A level crossing with barriers or gates.
    CrossingWithBarriers,
    /// A level crossing with lights, and no known barrier.
    CrossingWithLights,
    /// A level crossing that has no barrier, and no known lights.
    CrossingWithoutProtection,
    /// A level crossing whose protection the source does not give.
    CrossingWithUnknownProtection,
    /// A bridge that swings or lifts.
    MovableBridge,
    /// A gate or another barrier across the track.
    Gate,
    /// A turntable, traverser, hump, retarder, scale or washing plant.
    YardEquipment,
    /// Track that is marked as disused, abandoned or under construction.
    UnusedTrack,
    /// A switch or crossing whose other legs the import lacks, so that it is plain track.
    IncompleteJunction,
    /// A switch with a position that connects nothing.
    OpenSwitchPosition,
    /// A junction with a boundary at which a train can obstruct another leg.
    FoulingBoundary,
}

/// By cause, the source's identifiers of the elements that limit a speed.
pub type LimitedElements = BTreeMap<LimitCause, BTreeSet<String>>;

impl LimitCause {
    fn get_description(self) -> &'static str {
        match self {
            Self::UnknownSpeed => "tracks without a known speed",
            Self::PartialSpeed => "speeds for some trains, times or a point",
            Self::Derailer => "derailers",
            Self::CrossingWithBarriers => "level crossings with barriers",
            Self::CrossingWithLights => "level crossings with lights",
            Self::CrossingWithoutProtection => "level crossings without protection",
            Self::CrossingWithUnknownProtection => "level crossings with unknown protection",
            Self::MovableBridge => "movable bridges",
            Self::Gate => "gates across the track",
            Self::YardEquipment => "turntables, retarders and other yard equipment",
            Self::UnusedTrack => "tracks that are marked as out of use",
            Self::IncompleteJunction => "switches and crossings with only 2 legs in the import",
            Self::OpenSwitchPosition => "derailers, bridges and other switches that can be open",
            Self::FoulingBoundary => "junctions with a boundary inside their clearance",
        }
    }
}

impl SpeedLimit {
    /// A limit in both directions around `position_m`.
    pub fn new_point(position_m: f64, speed_kmh: u16) -> Self {
        Self {
            range_m: position_m - POINT_RADIUS_M..position_m + POINT_RADIUS_M,
            speeds_kmh: [Some(speed_kmh); 2],
        }
    }
}

impl Network {
    pub fn report_limit(&mut self, cause: LimitCause, name: String) {
        self.limited_elements.entry(cause).or_default().insert(name);
    }
}

pub(crate) fn check_speed_options(options: &ImportOptions) -> Result<(), LayoutError> {
    for (field, speed_kmh) in [
        ("unknown_speed_kmh", options.unknown_speed_kmh),
        ("hazard_speed_kmh", options.hazard_speed_kmh),
    ] {
        if !(1..=MAX_LINE_SPEED_KMH).contains(&speed_kmh) {
            let reason = format!("must be between 1 and {MAX_LINE_SPEED_KMH}");
            return Err(LayoutError::new(field, speed_kmh, reason));
        }
    }
    Ok(())
}

/// Adds one warning for each cause of `elements`.
pub(crate) fn add_limit_warnings(
    warnings: &mut Vec<String>,
    elements: &LimitedElements,
    options: &ImportOptions,
) {
    for (cause, names) in elements {
        let limit = match cause {
            LimitCause::UnknownSpeed => {
                format!("--unknown-speed-kmh={}", options.unknown_speed_kmh)
            }
            LimitCause::PartialSpeed => "that speed for every train".into(),
            _ => format!("--hazard-speed-kmh={}", options.hazard_speed_kmh),
        };
        let description = format!("{}, limited to {limit}", cause.get_description());
        add_warning(
            warnings,
            &description,
            &Vec::from_iter(names.iter().cloned()),
        );
    }
}
