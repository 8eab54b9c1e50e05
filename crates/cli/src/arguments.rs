//! Arguments that several subcommands share.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use vumara_config::ClusterConfig;
use vumara_protocol::ReplicaId;

/// Where `init` and `dev` create a cluster, and where other subcommands look for one.
pub const DEFAULT_CLUSTER_DIRECTORY: &str = "vumara-data";

#[derive(clap::Args)]
pub struct ClusterArgument {
    /// The cluster file, or the directory that contains cluster.toml
    #[arg(long, global = true, value_name = "PATH", env = "VUMARA_CLUSTER", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    cluster: PathBuf,
}

impl ClusterArgument {
    pub fn load_config(&self) -> Result<ClusterConfig> {
        Ok(ClusterConfig::load(&self.cluster)?)
    }

    pub fn load_initial_config(&self) -> Result<ClusterConfig> {
        Ok(ClusterConfig::load_initial(&self.cluster)?)
    }
}

pub fn parse_replica(text: &str) -> Result<ReplicaId> {
    ReplicaId::try_from(text.parse::<u8>()?).map_err(|cause| anyhow!(cause))
}
