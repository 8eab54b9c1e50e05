//! Scenario files, through validation and the expansion of their faults.

#![no_main]

// The harness is a program without a library, so its module is compiled here.
#[path = "../../crates/harness/src/scenario/mod.rs"]
#[allow(dead_code, unused_imports, reason = "only the harness uses all of it")]
mod scenario;

use std::sync::LazyLock;

use scenario::{Scenario, expand_area_faults};
use vumara_config::{ClusterConfig, Visibility, read_toml};
use vumara_fuzz::{create_directory, fixture, write_file};
use vumara_protocol::ReplicaId;
use vumara_server::initialize_cluster;

static CLUSTER_CONFIG: LazyLock<ClusterConfig> = LazyLock::new(|| {
    initialize_cluster(create_directory().path(), &fixture::create_init_options()).unwrap()
});

fn run_input(data: &[u8]) {
    let directory = create_directory();
    let path = write_file(directory.path(), "scenario.toml", data);
    // Loading such a scenario would read the file that the input names.
    let parsed = read_toml::<Scenario>(&path, Visibility::Public);
    if parsed.is_ok_and(|scenario| scenario.railway.layout.is_some()) {
        return;
    }
    let Ok(scenario) = Scenario::load(&path) else {
        return;
    };
    scenario.count_faulty_devices();
    for first in ReplicaId::all() {
        for second in ReplicaId::all() {
            let round_trip_ms = scenario
                .network
                .find_impairment(first, second)
                .round_trip_ms;
            assert!((0.0..f64::INFINITY).contains(&round_trip_ms));
        }
    }
    for fault in &scenario.faults {
        fault.parse_behaviour().unwrap();
        fault.get_delay();
    }
    for occurrence in expand_area_faults(&scenario, 0, &CLUSTER_CONFIG.replicas) {
        let end_s = occurrence.end_s.unwrap_or(occurrence.start_s);
        assert!(0.0 <= occurrence.start_s && occurrence.start_s <= end_s && end_s.is_finite());
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../scenarios");
    let mut paths: Vec<_> = (std::fs::read_dir(directory).unwrap())
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension() == Some("toml".as_ref()))
        .collect();
    paths.sort();
    paths.into_iter().flat_map(std::fs::read).collect()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("scenario", list_seeds()),
    |data: &[u8]| run_input(data)
);
