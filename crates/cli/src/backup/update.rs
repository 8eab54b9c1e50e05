//! The files of a backup while it is updated. Nothing is deleted before the new index is committed.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use vumara_service::upgrade::Pin;

use super::store::{Entry, Store};

pub struct Update<'a> {
    pub store: &'a Store,
    /// Those of the earlier backup, until they are replaced.
    pub files: BTreeMap<String, Entry>,
    /// What is damaged, but does not keep the other files from being saved.
    pub faults: Vec<String>,
}

/// Returns the names of the regular files in `directory`, which may be missing.
pub fn list_file_names(directory: &Path) -> Result<Vec<String>> {
    let entries: Vec<_> = match fs::read_dir(directory).and_then(Iterator::collect) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.with_context(|| format!("cannot list {}", directory.display()))?,
    };
    let files = entries.iter().filter(|entry| entry.path().is_file());
    Ok(Vec::from_iter(
        files.filter_map(|entry| entry.file_name().into_string().ok()),
    ))
}

impl<'a> Update<'a> {
    pub fn new(store: &'a Store, files: BTreeMap<String, Entry>) -> Self {
        Self {
            store,
            files,
            faults: Vec::new(),
        }
    }

    /// Returns the path of the saved content of `name`, if that is intact.
    pub fn find_intact_file(&self, name: &str) -> Option<PathBuf> {
        self.store.verify_file(name, self.files.get(name)?).ok()
    }

    /// Copies `source`, unless `name` has an intact copy of it. Returns `None` if it does not exist.
    pub fn copy_file(&self, name: &str, source: &Path) -> Result<Option<Entry>> {
        match self.files.get(name) {
            Some(entry) if entry.has_source(source) && self.find_intact_file(name).is_some() => {
                Ok(Some(*entry))
            }
            _ => self.store.add_file(source),
        }
    }

    /// Saves `source` as `name`, if it exists.
    pub fn add_file(&mut self, name: &str, source: &Path) -> Result<()> {
        let entry = self.copy_file(name, source)?;
        self.files.extend(entry.map(|it| (name.into(), it)));
        Ok(())
    }

    /// Reports that the source of `name` is not saved. The backup keeps its earlier copy, if it has one.
    pub fn report_source(&mut self, source: &Path, error: &anyhow::Error) {
        self.faults.push(format!("{}: {error:#}", source.display()));
    }

    /// Lists what is left of the saved `name` under another name if it is damaged, so that the backup
    /// can be restored without it.
    pub fn check_saved_file(&mut self, name: &str) -> Result<()> {
        let Some(Err(error)) = (self.files.get(name)).map(|it| self.store.verify_file(name, it))
        else {
            return Ok(());
        };
        let entry = self.files.remove(name).expect("it was just read");
        let remains = self
            .store
            .add_file(&self.store.get_object_path(entry.digest))?;
        (self.files).extend(remains.map(|it| (format!("{name}.damaged"), it)));
        (self.faults).push(format!("{error}, and no intact source exists"));
        Ok(())
    }

    /// Makes the files below `prefix` the staged programs and the pin in `directory`, unless it has none.
    pub fn add_programs(&mut self, prefix: &str, directory: &Path) -> Result<()> {
        let mut names = list_file_names(directory)?;
        names.retain(|name| name == Pin::FILE_NAME || hex::decode(name).is_ok());
        let is_deleted = |name: &str| {
            let name = name
                .strip_prefix(prefix)
                .and_then(|it| it.strip_prefix('/'));
            name.is_some_and(|name| !names.is_empty() && names.iter().all(|it| it != name))
        };
        self.files.retain(|name, _| !is_deleted(name));
        for name in &names {
            let (saved_name, source) = (format!("{prefix}/{name}"), directory.join(name));
            match self.copy_file(&saved_name, &source)? {
                Some(entry)
                    if *name == hex::encode(entry.digest.0)
                        || (name == Pin::FILE_NAME && entry.byte_count > 0) =>
                {
                    self.files.insert(saved_name, entry);
                }
                Some(_) => self.report_source(&source, &anyhow::anyhow!("the file is damaged")),
                None => {}
            }
        }
        let saved_names = self.files.keys().filter(|name| name.starts_with(prefix));
        (Vec::from_iter(saved_names.cloned()).iter())
            .try_for_each(|name| self.check_saved_file(name))
    }
}
