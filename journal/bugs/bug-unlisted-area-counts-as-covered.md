# An area that the network file lacked counted as covered

- **Found by:** A model tester.
- **Symptom:** With a `network.toml` from before an area was appended, `stop-train` said that it covered a train that ran there, and `stop-all` exited with 0.
- **Cause:** "Every area has the order" compared with the file's list.
- **Fix:** It also needs each area's current layout, and no border to an unlisted cluster. The console names that cluster and exits with 6, also for `stop-all`, a prefix or a rectangle.
- **Test:** `single_block_unlisted_area_and_refusal_prove_nothing` in `crates/cli/tests/crossing/coverage.rs`, and `python/tests/test_network_dispatcher.py`.
- **Cost:** `stop-all` loads the layouts after its stops. A library whose layout of an area is outdated no longer has this proof. Python's `load_network` reads only `layout.bin`, so that lasts from an area's first layout change.
