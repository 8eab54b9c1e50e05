//! The work of a restore at a dispatcher's default quota of restrictions.

mod support;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use vumara_authority::*;

const RESTRICTION_COUNT: u32 = 1_024;
const BLOCK_COUNT: u32 = 4_096;
const BLOCK_STRIDE: u32 = 14;

fn read_processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap()
}

fn create_record(id: u32) -> RestrictionRecord {
    let blocks = (0..BLOCK_COUNT).map(|index| BlockId(BLOCK_STRIDE * index + id % BLOCK_STRIDE));
    RestrictionRecord {
        id: RestrictionId(id),
        owner: DispatcherId(0),
        restriction: Restriction::SpeedLimit {
            blocks: blocks.collect(),
            speed_kmh: 160 - (id % 100) as u16,
        },
        creation: Creation {
            serial: Serial {
                epoch: 0,
                number: id.into(),
            },
            ..Creation::default()
        },
    }
}

/// The unit is the work of building one ordered set from all entries in ascending order.
#[test]
fn restrictions_are_indexed_in_bulk() {
    let configuration = Configuration {
        layout: Arc::new(Layout::straight_line(BLOCK_STRIDE * BLOCK_COUNT)),
        parameters: Parameters::default(),
        train_count: 0,
        dispatcher_count: 1,
        guest_dispatchers: Vec::new(),
        controls_switches: false,
        controllers: Default::default(),
    };
    let snapshot = Snapshot {
        restrictions: (0..RESTRICTION_COUNT).map(create_record).collect(),
        next_serial: Serial {
            epoch: 0,
            number: RESTRICTION_COUNT.into(),
        },
        ..Snapshot::genesis(&configuration)
    };
    let start = read_processor_time();
    let entries = BTreeSet::from_iter((0..RESTRICTION_COUNT * BLOCK_COUNT).map(|it| [it; 3]));
    let unit = read_processor_time() - start;
    std::hint::black_box(&entries);
    for implementation in support::IMPLEMENTATIONS {
        let start = read_processor_time();
        let authority = (implementation.restore)(&configuration, &snapshot);
        let unit_count = (read_processor_time() - start).div_duration_f64(unit);
        let name = implementation.name;
        println!("name={name}: unit_count={unit_count:.1}, unit={unit:?}");
        assert!(unit_count < 7.0, "name={name}: unit_count={unit_count}");
        assert!(authority.export_snapshot() == snapshot);
    }
}
