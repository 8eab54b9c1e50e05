//! One planner on a virtual clock, which `python/tests/test_planner_model.py` drives.
//!
//! Each line of standard input is a call and its numbers, of which the first is the time in
//! milliseconds. A path is a list of areas and segments. Each line of output is a JSON list: the
//! requests, each as its area and its encoding, and what must be stored for each area.

use std::io::BufRead;
use std::sync::Arc;

use vumara_authority::{Encoding, Layout, Request, SegmentId, TrainReply};
use vumara_crossing::Planner;
use vumara_layout::{Area, AreaId, NetworkSegment};

const AREA_COUNT: u8 = 3;
const BLOCK_COUNT: u32 = 8;

/// Every area has block `i` with link `i`. The planner does not check that a path is connected.
fn create_planner() -> Planner {
    let links = Vec::from_iter((0..BLOCK_COUNT).map(|it| [(it, it + 1)]));
    let layout = Layout::from_links(&Vec::from_iter(links.iter().map(|it| &it[..])));
    let layout = Arc::new(layout.expect("the layout is a line"));
    Planner::new(&Vec::from_iter((0..AREA_COUNT).map(|index| Area {
        name: format!("area{index}"),
        cluster_id: [index; 16],
        layout: layout.clone(),
    })))
}

fn convert_path(numbers: &[u64]) -> Vec<NetworkSegment> {
    let pairs = numbers.chunks(2);
    Vec::from_iter(pairs.map(|it| (AreaId(it[0] as u32), SegmentId(it[1] as u32)).into()))
}

fn decode_reply(numbers: &[u64]) -> TrainReply {
    TrainReply::decode(&Vec::from_iter(numbers.iter().map(|&it| it as u8))).unwrap()
}

fn execute_call(planner: &mut Planner, name: &str, numbers: &[u64]) -> Vec<(AreaId, Request)> {
    let now_us = 1_000 * numbers[0];
    match (name, &numbers[1..]) {
        ("register", path) => return planner.plan_registration(now_us, &convert_path(path)),
        ("move", [marks, path @ ..]) => {
            return planner.plan_move(now_us, &convert_path(path), *marks);
        }
        ("reply", [area, reply @ ..]) => {
            return planner.handle_reply(now_us, AreaId(*area as u32), &decode_reply(reply));
        }
        ("start", []) => *planner = create_planner(),
        ("superseded_reply", [area, reply @ ..]) => {
            planner.handle_superseded_reply(AreaId(*area as u32), &decode_reply(reply));
        }
        ("recovery", [area]) => planner.handle_recovery(AreaId(*area as u32)),
        ("restore_stop", [area]) => planner.restore_stop(AreaId(*area as u32)),
        ("restore_deregistration", [area]) => planner.restore_deregistration(AreaId(*area as u32)),
        _ => panic!("unknown call name={name} numbers={numbers:?}"),
    }
    Vec::new()
}

fn main() {
    let mut planner = create_planner();
    for line in std::io::stdin().lock().lines() {
        let line = line.unwrap();
        let mut words = line.split_whitespace();
        let name = words.next().unwrap();
        let numbers: Vec<u64> = words.map(|word| word.parse().unwrap()).collect();
        let requests = execute_call(&mut planner, name, &numbers).into_iter();
        let rows = Vec::from_iter(
            requests.map(|(area, request)| [vec![area.0 as u8], request.encode()].concat()),
        );
        let areas = (0..AREA_COUNT.into()).map(AreaId);
        let states = Vec::from_iter(areas.map(|area| {
            let stop = planner.find_stop_to_store(area).map_or(2, u8::from);
            [stop, planner.is_deregistering(area).into()]
        }));
        println!("[{rows:?}, {states:?}]");
    }
}
