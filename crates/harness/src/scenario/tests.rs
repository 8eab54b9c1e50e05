use std::fs;

use vumara_config::{ReplicaAddresses, ReplicaEntry};
use vumara_protocol::PublicKey;

use super::schedule::expand_faults;
use super::*;

fn build_entries() -> Vec<ReplicaEntry> {
    let address = "127.0.0.1:1".parse().unwrap();
    let build_entry = |index: ReplicaId| ReplicaEntry {
        index,
        public_key: PublicKey([0; 32]),
        implementation: (index.index() % 4).to_string(),
        addresses: ReplicaAddresses {
            peer: address,
            device: address,
            follower: address,
            http: address,
        },
    };
    ReplicaId::all().map(build_entry).collect()
}

fn load_text(text: &str) -> Result<Scenario> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("scenario.toml");
    fs::write(&path, text).unwrap();
    Scenario::load(&path)
}

#[test]
fn defaults_are_the_national_load_without_faults() {
    let scenario = load_text("seed = 1").unwrap();
    assert_eq!(scenario.railway.train_count, 4_000);
    assert_eq!(scenario.railway.get_sensor_count(), 60_000);
    assert_eq!(scenario.get_sensors_per_connection(), 100);
    assert!(scenario.faults.is_empty());
}

#[test]
fn omitted_counts_follow_from_the_stated_track() {
    assert_eq!(
        load_text("[railway]\nsensor_count = 300")
            .unwrap()
            .railway
            .train_count,
        20
    );
    let layout = load_text("[railway]\ntrain_count = 1")
        .unwrap()
        .build_layout()
        .unwrap();
    let directory = tempfile::tempdir().unwrap();
    layout.save(directory.path().join("track.json")).unwrap();
    let path = directory.path().join("scenario.toml");
    fs::write(&path, "[railway]\nlayout = \"track.json\"").unwrap();
    let train_count = Scenario::load(&path).unwrap().railway.train_count;
    assert!((1..layout.block_count()).contains(&train_count));
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let scenario = load_text("\u{feff}seed = 7\r\n\r\n[railway]\r\ntrain_count = 9\r\n").unwrap();
    assert_eq!((scenario.seed, scenario.railway.train_count), (7, 9));
}

#[test]
fn every_committed_scenario_is_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths: Vec<_> = ["", "full_size", "limits", "radio"]
        .iter()
        .flat_map(|name| fs::read_dir(directory.join(name)).unwrap())
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!paths.is_empty());
    for path in paths
        .iter()
        .filter(|path| path.extension() == Some("toml".as_ref()))
    {
        Scenario::load(path).unwrap();
    }
}

