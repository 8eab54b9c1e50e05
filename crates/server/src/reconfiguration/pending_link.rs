//! The unpublished link that a replica's expired key leaves for its new one. Publication needs
//! ordering, which may need the new key.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use vumara_change::{Chain, Link};
use vumara_config::ClusterConfig;
use vumara_protocol::{HashDomain, PublicKey};

use crate::ReplicaConfig;

/// The file is this checksum of the link in Borsh, and then that link.
const CHECKSUM_DOMAIN: HashDomain = HashDomain::new("vumara pending link");

pub(super) fn get_pending_link_file(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("pending-link.bin")
}

/// The old key's next process repeats an interrupted write.
pub(super) fn write_pending_link(path: &Path, link: &Link) -> io::Result<()> {
    let bytes = borsh::to_vec(link)?;
    let mut file = File::create(path)?;
    file.write_all(&[&CHECKSUM_DOMAIN.hash_bytes(&bytes).0[..], &bytes].concat())?;
    file.sync_all()?;
    File::open(path.with_file_name("."))?.sync_all()
}

fn read_pending_link(path: &Path) -> Option<Link> {
    let contents = fs::read(path).ok()?;
    let (checksum, bytes) = contents.split_first_chunk()?;
    let is_intact = CHECKSUM_DOMAIN.hash_bytes(bytes).0 == *checksum;
    borsh::from_slice(bytes).ok().filter(|_| is_intact)
}

/// Returns the links of `cluster`, and the stored one if it is next and installs `public_key`.
pub(crate) fn load_chain(
    config: &ReplicaConfig,
    cluster: &ClusterConfig,
    public_key: PublicKey,
) -> Chain {
    let mut chain = cluster.to_chain();
    if let Some(link) = read_pending_link(&get_pending_link_file(config))
        && link.amendment.get_new_key() == Some((config.replica_index, public_key))
        && link.epoch == cluster.epoch
    {
        // It is not the next link once it has been published.
        _ = chain.append_link(link);
    }
    chain
}
