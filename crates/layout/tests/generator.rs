//! Size, determinism and shape of generated layouts.

use std::collections::BTreeMap;

use vumara_layout::{
    AreaBlocks, Assignment, GeneratorConfig, Layout, generate_layout, generate_through_layout,
};

fn generate(sensor_count: u32, seed: u64, hub_zipf_exponent: f64) -> Layout {
    let train_count = sensor_count / 15;
    generate_layout(&GeneratorConfig {
        train_count,
        sensor_count,
        seed,
        hub_zipf_exponent,
    })
    .unwrap()
}

#[test]
fn block_count_is_exact() {
    for sensor_count in (32..800).chain((800..20_000).step_by(331)) {
        let exponent = [0.0, 1.0, 2.5, 10.0][sensor_count as usize % 4];
        let layout = generate(sensor_count, sensor_count.into(), exponent);
        assert_eq!(layout.block_count(), sensor_count);
    }
}

#[test]
fn layout_depends_only_on_the_parameters() {
    assert_eq!(
        generate(3000, 1, 1.0).digest(),
        generate(3000, 1, 1.0).digest()
    );
    assert_ne!(
        generate(3000, 1, 1.0).digest(),
        generate(3000, 2, 1.0).digest()
    );
}

#[test]
fn exactly_the_blocks_where_tracks_join_have_a_switch_and_line_speeds() {
    let layout = generate(3000, 1, 1.0);
    for block in layout.blocks() {
        let mut boundaries = Vec::from_iter(layout.block_links(block).flat_map(<[_; 2]>::from));
        boundaries.sort_unstable();
        boundaries.dedup();
        let has_switch = boundaries.len() == 3;
        assert_eq!(layout.block_switches(block).len(), usize::from(has_switch));
        for segment in layout.block_segments(block) {
            assert_eq!(layout.segment_line_speed_kmh(segment).is_some(), has_switch);
        }
    }
    assert!(
        layout
            .blocks()
            .any(|it| !layout.block_switches(it).is_empty())
    );
}

#[test]
fn zipf_exponent_sets_the_hub_sizes() {
    let compute_size_ratio = |exponent| {
        let mut line_counts = BTreeMap::new();
        for route in generate(60_000, 1, exponent).routes() {
            *line_counts
                .entry(route.name.split('-').next().unwrap().to_owned())
                .or_insert(0) += 1;
        }
        line_counts.values().max().unwrap() / line_counts.values().min().unwrap()
    };
    assert_eq!(compute_size_ratio(0.0), 1);
    assert!(compute_size_ratio(1.0) >= 15);
}

#[test]
fn invalid_parameters_are_named() {
    let default = GeneratorConfig::default();
    for (config, expected) in [
        (
            GeneratorConfig {
                sensor_count: 31,
                ..default
            },
            "sensor_count=31:",
        ),
        (
            GeneratorConfig {
                train_count: 20_001,
                ..default
            },
            "train_count=20001:",
        ),
        (
            GeneratorConfig {
                hub_zipf_exponent: f64::NAN,
                ..default
            },
            "hub_zipf_exponent=NaN:",
        ),
    ] {
        let message = generate_layout(&config).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

/// Block H4-1455 crosses another line so shallowly that it is drawn within 1 m of it.
#[test]
#[should_panic(expected = "lies on")]
fn generated_lines_that_cross_can_be_in_different_areas() {
    let layout = generate_through_layout(&GeneratorConfig::default()).unwrap();
    let areas = [("crossing", "H4-1455"), ("rest", "*")].map(|(name, blocks)| AreaBlocks {
        name: name.into(),
        blocks: vec![blocks.into()],
    });
    let assignment = Assignment::from_lists(&layout, &areas).unwrap();
    layout
        .partition(&assignment)
        .unwrap()
        .network
        .check()
        .unwrap();
}
