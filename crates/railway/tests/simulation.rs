//! The physical simulation against a model of the authority service.

#[path = "../../layout-import/tests/third_party/files.rs"]
mod files;
mod model;
mod switches;

use std::sync::Arc;
use std::time::Duration;

use model::{Model, Policy};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_layout::{
    AreaBlocks, Assignment, GeneratorConfig, Layout, LayoutBuilder, Point, Route, SegmentId,
    generate_layout,
};
use vumara_layout_import::{ImportOptions, import_layout};
use vumara_railway::{Plan, Railway, RailwayError, Statistics, count_train_capacity};

fn create_layout(train_count: u32, sensor_count: u32, seed: u64) -> Layout {
    generate_layout(&GeneratorConfig {
        train_count,
        sensor_count,
        seed,
        hub_zipf_exponent: 1.0,
    })
    .unwrap()
}

fn create_model(train_count: u32, motion_speedup: f64) -> Model {
    Model::new(
        create_layout(train_count, 15 * train_count, 1),
        train_count,
        motion_speedup,
    )
}

#[track_caller]
fn assert_safe_and_moving(statistics: Statistics) {
    assert_eq!(
        (
            statistics.collision_count,
            statistics.deadlocked_train_count
        ),
        (0, 0),
        "{statistics:?}"
    );
    assert_eq!(
        statistics.moved_train_count, statistics.train_count,
        "{statistics:?}"
    );
}

#[test]
fn trains_give_recalled_blocks_back_only_if_they_can_stop() {
    let mut model = create_model(100, 5.0);
    model.policy = Policy::Recalling;
    assert_safe_and_moving(model.run(600));
    assert!(
        model.yield_count > 1000,
        "yield_count={}",
        model.yield_count
    );
}

#[test]
fn national_network_hands_over_blocks() {
    for seed in 1..=3 {
        let mut model = Model::new(create_layout(4000, 60_000, seed), 4000, 5.0);
        let early = model.run(10);
        let statistics = model.run(110);
        let typical_count: u64 = model.path_length_counts[8..=20].iter().sum();
        let request_count: u64 = model.path_length_counts.iter().sum();
        println!(
            "seed={seed}: {early:?} {statistics:?}, {typical_count} of {request_count} requests have 8 to 20 segments"
        );
        assert!(early.handover_train_count >= 800, "{early:?}");
        assert_safe_and_moving(statistics);
        assert!(statistics.handover_train_count >= 3920, "{statistics:?}");
        assert!(typical_count > request_count * 7 / 10);
    }
}

#[test]
fn handovers_start_within_20_s_in_real_time() {
    let statistics = create_model(400, 1.0).run(20);
    println!("{statistics:?}");
    assert!(statistics.handover_train_count >= 50, "{statistics:?}");
}

#[test]
fn no_train_stalls_in_a_long_run() {
    let statistics = create_model(400, 5.0).run(2000);
    assert_safe_and_moving(statistics);
    assert_eq!(statistics.stalled_train_count, 0);
}

#[test]
fn generated_layouts_hold_the_most_trains_that_they_accept() {
    for sensor_count in (32..400).chain([2000, 30_000]) {
        let layout = create_layout(sensor_count / 3, sensor_count, sensor_count.into());
        assert!(
            count_train_capacity(&layout).unwrap() >= sensor_count / 3,
            "sensor_count={sensor_count}"
        );
    }
}

#[test]
fn full_routes_do_not_deadlock() {
    let layout = create_layout(10, 400, 1);
    let train_count = count_train_capacity(&layout).unwrap();
    assert_safe_and_moving(Model::new(layout, train_count, 50.0).run(3000));
}

#[test]
fn lost_messages_and_withdrawn_permission_keep_requests_valid() {
    let mut model = create_model(100, 30.0);
    model.policy = Policy::Lossy;
    assert_safe_and_moving(model.run(2000));
}

#[test]
fn trains_that_ignore_authority_collide() {
    let mut model = create_model(100, 5.0);
    model.policy = Policy::IgnoreAuthority;
    assert!(model.run(120).collision_count >= 20);
}

#[test]
fn grants_that_ignore_marks_deadlock() {
    let mut model = create_model(100, 5.0);
    model.policy = Policy::IgnoreMarks;
    let statistics = model.run(600);
    assert_eq!(statistics.collision_count, 0);
    assert!(
        statistics.deadlocked_train_count >= 2 && statistics.stalled_train_count >= 2,
        "{statistics:?}"
    );
}

#[test]
fn trains_brake_without_permission_and_obey_speed_limits() {
    let mut model = create_model(100, 5.0);
    let moving = model.run(30);
    (0..100).for_each(|train| model.railway.set_permitted_path(train, &[]));
    model.railway.advance(Duration::from_secs(15));
    let stopped = model.railway.collect_statistics();
    assert!(stopped.blocks_entered > moving.blocks_entered);
    (0..100).for_each(|train| model.railway.set_speed_limit(train, Some(0)));
    assert_eq!(model.run(60).blocks_entered, stopped.blocks_entered);
    (0..100).for_each(|train| model.railway.set_speed_limit(train, None));
    assert!(model.run(60).blocks_entered > stopped.blocks_entered + 500);
}

