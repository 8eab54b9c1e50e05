use super::*;

fn collect_due(schedule: &mut Schedule, limit_us: Micros) -> Vec<(u32, Micros)> {
    std::iter::from_fn(|| schedule.pop_due(limit_us)).collect()
}

#[test]
fn late_poll_yields_every_missed_input_with_its_original_time() {
    let mut schedule = Schedule::new(vec![0, 1 << 30, 1 << 31], 2000);
    assert_eq!(collect_due(&mut schedule, 10_000), []);
    schedule.start(10_600, 1.0);
    let expected = [
        (2, 11_000),
        (0, 12_000),
        (1, 12_500),
        (2, 13_000),
        (0, 14_000),
    ];
    assert_eq!(collect_due(&mut schedule, 14_001), expected);
}

#[test]
fn load_factor_divides_the_period() {
    let mut schedule = Schedule::new(vec![0, 0], 2000);
    schedule.start(100, 4.0);
    assert_eq!(
        collect_due(&mut schedule, 1200),
        [(0, 500), (1, 500), (0, 1000), (1, 1000)]
    );
}

#[test]
fn empty_schedule_is_never_due() {
    let mut schedule = Schedule::new(Vec::new(), 2000);
    schedule.start(100, 1.0);
    assert_eq!(schedule.pop_due(Micros::MAX), None);
}

#[test]
fn schedules_with_different_periods_number_their_devices_in_turn() {
    let mut schedules = Schedules::default();
    for (phases, period_us) in [(vec![0], 2000), (vec![], 1), (vec![1 << 30, 1 << 31], 1200)] {
        schedules.add_schedule(Schedule::new(phases, period_us));
    }
    schedules.start(6000, 1.0);
    let due = Vec::from_iter(std::iter::from_fn(|| schedules.pop_due(8001)));
    assert_eq!(
        due,
        [
            (0, 6000),
            (1, 6300),
            (2, 6600),
            (1, 7500),
            (2, 7800),
            (0, 8000)
        ]
    );
    assert_eq!(
        [0, 1, 2].map(|it| schedules.get_period_us(it)),
        [2000, 1200, 1200]
    );
}
