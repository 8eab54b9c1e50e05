//! Exhaustive checks of the production agreement and start-up rules. `docs/verification.md` states
//! the bounds and the assumptions.
//!
//! [`InstanceModel`] assumes that a correct replica never signs two sets, two echoes, or two votes
//! in one ballot. [`RestartModel`] checks that assumption. [`ProgressModel`] checks that liars who stay
//! active cannot keep an instance undecided, and [`DeadlineModel`] that on timely links they
//! cannot delay its decision beyond the bound.

mod deadline;
mod instance;
mod progress;
mod restart;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

pub use deadline::{DeadlineDefect, DeadlineModel};
pub use instance::{InstanceDefect, InstanceModel, Owner};
pub use progress::{Disturbance, ProgressDefect, ProgressModel};
pub use restart::{DiskFaults, RestartDefect, RestartModel};

/// What a check found.
#[derive(Debug, Default)]
pub struct CheckResult {
    /// The distinct states that were visited.
    pub state_count: usize,
    /// Each violated property, with the actions that lead there. The search ends at the first.
    pub counterexamples: Vec<(&'static str, Vec<String>)>,
    /// The situations that the model should reach, and did not.
    pub unreached: Vec<&'static str>,
}

/// Visits every reachable state of `model`, breadth first, on `thread_count` threads.
pub fn check_model<M>(model: M, thread_count: usize) -> CheckResult
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + PartialEq + Clone + Send + Sync,
    M::Action: Debug + PartialEq + Clone,
{
    let properties = model.properties();
    let checker = (model.checker().threads(thread_count))
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let mut result = CheckResult {
        state_count: checker.unique_state_count(),
        ..CheckResult::default()
    };
    for property in properties {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Always, Some(path)) => {
                let actions = path.into_actions();
                let steps = actions.iter().map(|action| format!("{action:?}"));
                (result.counterexamples).push((property.name, steps.collect()));
            }
            (Expectation::Sometimes, None) => result.unreached.push(property.name),
            _ => {}
        }
    }
    result
}
