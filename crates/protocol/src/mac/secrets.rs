//! The secret from which a replica derives each device's keys.

use super::{MacKey, MasterSecret, TAG_BATCH_LENGTH, compute_tags, encode_key_name};
use crate::{DeviceId, DeviceRoster, InputHeader};
use arrayvec::ArrayVec;

/// Selects the secret of each device.
pub trait SecretSource {
    /// Returns the secret from which the keys of `device` follow.
    fn get_secret(&self, device: DeviceId) -> MasterSecret;

    /// Derives the keys of the senders of at most [`TAG_BATCH_LENGTH`] `inputs`.
    #[inline]
    fn derive_keys<'a>(
        &self,
        inputs: impl ExactSizeIterator<Item = &'a InputHeader>,
    ) -> ArrayVec<MacKey, TAG_BATCH_LENGTH> {
        let names = inputs.map(|input| {
            let name = encode_key_name(input.device, input.generation);
            (self.get_secret(input.device).0, name)
        });
        let tags = compute_tags::<TAG_BATCH_LENGTH, _>(names);
        tags.iter().map(|tag| MacKey(tag.0)).collect()
    }
}

impl SecretSource for MasterSecret {
    #[inline]
    fn get_secret(&self, _: DeviceId) -> MasterSecret {
        *self
    }
}

/// A master secret, and those that follow from it for the devices that recovered epochs have added.
///
/// A recovery can lose the change that added a device, and a later change then gives its identifier
/// to another. The first device's keys must not be valid for the second.
#[derive(Clone, Debug)]
pub struct DeviceSecrets {
    /// The secret of all other devices.
    pub master_secret: MasterSecret,
    /// In ascending order of epochs, the roster that each began with and its secret.
    epochs: Vec<(DeviceRoster, MasterSecret)>,
}

impl DeviceSecrets {
    /// `epochs` has, in ascending order, the roster that each recovered epoch began with and its number.
    pub fn new(master_secret: MasterSecret, epochs: &[(DeviceRoster, u32)]) -> Self {
        // The name of a device's key has 6 bytes, so it never equals these 4.
        let derive_secret =
            |epoch: u32| MasterSecret(MacKey(master_secret.0.compute_tag(&epoch.to_le_bytes()).0));
        let epochs = epochs
            .iter()
            .map(|(roster, epoch)| (*roster, derive_secret(*epoch)));
        Self {
            master_secret,
            epochs: epochs.collect(),
        }
    }
}

impl SecretSource for DeviceSecrets {
    #[inline]
    fn get_secret(&self, device: DeviceId) -> MasterSecret {
        (self.epochs.iter())
            .rfind(|(roster, _)| roster.classify_device(device).is_none())
            .map_or(self.master_secret, |(_, secret)| *secret)
    }
}
