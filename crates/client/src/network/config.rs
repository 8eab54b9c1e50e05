//! The files from which a train or a dispatcher learns about a network.

use std::path::Path;
use std::sync::Arc;

use vumara_authority::TrainId;
use vumara_change::SignedLink;
use vumara_config::{
    ClusterConfig, ClusterDirectory, ConfigError, NetworkConfig, read_device_keys,
};
use vumara_layout::{Area, Layout, Network};
use vumara_protocol::DeviceClass;

use super::NetworkKeys;
use crate::ServiceConfig;

/// What a device must know about a network. All of it is public.
#[derive(Clone, Debug)]
pub struct NetworkServiceConfig {
    /// The layouts from which the train takes its paths.
    pub network: Network,
    /// By area.
    pub services: Vec<ServiceConfig>,
}

/// Reads a layout file that `vumara change export-layout` has replaced, and applies the later changes.
/// It can be newer than every known link, so the replicas check its digest.
fn load_export(cluster: &ClusterConfig) -> Option<Arc<Layout>> {
    let export = Layout::load(cluster.path.with_file_name(ClusterDirectory::LAYOUT_FILE)).ok()?;
    let (digest, changes) = (export.digest(), cluster.published_changes());
    let has_digest = |signed: &SignedLink| {
        (signed.decode_link()).is_ok_and(|link| link.amendment.layout_digest.0 == digest)
    };
    let Some(index) = changes.iter().rposition(|it| has_digest(&it.signed_link)) else {
        return (digest != cluster.initial().layout_digest.0).then(|| Arc::new(export));
    };
    let differences = changes[index + 1..].iter().map(|it| it.layout.as_ref());
    let layout = (export.apply_changes(differences.collect::<Option<Vec<_>>>()?)).ok()?;
    (layout.digest() == cluster.layout_digest.0).then(|| Arc::new(layout))
}

impl NetworkServiceConfig {
    /// Reads `network.toml`, or the one in the directory `path`, and each area's cluster file, changes
    /// and layout, which may be an export.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config = NetworkConfig::load(path)?;
        let areas = (config.areas.iter().zip(&config.clusters)).map(|(entry, cluster)| {
            let layout = (cluster.load_layout()).or_else(|error| load_export(cluster).ok_or(error));
            Ok(Area {
                name: entry.name.clone(),
                cluster_id: entry.cluster_id.0,
                layout: layout?,
            })
        });
        let network = Network::new(areas.collect::<Result<_, ConfigError>>()?);
        Ok(Self {
            network: network.map_err(|error| ConfigError::new(&config.path, error))?,
            services: config.clusters.iter().map(ServiceConfig::from).collect(),
        })
    }

    /// Reads the key file of one dispatcher, which has a section for each area that it may address.
    pub fn read_dispatcher_keys(&self, key_file: &Path) -> Result<NetworkKeys, ConfigError> {
        let (mut keys, mut first_error) = (NetworkKeys::new(), None);
        for (area, service) in self.network.area_ids().zip(&self.services) {
            match read_device_keys(key_file, service.cluster.id) {
                Ok(devices) if devices.iter().any(|it| it.device != devices[0].device) => {
                    let name = self.network.area_name(area);
                    let message = format!("it has several devices for area={name:?}, expected 1");
                    return Err(ConfigError::new(key_file, message));
                }
                Ok(devices) => {
                    let newest = devices.into_iter().max_by_key(|it| it.generation);
                    keys.extend(newest.map(|it| (area, it)));
                }
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        first_error
            .filter(|_| keys.is_empty())
            .map_or(Ok(keys), Err)
    }

    /// Reads the keys of `train` for every area that has some in `key_file`. A cluster file that is
    /// older than the train does not identify it, so it must then be the only unknown device there.
    pub fn read_train_keys(
        &self,
        key_file: &Path,
        train: TrainId,
    ) -> Result<NetworkKeys, ConfigError> {
        let (mut keys, mut first_error) = (NetworkKeys::new(), None);
        for (area, ServiceConfig { cluster, .. }) in self.network.area_ids().zip(&self.services) {
            let mut devices = read_device_keys(key_file, cluster.id).unwrap_or_else(|error| {
                first_error.get_or_insert(error);
                Vec::new()
            });
            let expected = cluster.roster.get_device_id(DeviceClass::Train(train.0));
            devices.retain(|it| match expected {
                Some(device) => it.device == device,
                None => cluster.roster.classify_device(it.device).is_none(),
            });
            if expected.is_some() || devices.len() == 1 {
                let newest = devices.into_iter().max_by_key(|it| it.generation);
                keys.extend(newest.map(|it| (area, it)));
            }
        }
        if keys.is_empty() {
            let message = format!("it has no keys of train={} for any area", train.0);
            return Err(first_error.unwrap_or_else(|| ConfigError::new(key_file, message)));
        }
        Ok(keys)
    }
}
