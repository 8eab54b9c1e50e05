# A damaged `changes.bin` kept every stop order from being sent

- **Found by** a model's code review. With a truncated file, even `stop-all` exited with 1.
- **Cause.** Every subcommand failed unless the whole file verified, although the replicas have a copy of it.
- **Fix.** The three stops print a warning, and continue with the links that verify. Other commands still refuse. A model tester then found that
  a damaged difference stayed in use, so a stop of an added block was not sent. The console now drops the differences and downloads them again.
- **Test.** `a_stop_goes_out_despite_a_damaged_file_of_changes` in crates/cli/tests/dispatch_changes.rs.
- **Cost.** Such a stop starts from older replica keys, like one from a console without the file.
