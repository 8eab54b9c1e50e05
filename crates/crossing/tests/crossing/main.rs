//! The planner against the reference model of the rules, in virtual time.

mod journeys;
mod outages;
mod recoveries;
mod scripts;
mod traffic;
mod world;
