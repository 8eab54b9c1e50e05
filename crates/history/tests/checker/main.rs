//! Tests of the checker, on histories that the real state machine produces.

mod areas;
mod changed_cluster;
mod degraded_working;
mod epochs;
mod logical_time;
mod queue;
mod random_histories;
mod script;
mod seeded_violations;
mod serials;
mod service;
mod switch_workload;
mod switches;
mod takeovers;
mod unconfirmed;
mod workload;
mod yield_orders;
