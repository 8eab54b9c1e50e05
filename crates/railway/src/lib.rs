//! Simulated trains and sensors.
//!
//! A [`Plan`] assigns trains to cyclic routes on a layout. A [`Railway`] simulates one [`Region`]
//! of it without I/O. The caller advances time, reports sensor states, sends each train's requested
//! path, and passes certified authority back.
//!
//! # Freedom from deadlock
//!
//! A *berth* is a block that is long enough for a train and that exactly one route passes, once.
//! Requests mark only berths, so a train acquires shared track only together with the berth behind
//! it, and always leaves that track again. A waiting train therefore depends only on the next
//! berth of its own route, and each route has more berths than trains.

mod error;
mod long_distance;
mod occupancy;
mod plan;
mod region;
mod route;
mod route_search;
mod simulation;
mod statistics;
mod train;

pub use error::RailwayError;
pub use plan::{Plan, count_train_capacity, suggest_train_count};
pub use region::Region;
pub use simulation::{Railway, Rescue};
pub use statistics::Statistics;
