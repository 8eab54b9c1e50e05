//! One run's copies of the cluster directory and the scenario.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};
use vumara_config::{ClusterConfig, ClusterDirectory, Visibility, read_toml};
use vumara_protocol::{DeviceRoster, REPLICA_COUNT, ReplicaId};
use vumara_server::ReplicaConfig;

use crate::run::disk::copy_directory;
use crate::scenario::{SENSORS_PER_TRAIN, Scenario};

const GATEWAY_TRAIN_SET_COUNT: u32 = 16;
const GATEWAY_SENSOR_SET_COUNT: u32 = 48;

/// Copies what the machine of `local`, or a load machine, needs. The layout and the genesis may be
/// missing in the replicas' directories of `source`.
pub fn copy_cluster(
    source: &ClusterDirectory,
    destination: &ClusterDirectory,
    hosts: &[String],
    local: Option<ReplicaId>,
) -> Result<ClusterConfig> {
    let copy_files = |source: &Path, destination: &Path| {
        copy_directory(source, destination)
            .with_context(|| format!("cannot copy {}", source.display()))
    };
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
    ensure!(
        hosts.is_empty() || hosts.len() == REPLICA_COUNT,
        "--hosts has {} entries, and must have {REPLICA_COUNT}",
        hosts.len()
    );
    ClusterConfig::load(cluster_file)?;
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

/// Writes the scenario with `overrides`, and with a train count that suits `roster` if it has none.
pub fn copy_scenario(
    source: &Path,
    destination: &Path,
    roster: &DeviceRoster,
    overrides: Overrides,
) -> Result<()> {
    // Errors then name the user's file.
    Scenario::load_for_cluster(source)?;
    let mut table: Table = read_toml(source, Visibility::Public)?;
    table.extend(overrides.seed.map(|seed| ("seed".to_owned(), seed.into())));
    let default_count = (roster.train_count).min(roster.sensor_count.div_ceil(SENSORS_PER_TRAIN));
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
                roster
                    .sensor_count
                    .div_ceil(GATEWAY_SENSOR_SET_COUNT)
                    .into(),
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
