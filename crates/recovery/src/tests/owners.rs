//! Root works in a replica's directory with only the rights of that replica's user. As another user,
//! the tests show only that the steps leave the other files alone.

use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::path::Path;

use super::*;
use crate::ServiceOwner;

const SECRET: &str = "Only root may read or write this.";

fn give_directory(path: &Path) {
    if path.is_dir() && !path.is_symlink() {
        (fs::read_dir(path).unwrap()).for_each(|entry| give_directory(&entry.unwrap().path()));
    }
    if rustix::process::geteuid().is_root() {
        lchown(path, Some(54_321), Some(54_321)).unwrap();
    }
}

impl Fixture {
    /// Gives the directory of replica 0 to another user, after replacing its file `name` with a link to
    /// a file that this user cannot access. Returns that file.
    fn link_foreign_file(&self, name: &str) -> PathBuf {
        let (machine, directory) = (self.get_path("replica-0"), self.get_path("foreign"));
        let (link, target) = (machine.join(name), directory.join("file"));
        for path in [&directory, &machine.join("programs")] {
            fs::create_dir(path).unwrap();
        }
        fs::write(&target, SECRET).unwrap();
        _ = fs::remove_file(&link);
        symlink(&target, link).unwrap();
        give_directory(&machine);
        for (path, mode) in [
            (&target, 0o000),
            (&directory, 0o555),
            (&self.get_path(""), 0o755),
        ] {
            fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
        }
        target
    }
}

/// Asserts that `target` has its first owner and content, and lets the fixture delete it.
#[track_caller]
fn assert_untouched(target: &Path) {
    for path in [target, target.parent().unwrap()] {
        fs::set_permissions(path, Permissions::from_mode(0o700)).unwrap();
    }
    let user = rustix::process::geteuid().as_raw();
    assert_eq!(fs::metadata(target).unwrap().uid(), user);
    assert_eq!(fs::read(target).unwrap(), SECRET.as_bytes());
}

#[test]
fn an_installation_neither_gives_away_nor_overwrites_the_target_of_a_link() {
    for (name, is_installed) in [
        ("programs/link", true),
        ("data/last-move.toml", true),
        ("genesis.snapshot", false),
    ] {
        let fixture = Fixture::create();
        let survivor = fixture.write_survivor("survivor", &fixture.list_records(1..=4), &[]);
        fixture.recover_without_proven_loss(&[&survivor]);
        let target = fixture.link_foreign_file(name);
        let result = fixture.install_output(0, 0);
        assert_untouched(&target);
        assert_eq!(result.is_ok(), is_installed, "{name}: {result:?}");
        let [machine, key_file] = ["replica-0", "replica-0/replica.key"]
            .map(|it| fs::metadata(fixture.get_path(it)).unwrap().uid());
        assert_eq!(key_file, machine);
    }
}

#[test]
fn evidence_lacks_the_target_of_a_link_that_the_replica_cannot_read() {
    let fixture = Fixture::create();
    let target = fixture.link_foreign_file("data/changes.bin");
    let config_path = fixture.get_path("replica-0/replica.toml");
    let result = crate::collect_evidence(&config_path, &fixture.get_path("evidence-0"));
    assert_untouched(&target);
    assert!(
        result
            .err()
            .unwrap()
            .to_string()
            .contains("Permission denied")
    );
    fs::remove_file(fixture.get_path("replica-0/data/changes.bin")).unwrap();
    let evidence = fixture.collect_as(0, "evidence");
    assert!(evidence.join("metadata").exists() && !evidence.join("changes.bin").exists());

    let result = (ServiceOwner::find_for_replica(&config_path).unwrap()).refuse_root(&config_path);
    assert_eq!(result.is_err(), rustix::process::geteuid().is_root());
}
