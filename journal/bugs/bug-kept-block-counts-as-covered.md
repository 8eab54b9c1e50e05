# A block that a distant train had kept for a stop counted as its position

- **Found by:** A model tester.
- **Symptom:** `stop-train` said "Train 0 held B1 in west" and covered. The train had never been in `west`, and kept running.
- **Cause:** A client keeps an area's last block while its stop applies. If that was track ahead, it has no border at either end, and its release can be lost.
- **Fix:** An area's only block no longer proves where a path starts. That holds for the clients of 0.4.0 too.
- **Test:** `only_a_connected_path_without_a_border_at_its_ends_confines_a_train`, `crates/cli/tests/crossing/coverage.rs`, and `python/tests/test_network_dispatcher.py`.
- **Cost:** A train that holds one block in its first area is covered only if every area has the order.
