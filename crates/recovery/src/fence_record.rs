//! Lets a recovery know of longer permissions before any replica can give one.
//!
//! Five replicas can apply a change, and all of them may then be cut off, so no surviving disk need show it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use vumara_authority::{Parameters, Recovery};
use vumara_config::{ClusterConfig, ProvisioningFile};
use vumara_protocol::{MacKey, MasterSecret};

use crate::epochs::compute_link_fence_ms;

/// Returns the fence that `parameters` need, unless a configuration up to `config` needs as long a one.
pub fn find_raised_fence_ms(config: &ClusterConfig, parameters: &Parameters) -> Option<u64> {
    let initial_ms = Recovery::compute_fence_duration_ms(&config.initial().parameters);
    let known_ms =
        (config.to_chain().iter_links().map(compute_link_fence_ms)).fold(initial_ms, u64::max);
    Some(Recovery::compute_fence_duration_ms(parameters)).filter(|it| *it > known_ms)
}

/// Records and returns the result of [`find_raised_fence_ms`]. Call it before the next change of `config`,
/// which has the valid `parameters`, is written.
pub fn record_fence_duration(
    config: &ClusterConfig,
    parameters: &Parameters,
    provisioning_file: Option<&Path>,
) -> Result<Option<u64>> {
    let Some(fence_duration_ms) = find_raised_fence_ms(config, parameters) else {
        return Ok(None);
    };
    let default_path = ProvisioningFile::get_default_path(config);
    let mut provisioning = ProvisioningFile::open(
        config,
        provisioning_file.unwrap_or(&default_path),
    )
    .with_context(|| {
        format!(
            "report_max_age_ms + removal_wait_ms would raise a recovery's fence_duration_ms to \
                 {fence_duration_ms}, which the provisioning file must record: prepare this \
                 change on its machine, with the current changes.bin"
        )
    })?;
    let keys = &mut provisioning.keys;
    ensure!(
        config.epoch >= keys.recovery.built_epoch,
        "a recovery has chosen the fence that follows epoch={}, so no change may raise it: first install \
         epoch={} on this machine",
        config.epoch,
        keys.recovery.built_epoch
    );
    keys.ensure_wrapping_secret(config, MasterSecret(MacKey(rand::random())));
    (keys.recovery.prepared_fences).insert((config.number() + 1, fence_duration_ms));
    provisioning.save_keys()?;
    Ok(Some(fence_duration_ms))
}
