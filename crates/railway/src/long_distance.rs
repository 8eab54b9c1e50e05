//! Joins declared routes into long-distance routes across the borders that none of them crosses.
//!
//! Two routes that turn round on either side of a border become one, which leaves out their termini.

use std::collections::{BTreeMap, HashMap};

use vumara_layout::{AreaId, BlockId, Layout, Route, SegmentId};

/// The most segments between a border and a route, and the most that a route leaves out.
const MAX_SEGMENT_COUNT: usize = 8;

/// The index of a route, and of a segment in it.
type RoutePosition = (usize, usize);

/// Track without a route, which leads from one route across a border to another.
struct Connection {
    departure: RoutePosition,
    segments: Vec<SegmentId>,
    arrival: RoutePosition,
}

/// Follows `get_next` from `start` to the first segment that has a route. Returns its position, and
/// the segments before it.
fn find_route(
    layout: &Layout,
    positions: &HashMap<SegmentId, RoutePosition>,
    start: SegmentId,
    get_next: impl Fn(SegmentId) -> Option<SegmentId>,
) -> Option<(RoutePosition, Vec<SegmentId>)> {
    let mut segments = Vec::new();
    for segment in std::iter::successors(Some(start), |&it| get_next(it)).take(MAX_SEGMENT_COUNT) {
        if let Some(&position) = positions.get(&segment) {
            return Some((position, segments));
        } else if positions.contains_key(&layout.segment_reverse(segment)) {
            return None;
        }
        segments.push(segment);
    }
    None
}

fn list_connections(layout: &Layout, get_area: impl Fn(BlockId) -> AreaId) -> Vec<Connection> {
    let mut positions = HashMap::new();
    for (route_index, route) in layout.routes().iter().enumerate() {
        let segments = route.segments.iter().enumerate();
        positions.extend(segments.map(|(index, &segment)| (segment, (route_index, index))));
    }
    let get_next = |segment| layout.successors(segment).next();
    let get_previous =
        |segment| Some(layout.segment_reverse(get_next(layout.segment_reverse(segment))?));
    let find_connection = |last: SegmentId| {
        let get_segment_area = |segment| get_area(layout.segment_block(segment));
        let first = get_next(last).filter(|&it| get_segment_area(it) != get_segment_area(last))?;
        let (departure, mut segments) = find_route(layout, &positions, last, get_previous)?;
        let (arrival, later_segments) = find_route(layout, &positions, first, get_next)?;
        segments.reverse();
        segments.extend(later_segments);
        (departure.0 != arrival.0).then_some(Connection {
            departure,
            segments,
            arrival,
        })
    };
    layout.segments().filter_map(find_connection).collect()
}

/// Returns the routes of `layout`, joined across the borders between the areas of `get_area`.
pub(crate) fn join_routes(layout: &Layout, get_area: impl Fn(BlockId) -> AreaId) -> Vec<Route> {
    let (routes, connections) = (layout.routes(), list_connections(layout, get_area));
    let advance =
        |(route, index): RoutePosition| (route, (index + 1) % routes[route].segments.len());
    let list_omitted = |departure: RoutePosition, arrival: RoutePosition| {
        let positions = std::iter::successors(Some(advance(departure)), |&it| Some(advance(it)));
        let omitted = Vec::from_iter(
            positions
                .take(MAX_SEGMENT_COUNT)
                .take_while(|&it| it != arrival),
        );
        (omitted.len() < MAX_SEGMENT_COUNT).then_some(omitted)
    };
    let mut is_done = Vec::from_iter(routes.iter().map(|it| vec![false; it.segments.len()]));
    let mut detours = BTreeMap::new();
    for outward in &connections {
        let inward = connections.iter().find_map(|inward| {
            let near_terminus = list_omitted(outward.departure, inward.arrival)?;
            let far_terminus = list_omitted(inward.departure, outward.arrival)?;
            Some((inward, [near_terminus, far_terminus].concat()))
        });
        if let Some((inward, omitted)) = inward
            && [outward, inward]
                .iter()
                .all(|it| !detours.contains_key(&it.departure))
        {
            detours.extend([outward, inward].map(|it| (it.departure, it)));
            (omitted.iter()).for_each(|&(route, index)| is_done[route][index] = true);
        }
    }
    let mut joined_routes = Vec::new();
    for (route_index, route) in routes.iter().enumerate() {
        for index in 0..route.segments.len() {
            let (mut position, mut segments) = ((route_index, index), Vec::new());
            while !std::mem::replace(&mut is_done[position.0][position.1], true) {
                segments.push(routes[position.0].segments[position.1]);
                let detour = detours.get(&position);
                segments.extend(detour.iter().flat_map(|it| &it.segments));
                position = detour.map_or(advance(position), |it| it.arrival);
            }
            if !segments.is_empty() {
                let name = route.name.clone();
                joined_routes.push(Route { name, segments });
            }
        }
    }
    joined_routes
}
