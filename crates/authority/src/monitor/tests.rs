use super::*;
use crate::{Layout, Parameters};

#[test]
fn expired_releases_are_discarded() {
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
        // A release matters for 6 s, and the map is pruned about as often.
        assert!(monitor.release_times_ms.len() <= 14, "second={second}");
    }
}
