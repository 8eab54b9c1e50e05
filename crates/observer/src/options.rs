//! The settings of an observer.

use std::path::PathBuf;

use vumara_config::ObserverKeys;
use vumara_execution::Implementation;

use crate::log::Retention;

/// The settings of an observer.
#[derive(Clone, Debug)]
pub struct ObserverOptions {
    /// Authenticate the observer to the replicas.
    pub keys: ObserverKeys,
    /// The audit log's directory, which is created if it is missing.
    pub log_directory: PathBuf,
    /// The audit log's limits.
    pub retention: Retention,
    /// Computes the state that the dashboard shows. The audit log does not depend on it.
    pub implementation: Implementation,
    /// The names that the `Host` header may have, besides `localhost` and IP addresses.
    pub allowed_hosts: Vec<String>,
}
