//! Converts applied changes and their links.

use super::convert_parameters;
use super::successions::convert_replacements;
use crate::change::{Amendment, ChangeLog, Link, SignedLink};
use crate::geometry::{BlockLabels, LayoutChange, Replacement};
use crate::replay;
use crate::state::{ReleasedState, read_changes};
use vumara_change as current;
use vumara_layout::{Layout, LayoutError};
use vumara_protocol::SnapshotImage;

impl ReleasedState {
    /// Returns the applied changes. Proposals are omitted, because they are in the released encoding.
    pub fn convert_changes(&self) -> replay::change::ChangeLog {
        convert_log(
            self.configurations.log(),
            self.configurations.replacements(),
        )
        .expect("a change is decoded before it is applied or restored")
    }
}

/// Returns the unverified changes in a released `image`, for a caller that needs only their links.
pub fn read_released_changes(image: &SnapshotImage) -> Option<replay::change::ChangeLog> {
    convert_log(&read_changes(&mut &image.bytes[..]).ok()?, &[]).ok()
}

/// `replacements` are those of each change. A change beyond their end gets no successions.
fn convert_log(
    log: &ChangeLog,
    replacements: &[Vec<Replacement>],
) -> Result<replay::change::ChangeLog, String> {
    let mut converted = replay::change::ChangeLog::default();
    let mut replacements = replacements.iter();
    for (applied, change) in log.changes.iter().zip(log.decode_changes()?) {
        let mut change = current::Change {
            amendment: convert_amendment(&change.amendment),
            layout: convert_layout_change(&change.layout),
            roles: Default::default(),
            upgrade: None,
        };
        if let Some(replacements) = replacements.next() {
            change.layout.successions =
                convert_replacements(&change.layout.retired_blocks, replacements);
        }
        let signed_link = applied.signed_link.as_ref().map(convert_signed_link);
        converted.append_converted(&change, convert_link(&applied.link), signed_link);
    }
    Ok(converted)
}

/// Returns `layout` after all `changes`. Each amendment states the digest of the result.
pub fn apply_layout_changes<'a>(
    layout: &Layout,
    changes: impl IntoIterator<Item = &'a LayoutChange>,
) -> Result<Layout, LayoutError> {
    layout.apply_changes(&Vec::from_iter(
        changes.into_iter().map(convert_layout_change),
    ))
}

fn convert_link(link: &Link) -> current::Link {
    current::Link {
        amendment: convert_amendment(&link.amendment),
        epoch: link.epoch,
        height: link.height,
        first_tick: link.first_tick,
    }
}

fn convert_signed_link(signed_link: &SignedLink) -> current::SignedLink {
    current::SignedLink {
        epoch: signed_link.epoch,
        certificate: signed_link.certificate.clone(),
    }
}

fn convert_amendment(amendment: &Amendment) -> current::Amendment {
    current::Amendment {
        cluster_id: amendment.cluster_id,
        number: amendment.number,
        layout_digest: amendment.layout_digest,
        device_counts: amendment.device_counts,
        parameters: convert_parameters(&amendment.parameters),
        replica: (amendment.replica.as_ref()).map(|replica| current::ReplicaChange {
            index: replica.index,
            public_key: replica.public_key,
            implementation: replica.implementation.clone(),
            addresses: replica.addresses.map(|it| current::ReplicaAddresses {
                peer: it.peer,
                device: it.device,
                follower: it.follower,
                http: it.http,
            }),
        }),
    }
}

pub(super) fn convert_layout_change(change: &LayoutChange) -> vumara_layout::LayoutChange {
    let convert_labels = |labels: &BlockLabels| vumara_layout::BlockLabels {
        is_platform: labels.is_platform,
        station: labels.station.clone(),
        details: Default::default(),
    };
    let added_blocks = (change.added_blocks.iter()).map(|block| vumara_layout::BlockDefinition {
        name: block.name.clone(),
        length_m: block.length_m,
        links: block.links.clone(),
        labels: convert_labels(&block.labels),
    });
    vumara_layout::LayoutChange {
        retired_blocks: change.retired_blocks.clone(),
        added_boundaries_dm: change.added_boundaries_dm.clone(),
        added_blocks: added_blocks.collect(),
        relabeled_blocks: (change.relabeled_blocks.iter())
            .map(|(&block, labels)| (block, convert_labels(labels)))
            .collect(),
        removed_routes: change.removed_routes.clone(),
        added_routes: change.added_routes.clone(),
        ..Default::default()
    }
}
