//! Which brakings count as caused by a late answer.

use std::sync::Arc;
use std::time::Duration;

use vumara_layout::{GeneratorConfig, generate_layout};
use vumara_railway::{Motion, Plan, Railway};

/// Runs one train for an hour, and permits its path up to the last mark every `period_s`.
fn run_train(period_s: u64, configure: impl FnOnce(&mut Railway)) -> Motion {
    let sizes = GeneratorConfig {
        train_count: 4,
        sensor_count: 2_000,
        seed: 1,
        hub_zipf_exponent: 1.0,
    };
    let plan = Arc::new(Plan::new(Arc::new(generate_layout(&sizes).unwrap()), 1, 1).unwrap());
    let mut railway = Railway::new(plan.clone(), &plan.split_regions(1)[0], 1.0).unwrap();
    configure(&mut railway);
    for _ in 0..3_600 / period_s {
        let path = Vec::from_iter(railway.requested_path(0));
        let length = path
            .iter()
            .rposition(|it| it.1)
            .map_or(0, |index| index + 1);
        let length = length.max(railway.occupied_segments(0).count());
        railway.set_permitted_path(0, &Vec::from_iter(path[..length].iter().map(|it| it.0)));
        railway.advance(Duration::from_secs(period_s));
    }
    let motion = railway.get_motion(0);
    assert_eq!(
        railway.collect_statistics().braking_count,
        motion.braking_count
    );
    motion
}

#[test]
fn train_brakes_for_late_answers_unless_it_asks_early_or_is_obstructed() {
    let timely = run_train(2, |_| {});
    assert!(
        timely.distance_m > 10_000 && timely.braking_count == 0,
        "{timely:?}"
    );
    let late = run_train(20, |_| {});
    assert!(
        late.braking_count > 0 && late.distance_m < timely.distance_m,
        "{late:?}"
    );
    assert_eq!(
        run_train(20, |it| it.set_lead_time(0, 21.0)).braking_count,
        0
    );
    assert_eq!(
        run_train(20, |it| it.set_obstructed(0, true)).braking_count,
        0
    );
}
