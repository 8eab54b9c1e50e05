//! Prepares a change offline, and checks it as far as that needs no running cluster.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use vumara_authority::Encoding;
use vumara_change::{
    Amendment, Change, ChangeRefusal, MAX_ADDED_DEVICE_COUNT, MAX_CHANGE_BYTES,
    derive_configuration,
};
use vumara_layout::{Layout, LayoutChange, RemovedTrack, TrackComparison};
use vumara_protocol::Digest;

use crate::{ClusterConfig, ConfigError, Visibility, create_file};

/// The magic and the format version. The encoded [`Change`] follows.
const PREAMBLE: &[u8] = b"VUMARAPC\x02\0\0\0";
/// That of a change which raises the fence of a recovery, and which the provisioning file records.
const RECORDED_PREAMBLE: &[u8] = b"VUMARAPC\x03\0\0\0";

/// Creates the file of a prepared change. Refuses to overwrite one.
pub fn write_change_file(
    path: &Path,
    change: &Change,
    has_fence_record: bool,
) -> Result<(), ConfigError> {
    let preamble = if has_fence_record {
        RECORDED_PREAMBLE
    } else {
        PREAMBLE
    };
    create_file(path, Visibility::Public, |writer| {
        writer.write_all(&[preamble, &change.encode()].concat())
    })
}

/// Reads the file of a prepared change.
pub fn read_change_file(path: &Path) -> Result<Change, ConfigError> {
    Ok(read_recorded_change_file(path)?.0)
}

/// Like [`read_change_file`], with the `has_fence_record` of [`write_change_file`].
pub fn read_recorded_change_file(path: &Path) -> Result<(Change, bool), ConfigError> {
    let bytes = fs::read(path).map_err(|error| ConfigError::new(path, error))?;
    let recorded_body = bytes.strip_prefix(RECORDED_PREAMBLE);
    let body = (recorded_body.or(bytes.strip_prefix(PREAMBLE))).ok_or_else(|| {
        ConfigError::new(
            path,
            "expected the output of `vumara change prepare` of this version",
        )
    })?;
    let change = Change::decode(body).map_err(|error| ConfigError::new(path, error))?;
    Ok((change, recorded_body.is_some()))
}

impl ClusterConfig {
    /// Returns the retired blocks whose track can return.
    pub fn load_removed_track(&self) -> Result<RemovedTrack, ConfigError> {
        RemovedTrack::new(&*self.initial().load_layout()?, &self.load_differences()?)
            .map_err(|error| ConfigError::new(&self.path, error))
    }

    /// Like [`Self::create_change`], for the track of `target` and the successions that its
    /// positions determine.
    pub fn prepare_change(&self, layout: &Layout, target: &Layout) -> Result<Change, ConfigError> {
        let mut difference = layout.compute_change(target);
        let comparison = TrackComparison::new(layout, &difference, &self.load_removed_track()?)
            .map_err(|error| ConfigError::new(&self.path, error))?;
        difference.successions = comparison.successions.into_values().flatten().collect();
        self.create_change(layout, difference)
    }

    /// Returns the change that applies `difference` to `layout`, this configuration's. The caller
    /// edits the rest of its amendment, and then calls [`Self::check_change`].
    pub fn create_change(
        &self,
        layout: &Layout,
        difference: LayoutChange,
    ) -> Result<Change, ConfigError> {
        self.check_inherited_changes()?;
        let next = (layout.apply_changes([&difference]))
            .map_err(|error| ConfigError::new(&self.path, error))?;
        let [_, train_count, dispatcher_count] = self.roster.counts();
        Ok(Change {
            amendment: Amendment {
                cluster_id: self.cluster_id,
                number: self.number() + 1,
                layout_digest: Digest(next.digest()),
                device_counts: [next.block_count(), train_count, dispatcher_count],
                parameters: self.parameters,
                replica: None,
            },
            layout: difference,
            roles: Default::default(),
            upgrade: None,
        })
    }

    /// Checks that `change` was prepared for this configuration.
    pub fn check_number(&self, change: &Change) -> Result<(), String> {
        let (amendment, number) = (&change.amendment, self.number());
        if amendment.cluster_id != self.cluster_id {
            return Err(ChangeRefusal::WrongCluster.to_string());
        } else if amendment.number != number + 1 {
            return Err(format!(
                "the change leads to configuration_number={}, but the cluster has {number}; prepare it again",
                amendment.number
            ));
        }
        Ok(())
    }

    /// Checks that `change` can follow this configuration, whose layout is `layout`. Returns the
    /// next configuration, for display only, and the next layout.
    pub fn check_change(
        &self,
        layout: &Arc<Layout>,
        change: &Change,
    ) -> Result<(Self, Arc<Layout>), String> {
        self.check_number(change)?;
        let (amendment, chain) = (&change.amendment, self.to_chain());
        let byte_count = change.encode().len();
        if byte_count > MAX_CHANGE_BYTES {
            return Err(format!(
                "byte_count={byte_count} exceeds {MAX_CHANGE_BYTES}; divide the change"
            ));
        }
        let (counts, current_counts) = (amendment.device_counts, self.roster.counts());
        let roster = self.roster.grow_to(counts).ok_or_else(|| {
            format!(
                "the counts of sensors, trains and dispatchers cannot go from {current_counts:?} to \
                 {counts:?}: they only grow, to {} identifiers in all",
                vumara_protocol::DeviceRoster::MAX_DEVICE_COUNT
            )
        })?;
        if amendment.adds_too_many_devices(current_counts) {
            return Err(format!(
                "the counts of sensors, trains and dispatchers cannot go from {current_counts:?} to \
                 {counts:?}: one change adds at most {MAX_ADDED_DEVICE_COUNT} trains and as many dispatchers"
            ));
        }
        (change.check_upgrade(chain.current(), &self.parameters)).map_err(|it| it.to_string())?;
        let mut next = self.clone();
        next.apply_amendment(amendment, roster);
        (next.validate().and_then(|()| next.check_diversity())).map_err(|error| error.message)?;
        if let Some((replica, key)) = amendment.get_new_key()
            && chain
                .current()
                .verifier
                .replace_key(replica, &key)
                .is_none()
        {
            return Err(format!(
                "public_key={} has been in use before",
                hex::encode(key.0)
            ));
        }
        // A replica's refusal has no room for the cause.
        let next_layout =
            (layout.apply_checked_change(&change.layout)).map_err(|error| error.to_string())?;
        let current = self.to_authority_configuration(layout.clone());
        let configuration = derive_configuration(
            &current,
            change,
            &self.initial().parameters,
            chain.iter_links(),
        )
        .map_err(|refusal| refusal.describe_in(&next_layout))?;
        Ok((next, configuration.layout))
    }
}
