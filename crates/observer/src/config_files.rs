//! Tells whether the files of a cluster have changed. Loading them verifies every change of its history.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use vumara_config::{ClusterConfig, ClusterDirectory};

/// A file's inode, length, and time of its last change in seconds and nanoseconds.
type FileStamp = (u64, u64, i64, i64);

#[derive(Default)]
pub(crate) struct ConfigFiles {
    /// Those from before the last successful load.
    stamps: Option<[Option<FileStamp>; 3]>,
}

impl ConfigFiles {
    /// Returns the result of `load`, unless the files of `config` are as before its last success.
    pub(crate) fn load_if_changed<T>(
        &mut self,
        config: &ClusterConfig,
        load: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        self.load_from_files(&config.path, &config.get_link_directory(), load)
    }

    fn load_from_files<T>(
        &mut self,
        cluster_file: &Path,
        link_directory: &Path,
        load: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        // Statements are renamed into the link directory, which changes its stamp.
        let changes_file = cluster_file.with_file_name(ClusterDirectory::CHANGES_FILE);
        let stamps = Some([cluster_file, &changes_file, link_directory].map(|path| {
            (path.metadata().ok()).map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
        }));
        if stamps == self.stamps {
            return None;
        }
        load().inspect(|_| self.stamps = stamps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_loaded_once_per_change_and_again_after_a_failure() {
        let directory = tempfile::tempdir().unwrap();
        let [cluster_file, changes_file, links] =
            ["cluster.toml", ClusterDirectory::CHANGES_FILE, "links"]
                .map(|name| directory.path().join(name));
        let mut files = ConfigFiles::default();
        let mut count_loads = |result: Option<()>| {
            let mut load_count = 0;
            for _ in 0..3 {
                files.load_from_files(&cluster_file, &links, || {
                    load_count += 1;
                    result
                });
            }
            load_count
        };
        assert_eq!([None, Some(()), Some(())].map(&mut count_loads), [3, 1, 0]);
        for (path, text) in [
            (&cluster_file, "1"),
            (&changes_file, "1"),
            (&changes_file, "12"),
        ] {
            std::fs::write(path, text).unwrap();
            assert_eq!(count_loads(Some(())), 1);
        }
        std::fs::create_dir(&links).unwrap();
        assert_eq!(count_loads(Some(())), 1);
    }
}
