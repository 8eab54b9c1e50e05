//! A device either stores its files, or does not start.

mod support;

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use support::*;
use vumara_authority::HeldBlock;
use vumara_client::{LinkStore, SessionId, WriteBarrier};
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

#[test]
fn stored_blocks_are_restored_unless_they_are_damaged_or_replaced() {
    let (directory, mut mock) = (tempfile::tempdir().unwrap(), MockCluster::new());
    let path = (directory.path()).join(format!("{}-1.blocks", mock.cluster.id));
    let mut restart = |blocks: &[HeldBlock]| {
        let mut store = LinkStore::open(directory.path(), &mut mock.client).unwrap();
        let restored = store.load_blocks(&mock.client, DeviceId(1));
        (store.save_blocks(&mock.client, DeviceId(1), blocks.to_vec())).unwrap();
        restored
    };
    let mut blocks = create_grant(&[0, 2]).authority;
    (blocks[0].speed_limit_kmh, blocks[1].is_stopped) = (Some(30), true);
    assert_eq!(restart(&blocks), []);
    assert_eq!(restart(&blocks), blocks);
    let mut bytes = fs::read(&path).unwrap();
    let stop_index = bytes.len() - 2;
    bytes[stop_index] = 0;
    fs::write(&path, bytes).unwrap();
    assert_eq!(restart(&[]), []);
    assert!(!path.exists());
}

#[test]
fn session_is_stored_only_after_the_blocks_of_another_store() {
    let mut mock = MockCluster::new();
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut stores =
        [0, 1].map(|it| LinkStore::open(directories[it].path(), &mut mock.client).unwrap());
    let (client, train, session) = (&mock.client, DeviceId(1), SessionId::default());
    let [first_path, second_path] =
        [0, 1].map(|it| (directories[it].path()).join(format!("{}-1.session", mock.cluster.id)));
    // The first writer cannot replace this directory, and then blocks on its warning.
    fs::create_dir(first_path).unwrap();
    let lock = std::io::stderr().lock();
    stores[0].save_session(client, train, session).unwrap();
    (stores[0].save_blocks(client, train, create_grant(&[0]).authority)).unwrap();
    let barrier = WriteBarrier::new(&stores).unwrap();
    stores[1].queue_barrier(client, barrier).unwrap();
    stores[1].save_session(client, train, session).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    let was_stored = second_path.exists();
    drop((lock, stores));
    assert_eq!((was_stored, second_path.exists()), (false, true));
}
