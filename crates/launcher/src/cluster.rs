//! The files and commands of a cluster on loopback.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use vumara_config::{ClusterConfig, ClusterDirectory, ReplicaAddresses, Visibility, replace_toml};
use vumara_protocol::ReplicaId;

use crate::PortReservations;

/// Returns the command that runs the replica of `config_file` with the `vumara` binary.
pub fn build_replica_command(binary: &Path, config_file: &Path) -> Command {
    let mut command = Command::new(binary);
    command.args(["replica", "--config"]).arg(config_file);
    command.stdin(Stdio::null()).stdout(Stdio::null());
    command
}

/// Reserves the ports of an existing cluster. If other programs have taken some meanwhile, it moves
/// those listeners to free ports in every copy of the cluster file.
pub fn reserve_cluster_addresses(
    directory: &ClusterDirectory,
    ports: &mut PortReservations,
) -> Result<ClusterConfig> {
    let mut cluster = load_local_cluster(directory)?;
    let listeners = cluster.replicas.iter_mut().flat_map(|entry| {
        let addresses = &mut entry.addresses;
        let tcp_addresses = [
            &mut addresses.device,
            &mut addresses.follower,
            &mut addresses.http,
        ];
        let reserve_udp: fn(&mut _, _) -> _ = PortReservations::try_reserve_peer;
        std::iter::once((&mut addresses.peer, reserve_udp))
            .chain(tcp_addresses.map(|address| (address, PortReservations::try_reserve as _)))
    });
    let mut taken_addresses = Vec::new();
    for (address, try_reserve) in listeners {
        if !try_reserve(ports, *address) {
            taken_addresses.push((address, try_reserve));
        }
    }
    for (address, try_reserve) in taken_addresses {
        *address = ports.find_address(try_reserve)?;
    }
    write_addresses(directory, &cluster)
}

/// Moves every listener of an existing local cluster to newly reserved ports.
pub fn move_cluster_addresses(
    directory: &ClusterDirectory,
    ports: &mut PortReservations,
) -> Result<ClusterConfig> {
    let mut cluster = load_local_cluster(directory)?;
    for (entry, addresses) in (cluster.replicas.iter_mut()).zip(ports.reserve_replica_addresses()?)
    {
        entry.addresses = addresses;
    }
    write_addresses(directory, &cluster)
}

/// Returns the configuration before all changes, which is what the files hold.
fn load_local_cluster(directory: &ClusterDirectory) -> Result<ClusterConfig> {
    let cluster = ClusterConfig::load_initial(&directory.get_cluster_file())?;
    for ReplicaAddresses {
        peer,
        device,
        follower,
        http,
    } in cluster.replicas.iter().map(|it| it.addresses)
    {
        for address in [peer, device, follower, http] {
            ensure!(
                address.ip().is_loopback(),
                "{}: address={address} is not a loopback address, so this is not a local cluster",
                cluster.path.display()
            );
        }
    }
    Ok(cluster)
}

fn write_addresses(directory: &ClusterDirectory, cluster: &ClusterConfig) -> Result<ClusterConfig> {
    let replica_directories =
        ReplicaId::all().map(|replica| directory.get_replica_directory(replica));
    for parent in replica_directories.chain([directory.0.clone()]) {
        let path = parent.join(ClusterDirectory::CLUSTER_FILE);
        // After a recovery, the replicas' files have a later epoch than the devices' file.
        let mut config = ClusterConfig::load_initial(&path)?;
        let old_entries = config.replicas.clone();
        for (entry, source) in config.replicas.iter_mut().zip(&cluster.replicas) {
            entry.addresses = source.addresses;
        }
        if config.replicas != old_entries {
            replace_toml(&path, Visibility::Public, &config)?;
        }
    }
    Ok(ClusterConfig::load(&directory.get_cluster_file())?)
}
