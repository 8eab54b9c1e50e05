//! All implementations on the same generated histories.

mod support;

use support::IMPLEMENTATIONS;
use vumara_authority::{Authority, Configuration, Snapshot};
use vumara_conformance::{Coverage, Implementation, model, run_history};

#[test]
fn implementations_agree_on_histories_that_reach_every_case() {
    let mut coverage = Coverage::default();
    for seed in 1000..1400 {
        run_history(seed, IMPLEMENTATIONS, &mut coverage)
            .unwrap_or_else(|disagreement| panic!("{disagreement}"));
    }
    assert_eq!(coverage.list_unreached(), Vec::<String>::new());
    assert_eq!(
        coverage.exchange_counts.len(),
        IMPLEMENTATIONS.len().pow(2),
        "ordered pairs that exchanged a snapshot"
    );
}

#[test]
fn equal_seeds_give_equal_histories() {
    let measure_coverage = |seed| {
        let mut coverage = Coverage::default();
        run_history(seed, IMPLEMENTATIONS, &mut coverage).unwrap();
        coverage
    };
    assert_eq!(measure_coverage(1), measure_coverage(1));
    assert_ne!(measure_coverage(1), measure_coverage(2));
}

#[test]
fn seeded_defects_are_reported() {
    fn restore_with_late_expiry(
        configuration: &Configuration,
        snapshot: &Snapshot,
    ) -> Box<dyn Authority> {
        let mut configuration = configuration.clone();
        configuration.parameters.report_max_age_ms += 1;
        model::restore(&configuration, snapshot)
    }
    fn restore_without_releases(
        configuration: &Configuration,
        snapshot: &Snapshot,
    ) -> Box<dyn Authority> {
        model::restore(
            configuration,
            &Snapshot {
                releases: Vec::new(),
                ..snapshot.clone()
            },
        )
    }
    for restore in [restore_with_late_expiry, restore_without_releases] {
        let implementations = [Implementation {
            name: "defective",
            restore,
        }];
        let result = (0..20)
            .try_for_each(|seed| run_history(seed, &implementations, &mut Coverage::default()));
        assert!(
            result
                .unwrap_err()
                .to_string()
                .contains("defective differs from the model")
        );
    }
}
