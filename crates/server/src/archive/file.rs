//! One archive file: records of consecutive runs. A record is the run's last height and byte count,
//! as little-endian `u64`s, and then the run.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vumara_protocol::{Batch, Certificate};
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
}

impl FileName {
    pub fn to_path(self, directory: &Path) -> PathBuf {
        directory.join(format!(
            "{:010}-{:020}.batches",
            self.epoch, self.first_height
        ))
    }

    pub fn parse_path(path: &Path) -> Option<Self> {
        let (epoch, height) = path.file_stem()?.to_str()?.split_once('-')?;
        let name = Self {
            epoch: epoch.parse().ok()?,
            first_height: height.parse().ok()?,
        };
        (name.to_path(path.parent()?) == path).then_some(name)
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

pub fn encode_record(batches: &[Arc<Batch>], finalization: &Certificate) -> io::Result<Vec<u8>> {
    let mut run = Vec::new();
    encode_run(&mut run, batches, finalization)?;
    let last_height = batches.last().map_or(0, |batch| batch.id().height);
    Ok([
        &last_height.to_le_bytes(),
        &(run.len() as u64).to_le_bytes(),
        run.as_slice(),
    ]
    .concat())
}

struct Record {
    last_height: u64,
    offset: u64,
    byte_count: u64,
}

impl Record {
    fn read_run(&self, file: &File) -> io::Result<(Vec<Arc<Batch>>, Certificate)> {
        let mut bytes = vec![0; self.byte_count as usize];
        file.read_exact_at(&mut bytes, self.offset)?;
        decode_run(&bytes)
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

/// Returns the batches from `first_height` to a proof of finality, if the file has that height.
pub fn read_batches(
    path: &Path,
    first_height: u64,
) -> io::Result<Option<(Vec<Arc<Batch>>, Certificate)>> {
    let file = File::open(path)?;
    let (mut batches, mut finalization, mut byte_count) = (Vec::new(), None, 0);
    for record in iter_records(&file)?.skip_while(|record| record.last_height < first_height) {
        byte_count += record.byte_count;
        if finalization.is_some() && byte_count > MAX_JOINED_BYTES {
            break;
        }
        let (run, certificate) = record.read_run(&file)?;
        batches.extend(
            run.into_iter()
                .filter(|batch| batch.id().height >= first_height),
        );
        finalization = Some(certificate);
    }
    Ok(finalization.map(|finalization| (batches, finalization)))
}
