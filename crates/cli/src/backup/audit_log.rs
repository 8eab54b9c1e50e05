//! Saves an audit log. The saved segments stay one log: a segment is replaced only by one that has all
//! of its batches, and added only after the one that it follows. No saved file is deleted.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Bound::{Excluded, Unbounded};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::seq::SliceRandom;
use vumara_config::{ClusterConfig, read_published_changes, read_statements};
use vumara_observer::log::{LabelRecord, SegmentFile, SegmentHeader, SegmentSpan, list_segments};
use vumara_service::upgrade::Installation;

use super::store::Entry;
use super::update::{Update, list_file_names};
use super::{AUDIT_DIRECTORY, PROGRAM_DIRECTORY, PROVISIONING_FILE};

/// How much of the unchanged segments one update reads again. Which ones is random.
const MAX_VERIFIED_BYTES: u64 = 4 << 30;
/// The record of the last upgrade that the observer has followed.
const UPGRADE_FILE: &str = "upgrade";

fn format_name(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default();
    format!("{AUDIT_DIRECTORY}/{}", name.display())
}

/// Returns the segment that a backup has as `name`, if that is a segment's name.
pub fn parse_segment_name(name: &str) -> Option<SegmentFile> {
    SegmentFile::parse_path(Path::new(name))
}

