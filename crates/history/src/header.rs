//! The facts that make a history checkable by itself.

use crate::HistoryError;
use crate::format::{self, HEADER_MAGIC};
use borsh::BorshDeserialize;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};
use vumara_authority::{BlockId, DispatcherId, Parameters, TrainId};
use vumara_change::Link;
use vumara_config::ClusterConfig;
use vumara_layout::Layout;
use vumara_layout::Succession;
use vumara_protocol::{
    BatchId, Cluster, ClusterId, DeviceClass, DeviceId, DeviceRoster, PublicKey, REPLICA_COUNT,
    SnapshotImage, Verifier,
};

const FILE_NAME: &str = "header";

/// The cluster that a history was recorded against, and how much of its past is recorded.
#[derive(Clone, Debug)]
pub struct Header {
    /// Part of every signed message.
    pub cluster_id: ClusterId,
    /// Part of every signed message.
    pub epoch: u32,
    /// By replica index, before `changes`.
    pub public_keys: [PublicKey; REPLICA_COUNT],
    /// The cluster's devices, after `changes`.
    pub roster: DeviceRoster,
    /// The guests, before `changes`.
    pub guest_dispatchers: Vec<DispatcherId>,
    /// The switch controllers, after `changes`, by ascending identifier in the dispatchers' class.
    pub controllers: Vec<(DispatcherId, BlockId)>,
    /// The first batch that executes with `controls_switches`: 0 unless a change turned it on.
    pub first_controlled_height: Option<u64>,
    /// The cluster's time limits and quotas, before `changes`.
    pub parameters: Parameters,
    /// The cluster's track, after `changes`.
    pub layout: Arc<Layout>,
    /// Whether the cluster had executed no device input when recording began. If false, the
    /// checker learns the initial state from the answers.
    pub starts_at_genesis: bool,
    /// The identifiers of devices that may send inputs which no stream records: faulty devices,
    /// and devices of other programs. The checker assumes that they may have sent anything.
    pub unrecorded_devices: Vec<Range<u32>>,
    /// See [`Self::add_change`]. A directory has them in `changes.bin`, not in the header.
    pub changes: Vec<crate::RecordedChange>,
}

impl Header {
    /// Describes a history of `config`'s cluster that starts at genesis and records every device.
    pub fn new(config: &ClusterConfig, layout: Arc<Layout>) -> Self {
        Self {
            cluster_id: config.cluster_id,
            epoch: config.epoch,
            public_keys: config.get_public_keys(),
            roster: config.roster,
            guest_dispatchers: config.guest_dispatchers.clone(),
            controllers: config.list_controllers().iter().collect(),
            first_controlled_height: config.controls_switches.then_some(0),
            parameters: config.parameters,
            layout,
            starts_at_genesis: true,
            unrecorded_devices: Vec::new(),
            changes: Vec::new(),
        }
    }

    /// Returns what verifies the initial configuration's signatures, with `verifier` for its keys.
    pub fn to_cluster(&self, verifier: Arc<dyn Verifier>) -> Arc<Cluster> {
        Arc::new(Cluster {
            id: self.cluster_id,
            epoch: self.epoch,
            inheritance: None,
            recovery_keys: None,
            configuration_number: 0,
            roster: self.roster,
            genesis: SnapshotImage::new(BatchId::default(), Vec::new()).checkpoint,
            verifier,
        })
    }

    /// Creates `directory` if necessary and writes the header into it. Refuses to overwrite one.
    pub fn save(&self, directory: &Path) -> Result<(), HistoryError> {
        let mut contents = format::encode_preamble(HEADER_MAGIC);
        let fields = (
            self.cluster_id,
            self.epoch,
            self.public_keys,
            (self.roster, self.roster.added_counts),
            self.parameters,
            self.starts_at_genesis,
            &self.unrecorded_devices,
            self.layout.to_bytes(),
        );
        let path = directory.join(FILE_NAME);
        let mut write_file = || {
            let mut body = borsh::to_vec(&fields)?;
            let roles = (
                &self.guest_dispatchers,
                &self.controllers,
                self.first_controlled_height,
            );
            borsh::to_writer(&mut body, &roles)?;
            contents.extend(format::encode_chunk(&body));
            fs::create_dir_all(directory)?;
            io::Write::write_all(&mut fs::File::create_new(&path)?, &contents)
        };
        write_file().map_err(HistoryError::from_io(&path))
    }

