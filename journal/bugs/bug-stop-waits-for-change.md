# A stop from an outdated console waited for a key's activation or a download

- **Found by** a model tester. `stop B1` took 4 to 33 s during a key replacement, and 7 to 14 s each time after a large layout change.
- **Cause.** Before any command the console waited until the newest link could be published, and downloaded every missing layout. It saved
  none.
- **Fix.** The stop is the session's first command. Following the chain waits for no activation, and saves `changes.bin`.
- **Test.** The first and third tests in crates/cli/tests/dispatch_changes.rs.
- **Cost.** Blocks that the console's layout lacks, and that succeed no block in it, are still stopped only after the download. Resolving
  selectors on the replicas would avoid that, but lets one dispatcher make them scan the whole layout in every batch.
