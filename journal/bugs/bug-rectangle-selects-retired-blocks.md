# `--rectangle` was refused wherever a block had been retired

- **Found by** a model tester. `stop`, `close` and `limit-speed` were refused for good after a split.
- **Cause.** A retired block keeps a position and a name, and the selectors matched it.
- **Fix.** No selector matches a retired block.
- **Test.** `a_console_with_the_first_files_stops_known_blocks_first_and_then_follows_the_chain` in crates/cli/tests/dispatch_changes.rs.
- **Cost.** None.
