//! Simulated trains, sensors and switches.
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
//!
//! A berth has at least 100 m where possible. A route needs 2 berths, one at each reversal, at most
//! 48 blocks apart.
//!
//! # Routes and motion
//!
//! Trains follow the layout's routes, or routes found from its topology. In a network, declared
//! routes are joined across borders, and found ones cross them first. Such routes have up to 4
//! times as many trains.
//!
//! A train is up to 200 m long, runs at 120 to 180 km/h or the line speed, and dwells for 20 to 40
//! s. It moves on the client's permission, and without one brakes within its blocks. It collides if
//! it enters a block that contains another, whatever was granted.
//!
//! # Switches
//!
//! Only those of [controlled blocks](Railway::add_controlled_blocks) are simulated. Each takes 3 to
//! 6 s to move, and trains ask for track that much earlier. Whatever was granted, a train derails if it
//! enters a block in which a switch moves, or is not locked as its segment needs, and if a switch of
//! a block under it moves. It then stands for ever.

mod error;
mod long_distance;
mod occupancy;
mod plan;
mod region;
mod route;
mod route_search;
mod simulation;
mod statistics;
mod switches;
mod train;

pub use error::RailwayError;
pub use plan::{Plan, count_train_capacity, suggest_train_count};
pub use region::Region;
pub use simulation::{Railway, Rescue};
pub use statistics::{Motion, Statistics};
pub use switches::{SwitchFailure, SwitchReading};
