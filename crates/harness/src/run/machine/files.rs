//! One run's copies of the cluster directory and the scenario.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Component, Path};

use anyhow::{Context, Result};
use toml::{Table, Value};
use vumara_config::{ClusterConfig, ClusterDirectory, Visibility, read_toml};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};
use vumara_server::ReplicaConfig;

use crate::deployment::{DeployedArea, Deployment};
use crate::run::disk::copy_directory;
use crate::scenario::SENSORS_PER_TRAIN;

const GATEWAY_TRAIN_SET_COUNT: u32 = 16;
const GATEWAY_SENSOR_SET_COUNT: u32 = 48;

fn copy_files(source: &Path, destination: &Path) -> Result<u64> {
    copy_directory(source, destination).with_context(|| format!("cannot copy {}", source.display()))
}

/// Returns the 7 hosts of `area`, or none if `hosts` has none.
pub fn get_area_hosts<'a>(hosts: &'a [String], area: &DeployedArea) -> &'a [String] {
    (hosts.chunks(REPLICA_COUNT).nth(area.index as usize)).unwrap_or_default()
}

/// Copies what a load machine needs of every area.
pub fn copy_deployment(source: &Deployment, destination: &Path, hosts: &[String]) -> Result<()> {
    if source.is_network() {
        copy_files(&source.directory, destination)?;
    }
    for area in &source.areas {
        let relative_path = (area.directory.0.strip_prefix(&source.directory).ok())
            .filter(|it| it.components().all(|it| matches!(it, Component::Normal(_))))
            .with_context(|| {
                let [inner, outer] = [&area.directory.0, &source.directory].map(|it| it.display());
                format!("{inner} must be within {outer}")
            })?;
        let directory = ClusterDirectory(destination.join(relative_path));
        copy_cluster(
            &area.directory,
            &directory,
            get_area_hosts(hosts, area),
            None,
        )?;
    }
    Ok(())
}

/// Copies what the machine of `local`, or a load machine, needs of one area. The layout and the
/// genesis may be missing in the replicas' directories of `source`.
pub fn copy_cluster(
    source: &ClusterDirectory,
    destination: &ClusterDirectory,
    hosts: &[String],
    local: Option<ReplicaId>,
) -> Result<ClusterConfig> {
    let cluster_text = replace_hosts(&source.get_cluster_file(), hosts)?;
    copy_files(&source.0, &destination.0)?;
    fs::write(destination.get_cluster_file(), &cluster_text)?;
    for replica in ReplicaId::all().filter(|_| local.is_some()) {
        let directory = destination.get_replica_directory(replica);
        copy_files(&source.get_replica_directory(replica), &directory)?;
        fs::write(
            directory.join(ClusterDirectory::CLUSTER_FILE),
            &cluster_text,
        )?;
        if local == Some(replica) {
            for name in [
                ClusterDirectory::LAYOUT_FILE,
                ClusterDirectory::GENESIS_FILE,
            ] {
                fs::copy(destination.0.join(name), directory.join(name))?;
            }
            let data_name = ReplicaConfig::new(replica).data_directory;
            copy_files(
                &source.get_replica_directory(replica).join(&data_name),
                &directory.join(&data_name),
            )?;
        }
    }
    Ok(ClusterConfig::load(&destination.get_cluster_file())?)
}

/// Edits the file as plain TOML, so that it keeps the format of the release that wrote it.
fn replace_hosts(cluster_file: &Path, hosts: &[String]) -> Result<String> {
    let mut table: Table = read_toml(cluster_file, Visibility::Public)?;
    let entries = table.get_mut("replicas").and_then(Value::as_array_mut);
    for (entry, host) in entries.into_iter().flatten().zip(hosts) {
        let mut resolved = (host.as_str(), 0)
            .to_socket_addrs()
            .with_context(|| format!("cannot resolve host={host:?}"))?;
        let ip = resolved
            .next()
            .with_context(|| format!("host={host:?} has no address"))?
            .ip();
        let addresses = entry.get_mut("addresses").and_then(Value::as_table_mut);
        for (_, value) in addresses.context("a replica has no addresses")?.iter_mut() {
            let address: SocketAddr = value.clone().try_into()?;
            *value = SocketAddr::new(ip, address.port()).to_string().into();
        }
    }
    Ok(table.to_string())
}

/// What the command line changes in a scenario.
pub struct Overrides {
    pub seed: Option<u32>,
    pub is_gateway: bool,
}

/// Writes the scenario with `overrides`, and with a train count that suits `deployment` if it has none.
pub fn copy_scenario(
    source: &Path,
    destination: &Path,
    deployment: &Deployment,
    overrides: Overrides,
) -> Result<()> {
    let (roster, sensor_count) = (
        deployment.areas[0].config.roster,
        deployment.count_sensors(),
    );
    let mut table: Table = read_toml(source, Visibility::Public)?;
    table.extend(overrides.seed.map(|seed| ("seed".to_owned(), seed.into())));
    let default_count = (roster.train_count).min(sensor_count.div_ceil(SENSORS_PER_TRAIN));
    let train_count = get_table(&mut table, "railway")?
        .entry("train_count")
        .or_insert(default_count.into());
    let train_count: u32 = train_count.clone().try_into()?;
    if overrides.is_gateway {
        get_table(&mut table, "connections")?.extend([
            (
                "trains_per_connection".to_owned(),
                train_count.div_ceil(GATEWAY_TRAIN_SET_COUNT).into(),
            ),
            (
                "sensors_per_connection".to_owned(),
                sensor_count.div_ceil(GATEWAY_SENSOR_SET_COUNT).into(),
            ),
        ]);
    }
    Ok(fs::write(destination, table.to_string())?)
}

fn get_table<'a>(scenario: &'a mut Table, name: &str) -> Result<&'a mut Table> {
    let value = scenario.entry(name).or_insert(Table::new().into());
    value
        .as_table_mut()
        .with_context(|| format!("{name} must be a table"))
}
