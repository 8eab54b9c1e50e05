//! Replicas that restart as correct processes after a Byzantine fault. No test asserts a speed.

mod support;

use support::{assert_service, format_fault, run_scenario};

/// The schedule of `scenarios/repaired_flooders.toml`, with floods that leave forgeries behind.
#[test]
fn repaired_flooders_complete_every_quorum() {
    let report = run_scenario(
        6.0,
        &[
            format_fault("flood", "1", "at_s = 0.5; duration_s = 2.5"),
            format_fault(
                "flood",
                "4",
                "at_s = 0.5; duration_s = 2.5; variant = 'far_future'",
            ),
            format_fault("crash", "1, 4", "at_s = 3; duration_s = 0.1"),
            format_fault("crash", "2, 5", "at_s = 5; after_voting = [1, 4]"),
        ],
    );
    assert_service(&report);
    for replica_index in [1, 4] {
        let status = &report["replicas"][replica_index]["last_status"]["node"];
        assert_eq!(status["phase"], "voting", "replica_index={replica_index}");
    }
}
