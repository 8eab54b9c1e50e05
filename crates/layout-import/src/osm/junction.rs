//! Decides which legs of a junction connect. A turn that the map does not determine is omitted.

use std::f64::consts::{FRAC_PI_2, PI, TAU};

use super::reader::NodeKind;
use crate::network::SpeedPair;

/// The sharpest change of direction on plain track. Like all angles here, it is in radians.
pub(super) const MAX_PLAIN_TURN: f64 = FRAC_PI_2;
/// The sharpest change of direction through a tagged switch.
const MAX_SWITCH_TURN: f64 = 60f64.to_radians();
/// Without a tag, a sharper leg may belong to a crossing whose fourth leg is missing.
const MAX_UNTAGGED_TURN: f64 = 30f64.to_radians();
/// The sharpest curve through a crossing, between opposite legs or along one way.
const MAX_CROSSING_TURN: f64 = 20f64.to_radians();
/// Legs that are paired by their angle alone turn by less than a 1:9 crossing's 6.3 degrees.
const MAX_STRAIGHT_TURN: f64 = 5f64.to_radians();
/// Turns that differ by less cannot be ranked, because of the mapping error.
const MIN_TURN_DIFFERENCE: f64 = 2f64.to_radians();

/// Two indexes into a junction's legs, in ascending order.
pub(super) type LegPair = [usize; 2];

/// A track that leaves a junction.
pub(super) struct Leg {
    /// Its first node after the junction.
    pub node: i64,
    pub heading: f64,
    /// The nodes to which its ways continue on the other side of the junction. The file may lack them.
    pub continuations: Vec<i64>,
}

pub(super) struct Junction {
    pub kind: NodeKind,
    /// Over the left and the right branch of a turnout.
    pub branch_speeds_kmh: SpeedPair,
    /// In ascending order of heading.
    pub legs: Vec<Leg>,
    /// The number of further legs, whose first node the file lacks.
    pub absent_leg_count: usize,
}

pub(super) struct Connections {
    /// The legs that connect.
    pub pairs: Vec<LegPair>,
    /// Whether the real junction may connect more of the legs.
    pub is_incomplete: bool,
}

/// The change of direction, positive to the left, from one leg into another with these headings.
pub(super) fn compute_signed_turn(from_heading: f64, to_heading: f64) -> f64 {
    (to_heading - from_heading).rem_euclid(TAU) - PI
}

fn share_leg(first: LegPair, second: LegPair) -> bool {
    first.iter().any(|leg| second.contains(leg))
}

impl Junction {
    pub fn infer_connections(&self) -> Connections {
        let mapped_leg_count = self.legs.len() + self.absent_leg_count;
        let is_tagged = self.kind.is_junction();
        let candidates = self.list_pairs(match mapped_leg_count {
            2 => MAX_PLAIN_TURN,
            _ if is_tagged => MAX_SWITCH_TURN,
            _ => MAX_UNTAGGED_TURN,
        });
        let has_toe = (0..self.legs.len()).any(|leg| {
            candidates.len() == mapped_leg_count - 1
                && candidates.iter().all(|pair| pair.contains(&leg))
        });
        let is_turnout = mapped_leg_count <= 3 || has_toe;
        let (pairs, has_unknown_slip) = match self.kind {
            NodeKind::DoubleSlip | NodeKind::Turntable => (candidates, false),
            NodeKind::Crossing => (self.find_crossing_pairs(), false),
            NodeKind::SingleSlip => {
                let straight_pairs = self.find_straight_pairs(Vec::new());
                match self.find_mapped_slips(&straight_pairs)[..] {
                    [slip] => ([straight_pairs, vec![slip]].concat(), false),
                    _ => (straight_pairs, self.legs.len() > 2),
                }
            }
            _ if is_turnout => (candidates, false),
            NodeKind::Switch => {
                let mut pairs = self.find_straight_pairs(Vec::new());
                pairs.extend(self.find_mapped_slips(&pairs));
                let has_unknown_slip = pairs.len() < candidates.len();
                (pairs, has_unknown_slip)
            }
            _ => (self.find_crossing_pairs(), false),
        };
        let has_unconnected_leg =
            (0..self.legs.len()).any(|leg| !pairs.as_flattened().contains(&leg));
        Connections {
            pairs,
            is_incomplete: has_unknown_slip || has_unconnected_leg,
        }
    }

