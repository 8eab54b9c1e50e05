//! The output of `vumara init`: one cluster, or a network with one per area.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use vumara_config::{ClusterConfig, ClusterDirectory, NetworkConfig, NetworkDirectory};

use crate::report::outage::{Outage, ScheduleClock, find_outages};
use crate::scenario::{Occurrence, Scenario, expand_area_faults};

pub struct DeployedArea {
    pub index: u32,
    /// `None` outside a network.
    pub name: Option<String>,
    pub directory: ClusterDirectory,
    pub config: ClusterConfig,
}

impl DeployedArea {
    /// The load generator records each area of a network under its name.
    pub fn get_history_directory(&self, history_directory: &Path) -> PathBuf {
        (self.name.as_ref()).map_or(history_directory.to_owned(), |it| {
            history_directory.join(it)
        })
    }

    pub fn expand_faults(&self, scenario: &Scenario) -> Vec<Occurrence> {
        expand_area_faults(scenario, self.index, &self.config.replicas)
    }

    /// Returns the intervals in which `occurrences` leave it without a quorum.
    pub fn find_outages(
        &self,
        scenario: &Scenario,
        occurrences: &[Occurrence],
        clock: &ScheduleClock,
    ) -> Vec<Outage> {
        let device_count = self.config.roster.sensor_count + scenario.railway.train_count;
        find_outages(scenario, occurrences, device_count, clock)
    }
}

pub struct Deployment {
    pub directory: PathBuf,
    /// At least one.
    pub areas: Vec<DeployedArea>,
}

impl Deployment {
    /// Reads the cluster files, which must be as many as `scenario` has areas. It reads no layout.
    pub fn open(directory: &Path, scenario: &Scenario) -> Result<Self> {
        let network_file = NetworkDirectory(directory.to_owned()).get_network_file();
        let mut areas = Vec::new();
        if network_file.exists() {
            let network = NetworkConfig::load(&network_file)?;
            let files = network.list_directories().into_iter().zip(network.clusters);
            for ((index, entry), (directory, config)) in (0..).zip(network.areas).zip(files) {
                areas.push(DeployedArea {
                    index,
                    name: Some(entry.name),
                    directory,
                    config,
                });
            }
        } else {
            let directory = ClusterDirectory(directory.to_owned());
            areas.push(DeployedArea {
                index: 0,
                name: None,
                config: ClusterConfig::load(&directory.get_cluster_file())?,
                directory,
            });
        }
        ensure!(
            areas.len() == scenario.railway.area_count as usize,
            "{} has area_count={}, and the scenario has railway.area_count={}",
            directory.display(),
            areas.len(),
            scenario.railway.area_count
        );
        Ok(Self {
            directory: directory.to_owned(),
            areas,
        })
    }

    pub fn is_network(&self) -> bool {
        self.areas[0].name.is_some()
    }

    pub fn count_sensors(&self) -> u32 {
        let rosters = self.areas.iter().map(|area| area.config.roster);
        rosters.map(|roster| roster.sensor_count).sum()
    }
}
