# `recover install` gave root's files to a replica's user

**Found by** a model tester.

**Symptom.** With a symbolic link in `programs/`, root's step 3 changed the owner of the link's target. Other links made it overwrite or copy root's files.

**Cause.** Root opened and changed the owner of paths that the replica controls, including all in `replica.toml`.

**Fix.** `collect` and `install` read their own inputs as root, and access the replica's files on a thread that has become its user. Root changes the owner only of a new mount point, through a descriptor. `upgrade stage`, `upgrade pin` and `backup` refuse root. `O_NOFOLLOW` alone was rejected, since it leaves the paths in `replica.toml`.

**Test.** `recovery/src/tests/owners.rs` and `cli/tests/backup.rs`, which show the privileges only when root runs them.

**Cost.** The replica's user must be able to reach its directory by the absolute path, as its service does.

A second model tester found that the first version took "Permission denied" for damage, and so left out the intact logs of a replica that ran as root in another user's directory. `collect` now fails there.
