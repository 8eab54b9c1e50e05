//! A device either stores its files, or does not start.

mod support;

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use support::*;
use vumara_client::LinkStore;
use vumara_protocol::DeviceId;

#[test]
fn a_full_disk_is_refused_at_the_start() {
    if std::env::var_os("HAS_FILE_SIZE_LIMIT").is_none() {
        let script = "trap '' XFSZ; ulimit -f 0; exec \"$0\" a_full_disk";
        let output = (Command::new("sh").args(["-c", script]))
            .arg(std::env::current_exe().unwrap())
            .env("HAS_FILE_SIZE_LIMIT", "1")
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        return assert!(text.contains("ok. 1 passed"), "{text}");
    }
    let directory = tempfile::tempdir().unwrap();
    let error = LinkStore::open(directory.path(), &mut MockCluster::new().client).err();
    assert!(error.unwrap().message.contains("cannot store links"));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn a_directory_with_an_unreadable_parent_stores_files() {
    // Root would ignore the mode. This affects only this thread and those that it starts.
    let mut sets = capabilities(None).unwrap();
    sets.effective = CapabilitySet::empty();
    set_capabilities(None, sets).unwrap();
    let (parent, mut mock) = (tempfile::tempdir().unwrap(), MockCluster::new());
    let directory = parent.path().join("links");
    fs::create_dir(&directory).unwrap();
    fs::set_permissions(parent.path(), Permissions::from_mode(0o100)).unwrap();
    let mut store = LinkStore::open(&directory, &mut mock.client).unwrap();
    store.save_stop(&mock.client, DeviceId(1), true).unwrap();
    drop(store);
    fs::set_permissions(parent.path(), Permissions::from_mode(0o700)).unwrap();
    assert_eq!(fs::read_dir(directory).unwrap().count(), 1);
}

#[test]
fn a_stop_file_that_cannot_be_examined_counts_as_a_stop() {
    let (directory, mut mock) = (tempfile::tempdir().unwrap(), MockCluster::new());
    let path = directory.path().join(format!("{}-1.stop", mock.cluster.id));
    symlink(&path, &path).unwrap();
    let mut store = LinkStore::open(directory.path(), &mut mock.client).unwrap();
    assert!(store.has_stop(&mock.client, DeviceId(1)));
    assert!(!store.has_stop(&mock.client, DeviceId(2)));
}
