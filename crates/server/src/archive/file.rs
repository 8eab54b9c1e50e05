//! One archive file: records of consecutive runs. A record is the run's last height and byte count,
//! as little-endian `u64`s, and then the run. A run whose proof has no signatures continues in the
//! next record.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vumara_protocol::{Batch, Certificate, ClusterId, Statement};
use vumara_service::{decode_run, encode_run};

const HEADER_BYTES: usize = 16;
/// Runs are joined up to this stored size. Their parents make a response up to 3 times as large,
/// which stays below every message limit.
const MAX_JOINED_BYTES: u64 = 256 << 10;

/// Sorts from oldest to newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub epoch: u32,
    pub first_height: u64,
    /// Earlier releases stated none. After a rollback, such a file supersedes one of the same height.
    pub lacks_cluster_id: bool,
}

impl FileName {
    pub fn to_path(self, directory: &Path, cluster_id: ClusterId) -> PathBuf {
        let suffix = match self.lacks_cluster_id {
            true => String::new(),
            false => format!("-{cluster_id}"),
        };
        directory.join(format!(
            "{:010}-{:020}{suffix}.batches",
            self.epoch, self.first_height
        ))
    }

    /// Parses the name of any cluster's file.
    pub fn parse_path(path: &Path) -> Option<Self> {
        let mut fields = (path.file_name()?.to_str()?.strip_suffix(".batches")?).split('-');
        Some(Self {
            epoch: fields.next()?.parse().ok()?,
            first_height: fields.next()?.parse().ok()?,
            lacks_cluster_id: fields.next().is_none(),
        })
    }
}

pub struct FileWriter {
    file: File,
    length: u64,
}

impl FileWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: File::create(path)?,
            length: 0,
        })
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn append_record(&mut self, record: &[u8]) -> io::Result<()> {
        self.length += record.len() as u64;
        self.file.write_all(record)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

pub fn encode_record(
    batches: &[Arc<Batch>],
    finalization: Option<&Certificate>,
) -> io::Result<Vec<u8>> {
    let unsigned = Certificate {
        statement: Statement::Finalize(Default::default()),
        signatures: Vec::new(),
    };
    let mut run = Vec::new();
    encode_run(&mut run, batches, finalization.unwrap_or(&unsigned))?;
    let last_height = batches.last().map_or(0, |batch| batch.id().height);
    Ok([
        &last_height.to_le_bytes(),
        &(run.len() as u64).to_le_bytes(),
        run.as_slice(),
    ]
    .concat())
}

/// Consecutive batches, and the last one's proof of finality if it has its own.
pub type Run = (Vec<Arc<Batch>>, Option<Certificate>);

struct Record {
    last_height: u64,
    offset: u64,
    byte_count: u64,
}

impl Record {
    fn read_run(&self, file: &File) -> io::Result<Run> {
        let mut bytes = vec![0; self.byte_count as usize];
        file.read_exact_at(&mut bytes, self.offset)?;
        let (batches, proof) = decode_run(&bytes)?;
        Ok((batches, Some(proof).filter(|it| !it.signatures.is_empty())))
    }
}

/// Ends before the first record that is incomplete, zeroed or unreadable.
fn iter_records(file: &File) -> io::Result<impl Iterator<Item = Record>> {
    let (length, mut end) = (file.metadata()?.len(), 0);
    Ok(std::iter::from_fn(move || {
        let mut header = [[0; 8]; 2];
        file.read_exact_at(header.as_flattened_mut(), end).ok()?;
        let [last_height, byte_count] = header.map(u64::from_le_bytes);
        let offset = end + HEADER_BYTES as u64;
        end = offset
            .checked_add(byte_count)
            .filter(|&end| offset < end && end <= length)?;
        Some(Record {
            last_height,
            offset,
            byte_count,
        })
    }))
}

/// Returns the height after the last run that is intact, as are all before it.
pub fn find_next_height(path: &Path) -> io::Result<Option<u64>> {
    let file = File::open(path)?;
    let last_batch = iter_records(&file)?
        .map_while(|record| record.read_run(&file).ok()?.0.pop())
        .last();
    Ok(last_batch.map(|batch| batch.id().height.saturating_add(1)))
}

/// Returns the file's first proof of finality.
pub fn find_finalization(path: &Path) -> io::Result<Option<Certificate>> {
    let file = File::open(path)?;
    Ok(iter_records(&file)?.find_map(|record| record.read_run(&file).ok()?.1))
}

/// Returns the batches from `first_height` to the end of a record, if the file has that height.
pub fn read_batches(path: &Path, first_height: u64) -> io::Result<Option<Run>> {
    let file = File::open(path)?;
    let (mut batches, mut finalization, mut byte_count) = (Vec::new(), None, 0);
    for record in iter_records(&file)?.skip_while(|record| record.last_height < first_height) {
        byte_count += record.byte_count;
        if !batches.is_empty() && byte_count > MAX_JOINED_BYTES {
            break;
        }
        let (run, certificate) = match record.read_run(&file) {
            Err(_) if !batches.is_empty() => break,
            result => result?,
        };
        batches.extend(
            run.into_iter()
                .filter(|batch| batch.id().height >= first_height),
        );
        finalization = certificate;
    }
    Ok((!batches.is_empty()).then_some((batches, finalization)))
}