    /// Like [`Self::save`], for a `directory` that already has a header.
    pub fn overwrite(&self, directory: &Path) -> Result<(), HistoryError> {
        let path = directory.join(FILE_NAME);
        fs::remove_file(&path).map_err(HistoryError::from_io(&path))?;
        self.save(directory)
    }

    /// Reads the header that [`Self::save`] wrote into `directory`.
    pub fn load(directory: &Path) -> Result<Self, HistoryError> {
        let path = directory.join(FILE_NAME);
        let contents = fs::read(&path).map_err(HistoryError::from_io(&path))?;
        Self::decode(&contents).map_err(|reason| HistoryError::from_reason(path.display(), reason))
    }

    /// Whether `device` is in [`Self::unrecorded_devices`].
    pub fn is_unrecorded(&self, device: DeviceId) -> bool {
        (self.unrecorded_devices.iter()).any(|range| range.contains(&device.0))
    }

    /// Whether [`Self::unrecorded_devices`] includes a dispatcher.
    pub(crate) fn has_unrecorded_dispatcher(&self) -> bool {
        (0..self.roster.dispatcher_count)
            .any(|index| self.is_class_unrecorded(DeviceClass::Dispatcher(index)))
    }

    pub(crate) fn is_train_unrecorded(&self, train: TrainId) -> bool {
        self.is_class_unrecorded(DeviceClass::Train(train.0))
    }

    pub(crate) fn is_class_unrecorded(&self, class: DeviceClass) -> bool {
        (self.roster.get_device_id(class)).is_some_and(|device| self.is_unrecorded(device))
    }

    fn decode(contents: &[u8]) -> Result<Self, String> {
        let chunks = format::split_chunks(contents, HEADER_MAGIC)?;
        let [chunk] = &chunks[..] else {
            return Err(format!("chunk_count={} must be 1", chunks.len()));
        };
        let mut body = format::verify_chunk(&contents[chunk.clone()])?;
        let (id, epoch, public_keys, roster, parameters, starts_at_genesis, unrecorded, layout) =
            <(_, _, _, (DeviceRoster, [u32; 3]), _, _, _, Vec<u8>)>::deserialize(&mut body)
                .map_err(|error| error.to_string())?;
        let (guest_dispatchers, controllers, first_controlled_height) = match body {
            [] => Default::default(),
            _ => borsh::from_slice(body).map_err(|error| error.to_string())?,
        };
        let (roster, added_counts) = roster;
        if added_counts
            .iter()
            .zip(roster.counts())
            .any(|(&added, count)| added > count)
        {
            return Err(format!(
                "added_counts={added_counts:?} exceed roster={roster:?}"
            ));
        }
        let roster = DeviceRoster {
            added_counts,
            ..roster
        };
        if roster.device_count() > DeviceRoster::MAX_DEVICE_COUNT {
            let limit = DeviceRoster::MAX_DEVICE_COUNT;
            return Err(format!(
                "roster={roster:?} must have at most {limit} devices"
            ));
        }
        Ok(Self {
            cluster_id: id,
            epoch,
            public_keys,
            roster,
            guest_dispatchers,
            controllers,
            first_controlled_height,
            parameters,
            layout: Arc::new(Layout::from_bytes(&layout).map_err(|error| error.to_string())?),
            starts_at_genesis,
            unrecorded_devices: unrecorded,
            changes: Vec::new(),
        })
    }
}

/// A change, and the configuration that held up to the end of the batch at `link.height`.
#[derive(Clone, Debug)]
pub struct RecordedChange {
    pub(crate) link: Link,
    pub(crate) successions: Vec<Succession>,
    pub(crate) roster: DeviceRoster,
    pub(crate) layout: Arc<Layout>,
}
