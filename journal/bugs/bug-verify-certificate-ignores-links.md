# `verify-certificate` refused a certificate after a key replacement

- **Found by** a model tester.
- **Symptom:** On an observer's machine, a certificate that `dispatch --certificate` had just saved looked forged.
- **Cause:** The command read only `changes.bin`, and `dispatch` did not always save the links that it followed.
- **Fix:** It also reads the links in the log's directory (`--log`). `dispatch --certificate` saves the links if its last certificate needs
  them.
- **Test:** `verify_log` in `crates/cli/tests/change.rs` verifies certificates without `changes.bin`. The test of key replacements also
  does so without the log.
- **Cost:** None.