    /// Whether the junction must be set for each of `pairs`, unlike a crossing.
    pub fn is_movable(&self, pairs: &[LegPair]) -> bool {
        let legs = pairs.as_flattened();
        (self.kind.is_junction() && self.kind != NodeKind::Crossing)
            || (1..legs.len()).any(|index| legs[..index].contains(&legs[index]))
    }

    /// If `pairs` are those of a simple turnout, returns the index of the one that leads further left.
    pub fn find_left_pair(&self, pairs: &[LegPair]) -> Option<usize> {
        let pairs = <[LegPair; 2]>::try_from(pairs).ok()?;
        let toe = pairs[0].into_iter().find(|leg| pairs[1].contains(leg))?;
        let turns = pairs.map(|[first, second]| {
            let branch = if first == toe { second } else { first };
            compute_signed_turn(self.legs[toe].heading, self.legs[branch].heading)
        });
        Some(usize::from(turns[1] > turns[0]))
    }

    fn compute_turn(&self, [first, second]: LegPair) -> f64 {
        compute_signed_turn(self.legs[second].heading, self.legs[first].heading).abs()
    }

    /// The pairs that turn by at most `max_turn`, from the straightest.
    fn list_pairs(&self, max_turn: f64) -> Vec<LegPair> {
        let mut pairs = Vec::from_iter(
            (0..self.legs.len()).flat_map(|second| (0..second).map(move |first| [first, second])),
        );
        pairs.retain(|&pair| self.compute_turn(pair) <= max_turn);
        pairs.sort_by(|&left, &right| self.compute_turn(left).total_cmp(&self.compute_turn(right)));
        pairs
    }

    /// The pairs along which a way passes through the junction.
    fn list_way_pairs(&self, max_turn: f64) -> Vec<LegPair> {
        let mut pairs = self.list_pairs(max_turn);
        pairs.retain(|&[first, second]| {
            self.legs[first]
                .continuations
                .contains(&self.legs[second].node)
        });
        pairs
    }

    fn find_mapped_slips(&self, straight_pairs: &[LegPair]) -> Vec<LegPair> {
        let mut pairs = self.list_way_pairs(MAX_SWITCH_TURN);
        pairs.retain(|pair| !straight_pairs.contains(pair));
        pairs
    }

    fn find_crossing_pairs(&self) -> Vec<LegPair> {
        let pairs = self.list_way_pairs(MAX_CROSSING_TURN);
        let is_unique = |&pair: &LegPair| {
            pairs
                .iter()
                .all(|&other| other == pair || !share_leg(pair, other))
        };
        self.find_straight_pairs(pairs.iter().copied().filter(is_unique).collect())
    }

    /// Pairs each leg with at most one other. If a leg is missing, it extends `known_pairs`.
    fn find_straight_pairs(&self, known_pairs: Vec<LegPair>) -> Vec<LegPair> {
        // The tracks of a complete crossing join opposite legs, however shallow its angle is.
        let track_count = self.legs.len() / 2;
        let opposite_pairs = (0..track_count).map(|leg| [leg, leg + track_count]);
        if track_count >= 2
            && self.legs.len() + self.absent_leg_count == 2 * track_count
            && (opposite_pairs.clone()).all(|pair| self.compute_turn(pair) <= MAX_CROSSING_TURN)
        {
            return opposite_pairs.collect();
        }
        let is_present = |node: &i64| self.legs.iter().any(|leg| leg.node == *node);
        let is_unpaired = |leg: &usize| {
            !known_pairs.as_flattened().contains(leg)
                && self.legs[*leg].continuations.iter().all(is_present)
        };
        let mut candidates = self.list_pairs(MAX_STRAIGHT_TURN + MIN_TURN_DIFFERENCE);
        candidates.retain(|pair| pair.iter().all(is_unpaired));
        let straight_pairs = candidates.iter().copied().filter(|&pair| {
            let turn = self.compute_turn(pair);
            let mut alternatives = candidates
                .iter()
                .filter(|&&other| other != pair && share_leg(pair, other));
            turn <= MAX_STRAIGHT_TURN
                && alternatives.all(|&other| self.compute_turn(other) >= turn + MIN_TURN_DIFFERENCE)
        });
        known_pairs.iter().copied().chain(straight_pairs).collect()
    }
}
