//! Lets a recovery know of longer permissions before any replica can give one.
//!
//! Five replicas can apply a change, and all of them may then be cut off, so no surviving disk need show it.

use std::path::Path;

use anyhow::{Context, Result};
use vumara_authority::{Parameters, Recovery};
use vumara_config::{ClusterConfig, ProvisioningFile, RecoveryRecord};
use vumara_protocol::{MacKey, MasterSecret};

use crate::epochs::compute_link_fence_ms;

/// Records the fence that `parameters` need in the provisioning file, if no configuration up to `config`
/// has needed as long a one. Call it before a change with valid `parameters` is written.
pub fn record_fence_duration(
    config: &ClusterConfig,
    parameters: &Parameters,
    provisioning_file: Option<&Path>,
) -> Result<()> {
    let fence_duration_ms = Recovery::compute_fence_duration_ms(parameters);
    let initial_ms = Recovery::compute_fence_duration_ms(&config.initial().parameters);
    let known_ms =
        (config.to_chain().iter_links().map(compute_link_fence_ms)).fold(initial_ms, u64::max);
    if fence_duration_ms <= known_ms {
        return Ok(());
    }
    let default_path = ProvisioningFile::get_default_path(config);
    let mut provisioning = ProvisioningFile::open(config, provisioning_file.unwrap_or(&default_path))
        .with_context(|| {
            format!(
                "report_max_age_ms + removal_wait_ms would raise a recovery's fence_duration_ms from \
                 {known_ms} to {fence_duration_ms}, which the provisioning file must record: prepare this \
                 change on its machine, with the current changes.bin"
            )
        })?;
    let keys = &mut provisioning.keys;
    keys.ensure_wrapping_secret(config, MasterSecret(MacKey(rand::random())));
    keys.recovery.merge_record(RecoveryRecord {
        fence_duration_ms,
        ..RecoveryRecord::default()
    });
    Ok(provisioning.save_keys()?)
}
