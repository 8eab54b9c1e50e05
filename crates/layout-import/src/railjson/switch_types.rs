//! The built-in and declared switch types.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Deserialize;
use vumara_layout::{LayoutError, MAX_POSITIONS_PER_SWITCH, sanitize_name};

use super::Connection;

type PortPair<'a> = (&'a str, &'a str);
/// By position name, the ports that the position connects.
pub(super) type Positions<'a> = Vec<(String, Vec<PortPair<'a>>)>;

/// The name of the position of a fixed element, and of the straight one of a single slip.
const STATIC_POSITION: &str = "STATIC";

#[derive(Deserialize)]
pub(super) struct SwitchType {
    id: String,
    groups: BTreeMap<String, BTreeSet<Connection<String>>>,
}

pub(super) fn list_built_in_types<'a>() -> HashMap<&'a str, Positions<'a>> {
    let crossing = (STATIC_POSITION.to_owned(), vec![("A1", "B1"), ("A2", "B2")]);
    let slip_pairs = [("A1", "B1"), ("A1", "B2"), ("A2", "B1"), ("A2", "B2")];
    HashMap::from([
        ("link", vec![(STATIC_POSITION.into(), vec![("A", "B")])]),
        (
            "point_switch",
            [("A", "B1"), ("A", "B2")].map(create_position).into(),
        ),
        ("crossing", vec![crossing.clone()]),
        (
            "single_slip_switch",
            vec![crossing, create_position(("A1", "B2"))],
        ),
        ("double_slip_switch", slip_pairs.map(create_position).into()),
    ])
}

pub(super) fn convert_declared_types<'a>(
    list_name: &str,
    records: &'a [SwitchType],
) -> Result<HashMap<&'a str, Positions<'a>>, LayoutError> {
    let mut types = HashMap::new();
    for (index, record) in records.iter().enumerate() {
        let positions = record.list_positions();
        if positions.len() > MAX_POSITIONS_PER_SWITCH {
            let field = format!("{list_name}[{index}].groups.length");
            let reason = format!("must be at most {MAX_POSITIONS_PER_SWITCH}");
            return Err(LayoutError::new(field, positions.len(), reason));
        }
        let earlier = types.insert(record.id.as_str(), positions);
        if earlier.is_some_and(|positions| positions != types[record.id.as_str()]) {
            let field = format!("{list_name}[{index}].id");
            return Err(LayoutError::new(
                field,
                &record.id,
                "is declared twice, with different groups",
            ));
        }
    }
    Ok(types)
}

fn create_position(pair: PortPair<'_>) -> (String, Vec<PortPair<'_>>) {
    (format!("{}_{}", pair.0, pair.1), vec![pair])
}

impl SwitchType {
    /// Each group is a position. A group that has a port twice does not determine where a train
    /// goes, so in such a type each connection is a position, and so is each empty group.
    fn list_positions(&self) -> Positions<'_> {
        let positions = Positions::from_iter(self.groups.iter().map(|(name, connections)| {
            let pairs = connections.iter().map(|it| (&*it.src, &*it.dst));
            (sanitize_name(name), pairs.collect())
        }));
        let has_distinct_ports = |pairs: &[PortPair]| {
            let ports = pairs.iter().flat_map(|&(from, to)| [from, to]);
            BTreeSet::from_iter(ports).len() == 2 * pairs.len()
        };
        if positions.iter().all(|(_, pairs)| has_distinct_ports(pairs)) {
            return positions;
        }
        let (empty_positions, positions): (Positions<'_>, Positions<'_>) = positions
            .into_iter()
            .partition(|(_, pairs)| pairs.is_empty());
        let mut seen_pairs = BTreeSet::new();
        (positions.into_iter().flat_map(|(_, pairs)| pairs))
            .filter(|&(from, to)| seen_pairs.insert((from.min(to), from.max(to))))
            .map(create_position)
            .chain(empty_positions)
            .collect()
    }
}
