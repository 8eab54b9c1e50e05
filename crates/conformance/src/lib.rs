//! Tests of conformance to `docs/authority-rules.md`. No replica links this crate.
//!
//! - [`vectors`] are scripts whose expected replies were written from the specification.
//! - [`model`] is a slow, literal transcription of the specification.
//! - [`run_history`] drives implementations with a seeded hostile history and compares them with the
//!   model, while the safety monitor watches.

mod coverage;
mod differential;
pub mod fixture;
mod generator;
pub mod model;
pub mod vectors;

pub use coverage::Coverage;
pub use differential::{Disagreement, Implementation, run_history};
use vumara_authority::Constructor;

/// Runs every vector and 400 generated histories on one implementation.
///
/// # Panics
/// On the first deviation from the specification.
pub fn check_implementation(restore: Constructor) {
    for (name, vector) in vectors::ALL {
        println!("vector {name}");
        vectors::run_vector(*vector, restore);
    }
    let implementations = [Implementation {
        name: "the implementation",
        restore,
    }];
    let mut coverage = Coverage::default();
    for seed in 0..400 {
        if let Err(disagreement) = run_history(seed, &implementations, &mut coverage) {
            panic!("{disagreement}");
        }
    }
    assert_eq!(
        coverage.list_unreached(),
        Vec::<String>::new(),
        "cases that no history reached"
    );
}