impl Update<'_> {
    pub fn add_audit_log(&mut self, cluster: &ClusterConfig, directory: &Path) -> Result<()> {
        let doubtful_names = self.select_doubtful_segments();
        let (mut newest, mut last_saved_name) = (None, None);
        // A running observer may close the newest segment meanwhile, and add another.
        while directory.exists() {
            let mut files = list_segments(directory)?;
            if files.last() <= newest.as_ref() {
                break;
            }
            files.retain(|file| newest.as_ref() <= Some(file));
            for file in &files {
                let name = format_name(&file.path);
                let is_current = (self.files.get(&name))
                    .is_some_and(|it| !doubtful_names.contains(&name) && it.has_source(&file.path));
                if is_current || self.add_segment(cluster, file, last_saved_name.as_ref())? {
                    last_saved_name = Some(name);
                }
            }
            newest = files.pop();
        }
        // A recovery copies a log beside `provisioning.key`, and then moves it away.
        let is_moved = !directory.exists() && self.files.contains_key(PROVISIONING_FILE);
        if newest.is_none() && !is_moved && self.iter_segment_names().next().is_some() {
            let error = anyhow!(
                "the audit log has no segment, so the saved one is unchanged. Mount its volume, pass --log, or restore it"
            );
            self.report_source(directory, &error);
        }
        // Otherwise they belong to a log that has replaced a lost one.
        if last_saved_name.is_some() || self.iter_segment_names().next().is_none() {
            self.add_other_files(cluster, directory)?;
        }
        let programs = format!("{AUDIT_DIRECTORY}/{PROGRAM_DIRECTORY}");
        self.add_programs(&programs, &directory.join(PROGRAM_DIRECTORY))?;
        let other_names = (self.files.keys())
            .filter(|name| name.starts_with(AUDIT_DIRECTORY) && parse_segment_name(name).is_none());
        let names = Vec::from_iter(other_names.cloned().chain(doubtful_names));
        (names.iter()).try_for_each(|name| self.check_saved_file(name))
    }

    /// Returns them in the order of the log.
    fn iter_segment_names(&self) -> impl DoubleEndedIterator<Item = &String> {
        (self.files.keys()).filter(|name| parse_segment_name(name).is_some())
    }

    /// Returns the saved segments that have the wrong length, or that a sample shows to be damaged.
    fn select_doubtful_segments(&self) -> BTreeSet<String> {
        let mut names = Vec::from_iter(self.iter_segment_names());
        names.shuffle(&mut rand::rng());
        let mut byte_count = 0;
        names.retain(|name| {
            let entry = &self.files[*name];
            byte_count += entry.byte_count;
            match byte_count <= MAX_VERIFIED_BYTES {
                true => self.find_intact_file(name).is_none(),
                false => !self.store.has_length(entry),
            }
        });
        names.into_iter().cloned().collect()
    }

    fn read_span(
        &self,
        cluster: &ClusterConfig,
        name: &str,
        entry: &Entry,
    ) -> Result<(SegmentFile, SegmentSpan)> {
        let file = SegmentFile {
            path: self.store.get_object_path(entry.digest),
            ..parse_segment_name(name).expect("the name is that of a segment")
        };
        let span = SegmentSpan::read(&file, cluster)?;
        Ok((file, span))
    }

    /// Returns whether the backup now has a copy of `source`, which is an earlier one if `source` is
    /// damaged. It has one of `last_saved_name`, so a gap after that segment shows no other log.
    fn add_segment(
        &mut self,
        cluster: &ClusterConfig,
        source: &SegmentFile,
        last_saved_name: Option<&String>,
    ) -> Result<bool> {
        let Some(entry) = self.store.add_file(&source.path)? else {
            return Ok(false);
        };
        let name = format_name(&source.path);
        let saved = self.files.get(&name);
        if saved.is_none_or(|saved| saved.digest != entry.digest) {
            let is_foreign =
                SegmentHeader::read(source).is_ok_and(|it| it.0.cluster_id != cluster.cluster_id);
            match self.fits_saved_log(cluster, &name, &entry, last_saved_name) {
                Ok(true) => {}
                Err(error) if !is_foreign => {
                    // Its intact records are better than none, but not than a saved copy.
                    let is_same_segment = saved.map(|saved| self.has_header_of(source, saved));
                    self.report_source(&source.path, &error);
                    if let Some(is_same_segment) = is_same_segment {
                        return Ok(is_same_segment);
                    }
                }
                _ => bail!(
                    "{} does not continue the saved audit log. If that was lost, stop the observer and \
                     restore it. Otherwise give another --output",
                    source.path.display()
                ),
            }
        }
        self.files.insert(name, entry);
        Ok(true)
    }

    fn has_header_of(&self, source: &SegmentFile, saved: &Entry) -> bool {
        let read_header = |file: &SegmentFile| Some(SegmentHeader::read(file).ok()?.0);
        let saved = SegmentFile {
            path: self.store.get_object_path(saved.digest),
            ..*source
        };
        read_header(source).is_some_and(|header| read_header(&saved) == Some(header))
    }

    /// Compares `entry` with the intact ones of the saved `name` and its neighbours. Fails if it is damaged.
    fn fits_saved_log(
        &self,
        cluster: &ClusterConfig,
        name: &String,
        entry: &Entry,
        last_saved_name: Option<&String>,
    ) -> Result<bool> {
        let (file, span) = self.read_span(cluster, name, entry)?;
        let read_saved_span =
            |name: &String| Some(self.read_span(cluster, name, self.files.get(name)?).ok()?.1);
        let is_segment = |name: &&String| parse_segment_name(name).is_some();
        let previous = (self.files.range::<String, _>(..name).map(|it| it.0))
            .rfind(is_segment)
            .filter(|&it| Some(it) != last_saved_name);
        let next = (self
            .files
            .range::<String, _>((Excluded(name), Unbounded))
            .map(|it| it.0))
        .find(is_segment);
        Ok(
            read_saved_span(name).map_or(Ok(true), |saved| span.extends(&file, &saved))?
                && (previous.and_then(read_saved_span)).is_none_or(|it| span.follows(&it))
                && (next.and_then(read_saved_span)).is_none_or(|it| it.follows(&span)),
        )
    }

    /// Adds what the segments need: statements, changes, labels, evidence of forks and discarded bytes.
    fn add_other_files(&mut self, cluster: &ClusterConfig, directory: &Path) -> Result<()> {
        for file_name in list_file_names(directory)? {
            let source = directory.join(&file_name);
            let name = format_name(&source);
            if file_name.ends_with(".tmp") || parse_segment_name(&name).is_some() {
                continue;
            }
            let Some(entry) = self.copy_file(&name, &source)? else {
                continue;
            };
            let result = match file_name == UPGRADE_FILE {
                true => (Installation::open_for_observer(directory, cluster).read_record()?)
                    .map(drop)
                    .context("the file is damaged"),
                false => self.check_other_file(&name, &entry),
            };
            match result {
                Ok(()) => _ = self.files.insert(name, entry),
                Err(error) => self.report_source(&source, &error),
            }
        }
        Ok(())
    }

    /// Fails unless `entry` is readable, and has what the saved `name` has.
    fn check_other_file(&self, name: &str, entry: &Entry) -> Result<()> {
        let (path, saved) = (
            self.store.get_object_path(entry.digest),
            self.find_intact_file(name),
        );
        let count_entries = |path: &Path| -> Result<Option<usize>> {
            Ok(match name.rsplit('.').next() {
                Some("manifest" | "replacement") => Some(read_statements(path)?.len()),
                Some("bin") => Some(read_published_changes(path)?.len()),
                Some("labels") => {
                    serde_json::from_slice(&fs::read(path)?).map(|_: LabelRecord| Some(0))?
                }
                _ => None,
            })
        };
        let has_saved_content = match (count_entries(&path).context("the file is damaged")?, saved)
        {
            (_, None) => true,
            (Some(count), Some(saved)) => count_entries(&saved).unwrap_or(None) <= Some(count),
            // The other files are written once, or appended to.
            (None, Some(saved)) => fs::read(path)?.starts_with(&fs::read(saved)?),
        };
        ensure!(
            has_saved_content,
            "the file lacks content of its saved copy"
        );
        Ok(())
    }
}
