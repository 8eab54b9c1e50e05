# A log of an earlier version with a zeroed end counts as intact

- **Found by:** A model tester, in 1 of 526 recoveries from damaged directories.
- **Symptom:** The end of a log of 8392d80 was overwritten with zeros. `recover` printed `intact`, exited with 0 and lost 25 heights.
- **Cause:** Versions 1 and 2 [filled new segments with zeros](bug-zeroed-log-counts-as-intact.md), and stored no synced length.
- **Fix:** `recover` counts no such log as intact, and still uses its records. The damaged log equals, byte for byte, that of a replica which stopped
  earlier. We first concluded that no fix exists, because a replica that distrusted such logs would halt each upgrade. But only `recover` needs the proof.
  To a running cluster, that disk is an old one, and one of the 2 faults.
- **Test:** `a_log_whose_zeroed_end_looks_unwritten_is_not_intact`.
