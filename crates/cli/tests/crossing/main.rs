//! Network clients on running areas.

mod audit;
mod changes;
mod console;
mod dispatcher;
mod failures;
mod network;
mod routes;
mod stops;
#[path = "../support/mod.rs"]
mod support;
mod train;
