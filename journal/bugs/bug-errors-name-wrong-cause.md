# Errors named the wrong cause, or none

- **Found by:** A model tester, as a new user.
- **Symptom:** A block without switches got the advice to add controllers. A network in place of a cluster, or the reverse, was a missing file, and an OpenStreetMap file "not valid UTF-8". A retired block had "no name", and a name as a border's `cluster_id` an "invalid string length".
  `--follow` waited silently beyond the log's end. Python accepted area names and guests that Rust refuses. The manual said that fields need a layout `version`, which no reader checks.
- **Cause:** Each place passed on the error of the layer below.
- **Fix:** Each names the cause and the remedy, and the manual states the true rule.
- **Test:** `errors_name_the_kind_of_a_wrong_directory_file_or_identifier`, `follower_says_that_it_waits_for_a_height_beyond_the_log`, `python/tests/test_network_file.py`, and cases in `crates/cli/tests/change.rs` and `switch_control.rs`.
- **Cost:** None.
