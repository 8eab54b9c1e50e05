//! Which links, identifiers and keys of earlier epochs are valid after a recovery.

use crate::{Chain, ChainError, Link, SignedLink};
use vumara_authority::Encoding;
use vumara_protocol::{AnswerCertificate, Cluster, DeviceRoster, Digest, HashDomain};

const LINK_DOMAIN: HashDomain = HashDomain::new("vumara link");

impl SignedLink {
    /// Returns `link` without signatures, as published at `height` of `epoch`. It is valid only in
    /// a later epoch whose cluster file names it.
    pub fn create_unsigned(link: Link, epoch: u32, height: u64) -> Self {
        let answer = link.into_answer(height);
        let proofs = Vec::new();
        let certificate = AnswerCertificate { answer, proofs };
        Self { epoch, certificate }
    }

    /// Returns the link without signatures that the cluster file names in place of this one, if any. A
    /// recovery removes the change of a replica, and publishes a link whose certificate it lacks.
    pub fn find_inherited_form(&self, cluster: &Cluster) -> Option<Self> {
        let (inheritance, mut link) = (cluster.inheritance.as_ref()?, self.decode_link().ok()?);
        let index = (link.amendment.number as usize).checked_sub(1)?;
        let digest = inheritance.link_digests.get(index)?;
        link.amendment.replica = None;
        ([link.height].into_iter())
            .chain(inheritance.ancestors.iter().map(|it| it.height))
            .map(|height| Self::create_unsigned(link.clone(), link.epoch, height))
            .find(|it| it.compute_digest() == *digest)
    }

    /// The digest by which a cluster file names an inherited link.
    pub fn compute_digest(&self) -> Digest {
        LINK_DOMAIN.hash_bytes(&self.encode())
    }

    /// Fails if a recovery has lost the link. Returns whether the cluster file names it, so that
    /// it needs no signatures.
    pub fn check_inheritance(&self, cluster: &Cluster) -> Result<bool, ChainError> {
        let link = self.decode_link()?;
        let index = (link.amendment.number as usize).wrapping_sub(1);
        let (is_valid, is_named) = match &cluster.inheritance {
            Some(inheritance) => match inheritance.link_digests.get(index) {
                Some(digest) => (*digest == self.compute_digest(), true),
                None => (self.epoch >= cluster.epoch, false),
            },
            // Without the table, only the height tells. That is exact after a single recovery.
            None => (
                self.epoch >= cluster.epoch || link.height <= cluster.genesis.batch.height,
                false,
            ),
        };
        match is_valid {
            true => Ok(is_named),
            false => Err(ChainError::NotInherited { epoch: self.epoch }),
        }
    }
}

impl Chain {
    /// Lists the epochs on which keys depend, for [`vumara_protocol::DeviceSecrets`].
    pub fn list_key_epochs(&self) -> Vec<(DeviceRoster, u32)> {
        let Some(inheritance) = &self.current().inheritance else {
            return Vec::new();
        };
        let mut epochs: Vec<_> = ((0..).zip(self.iter_links()))
            .filter(|(_, link)| link.epoch >= inheritance.first_epoch)
            .map(|(number, link)| (self.get_cluster(number).roster, link.epoch))
            .collect();
        // A replica that lags behind the epoch's first change already gets its devices' inputs.
        epochs.push((self.current().roster, self.current().epoch));
        epochs.dedup_by_key(|(_, epoch)| *epoch);
        epochs
    }
}
