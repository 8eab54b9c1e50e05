//! The serials that this console has printed, for the commands that omit `--serial`.
//!
//! Such a command names the serial that the file had when the process started, as `git push
//! --force-with-lease` names the last fetched commit. However long it is delayed, it thus applies to no
//! later object. A missing, damaged or read-only file only makes `--serial` necessary.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::PathBuf;

use vumara_authority::{DispatcherId, Recovery, RestrictionDetails, Serial};
use vumara_config::ClusterConfig;

use super::serials::{SerialObject, Serials};

const FILE_NAME: &str = "shown-serials.json";
/// The oldest serials beyond this are dropped. It is 8 times the restrictions of a default cluster.
const MAX_SERIAL_COUNT: usize = 65_536;
/// No object has this serial, so the replicas refuse a command that names it.
const UNKNOWN_SERIAL: Serial = Serial {
    epoch: u32::MAX,
    number: u64::MAX,
};

type SerialTable = BTreeMap<(SerialObject, DispatcherId), Serial>;

fn get_path(config: &ClusterConfig) -> PathBuf {
    config.path.with_file_name(FILE_NAME)
}

fn read_serials(file: &File) -> io::Result<SerialTable> {
    let entries: Vec<_> = serde_json::from_str(&io::read_to_string(file)?)?;
    Ok(SerialTable::from_iter(entries))
}

/// What a console knew when it started.
#[derive(Default)]
pub struct ShownSerials {
    serials: SerialTable,
    epoch: u32,
}

impl ShownSerials {
    /// Reads the file beside the cluster file of `config`.
    pub fn load(config: &ClusterConfig) -> Self {
        let read_file = || {
            let file = File::open(get_path(config))?;
            file.lock_shared()?;
            read_serials(&file)
        };
        Self {
            serials: read_file().unwrap_or_default(),
            epoch: config.epoch,
        }
    }

    /// Returns the serial for a command about `object`, which is now `restriction` if it is one. The
    /// files of an epoch count as having shown the stop of its recovery. What another dispatcher was
    /// shown counts only if `dispatcher` has seen no object with that identifier.
    pub fn select_serial(
        &self,
        dispatcher: DispatcherId,
        object: SerialObject,
        restriction: Option<RestrictionDetails>,
    ) -> Serial {
        let shown_to_anyone =
            (self.serials).range((object, DispatcherId(0))..=(object, DispatcherId(u32::MAX)));
        (restriction
            .filter(|it| it.summary.owner == Recovery::OWNER && it.serial.epoch <= self.epoch))
        .map(|it| it.serial)
        .or(self.serials.get(&(object, dispatcher)).copied())
        .or(shown_to_anyone.map(|it| *it.1).max())
        .unwrap_or(UNKNOWN_SERIAL)
    }
}

/// Adds the `serials` that `dispatcher` was shown to that file, under a lock, since consoles can share a directory.
pub fn store_shown_serials(
    config: &ClusterConfig,
    dispatcher: DispatcherId,
    serials: &Serials,
) -> io::Result<()> {
    let mut options = File::options();
    let mut file = (options.read(true).write(true).create(true)).open(get_path(config))?;
    file.lock()?;
    let mut stored = read_serials(&file).unwrap_or_default();
    stored.extend(
        serials
            .iter()
            .map(|(&object, &serial)| ((object, dispatcher), serial)),
    );
    let mut entries = Vec::from_iter(stored);
    entries.sort_by_key(|&(_, serial)| std::cmp::Reverse(serial));
    entries.truncate(MAX_SERIAL_COUNT);
    file.set_len(0)?;
    file.rewind()?;
    file.write_all(&serde_json::to_vec(&entries)?)
}
