//! Checks a prepared layout against the other areas of its network.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use vumara_change::Change;
use vumara_config::{ClusterConfig, NetworkConfig, NetworkDirectory};
use vumara_layout::Layout;

#[derive(clap::Args)]
#[group(id = "network_arguments", multiple = true)]
pub struct Arguments {
    /// The network file, which a layout with borders needs [default: the network.toml above the
    /// cluster's directory, if it lists the cluster]
    #[arg(long, value_name = "PATH")]
    network: Option<PathBuf>,
    /// The layout that another area gets by a change of its own, to check against instead of its
    /// current one. Repeatable
    #[arg(long, value_name = "AREA=FILE", value_parser = parse_area_layout)]
    neighbour_layout: Vec<(String, PathBuf)>,
}

fn parse_area_layout(text: &str) -> Result<(String, PathBuf)> {
    let (name, path) = text.split_once('=').context("expected AREA=FILE")?;
    Ok((name.into(), path.into()))
}

impl Arguments {
    fn load_config(&self, cluster: &ClusterConfig) -> Result<Option<NetworkConfig>> {
        if let Some(path) = &self.network {
            return Ok(Some(NetworkConfig::load(path)?));
        }
        let path = NetworkDirectory(cluster.path.with_file_name("..")).get_network_file();
        let config = path
            .exists()
            .then(|| NetworkConfig::load(&path))
            .transpose()?;
        Ok(config.filter(|it| it.find_cluster(cluster.cluster_id).is_some()))
    }

    /// Checks the network in which `cluster` has applied `change`, if that has a layout.
    pub fn check_change(&self, cluster: &ClusterConfig, change: &Change) -> Result<()> {
        if !change.has_layout_change() {
            return Ok(());
        }
        let current = cluster.load_layout()?;
        let next = current.apply_changes([&change.layout])?;
        let Some(config) = self.load_config(cluster)? else {
            let border_count = current.borders().len().max(next.borders().len());
            ensure!(
                border_count == 0 && self.neighbour_layout.is_empty(),
                "--network is required to check the layout, which has border_count={border_count}, against its neighbours"
            );
            return Ok(());
        };
        let path = config.path.display();
        let own_area = (config.find_cluster(cluster.cluster_id))
            .with_context(|| format!("{path}: no area has cluster_id={}", cluster.cluster_id))?;
        let mut network = config.load_network()?.with_layout(own_area, Arc::new(next));
        for (name, file) in &self.neighbour_layout {
            let area =
                (network.find_area(name).filter(|&area| area != own_area)).with_context(|| {
                    format!("--neighbour-layout: {path} has no other area {name:?}")
                })?;
            network = network.with_layout(area, Arc::new(Layout::load(file)?));
        }
        network.check().with_context(|| {
            format!("the layout does not fit {path}; if another area changes too, pass --neighbour-layout")
        })
    }
}