#[test]
fn errors_name_the_file_the_field_and_the_value() {
    let crash = "[[faults]]\nkind = \"crash\"\n";
    let cases = [
        ("duration = 3".to_owned(), "unknown field `duration`"),
        (
            "[load]\nsteps = [{ at_s = 1, factor = 2, duration_s = 3 }]".to_owned(),
            "unknown field `duration_s`",
        ),
        ("duration_s = nan".to_owned(), "duration_s=NaN"),
        (
            "[railway]\ntrain_count = 0".to_owned(),
            "railway.train_count=0",
        ),
        (
            "[railway]\nsensor_count = 90\nlayout = \"x\"".to_owned(),
            "sensor_count=90 conflicts",
        ),
        (
            "[network]\nsites = [[0, 1], [1]]".to_owned(),
            "replica=1 more than once",
        ),
        (
            "[network]\nsites = [[0, 1, 2, 3, 4, 5]]".to_owned(),
            "omits replica=6",
        ),
        (
            "[network]\nsite_links = [{ sites = [0, 7] }]".to_owned(),
            "site_links[0].sites=[0, 7]",
        ),
        (
            "[network]\nsite_links = [{ sites = [0, 1] }, { sites = [1, 0] }]".to_owned(),
            "site_links[1].sites=[1, 0] repeats",
        ),
        (
            "[[faults]]\nkind = \"throttle\"\nreplicas = [6]\nrunning_percent = 0".to_owned(),
            "running_percent=0",
        ),
        (
            "[[radios]]\ntrain_count = 1".to_owned(),
            "preset is required",
        ),
        (
            "[[radios]]\npreset = \"gsm\"".to_owned(),
            "unknown variant `gsm`",
        ),
        (
            "[[radios]]\npreset = \"metro\"\nlink = { rate = 1 }".to_owned(),
            "unknown field `rate`",
        ),
        (
            "[[radios]]\npreset = \"frmcs\"\nlink = { gap_ms = 70000 }".to_owned(),
            "link.gap_ms=70000",
        ),
        (
            "[[radios]]\npreset = \"gsm_r\"\nareas = [1]".to_owned(),
            "radios[0].areas=1",
        ),
        (
            "[trackside_link]\nrate_bit_s = 0".to_owned(),
            "rate_bit_s=0",
        ),
        (
            "[[faults]]\nkind = \"flood_radios\"\nreplicas = [0]".to_owned(),
            "needs an entry in radios",
        ),
        (
            "[replicas.consensus]\nmin_hop_bound_us = 1".to_owned(),
            "consensus.min_hop_bound_us=1",
        ),
        (
            "[[faults]]\nkind = \"fire\"".to_owned(),
            "unknown variant `fire`",
        ),
        (crash.to_owned(), "faults[0] (kind=crash): replicas=[]"),
        (
            format!("{crash}replicas = [0]\narea = 1"),
            "faults[0].area=1",
        ),
        (
            "[railway]\narea_count = 0".to_owned(),
            "railway.area_count=0",
        ),
        (
            "[railway]\narea_count = 2\narea_weights = [1]".to_owned(),
            "railway.area_weights=[1]",
        ),
        (format!("{crash}replicas = [7]"), "replica_index=7"),
        (format!("{crash}replicas = [0]\nat_s = 30"), "at_s=30"),
        (
            format!("{crash}replicas = [0]\nsync_ms = 5"),
            "only to kind=slow_disk",
        ),
        (
            format!("{crash}replicas = [0]\nrepeat_count = 2"),
            "needs period_s",
        ),
    ];
    for (text, expected) in cases {
        let message = format!("{:#}", load_text(&text).unwrap_err());
        assert!(message.contains("scenario.toml"), "{message}");
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn repeated_faults_follow_from_the_seed_and_stay_aligned() {
    let timing = "at_s = 1\nduration_s = 1\nrepeat_count = 8\nperiod_s = 3\njitter_s = 2\n";
    let mut scenario = load_text(&format!(
        "[[faults]]\nkind = \"pause\"\nreplicas = [0]\n{timing}\
         [[faults]]\nkind = \"crash\"\nrandom_replica_count = 2\n{timing}"
    ))
    .unwrap();
    let occurrences = expand_faults(&scenario, &build_entries());
    assert_eq!(occurrences.len(), 16);
    for (repetition, pair) in occurrences.chunks(2).enumerate() {
        let nominal_s = 1.0 + 3.0 * repetition as f64;
        assert!((nominal_s..nominal_s + 2.0).contains(&pair[0].start_s));
        assert_eq!(pair[0].start_s, pair[1].start_s);
        assert_eq!(pair[1].replicas.len(), 2);
    }
    assert_eq!(occurrences, expand_faults(&scenario, &build_entries()));
    scenario.seed += 1;
    assert_ne!(occurrences, expand_faults(&scenario, &build_entries()));
}

#[test]
fn implementation_bug_affects_every_replica_of_the_implementation() {
    let scenario = load_text("[[faults]]\nkind = \"implementation_bug\"\nreplicas = [5]").unwrap();
    assert_eq!(
        expand_faults(&scenario, &build_entries())[0].replicas,
        ReplicaMask(0b010_0010)
    );
}

#[test]
fn a_former_liar_counts_towards_the_fault_limit_until_it_restarts() {
    let find_excess = |crash_at_s: f64| {
        let scenario: Scenario = toml::from_str(&format!(
            "faults = [
                {{ kind = 'wrong_replies', replicas = [0, 1], at_s = 1, duration_s = 1 }},
                {{ kind = 'wrong_replies', replicas = [2], at_s = 2.05, duration_s = 1 }},
                {{ kind = 'crash', replicas = [0], at_s = {crash_at_s}, duration_s = 0.01 }},
            ]"
        ))
        .unwrap();
        find_excess_byzantine(&scenario, &expand_faults(&scenario, &[]))
    };
    assert_eq!(find_excess(1.5), Some(ReplicaMask(0b111)));
    assert_eq!(find_excess(2.0), None);
    assert_eq!(find_excess(2.1), Some(ReplicaMask(0b111)));
}
