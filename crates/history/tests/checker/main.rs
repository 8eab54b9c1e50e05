//! Tests of the checker, on histories that the real state machine produces.

mod changed_cluster;
mod degraded_working;
mod logical_time;
mod random_histories;
mod script;
mod seeded_violations;
mod service;
mod takeovers;
mod workload;