#[test]
fn regions_give_the_same_result_as_one_simulation() {
    let plan = Arc::new(Plan::new(Arc::new(create_layout(1000, 15_000, 2)), 1000, 1).unwrap());
    let regions = plan.split_regions(5);
    let mut blocks: Vec<_> = regions
        .iter()
        .flat_map(|region| region.blocks.clone())
        .collect();
    blocks.sort();
    assert!(blocks.into_iter().eq(plan.layout().blocks()));
    assert!(
        regions
            .iter()
            .flat_map(|region| region.trains.clone())
            .eq(0..1000)
    );
    assert!(regions.iter().all(|region| !region.trains.is_empty()));
    for policy in [Policy::Correct, Policy::IgnoreAuthority] {
        let run_regions = |region_count| -> Statistics {
            let run_region = |region| {
                let mut model = Model::for_region(&plan, region, 5.0);
                model.policy = policy;
                model.run(60)
            };
            plan.split_regions(region_count)
                .into_iter()
                .map(run_region)
                .sum()
        };
        assert_eq!(run_regions(5), run_regions(1));
    }
}

#[test]
fn trains_resume_from_their_authority_at_any_time() {
    let mut model = create_model(200, 5.0);
    for duration_s in 0..30 {
        assert_eq!(model.run(duration_s).collision_count, 0);
        let removed_path = std::mem::take(&mut model.held_paths[duration_s as usize]);
        model.release_blocks(duration_s, &removed_path);
        model.restart();
    }
    assert_safe_and_moving(model.run(300));
}

