//! A segment's content: a header, a certified snapshot, and runs of final batches.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_change::SignedLink;
use vumara_config::ClusterConfig;
use vumara_protocol::{BatchId, Certificate, Cluster, ClusterId, Digest, SnapshotImage};

use super::record::RecordReader;
use super::{SegmentFile, list_segments};
use crate::evidence::{get_finalized_batch, verify_finalization};
use crate::keys::ReplicaKeys;
use crate::{CertifiedCheckpoint, FinalRun};

/// The first record of a segment. Every field is signed, or must equal the cluster file's.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SegmentHeader {
    /// As in the cluster file.
    pub cluster_id: ClusterId,
    /// As in the cluster file.
    pub epoch: u32,
    /// As in the cluster file.
    pub layout_digest: Digest,
    /// As in the cluster file.
    pub rules_digest: Digest,
    /// Names the snapshot in the second record.
    pub start: CertifiedCheckpoint,
    /// The last finalization in the previous segment, by which its truncation is detected.
    pub previous_end: Option<Certificate>,
    /// The cluster file of a recovered epoch, in TOML. Absent before version 4.
    pub manifest: Option<String>,
}

impl SegmentHeader {
    /// Reads the header of `file` without verifying it, and returns a reader at the snapshot.
    pub fn read(file: &SegmentFile) -> Result<(Self, RecordReader)> {
        let read_header = || -> Result<_> {
            let mut records = RecordReader::open(&file.path)?;
            let mut payload = records.read_record()?.context("it is truncated")?;
            if records.version < 4 {
                borsh::to_writer(&mut payload, &None::<String>)?;
            }
            Ok((borsh::from_slice(&payload)?, records))
        };
        read_header().with_context(|| format!("{}: invalid header", file.path.display()))
    }

    /// Returns the unverified manifest.
    pub fn parse_manifest(&self) -> Result<Option<ClusterConfig>> {
        Ok(self.manifest.as_deref().map(toml::from_str).transpose()?)
    }

    /// The last batch that the snapshot reflects.
    pub fn start_batch(&self) -> BatchId {
        self.start.checkpoint.batch
    }

    /// Returns the last batch of the previous segment, if it had any.
    pub fn get_previous_end(&self) -> Option<BatchId> {
        get_finalized_batch(self.previous_end.as_ref()?).ok()
    }

    pub(super) fn check_cluster_id(&self, config: &ClusterConfig) -> Result<()> {
        ensure!(
            self.cluster_id == config.cluster_id,
            "cluster_id={} differs from cluster_id={} of {}",
            self.cluster_id,
            config.cluster_id,
            config.path.display()
        );
        Ok(())
    }

    fn check_fields(&self, file: &SegmentFile, config: &ClusterConfig) -> Result<()> {
        self.check_cluster_id(config)?;
        let actual = (self.epoch, self.layout_digest, self.rules_digest);
        let expected = (
            config.epoch,
            config.initial().layout_digest,
            config.initial().rules_digest,
        );
        ensure!(
            actual == expected,
            "(epoch, layout_digest, rules_digest)={actual:?}, expected {expected:?} from {}",
            config.path.display()
        );
        // Addresses and implementations may be edited in a cluster file.
        if let Some(manifest) = self.parse_manifest()? {
            let public_keys = manifest.replicas.iter().map(|entry| entry.public_key);
            ensure!(
                (manifest.genesis, &manifest.inheritance) == (config.genesis, &config.inheritance)
                    && public_keys.eq(config.initial().get_public_keys()),
                "the genesis, inheritance or public keys of its manifest differ from {}",
                config.path.display()
            );
        }
        let height = self.start_batch().height;
        ensure!(
            (self.epoch, height) == (file.epoch, file.height),
            "epoch={} and height={height} differ from the file's name",
            self.epoch
        );
        Ok(())
    }

    fn verify_signatures(&self, keys: &ReplicaKeys) -> Result<()> {
        keys.verify_stored(self.start_batch(), |cluster| self.start.verify(cluster))?;
        if let Some(finalization) = &self.previous_end {
            let verify_end = |cluster: &Cluster| verify_finalization(cluster, finalization);
            keys.verify_stored_finalization(get_finalized_batch(finalization)?, verify_end)?;
        }
        Ok(())
    }
}

/// Runs `verify`, and if that fails, again with the links that `file` and the newest segment beside it
/// publish. A new key can sign before its link is published, and each link proves itself.
fn verify_with_later_links<T>(
    keys: &mut ReplicaKeys,
    file: &SegmentFile,
    verify: impl Fn(&mut ReplicaKeys) -> Result<T>,
) -> Result<T> {
    verify(keys).or_else(|error| {
        let mut later = keys.clone();
        let mut follow_segment = |file: &SegmentFile| -> Result<()> {
            let (header, mut records) = SegmentHeader::read(file)?;
            let bytes = records.read_record()?.unwrap_or_default();
            later.follow_snapshot(&SnapshotImage::new(header.start_batch(), bytes));
            while let Some(payload) = records.read_record()? {
                later.follow_batches(&decode_record(&records, &payload)?.batches, usize::MAX);
            }
            Ok(())
        };
        let files = list_segments(&file.path.with_file_name(".")).unwrap_or_default();
        let newest = files
            .iter()
            .rfind(|it| it.epoch == file.epoch && it.height > file.height);
        // Damage only hides links, and its own reader reports it.
        ([file].into_iter().chain(newest)).for_each(|file| _ = follow_segment(file));
        match keys.adopt_links(later) {
            true => verify(keys),
            false => Err(error),
        }
    })
}

