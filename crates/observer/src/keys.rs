//! Follows the replicas' keys through the links that snapshots and batches contain.
//!
//! The writer and the readers of a log both do so, and therefore agree on the keys of each record.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use vumara_change::{Chain, KeySchedule, SignedLink};
use vumara_config::ClusterConfig;
use vumara_protocol::{Batch, BatchId, Cluster, KEY_ACTIVATION_TICKS, SnapshotImage};

use crate::FinalRun;
use crate::log::{SegmentReader, list_segments};

/// Limits the signature checks that batches without a valid finalization can cause.
const MAX_UNPROVEN_INVALID_LINKS: usize = 64;
/// Far more than the batches from the height in a link's certificate to its publication.
const MAX_PUBLICATION_BATCHES: u64 = KEY_ACTIVATION_TICKS;

#[derive(Clone)]
pub(crate) struct ReplicaKeys {
    chain: Chain,
    cluster: Arc<Cluster>,
    /// The links that the snapshots and batches so far have published. `chain` also has those of
    /// the files, which may be from later batches.
    logged_chain: Chain,
    /// The keys after a link that a snapshot has applied, and that is not yet published.
    pending_cluster: Option<Arc<Cluster>>,
    /// Whether that link replaces a key.
    is_key_replacement: bool,
}

impl ReplicaKeys {
    pub fn new(config: &ClusterConfig) -> Self {
        Self {
            chain: config.to_chain(),
            cluster: config.to_cluster(),
            logged_chain: config.initial().to_chain(),
            pending_cluster: None,
            is_key_replacement: false,
        }
    }

    /// Returns the keys after the links in the newest segment of `directory`, as far as it is valid.
    pub fn load(directory: &Path, config: &ClusterConfig) -> Result<Self> {
        let file = (list_segments(directory)?.into_iter()).rfind(|it| it.epoch == config.epoch);
        let Some(Ok((mut reader, _))) = file.map(|file| SegmentReader::open(&file, config)) else {
            return Ok(Self::new(config));
        };
        while let Ok(Some(_)) = reader.read_run() {}
        Ok(reader.keys)
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Adds the published links of `image`, which need not be certified: each link is.
    pub fn follow_snapshot(&mut self, image: &SnapshotImage) {
        let chain = vumara_execution::read_snapshot_chain(image, self.chain.get_cluster(0));
        let Some(chain) = chain else { return };
        for number in self.logged_chain.number() + 1..=chain.published_number() {
            if let Some(link) = chain.get_signed_link(number) {
                self.add_link(link.clone());
            }
        }
        if chain.number() > self.chain.number() {
            self.is_key_replacement = (chain.iter_links().next_back())
                .is_some_and(|link| link.amendment.get_new_key().is_some());
            self.pending_cluster = Some(KeySchedule::create_audit_cluster(chain));
        }
    }

    /// Returns whether a snapshot has shown a key whose signatures do not verify until its publication.
    pub fn has_unpublished_key(&self) -> bool {
        self.pending_cluster.is_some() && self.is_key_replacement
    }

    /// Iterates over the keys under which a new segment's checkpoint must verify: those that a
    /// reader has before a pending link is published, and afterwards.
    pub fn iter_checkpoint_clusters(&self) -> impl Iterator<Item = &Cluster> + Clone {
        [Some(&*self.cluster), self.pending_cluster.as_deref()]
            .into_iter()
            .flatten()
    }

    /// Adds the links that `batches` publish, unless `max_invalid_count` invalid publications come
    /// first. The signatures of one batch count as one.
    pub fn follow_batches(&mut self, batches: &[Arc<Batch>], max_invalid_count: usize) {
        let (mut invalid_count, epoch) = (0, self.cluster.epoch);
        for batch in batches {
            let links = SignedLink::list_publications(batch);
            let choice_count = batch.link_signatures().map_or(1, |_| usize::MAX);
            for choices in links.chunks(choice_count) {
                if invalid_count == max_invalid_count {
                    return;
                }
                let add_link = |link: &SignedLink| {
                    self.add_link(SignedLink {
                        epoch,
                        ..link.clone()
                    })
                };
                invalid_count += usize::from(!choices.iter().any(add_link));
            }
        }
    }

    /// Takes the links of `later`, which has read further in the log. Returns whether one is new.
    pub fn adopt_links(&mut self, later: Self) -> bool {
        let is_ahead = later.chain.is_ahead_of(&self.chain);
        (self.chain, self.cluster) = (later.chain, later.cluster);
        self.pending_cluster.take_if(|_| is_ahead);
        is_ahead
    }

    /// Like [`FinalRun::verify`], under the keys that result from the links in `run` itself.
    pub fn verify_run(&mut self, run: &FinalRun, parent: BatchId) -> Result<BatchId> {
        let (number, result) = (self.chain.number(), run.verify(&self.cluster, parent));
        let max_invalid_count = match result {
            Ok(_) => usize::MAX,
            Err(_) => MAX_UNPROVEN_INVALID_LINKS,
        };
        self.follow_batches(&run.batches, max_invalid_count);
        match self.chain.number() > number {
            true => self.verify_run(run, parent),
            false => result,
        }
    }

    /// Runs `verify` for a stored proof of `batch`, also under keys that the observer may still have
    /// had then. It learns of a link only when that is published, which follows its certificate.
    pub fn verify_stored<T>(
        &self,
        batch: BatchId,
        verify: impl Fn(&Cluster) -> Result<T>,
    ) -> Result<T> {
        let was_unpublished = |number: &u32| {
            (self.chain.get_signed_link(number + 1)).is_some_and(|link| {
                let height = link.certificate.answer.height;
                link.epoch == self.cluster.epoch
                    && batch.height <= height.saturating_add(MAX_PUBLICATION_BATCHES)
            })
        };
        verify(&self.cluster).or_else(|error| {
            ((0..self.chain.find_number_at_tick(batch.tick)).rev())
                .take_while(was_unpublished)
                .find_map(|number| verify(self.chain.get_cluster(number)).ok())
                .ok_or(error)
        })
    }

    /// Like [`Self::verify_stored`], for a finalization. While the log has not published the link in
    /// force at `batch`, the previous keys count without a limit. They differ in one replica, so 4 of
    /// the 5 signatures are still of current keys, and a correct replica signs only a final batch.
    pub fn verify_stored_finalization<T>(
        &self,
        batch: BatchId,
        verify: impl Fn(&Cluster) -> Result<T>,
    ) -> Result<T> {
        let number = self.chain.find_number_at_tick(batch.tick);
        self.verify_stored(batch, &verify).or_else(|error| {
            match self.logged_chain.number() + 1 == number {
                true => verify(self.chain.get_cluster(number - 1)).map_err(|_| error),
                false => Err(error),
            }
        })
    }

    /// Returns whether `link` is the valid next one.
    fn add_link(&mut self, link: SignedLink) -> bool {
        _ = self.logged_chain.publish_link(link.clone());
        let is_next = self.chain.publish_link(link).is_ok();
        if is_next {
            self.cluster = KeySchedule::create_audit_cluster(self.chain.clone());
            self.pending_cluster = None;
        }
        is_next
    }
}
