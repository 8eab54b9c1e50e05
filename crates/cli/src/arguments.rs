//! Arguments that several subcommands share.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail};
use vumara_config::{
    ClusterConfig, ClusterDirectory, NetworkConfig, NetworkDirectory, NetworkListing,
};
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
        Ok(ClusterConfig::load(self.get_cluster_path()?)?)
    }

    /// Ignores the manifests that clients have stored.
    pub fn load_installed_config(&self) -> Result<ClusterConfig> {
        Ok(ClusterConfig::load_installed(self.get_cluster_path()?)?)
    }

    /// Like [`Self::load_config`], without the changes.
    pub fn load_initial_config(&self) -> Result<ClusterConfig> {
        let mut config = ClusterConfig::load_initial(self.get_cluster_path()?)?;
        config.adopt_stored_statements(&config.get_link_directory());
        Ok(config)
    }

    /// Returns the network that the argument names instead of a cluster, if it does.
    pub fn load_network_config(&self) -> Result<Option<NetworkConfig>> {
        Ok((self
            .is_network()
            .then(|| NetworkConfig::load(&self.cluster)))
        .transpose()?)
    }

    /// Like [`Self::load_network_config`], but reads no area's files.
    pub fn load_network_listing(&self) -> Result<Option<NetworkListing>> {
        Ok((self
            .is_network()
            .then(|| NetworkListing::load(&self.cluster)))
        .transpose()?)
    }

    pub fn is_network(&self) -> bool {
        self.cluster.ends_with(NetworkDirectory::NETWORK_FILE)
            || (NetworkDirectory(self.cluster.clone())
                .get_network_file()
                .exists()
                && !self.cluster.join(ClusterDirectory::CLUSTER_FILE).exists())
    }

    fn get_cluster_path(&self) -> Result<&Path> {
        if let Some(network) = self.load_network_config()? {
            let paths = Vec::from_iter(
                network
                    .clusters
                    .iter()
                    .map(|it| it.path.display().to_string()),
            );
            bail!(
                "--cluster {} is a network, but this command needs one area: {}",
                self.cluster.display(),
                paths.join(", ")
            );
        }
        Ok(&self.cluster)
    }
}

pub fn parse_replica(text: &str) -> Result<ReplicaId> {
    ReplicaId::try_from(text.parse::<u8>()?).map_err(|cause| anyhow!(cause))
}