/// Decodes a run that `records` returned, without verifying it.
pub(super) fn decode_record(records: &RecordReader, payload: &[u8]) -> Result<FinalRun> {
    if records.extent.is_none() {
        return Ok(borsh::from_slice(payload)?);
    }
    let (batches, finalization) = vumara_service::decode_run(payload)?;
    Ok(FinalRun {
        batches,
        finalization,
    })
}

/// What can be read without the cluster file of the segment's epoch. None of it is verified.
impl SegmentFile {
    /// Adds the links in the snapshot and the batches to `links`, up to the first damage.
    pub(crate) fn read_links(&self, links: &mut Vec<SignedLink>) -> Result<()> {
        let (header, mut records) = SegmentHeader::read(self)?;
        let bytes = records
            .read_record()?
            .context("the snapshot is truncated")?;
        let image = SnapshotImage::new(header.start_batch(), bytes);
        let changes = vumara_execution::read_snapshot_changes(&image);
        links.extend(changes.unwrap_or_default().into_signed_links());
        while let Some(payload) = records.read_record()? {
            let batches = decode_record(&records, &payload)?.batches;
            links.extend(
                batches
                    .iter()
                    .flat_map(|it| SignedLink::list_publications(it)),
            );
        }
        Ok(())
    }

    /// Returns whether the segment starts with `batch` or contains it. A genesis has no tick, so
    /// that is not compared.
    pub(crate) fn has_batch(&self, batch: BatchId) -> Result<bool> {
        let is_match = |id: BatchId| (id.height, id.digest) == (batch.height, batch.digest);
        let (header, mut records) = SegmentHeader::read(self)?;
        let mut is_found = is_match(header.start_batch());
        let _snapshot = records.read_record()?;
        while !is_found && let Some(payload) = records.read_record()? {
            is_found =
                (decode_record(&records, &payload)?.batches.iter()).any(|it| is_match(it.id()));
        }
        Ok(is_found)
    }
}

/// Reads a segment, and returns only what it has verified against the cluster's public keys.
pub struct SegmentReader {
    /// The segment.
    pub file: SegmentFile,
    /// The verified header.
    pub header: SegmentHeader,
    /// The position in the file.
    pub records: RecordReader,
    /// The last batch that was read, or that of the snapshot.
    pub last_batch: BatchId,
    pub(crate) keys: ReplicaKeys,
}

impl SegmentReader {
    /// Verifies the header and the snapshot of `file`.
    pub fn open(file: &SegmentFile, config: &ClusterConfig) -> Result<(Self, SnapshotImage)> {
        let (header, mut records) = SegmentHeader::read(file)?;
        let path = file.path.display();
        (header.check_fields(file, config)).with_context(|| format!("{path}: invalid header"))?;
        let mut read_snapshot = || {
            let bytes = records.read_record()?.context("it is truncated")?;
            let image = SnapshotImage::new(header.start_batch(), bytes);
            ensure!(
                image.checkpoint == header.start.checkpoint,
                "checkpoint={:?}, expected {:?}",
                image.checkpoint,
                header.start.checkpoint
            );
            Ok(image)
        };
        let image = read_snapshot().with_context(|| format!("{path}: invalid snapshot"))?;
        let mut keys = ReplicaKeys::new(config);
        keys.follow_snapshot(&image);
        verify_with_later_links(&mut keys, file, |keys| header.verify_signatures(keys))
            .with_context(|| format!("{path}: invalid header"))?;
        let reader = Self {
            file: file.clone(),
            last_batch: header.start_batch(),
            header,
            records,
            keys,
        };
        Ok((reader, image))
    }

    /// Like [`Self::read_run`], but ends before a write that a power loss has torn.
    pub fn read_intact_run(&mut self) -> Result<Option<FinalRun>> {
        match self.read_run() {
            Err(_) if self.records.has_torn_end()? => Ok(None),
            result => result,
        }
    }

    /// Returns the next run, or `None` if no complete record remains.
    pub fn read_run(&mut self) -> Result<Option<FinalRun>> {
        let offset = self.records.offset();
        let mut read_verified = || -> Result<_> {
            let Some(payload) = self.records.read_record()? else {
                return Ok(None);
            };
            let run = decode_record(&self.records, &payload)?;
            let (parent, end) = (self.last_batch, get_finalized_batch(&run.finalization)?);
            self.last_batch = verify_with_later_links(&mut self.keys, &self.file, |keys| {
                (keys.verify_run(&run, parent)).or_else(|_| {
                    keys.verify_stored_finalization(end, |cluster| run.verify(cluster, parent))
                })
            })?;
            Ok(Some(run))
        };
        read_verified().with_context(|| {
            format!(
                "{}: invalid record at offset={offset}",
                self.file.path.display()
            )
        })
    }
}
