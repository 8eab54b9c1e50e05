//! Creates the files of a new network: a cluster for each area, and the keys that span areas.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use vumara_authority::{DispatcherId, Layout};
use vumara_config::{
    AreaEntry, ClusterDirectory, FormatVersion, NetworkConfig, NetworkDirectory, NetworkFile,
    ProvisioningKeys, Visibility, create_file, replace_file, write_crossing_routes,
    write_device_keys, write_toml,
};
use vumara_layout::{AreaId, Network, Partition};
use vumara_protocol::{ClusterId, DeviceId};

use super::{InitOptions, create_directory, write_cluster};

/// Creates the [`NetworkDirectory`] at `path`, which must be missing or empty. A failure leaves it so.
///
/// Each area gets a new `cluster_id`. `create_options` receives the area's layout with these, and
/// must return it. The dispatchers of an area's neighbours follow its own, as guests.
pub fn initialize_network(
    path: &Path,
    partition: &Partition,
    mut create_options: impl FnMut(AreaId, Arc<Layout>) -> Result<InitOptions>,
) -> Result<NetworkConfig> {
    partition.network.check()?;
    let cluster_ids = Vec::from_iter(partition.network.area_ids().map(|_| rand::random()));
    let network = partition.network.with_cluster_ids(&cluster_ids)?;
    let options: Vec<InitOptions> = (network.area_ids())
        .map(|area| create_options(area, network.area_layout(area).clone()))
        .collect::<Result<_>>()?;
    let train_counts = Vec::from_iter(options.iter().map(|it| it.train_count));
    ensure!(
        train_counts.iter().all(|&count| count == train_counts[0]),
        "train_counts={train_counts:?} must be equal: every area has every train"
    );
    create_directory(path, NetworkDirectory::NETWORK_FILE, |staging| {
        write_crossing_routes(staging, &partition.crossing_routes)?;
        write_network(&NetworkDirectory(staging.into()), path, &network, &options)
    })?;
    Ok(NetworkConfig::load(path)?)
}

/// Returns, by the name of each neighbour of `area`, its dispatchers' identifiers there.
fn assign_guests(
    network: &Network,
    area: AreaId,
    options: &[InitOptions],
) -> BTreeMap<String, Vec<DispatcherId>> {
    let mut identifiers = (options[area.index()].dispatcher_count..).map(DispatcherId);
    let assign_identifiers = |neighbour: AreaId| {
        let dispatcher_count = options[neighbour.index()].dispatcher_count as usize;
        let guests = identifiers.by_ref().take(dispatcher_count).collect();
        (network.area_name(neighbour).to_owned(), guests)
    };
    (network
        .list_neighbours(area)
        .into_iter()
        .map(assign_identifiers))
    .collect()
}

fn write_network(
    directory: &NetworkDirectory,
    final_path: &Path,
    network: &Network,
    options: &[InitOptions],
) -> Result<()> {
    let (mut areas, mut provisionings) = (Vec::new(), Vec::new());
    for (id, area) in network.area_ids().zip(network.areas()) {
        let entry = AreaEntry {
            name: area.name.clone(),
            cluster_id: ClusterId(area.cluster_id),
            cluster_file: ClusterDirectory(area.name.clone().into()).get_cluster_file(),
            guests: assign_guests(network, id, options),
        };
        let area_directory = directory.get_area_directory(&area.name);
        fs::create_dir(&area_directory.0)?;
        let provisioning = write_cluster(
            &area_directory,
            &final_path.join(&entry.cluster_file),
            &options[id.index()],
            entry.cluster_id,
            entry.guests.values().map(Vec::len).sum::<usize>() as u32,
        );
        provisionings.push(provisioning.with_context(|| format!("area={:?}", area.name))?);
        areas.push(entry);
    }
    if options.iter().all(|it| it.writes_device_keys) {
        write_train_keys(directory, &areas)?;
        for ((area, options), provisioning) in areas.iter().zip(options).zip(&provisionings) {
            append_guest_keys(directory, area, options, provisioning)?;
        }
    }
    let file = NetworkFile {
        format_version: FormatVersion,
        areas,
    };
    Ok(write_toml(
        &directory.get_network_file(),
        Visibility::Public,
        &file,
    )?)
}

fn write_train_keys(directory: &NetworkDirectory, areas: &[AreaEntry]) -> Result<()> {
    let path = directory.get_train_key_file();
    Ok(create_file(&path, Visibility::Secret, |writer| {
        areas.iter().try_for_each(|area| {
            let area_file = directory
                .get_area_directory(&area.name)
                .get_train_key_file();
            io::copy(&mut fs::File::open(area_file)?, writer).map(drop)
        })
    })?)
}

/// Adds a section for `area` to the key file of each of its guests.
fn append_guest_keys(
    directory: &NetworkDirectory,
    area: &AreaEntry,
    options: &InitOptions,
    provisioning: &ProvisioningKeys,
) -> Result<()> {
    let first_dispatcher = options.layout.block_count() + options.train_count;
    for (name, guests) in &area.guests {
        for (index, guest) in (0..).zip(guests) {
            let path = (directory.get_area_directory(name)).get_dispatcher_key_file(index);
            let earlier_sections = fs::read(&path)?;
            let keys = provisioning.derive_keys(DeviceId(first_dispatcher + guest.0), 0);
            replace_file(&path, Visibility::Secret, |writer| {
                writer.write_all(&earlier_sections)?;
                write_device_keys(writer, area.cluster_id, [keys])
            })?;
        }
    }
    Ok(())
}
