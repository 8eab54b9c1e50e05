//! One archive file: records of consecutive runs. A record is the run's last height (`u64`), byte
//! count and checksum (`u32`), all little-endian, and then the run. Earlier releases wrote 0 for the
//! checksum. A run whose proof has no signatures continues in the next record.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vumara_protocol::{Batch, Certificate, ClusterId, HashDomain, Statement};
use vumara_service::{decode_run, encode_run};

const HEADER_BYTES: usize = 16;
const CHECKSUM_DOMAIN: HashDomain = HashDomain::new("vumara archive record");
/// Runs are joined up to this stored size. Their parents make a response up to 3 times as large,
/// which stays below every message limit.
const MAX_JOINED_BYTES: u64 = 256 << 10;

/// Sorts from oldest to newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub epoch: u32,
    pub first_height: u64,
    /// Earlier releases stated none. After a rollback, such files overlap the others.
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

/// The result is never 0.
fn compute_checksum(run: &[u8]) -> u32 {
    u32::from_le_bytes(CHECKSUM_DOMAIN.hash_bytes(run).0.as_chunks().0[0]).max(1)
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
    let byte_count = u32::try_from(run.len()).map_err(io::Error::other)?;
    Ok([
        &last_height.to_le_bytes()[..],
        &byte_count.to_le_bytes(),
        &compute_checksum(&run).to_le_bytes(),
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
    checksum: u32,
}

impl Record {
    fn read_header(file: &File, start: u64) -> io::Result<Self> {
        let mut header = [[0; 8]; 2];
        file.read_exact_at(header.as_flattened_mut(), start)?;
        let [last_height, fields] = header.map(u64::from_le_bytes);
        Ok(Self {
            last_height,
            offset: start + HEADER_BYTES as u64,
            byte_count: u64::from(fields as u32),
            checksum: (fields >> 32) as u32,
        })
    }

    fn get_end(&self) -> u64 {
        self.offset + self.byte_count
    }

    fn read_run(&self, file: &File) -> io::Result<Run> {
        let mut bytes = vec![0; self.byte_count as usize];
        file.read_exact_at(&mut bytes, self.offset)?;
        if self.checksum != 0 && self.checksum != compute_checksum(&bytes) {
            return Err(create_damage_error(self.offset - HEADER_BYTES as u64));
        }
        let (batches, proof) = decode_run(&bytes)?;
        Ok((batches, Some(proof).filter(|it| !it.signatures.is_empty())))
    }
}

/// Ends before the first record that is incomplete or zeroed. The caller must stop at an error.
fn iter_records(file: &File) -> io::Result<impl Iterator<Item = io::Result<Record>>> {
    let (length, mut end) = (file.metadata()?.len(), 0);
    Ok(std::iter::from_fn(move || {
        let record = match Record::read_header(file, end) {
            Ok(record) => record,
            Err(error) => return error.raw_os_error().map(|_| Err(error)),
        };
        end = Some(record.get_end()).filter(|&end| record.offset < end && end <= length)?;
        Some(Ok(record))
    }))
}

fn create_damage_error(offset: u64) -> io::Error {
    let message = format!("the record at offset={offset} is damaged");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Fails unless the first `length` bytes of `file` end like an interrupted write at `start`: only
/// zeros may follow the record there.
fn check_torn_end(file: &File, start: u64, length: u64) -> io::Result<()> {
    if start + HEADER_BYTES as u64 > length {
        return Ok(());
    }
    let end = Record::read_header(file, start)?.get_end().min(length);
    let mut rest = vec![0; (length - end) as usize];
    file.read_exact_at(&mut rest, end)?;
    match rest.iter().all(|byte| *byte == 0) {
        true => Ok(()),
        false => Err(create_damage_error(start)),
    }
}

/// Returns the height after the last run that is intact, as are all before it.
pub fn find_next_height(path: &Path) -> io::Result<Option<u64>> {
    let file = File::open(path)?;
    let last_batch = iter_records(&file)?
        .map_while(|record| record.ok()?.read_run(&file).ok()?.0.pop())
        .last();
    Ok(last_batch.map(|batch| batch.id().height.saturating_add(1)))
}

/// Returns the file's first proof of finality.
pub fn find_finalization(path: &Path) -> io::Result<Option<Certificate>> {
    let file = File::open(path)?;
    Ok(iter_records(&file)?
        .map_while(Result::ok)
        .find_map(|record| record.read_run(&file).ok()?.1))
}

/// Returns the batches from `first_height` to the end of a record, if the file has that height.
/// Fails if damage or an I/O error hides it.
pub fn read_batches(path: &Path, first_height: u64) -> io::Result<Option<Run>> {
    let file = File::open(path)?;
    // The archive thread may append meanwhile.
    let length = file.metadata()?.len();
    let (mut batches, mut certified, mut byte_count, mut end) = (Vec::new(), None, 0, 0);
    for record in iter_records(&file)? {
        let record = match record {
            Ok(record) => record,
            Err(error) if batches.is_empty() => return Err(error),
            Err(_) => break,
        };
        if record.last_height >= first_height {
            byte_count += record.byte_count;
            if !batches.is_empty() && byte_count > MAX_JOINED_BYTES {
                break;
            }
            let (run, certificate) = match record.read_run(&file) {
                Ok(run) => run,
                Err(error) if batches.is_empty() && error.raw_os_error().is_some() => {
                    return Err(error);
                }
                Err(_) => break,
            };
            batches.extend(
                run.into_iter()
                    .filter(|batch| batch.id().height >= first_height),
            );
            certified = certificate.map(|it| (batches.len(), it)).or(certified);
        }
        end = record.get_end();
    }
    // A damaged `last_height` skips a record.
    if (batches.first()).is_none_or(|batch| batch.id().height != first_height) {
        return match batches.is_empty() {
            true => check_torn_end(&file, end, length).map(|()| None),
            false => Err(io::Error::other(format!(
                "height={first_height} is missing"
            ))),
        };
    }
    // The rest of a run in parts may be lost, and the observer would then discard all of these.
    batches.truncate(certified.as_ref().map_or(batches.len(), |it| it.0));
    Ok(Some((batches, certified.map(|it| it.1))))
}
