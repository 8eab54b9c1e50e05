//! The checks that see inside the cluster. The history checker adds the clients' view.

mod disk_use;
mod divergence;
mod liveness;
mod repetitions;
mod safety;
mod signing;
mod statements;
mod time;
mod upgrades;

pub use disk_use::DiskUse;
pub(crate) use liveness::LivenessOracle;
pub(crate) use repetitions::RepetitionOracle;
pub(crate) use safety::SafetyOracle;
pub(crate) use signing::SigningOracle;
pub(crate) use time::TimeOracle;
pub(crate) use upgrades::UpgradeOracle;
