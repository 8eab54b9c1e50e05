# A backup's update deleted the only cluster file that reads its older segments

**Found by** a model tester. After `recover install --cluster` on an observer, the update printed "Saved", and the restored log could not answer for the earlier epoch.

**Cause.** The update replaced the public files, and never saved `before-epoch-N`. `restore --cluster` dropped them too.

**Fix.** A backup has each intact `before-epoch-N`. When the epoch of the cluster file changes, both commands keep the saved public files under that name.

**Test.** `an_update_keeps_the_public_files_of_an_earlier_epoch`.

**Cost.** One genesis and layout per recovery.
