# A Rust network train refused an exported layout

- **Found by:** A model tester, by reading.
- **Symptom:** With the output of `vumara change export-layout` as an area's `layout.bin`, `NetworkServiceConfig::load` failed.
- **Cause:** It used the replicas' loader, which accepts only the initial layout.
- **Fix:** Like Python, it takes an export, and applies the later differences in `changes.bin`. The replicas check its digest.
- **Test:** `train_starts_with_an_exported_layout_that_is_newer_or_older_than_its_changes`.
- **Cost:** A layout that the cluster has never had now shows as `LayoutMismatch`, instead of at the load.
