# A console that was one change behind knew neither new blocks nor new dispatchers

- **Found by** a model tester. `stop B8` and `--keys added.keys` failed with exit status 1.
- **Cause.** Names and keys were resolved before the chain was followed.
- **Fix.** A name that the files lack is resolved again in the current layout. For keys that the roster lacks, the console fetches the links
  first.
- **Test.** `a_console_with_the_first_files_stops_known_blocks_first_and_then_follows_the_chain` in crates/cli/tests/dispatch_changes.rs.
- **Cost.** A misspelt name is refused only after a session has opened, or after the timeout if the cluster is down.
