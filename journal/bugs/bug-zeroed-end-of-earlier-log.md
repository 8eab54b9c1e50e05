# A log of an earlier version with a zeroed end counts as intact (open)

- **Found by:** A model tester, in 1 of 526 recoveries from damaged directories.
- **Symptom:** The end of a log of 8392d80 was overwritten with zeros. `recover` printed `intact`, exited with 0 and lost 25 heights.
- **Cause:** Versions 1 and 2 [filled new segments with zeros](bug-zeroed-log-counts-as-intact.md), and stored no synced length.
- **Why no fix exists:** The damaged log equals, byte for byte, the intact one of a replica that stopped before those writes. Counting every such log
  as damaged would halt each upgrade. Version 3 detects the damage once the old segments are pruned.
- **Test:** `a_zeroed_end_of_a_log_of_version_2_is_corruption` in `crates/storage/tests/recovery.rs`, an expected failure.
