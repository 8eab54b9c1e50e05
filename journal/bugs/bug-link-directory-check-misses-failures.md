# A device started with a link directory that could store nothing

**Found by** a model tester.

**Symptom.** On a full disk, or below a parent with mode 0711, a device started, only warned, and trusted a replaced key again after its restart.

**Cause.** The check at the start tested only the permission to write. Each write also synced the parent of the directory, even if the directory existed. By reading, a failed `stat` of a stop file counted as no stop, and nothing synced a manifest whose writer had been killed after the rename.

**Fix.** Both clients write, sync and delete a file of 4 KiB after loading, which also syncs the directory. They sync the parent only after creating the directory. A stop file that cannot be examined counts as a stop.

**Test.** `crates/client/tests/link_directory.rs` and `python/tests/test_link_store.py`.

**Cost.** Two syncs at each start, for each area of a network's train.
