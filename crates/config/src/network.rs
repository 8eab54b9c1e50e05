//! The files that list the areas of a network, and those of a partition. `docs/areas.md` has an example.
//!
//! `network.toml` has these fields. An area's name has 1 to 64 bytes of letters, digits, `-` and
//! `_`, and is unique in any letter case.
//!
//! - `areas`: An area's identifier is its index, from 0. Only append to the list. Unknown fields
//!   are refused.
//! - `name`, `cluster_id`: Both are unique. The cluster file must have this `cluster_id`.
//! - `cluster_file`: The file or its directory, relative to `network.toml`
//! - `guests`: Optional. By another area's name: the identifiers that its dispatchers 0, 1, ...
//!   have in this area. It informs people and tools, and grants nothing.
//!
//! A partition has `partition.toml`, with `format_version = 1` and `[[areas]]` with `name`,
//! `cluster_id` and `layout_file`. Beside it are each `NAME.layout.json`, `assignment.toml` and
//! `routes.json`.
//!
//! `routes.json` is optional, and lists the declared routes that pass through several areas, as
//! `[{"name": "H1-L1", "segments": [[0, 12], [1, 4]]}]`.
//!
//! `guest_dispatchers` in `cluster.toml` lists the initial guests in ascending order, and is absent
//! if there are none. If present, it follows the parameters in the input of `rules_digest`, as a
//! `u32` count and `u32` identifiers. `changes.bin` has the guests that changes add.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vumara_authority::DispatcherId;
use vumara_layout::{Area, AreaId, Layout, Network, NetworkRoute, Partition, check_area_names};
use vumara_protocol::ClusterId;

use crate::file::read_text;
use crate::keys::check_cluster_id;
use crate::{
    ClusterConfig, ClusterDirectory, ConfigError, FormatVersion, Visibility, read_toml,
    replace_file,
};

/// The paths within the directory that `vumara init` creates for a network.
#[derive(Clone, Debug)]
pub struct NetworkDirectory(pub PathBuf);

impl NetworkDirectory {
    /// The public [`NetworkFile`].
    pub const NETWORK_FILE: &str = "network.toml";
    /// The routes of simulated trains that pass through several areas, if there are any.
    pub const ROUTES_FILE: &str = "routes.json";
    /// What lists the areas in the output of `vumara layout partition`.
    pub const PARTITION_FILE: &str = "partition.toml";

    /// Returns the path of the [`NetworkFile`].
    pub fn get_network_file(&self) -> PathBuf {
        self.0.join(Self::NETWORK_FILE)
    }

    /// Returns the cluster directory of the area `name`.
    pub fn get_area_directory(&self, name: &str) -> ClusterDirectory {
        ClusterDirectory(self.0.join(name))
    }

    /// Returns the key file of all trains, with a section for each area.
    pub fn get_train_key_file(&self) -> PathBuf {
        self.0.join("trains.keys")
    }
}

/// One area in `network.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AreaEntry {
    /// See [`Area::name`].
    pub name: String,
    /// Must equal that of `cluster_file`.
    pub cluster_id: ClusterId,
    /// Relative to the network file.
    pub cluster_file: PathBuf,
    /// By a neighbour's name: the identifier in this area of that area's dispatcher 0, 1, ...
    /// It only names guests. The cluster's own configuration decides who is one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub guests: BTreeMap<String, Vec<DispatcherId>>,
}

/// The content of `network.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// The file's format.
    pub format_version: FormatVersion,
    /// By [`AreaId`].
    pub areas: Vec<AreaEntry>,
}

/// A network file with each area's configuration, after its published changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkConfig {
    /// The file that was loaded.
    pub path: PathBuf,
    /// By [`AreaId`].
    pub areas: Vec<AreaEntry>,
    /// By [`AreaId`].
    pub clusters: Vec<ClusterConfig>,
}

/// Returns `path`, or the file `name` in it if it is a directory.
fn locate_file(path: &Path, name: &str) -> PathBuf {
    match path.is_dir() {
        true => path.join(name),
        false => path.to_owned(),
    }
}

