//! Follows configuration changes, and keeps them in the audit log's directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use vumara_config::{ClusterConfig, ClusterDirectory};

use crate::log::list_segments;

/// Returns `config` with the changes that an observer has stored in `log_directory`, and those
/// of the previous epoch that this one has inherited.
pub fn add_stored_changes(config: &ClusterConfig, log_directory: &Path) -> Result<ClusterConfig> {
    let mut config = config.clone();
    config.read_changes(&get_changes_file(log_directory, config.epoch))?;
    if config.inheritance.is_some() {
        let mut epochs: Vec<_> = list_segments(log_directory)
            .into_iter()
            .flatten()
            .map(|it| it.epoch)
            .collect();
        epochs.retain(|epoch| *epoch < config.epoch);
        if let Some(epoch) = epochs.into_iter().max() {
            // It only helps to find replicas that have moved, which have the same links.
            let _ = config.read_changes(&get_changes_file(log_directory, epoch));
        }
    }
    Ok(config)
}

pub(crate) fn get_changes_file(log_directory: &Path, epoch: u32) -> PathBuf {
    log_directory.join(format!("{epoch}-{}", ClusterDirectory::CHANGES_FILE))
}

/// Returns the indexes of the blocks that the changes of `config` are known to have retired.
pub fn list_retired_blocks(config: &ClusterConfig) -> BTreeSet<u32> {
    let layouts = (config.published_changes().iter()).filter_map(|change| change.layout.as_ref());
    (layouts.flat_map(|layout| &layout.retired_blocks))
        .map(|block| block.0)
        .collect()
}

/// Stores the changes of `config`, which the log's later signatures need.
pub fn store_changes(config: &ClusterConfig, log_directory: &Path) -> Result<()> {
    let path = get_changes_file(log_directory, config.epoch);
    // A start on a full disk must not fail before the retention limits can free space.
    let is_stored = vumara_config::read_published_changes(&path).is_ok_and(|stored| {
        stored
            .iter()
            .eq(config.published_changes().iter().map(|it| &**it))
    });
    if config.number() > 0 && !is_stored {
        config.write_changes(&path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vumara_change::{Amendment, Link, ReplicaAddresses, SignedLink};
    use vumara_protocol::Inheritance;
    use vumara_server::{InitOptions, initialize_cluster};

    use super::*;

    #[test]
    fn an_observer_keeps_the_links_that_a_new_epoch_inherits() {
        let (directory, log_directory) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let addresses = std::array::from_fn(|index| {
            let address = ([127, 0, 0, 1], index as u16 + 1).into();
            ReplicaAddresses {
                peer: address,
                device: address,
                follower: address,
                http: address,
            }
        });
        let layout = Arc::new(vumara_layout::Layout::straight_line(4));
        let initial =
            initialize_cluster(directory.path(), &InitOptions::new(layout, 2, addresses)).unwrap();
        let links = [1, 2].map(|number| {
            let amendment = Amendment {
                cluster_id: initial.cluster_id,
                number,
                layout_digest: initial.layout_digest,
                device_counts: initial.roster.counts(),
                parameters: initial.parameters,
                replica: None,
            };
            SignedLink::create_unsigned(
                Link {
                    amendment,
                    epoch: 0,
                    height: 1,
                    first_tick: 1,
                },
                0,
                1,
            )
        });
        let create_epoch = |epoch, link_count| ClusterConfig {
            epoch,
            inheritance: Some(Inheritance {
                first_epoch: 1,
                ancestors: Vec::new(),
                retired_keys: Vec::new(),
                link_digests: links[..link_count]
                    .iter()
                    .map(SignedLink::compute_digest)
                    .collect(),
            }),
            ..initial.clone()
        };
        let mut old = create_epoch(1, 2);
        (links.iter()).for_each(|link| old.add_change(link.clone().into()).unwrap());
        store_changes(&old, log_directory.path()).unwrap();
        std::fs::write(
            log_directory
                .path()
                .join(format!("{:010}-{:020}.audit", 1, 0)),
            "",
        )
        .unwrap();
        let new = add_stored_changes(&create_epoch(3, 1), log_directory.path()).unwrap();
        assert_eq!(new.number(), 1);
    }
}
