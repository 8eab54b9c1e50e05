# A Python network train ran on the first layout if a difference was missing

- **Found by:** A model tester.
- **Symptom:** With a `changes.bin` that lacked a layout's difference, `load_network` only warned. The train checked its paths and borders against the first layout, where Rust refuses to start.
- **Cause:** The fallback served programs that had replaced `layout.bin` by an export, to which the differences do not apply from the start.
- **Fix:** The differences now apply from the link whose digest `layout.bin` has. If they do not lead to the newest digest, `NetworkTrain` raises `ConfigError`. The network still loads, so that a damaged file prevents no stop order.
- **Test:** `python/tests/test_changed_topology.py`.
- **Cost:** One area's damaged file keeps the train from starting in all areas, as in Rust.
