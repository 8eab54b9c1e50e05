//! Network clients on running areas.

mod audit;
mod changes;
mod console;
mod coverage;
mod dispatcher;
mod failures;
#[path = "../support/follower.rs"]
mod follower;
mod journeys;
mod lost_release;
mod network;
mod orders;
mod recovery;
mod routes;
mod stops;
#[path = "../support/mod.rs"]
mod support;
mod train;
