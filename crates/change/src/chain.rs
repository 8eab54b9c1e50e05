//! The signed chain of configurations.

use crate::{AddedRoles, ClusterReply, Link, SignedLink};
use std::sync::Arc;
use vumara_authority::Encoding;
use vumara_layout::LayoutChange;
use vumara_protocol::{AnswerCertificate, CertificateError, Cluster};

/// A link with its certificate, as files hold it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishedChange {
    /// The link.
    pub signed_link: SignedLink,
    /// The layout's difference. A reader that needs only keys and addresses does not fetch it.
    pub layout: Option<LayoutChange>,
    /// [`crate::Change::roles`], which is fetched with `layout`.
    pub roles: Option<AddedRoles>,
}

impl From<SignedLink> for PublishedChange {
    fn from(signed_link: SignedLink) -> Self {
        Self {
            signed_link,
            layout: None,
            roles: None,
        }
    }
}

/// Why a link does not extend a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    /// The certificate is that of another answer.
    #[error("the certified answer is not a link")]
    NoLink,
    /// The link does not follow the last one.
    #[error("the link has number={number}, expected {expected}")]
    WrongNumber {
        /// The link's number.
        number: u32,
        /// The next number.
        expected: u32,
    },
    /// The previous configuration did not sign it.
    #[error("the link is not signed by the previous configuration: {0}")]
    Unsigned(#[from] CertificateError),
    /// It is from a part of the history that a recovery has lost.
    #[error("the link of epoch={epoch} was lost in a recovery")]
    NotInherited {
        /// The epoch in which it was signed.
        epoch: u32,
    },
    /// No correct replica applies such a change.
    #[error("the link has an invalid size, cluster_id, epoch, roster or replica key")]
    InvalidAmendment,
}

impl SignedLink {
    /// Returns the link that the certificate claims, without verifying it.
    pub fn decode_link(&self) -> Result<Link, ChainError> {
        match ClusterReply::decode(&self.certificate.answer.decision) {
            Ok(ClusterReply::Current { link }) => Ok(link),
            _ => Err(ChainError::NoLink),
        }
    }

    /// Checks that the link follows `previous`. Returns it, and the cluster after it.
    pub fn verify(&self, previous: &Cluster) -> Result<(Link, Cluster), ChainError> {
        let link = self.decode_link()?;
        let next = link.apply_to(previous)?;
        if self.epoch > previous.epoch || self.encode().len() > Self::MAX_BYTE_COUNT {
            return Err(ChainError::InvalidAmendment);
        }
        if !self.check_inheritance(previous)? {
            let signers = Cluster {
                epoch: self.epoch,
                ..previous.clone()
            };
            self.certificate.verify(&signers)?;
        }
        Ok((link, next))
    }
}

impl Link {
    /// Returns the cluster that follows `previous`.
    pub fn apply_to(&self, previous: &Cluster) -> Result<Cluster, ChainError> {
        let amendment = &self.amendment;
        let (number, expected) = (amendment.number, previous.configuration_number + 1);
        if number != expected {
            return Err(ChainError::WrongNumber { number, expected });
        }
        let verifier = match amendment.get_new_key() {
            Some((replica, key)) => previous.verifier.replace_key(replica, &key),
            None => Some(previous.verifier.clone()),
        };
        match (previous.roster.grow_to(amendment.device_counts), verifier) {
            (Some(roster), Some(verifier)) if amendment.cluster_id == previous.id => Ok(Cluster {
                configuration_number: number,
                roster,
                verifier,
                ..previous.clone()
            }),
            _ => Err(ChainError::InvalidAmendment),
        }
    }
}

#[derive(Clone, Debug)]
struct Entry {
    link: Link,
    signed: Option<SignedLink>,
    cluster: Arc<Cluster>,
}

/// An initial cluster and its verified links. Only the last link can lack a certificate.
#[derive(Clone, Debug)]
pub struct Chain {
    initial: Arc<Cluster>,
    entries: Vec<Arc<Entry>>,
}

impl Chain {
    /// Creates the chain of a cluster that has never changed.
    pub fn new(initial: Arc<Cluster>) -> Self {
        Self {
            initial,
            entries: Vec::new(),
        }
    }

    /// The number of the newest configuration.
    pub fn number(&self) -> u32 {
        self.entries.len() as u32
    }

    /// The number of the newest configuration whose link has a certificate.
    pub fn published_number(&self) -> u32 {
        let is_unpublished = (self.entries.last()).is_some_and(|entry| entry.signed.is_none());
        self.number() - u32::from(is_unpublished)
    }

    /// Returns the keys and roster of configuration `number`, which is at most [`Self::number`].
    pub fn get_cluster(&self, number: u32) -> &Arc<Cluster> {
        (self.get_entry(number)).map_or(&self.initial, |entry| &entry.cluster)
    }

    /// The keys and roster of the newest configuration.
    pub fn current(&self) -> &Arc<Cluster> {
        self.get_cluster(self.number())
    }

    /// Iterates over the links, from number 1.
    pub fn iter_links(&self) -> impl DoubleEndedIterator<Item = &Link> + Clone {
        self.entries.iter().map(|entry| &entry.link)
    }

    /// Returns the certificate of the link to configuration `number`, if it is published.
    pub fn get_signed_link(&self, number: u32) -> Option<&SignedLink> {
        self.get_entry(number)?.signed.as_ref()
    }

    fn get_entry(&self, number: u32) -> Option<&Arc<Entry>> {
        self.entries.get(number.checked_sub(1)? as usize)
    }

    /// Appends a link that the caller has executed itself. The last link must be published.
    pub fn append_link(&mut self, link: Link) -> Result<(), ChainError> {
        let cluster = link.apply_to(self.get_cluster(self.published_number()))?;
        if self.published_number() != self.number() {
            return Err(ChainError::InvalidAmendment);
        }
        self.entries.push(Arc::new(Entry {
            link,
            signed: None,
            cluster: Arc::new(cluster),
        }));
        Ok(())
    }

    /// Verifies the certificate of the first link that has none, and appends that link if it is new.
    pub fn publish_link(&mut self, signed: SignedLink) -> Result<(), ChainError> {
        let number = self.published_number();
        let (link, cluster) = signed.verify(self.get_cluster(number))?;
        if (self.get_entry(number + 1)).is_some_and(|entry| entry.link != link) {
            return Err(ChainError::InvalidAmendment);
        }
        self.entries.truncate(number as usize);
        self.entries.push(Arc::new(Entry {
            link,
            signed: Some(signed),
            cluster: Arc::new(cluster),
        }));
        Ok(())
    }

    /// Returns whether this chain has a link or a certificate that `other` lacks.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        (self.number(), self.published_number()) > (other.number(), other.published_number())
    }

    /// Checks that 3 replicas of one configuration signed `certificate`, and that this configuration
    /// was not superseded below the answer's height. So retired keys certify only the past.
    pub fn verify_certificate(
        &self,
        certificate: &AnswerCertificate,
    ) -> Result<(), CertificateError> {
        let mut result = certificate.verify(self.current());
        for number in (0..self.number()).rev() {
            let superseded_height = (self.get_signed_link(number + 1))
                .map_or(u64::MAX, |signed| signed.certificate.answer.height);
            if result.is_ok() || certificate.answer.height > superseded_height {
                break;
            }
            result = result.or_else(|_| certificate.verify(self.get_cluster(number)));
        }
        result
    }
}
