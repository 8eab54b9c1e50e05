//! Valid changes of the fixture's cluster.

use vumara_change::{Amendment, Change, ReplicaChange};
use vumara_layout::{BlockDefinition, BlockId, LayoutChange, Succession};
use vumara_protocol::{Digest, ReplicaId, SigningKey};

use crate::fixture::{CLUSTER, CONFIGURATION};

/// Makes the digest and the sensor count of `change` match its layout, if that is valid.
pub fn seal_change(change: &mut Change) {
    if let Ok(layout) = CONFIGURATION.layout.apply_changes([&change.layout]) {
        change.amendment.layout_digest = Digest(layout.digest());
        change.amendment.device_counts[0] = layout.block_count();
    }
}

/// Returns changes to configuration 1: of a replica's key, and of a block.
pub fn list_changes() -> [Change; 2] {
    let replica = ReplicaChange {
        index: ReplicaId::FIRST,
        public_key: Some(SigningKey::from_seed([9; 32]).public_key()),
        implementation: None,
        addresses: Some(crate::fixture::create_init_options().addresses[0]),
    };
    let layout = LayoutChange {
        retired_blocks: [BlockId(3)].into(),
        successions: vec![Succession {
            retired: BlockId(3),
            successors: vec![BlockId(CONFIGURATION.layout.block_count())],
            is_complete: true,
        }],
        added_blocks: vec![BlockDefinition {
            name: "added".into(),
            length_m: 400,
            links: CONFIGURATION.layout.block_links(BlockId(3)).collect(),
            labels: Default::default(),
        }],
        ..LayoutChange::default()
    };
    [(Some(replica), LayoutChange::default()), (None, layout)].map(|(replica, layout)| {
        let amendment = Amendment {
            cluster_id: CLUSTER.id,
            number: 1,
            layout_digest: Digest::default(),
            device_counts: [0, 3, 2],
            parameters: CONFIGURATION.parameters,
            replica,
        };
        let mut change = Change {
            amendment,
            layout,
            roles: Default::default(),
            upgrade: None,
        };
        seal_change(&mut change);
        change
    })
}
