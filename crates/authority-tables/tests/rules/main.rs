//! Tests written from `docs/authority-rules.md`, independently of the conformance suite.

mod changes;
mod claims;
mod dispatchers;
mod fixture;
mod names;
mod passages;
mod restrictions;
mod sensors;
mod trains;
