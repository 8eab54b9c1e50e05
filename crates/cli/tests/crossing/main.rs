//! Network clients on running areas.

mod changes;
mod failures;
mod network;
mod routes;
mod stops;
#[path = "../support/mod.rs"]
mod support;
mod train;
