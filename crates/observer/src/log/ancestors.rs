//! The file `EPOCH.ancestors`, from which a query of an earlier epoch learns where that one ended.

use std::path::{Path, PathBuf};

use vumara_protocol::{Ancestor, Digest, HashDomain};

const CHECKSUM_DOMAIN: HashDomain = HashDomain::new("vumara ancestors");

pub(super) fn get_ancestors_path(directory: &Path, epoch: u32) -> PathBuf {
    directory.join(format!("{epoch:010}.ancestors"))
}

pub(super) fn encode_ancestors(ancestors: &[Ancestor]) -> Vec<u8> {
    let bytes = borsh::to_vec(ancestors).expect("writing to a Vec cannot fail");
    [&bytes[..], &CHECKSUM_DOMAIN.hash_bytes(&bytes).0].concat()
}

/// Returns `None` if the file is missing or damaged.
pub(crate) fn read_ancestors(directory: &Path, epoch: u32) -> Option<Vec<Ancestor>> {
    let bytes = std::fs::read(get_ancestors_path(directory, epoch)).ok()?;
    let (ancestors, _): (Vec<Ancestor>, Digest) = borsh::from_slice(&bytes).ok()?;
    (encode_ancestors(&ancestors) == bytes).then_some(ancestors)
}
