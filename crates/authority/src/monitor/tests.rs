use super::*;
use crate::{Layout, Parameters, Release};

#[test]
fn snapshot_must_have_exactly_the_unexpired_releases() {
    let configuration = Configuration {
        layout: Arc::new(Layout::straight_line(100)),
        parameters: Parameters {
            report_max_age_ms: 6_000,
            ..Parameters::default()
        },
        train_count: 1,
        dispatcher_count: 0,
        guest_dispatchers: Vec::new(),
        controls_switches: false,
        controllers: Default::default(),
    };
    let mut monitor = SafetyMonitor::restore(&configuration, &Snapshot::genesis(&configuration));
    for second in 0..100 {
        monitor.begin_batch(u64::from(second + 1) * 1001);
        monitor.release_block(TrainId(0), BlockId(second), false);
        let create_snapshot = |first_second: u32| Snapshot {
            batch_time_ms: monitor.batch_time_ms,
            counted_time_ms: monitor.counted_time_ms,
            releases: Vec::from_iter((first_second..=second).map(|it| Release {
                block: BlockId(it),
                released_at_ms: u64::from(it + 1) * 1001,
            })),
            ..Snapshot::genesis(&configuration)
        };
        // A release matters for 6 s.
        for first_second in 0..=second {
            let result = monitor.check_snapshot(&create_snapshot(first_second));
            let expected = first_second == second.saturating_sub(5);
            assert_eq!(
                result.is_ok(),
                expected,
                "second={second} first_second={first_second}"
            );
        }
        assert_eq!(monitor.release_times_ms.len(), 100);
    }
}
