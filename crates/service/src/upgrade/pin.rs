//! The pin, which overrides the program of the last upgrade on one machine.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use vumara_config::{Visibility, replace_file};
use vumara_protocol::Digest;

use super::programs::{ProgramStore, parse_digest};

/// The content of the file [`Pin::FILE_NAME`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pin {
    /// The epoch in which it applies.
    pub epoch: u32,
    /// The last upgrade after which it applies, or 0.
    pub upgrade_number: u32,
    /// The program to run.
    pub program_digest: Digest,
}

impl Pin {
    /// The file is among the staged programs.
    pub const FILE_NAME: &str = "pinned";

    /// Returns `None` if `bytes` are damaged.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(bytes).ok()?.split_whitespace();
        Some(Self {
            epoch: words.next()?.parse().ok()?,
            upgrade_number: words.next()?.parse().ok()?,
            program_digest: parse_digest(words.next()?)?,
        })
    }

    /// It also applies after earlier upgrades, since the data may be older than the pin.
    pub fn is_applicable(&self, epoch: u32, upgrade_number: u32) -> bool {
        self.epoch == epoch && self.upgrade_number >= upgrade_number
    }
}

impl ProgramStore {
    fn get_pin_file(&self) -> PathBuf {
        self.directory().join(Pin::FILE_NAME)
    }

    /// Returns the pin, whether or not it applies.
    pub fn read_pin(&self) -> Result<Option<Pin>> {
        match fs::read(self.get_pin_file()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => {
                Ok(Pin::parse(&result.with_context(|| {
                    self.get_pin_file().display().to_string()
                })?))
            }
        }
    }

    /// Durably replaces the pin.
    pub fn write_pin(&self, pin: Pin) -> Result<()> {
        let _lock = self.lock_directory()?;
        self.write_locked_pin(pin)
    }

    /// Replaces or deletes the pin if it is still `expected`: an operator may have just written another.
    pub(super) fn exchange_pin(&self, expected: Option<Pin>, next: Option<Pin>) -> Result<()> {
        let _lock = self.lock_directory()?;
        match next {
            _ if self.read_pin()? != expected => Ok(()),
            Some(pin) => self.write_locked_pin(pin),
            None => fs::remove_file(self.get_pin_file())
                .with_context(|| format!("cannot delete {}", self.get_pin_file().display())),
        }
    }

    fn lock_directory(&self) -> Result<File> {
        let lock = || {
            self.create_directory()?;
            let directory = File::open(self.directory())?;
            directory.lock().map(|()| directory)
        };
        lock().with_context(|| format!("cannot lock {}", self.directory().display()))
    }

    fn write_locked_pin(&self, pin: Pin) -> Result<()> {
        let Pin {
            epoch,
            upgrade_number,
            program_digest,
        } = pin;
        let write_line = |writer: &mut BufWriter<File>| {
            writeln!(writer, "{epoch} {upgrade_number} {program_digest}")
        };
        let path = self.get_pin_file();
        Ok(replace_file(&path, Visibility::Public, write_line)?)
    }
}
