//! The files from which a train or a dispatcher learns about a network.

use std::path::Path;

use vumara_authority::TrainId;
use vumara_config::{ConfigError, NetworkConfig, read_device_keys};
use vumara_layout::Network;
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

impl NetworkServiceConfig {
    /// Reads `network.toml`, or the one in the directory `path`, and each area's cluster file, changes
    /// and layout.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config = NetworkConfig::load(path)?;
        Ok(Self {
            network: config.load_network()?,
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