#[test]
fn invalid_parameters_are_named() {
    let layout = Arc::new(Layout::straight_line(2));
    let error = Plan::new(layout.clone(), 2, 1).err().unwrap();
    assert_eq!(
        error,
        RailwayError::TooManyTrains {
            train_count: 2,
            train_capacity: 1
        }
    );

    let plan = Arc::new(Plan::new(Arc::new(create_layout(10, 150, 1)), 10, 1).unwrap());
    let region = plan.split_regions(1).remove(0);
    let error = Railway::new(plan.clone(), &region, -1.0).err().unwrap();
    assert!(
        error.to_string().starts_with("motion_speedup=-1 "),
        "{error}"
    );
    let mut railway = Railway::new(plan, &region, 1.0).unwrap();
    let error = railway.restore_positions(|_| [SegmentId(1)]).unwrap_err();
    assert_eq!(
        error,
        RailwayError::ForeignAuthority {
            train: 0,
            segment: SegmentId(1)
        }
    );

    let mut builder = LayoutBuilder::default();
    let link = [Point::default(); 2].map(|point| builder.add_boundary(point).unwrap());
    builder.add_block("A", 100, &[link.into()]).unwrap();
    builder
        .add_route(Route {
            name: "R".into(),
            segments: vec![SegmentId(0), SegmentId(1)],
        })
        .unwrap();
    let error = count_train_capacity(&builder.build().unwrap()).unwrap_err();
    assert!(
        error
            .to_string()
            .starts_with(r#"routes[0].name="R": berth_count=0"#),
        "{error}"
    );
}

/// Joins the ends of plain blocks, switches and crossings at random, which gives rings, reversing
/// loops and dead ends.
fn build_random_layout(random: &mut impl RngExt) -> Layout {
    let mut builder = LayoutBuilder::default();
    let mut open_ends = Vec::new();
    let max_length_m = [5, 300, 900][random.random_range(0..3)];
    for index in 0..random.random_range(2..80) {
        let end_count = [2, 2, 2, 2, 3, 4][random.random_range(0..6)];
        let mut ends = Vec::new();
        let mut new_ends = Vec::new();
        for _ in 0..end_count {
            if random.random_range(0..4) < open_ends.len() {
                ends.push(open_ends.swap_remove(random.random_range(0..open_ends.len())));
            } else {
                new_ends.push(builder.add_boundary(Point::default()).unwrap());
            }
        }
        ends.extend(&new_ends);
        open_ends.extend(new_ends);
        let links = [
            (ends[0], ends[1]),
            (ends[2 * (end_count / 4)], ends[end_count - 1]),
        ];
        let length_m = random.random_range(1..=max_length_m);
        let block = builder
            .add_block(
                &format!("B{index}"),
                length_m,
                &links[..end_count.min(3) - 1],
            )
            .unwrap();
        if random.random_bool(0.2) {
            builder.mark_platform(block);
        }
    }
    builder.build().unwrap()
}

#[test]
fn routes_found_on_random_layouts_do_not_deadlock() {
    let mut total_train_count = 0;
    for seed in 0..150 {
        println!("seed={seed}");
        let layout = build_random_layout(&mut ChaCha8Rng::seed_from_u64(seed));
        let train_count = count_train_capacity(&layout)
            .unwrap()
            .div_ceil(1 + seed as u32 % 3);
        total_train_count += train_count;
        let mut model = Model::new(layout, train_count, 20.0);
        model.policy = Policy::Lossy;
        assert_eq!(model.run(300).collision_count, 0);
        model.restart();
        model.policy = Policy::Correct;
        let before = model.run(600);
        let after = model.run(100);
        assert_eq!(
            (after.collision_count, after.deadlocked_train_count),
            (0, 0)
        );
        assert!(train_count == 0 || after.blocks_entered > before.blocks_entered);
    }
    assert!(
        total_train_count > 500,
        "total_train_count={total_train_count}"
    );
}

#[test]
#[ignore = "needs ../shared/layouts"]
fn trains_run_on_third_party_layouts() {
    for (name, min_capacity) in [
        ("osrd_tiny_infra.json", 1),
        ("osrd_small_infra.json", 30),
        ("cologne-railway.osm.pbf", 1000),
    ] {
        let path = files::find_third_party_file(name);
        let layout = import_layout(&path, &ImportOptions::default())
            .unwrap()
            .layout;
        let capacity = count_train_capacity(&layout).unwrap();
        for train_count in [capacity.div_ceil(8), capacity.div_ceil(3), capacity] {
            let mut model = Model::new(layout.clone(), train_count, 5.0);
            println!("{name}, after 300 s: {:?}", model.run(300));
            let statistics = model.run(2700);
            println!("{name}, after 3000 s: {statistics:?}");
            assert_eq!(
                (
                    statistics.collision_count,
                    statistics.deadlocked_train_count
                ),
                (0, 0)
            );
            assert!(statistics.blocks_entered > u64::from(train_count) * 10);
        }
        assert!(capacity >= min_capacity, "{name}: capacity={capacity}");
    }
}

#[test]
fn rescuer_couples_only_if_it_runs_on_sight() {
    for (is_on_sight, has_collided) in [(true, false), (false, true)] {
        let mut model = create_model(20, 20.0);
        let rescue = loop {
            model.run(1);
            if let Some(rescue) = (0..20).find_map(|train| model.railway.plan_rescue(train)) {
                break rescue;
            }
        };
        model.railway.fail_train(rescue);
        model.railway.set_on_sight(rescue.rescuer, is_on_sight);
        model.hand_over_berth(rescue);
        let statistics = model.run(600);
        assert!(model.railway.is_rescue_complete(&rescue));
        assert_eq!(
            statistics.collision_count > 0,
            has_collided,
            "{statistics:?}"
        );
    }
}

#[test]
fn long_distance_routes_cross_the_borders_between_hubs() {
    for generate in [generate_layout, vumara_layout::generate_through_layout] {
        let config = GeneratorConfig {
            train_count: 400,
            sensor_count: 6000,
            ..GeneratorConfig::default()
        };
        let layout = generate(&config).unwrap();
        let hub_name = layout
            .block_name(vumara_layout::BlockId(0))
            .split('-')
            .next()
            .unwrap();
        let areas =
            [("hub", format!("{hub_name}-*")), ("rest", "*".to_owned())].map(|(name, blocks)| {
                AreaBlocks {
                    name: name.into(),
                    blocks: vec![blocks],
                }
            });
        let partition = layout
            .partition(&Assignment::from_lists(&layout, &areas).unwrap())
            .unwrap();
        assert_eq!(partition.crossing_routes, []);
        let merged = partition.network.merge(&[]).unwrap();
        let plan = Arc::new(Plan::for_network(&merged, config.train_count, 1).unwrap());
        let statistics = Model::for_region(&plan, plan.split_regions(1).remove(0), 20.0).run(300);
        assert_safe_and_moving(statistics);
        assert!(statistics.border_crossing_count > 20, "{statistics:?}");
    }
}

#[test]
#[ignore = "needs ../shared/layouts"]
fn found_routes_cross_the_borders_of_cologne() {
    let path = files::find_third_party_file("cologne-railway.osm.pbf");
    let unmerged = ImportOptions {
        max_merged_link_count: 0,
        ..ImportOptions::default()
    };
    // Merged blocks give other borders and routes.
    for (options, min_crossing_count) in [(unmerged, 200), (ImportOptions::default(), 150)] {
        let layout = (import_layout(&path, &options).unwrap()).layout;
        let train_count = count_train_capacity(&layout).unwrap().div_ceil(8);
        let assignment = Assignment::from_weights(&layout, &[1; 3]).unwrap();
        let network = layout.partition(&assignment).unwrap().network;
        let plan =
            Arc::new(Plan::for_network(&network.merge(&[]).unwrap(), train_count, 1).unwrap());
        let divided = Model::for_region(&plan, plan.split_regions(1).remove(0), 5.0).run(600);
        let whole = Model::new(layout, train_count, 5.0).run(600);
        assert_eq!(
            (divided.collision_count, divided.deadlocked_train_count),
            (0, 0)
        );
        assert!(
            divided.border_crossing_count > min_crossing_count,
            "{divided:?}"
        );
        assert!(
            divided.distance_m * 10 > whole.distance_m * 9,
            "{divided:?} {whole:?}"
        );
    }
}
