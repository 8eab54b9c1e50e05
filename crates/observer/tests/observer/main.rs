//! The observer against a scripted chain. `vumara-cli` tests it against replica processes.

mod audit;
mod chain;
mod feed;
mod follower;
mod keys;
mod labels;
mod log;
mod mock;
mod tail;
mod timeline;
