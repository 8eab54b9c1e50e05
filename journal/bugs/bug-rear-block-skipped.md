# A train ignored the block under its rear

- **Found by** a model tester.
- **Symptom.** Across a border, a train was permitted although its rear's area had refused it, or had shown a stop: in a superseded reply, in the reply to an open, or before a restart.
- **Cause.** Both clients skipped a block behind the front whenever they had no permission for it. Only stop orders were stored, and only for areas with keys.
- **Fix.** Each area's client keeps the [last known state](../known-blocks.md) of every held block, and stores it. An unknown block gives no permission. A stored stop applies without keys and across
  `restart_train`, and a stop lasts until its area has answered the release.
- **Test.** `python/tests/test_permission_model.py`, and the restarts in `crates/cli/tests/crossing/stops.rs` and `python/tests/test_network.py`.
- **Cost.** While its path crosses a border, a train writes a small file whenever its blocks or their limits change, on the store's thread. A train that restarts without that file, with its rear in a dead area, waits for the area.
