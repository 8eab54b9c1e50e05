# A path with `~` was taken literally, and UTF-16 certificates were refused

- **Found by:** A model tester, with files as people save them.
- **Symptom:** With `data_directory = "~/data"`, a replica created a directory named `~` and started without its vote history. `verify-certificate` and `--verify-proof` refused what PowerShell's `>` writes. Python reported a pasted no-break space only as "Invalid value".
- **Cause:** No shell expands a TOML string. The two commands had their own reader.
- **Fix:** The replica refuses to create a directory that begins with `~` or `$`. Both commands use `read_text`, and Python quotes the line.
  Of 21 to 49 variants each of the cluster, replica, network, parameter, key and layout files, no other was misread. Change files are binary, and five kinds of damage were refused.
- **Test:** Cases in `crates/cli/tests/configuration.rs`, `replica.rs` and `dispatch.rs`; `test_a_syntax_error_shows_a_pasted_no_break_space`.
- **Cost:** None.