fn resolve_path(listing_file: &Path, path: &Path) -> PathBuf {
    listing_file.with_file_name("").join(path)
}

impl AreaEntry {
    /// Reads the area's cluster file, without stored manifests or changes. `network_file` lists the area.
    pub fn load_initial_cluster(&self, network_file: &Path) -> Result<ClusterConfig, ConfigError> {
        self.check_cluster(ClusterConfig::load_initial(
            &self.locate_cluster(network_file),
        )?)
    }

    /// Like [`Self::load_initial_cluster`], with both.
    pub fn load_cluster(&self, network_file: &Path) -> Result<ClusterConfig, ConfigError> {
        self.check_cluster(ClusterConfig::load(&self.locate_cluster(network_file))?)
    }

    /// Returns the path of the area's cluster file.
    pub fn locate_cluster(&self, network_file: &Path) -> PathBuf {
        let path = resolve_path(network_file, &self.cluster_file);
        locate_file(&path, ClusterDirectory::CLUSTER_FILE)
    }

    fn check_cluster(&self, cluster: ClusterConfig) -> Result<ClusterConfig, ConfigError> {
        check_cluster_id(&cluster.path, cluster.cluster_id, self.cluster_id).map(|()| cluster)
    }
}

/// A network file alone, for commands that the damaged files of one area must not stop.
#[derive(Clone, Debug)]
pub struct NetworkListing {
    /// The file that was loaded.
    pub path: PathBuf,
    /// By [`AreaId`].
    pub areas: Vec<AreaEntry>,
}

impl NetworkListing {
    /// Reads a network file, or the one in the directory `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let path = locate_file(path, NetworkDirectory::NETWORK_FILE);
        let NetworkFile { areas, .. } = read_toml(&path, Visibility::Public)?;
        check_area_names(areas.iter().map(|area| &*area.name))
            .map_err(|error| ConfigError::new(&path, error))?;
        for (index, area) in areas.iter().enumerate() {
            let refuse =
                |message| Err(ConfigError::new(&path, format!("areas[{index}].{message}")));
            let is_unknown = |name: &&String| areas.iter().all(|other| other.name != **name);
            if (areas[..index].iter()).any(|other| other.cluster_id == area.cluster_id) {
                return refuse(format!("cluster_id={} is listed twice", area.cluster_id));
            } else if let Some(name) = area.guests.keys().find(is_unknown) {
                return refuse(format!("guests has {name:?}, which is no area's name"));
            }
        }
        Ok(Self { path, areas })
    }

    /// Reads the routes that pass through several areas.
    pub fn load_crossing_routes(&self) -> Result<Vec<NetworkRoute>, ConfigError> {
        read_routes(&self.path.with_file_name(NetworkDirectory::ROUTES_FILE))
    }
}

impl NetworkConfig {
    /// Reads a network file, or the one in the directory `path`, and every area's cluster file and
    /// changes. It reads no layout.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let NetworkListing { path, areas } = NetworkListing::load(path)?;
        let clusters = areas.iter().map(|area| area.load_cluster(&path));
        Ok(Self {
            clusters: clusters.collect::<Result<_, _>>()?,
            path,
            areas,
        })
    }

    /// Finds the area of this cluster.
    pub fn find_cluster(&self, cluster_id: ClusterId) -> Option<AreaId> {
        let index = (self.areas.iter()).position(|area| area.cluster_id == cluster_id)?;
        Some(AreaId(index as u32))
    }

    /// Returns each area's directory, which has the replicas' directories only on a single machine.
    pub fn list_directories(&self) -> Vec<ClusterDirectory> {
        let paths = self
            .clusters
            .iter()
            .map(|it| it.path.parent().unwrap_or(&it.path));
        paths.map(|it| ClusterDirectory(it.into())).collect()
    }

    /// Reads every area's current layout, and pairs the borders. It omits [`Network::check`].
    pub fn load_network(&self) -> Result<Network, ConfigError> {
        let areas = (self.areas.iter().zip(&self.clusters)).map(|(entry, cluster)| {
            Ok(Area {
                name: entry.name.clone(),
                cluster_id: entry.cluster_id.0,
                layout: cluster.load_layout()?,
            })
        });
        Network::new(areas.collect::<Result<_, ConfigError>>()?)
            .map_err(|error| ConfigError::new(&self.path, error))
    }

    /// Reads the argument of [`Network::merge`].
    pub fn load_crossing_routes(&self) -> Result<Vec<NetworkRoute>, ConfigError> {
        read_routes(&self.path.with_file_name(NetworkDirectory::ROUTES_FILE))
    }
}

