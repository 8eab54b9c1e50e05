# `--certificate` omitted the check of a closure

- **Found by** a model tester. `close` printed NOT PROTECTED at height 8. The file had only height 7, with `is_in_force` true.
- **Cause.** The file was written from the commands' replies, and the checks are kept apart from those.
- **Fix.** The certificates of the printed checks follow those of the commands.
- **Test.** `a_closure_s_parts_are_checked_again_and_those_certificates_are_saved` in crates/cli/tests/dispatch.rs.
- **Cost.** One more line per checked closure.