fn read_routes(path: &Path) -> Result<Vec<NetworkRoute>, ConfigError> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    serde_json::from_str(&read_text(path, Visibility::Public)?)
        .map_err(|error| ConfigError::new(path, error))
}

/// Creates or replaces the routes file in `directory`.
pub fn write_crossing_routes(directory: &Path, routes: &[NetworkRoute]) -> Result<(), ConfigError> {
    let path = directory.join(NetworkDirectory::ROUTES_FILE);
    replace_file(&path, Visibility::Public, |writer| {
        serde_json::to_writer(&mut *writer, routes)?;
        writeln!(writer)
    })
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PartitionEntry {
    name: String,
    /// Provisional: `vumara init` replaces it, also in the borders.
    cluster_id: ClusterId,
    layout_file: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PartitionFile {
    format_version: FormatVersion,
    areas: Vec<PartitionEntry>,
}

/// Returns whether `path` names a listing of areas or its directory, and so no layout.
pub fn is_area_listing(path: &Path) -> bool {
    path.is_dir() || path.extension().is_some_and(|it| it == "toml")
}

/// Reads a partition file, or the one in the directory `path`, and its layouts and routes. It omits
/// [`Network::check`].
pub fn read_partition(path: &Path) -> Result<Partition, ConfigError> {
    let path = locate_file(path, NetworkDirectory::PARTITION_FILE);
    let PartitionFile { areas, .. } = read_toml(&path, Visibility::Public)?;
    let areas = areas.into_iter().map(|entry| {
        let layout_file = resolve_path(&path, &entry.layout_file);
        let layout = Layout::load(&layout_file).map_err(|error| ConfigError::new(&path, error))?;
        (layout.check_new_layout_rules()).map_err(|error| ConfigError::new(&layout_file, error))?;
        Ok(Area {
            name: entry.name,
            cluster_id: entry.cluster_id.0,
            layout: Arc::new(layout),
        })
    });
    Ok(Partition {
        network: Network::new(areas.collect::<Result<_, ConfigError>>()?)
            .map_err(|error| ConfigError::new(&path, error))?,
        crossing_routes: read_routes(&path.with_file_name(NetworkDirectory::ROUTES_FILE))?,
    })
}

/// Writes `partition` to `directory`, which must be missing or empty.
pub fn write_partition(directory: &Path, partition: &Partition) -> Result<(), ConfigError> {
    let describe_error = |error| ConfigError::new(directory, error);
    fs::create_dir_all(directory).map_err(describe_error)?;
    if fs::read_dir(directory).map_err(describe_error)?.count() > 0 {
        return Err(ConfigError::new(directory, "the directory is not empty"));
    }
    let mut areas = Vec::new();
    for area in partition.network.areas() {
        let layout_file = PathBuf::from(format!("{}.layout.json", area.name));
        (area.layout.save(directory.join(&layout_file)))
            .map_err(|error| ConfigError::new(&error.path, error.cause))?;
        areas.push(PartitionEntry {
            name: area.name.clone(),
            cluster_id: ClusterId(area.cluster_id),
            layout_file,
        });
    }
    write_crossing_routes(directory, &partition.crossing_routes)?;
    let file = PartitionFile {
        format_version: FormatVersion,
        areas,
    };
    let path = directory.join(NetworkDirectory::PARTITION_FILE);
    crate::write_toml(&path, Visibility::Public, &file)
}
