# The JSON of a held closure had no `track`

- **Found by** a model tester, as a lead.
- **Symptom.** `--json close` and `--json show-restriction` omitted `track` while a train held a block, although scripts are told to test `track.state`.
- **Cause.** The console checked only closures whose reply had `is_in_force`.
- **Fix.** It checks every closure, and the text follows that check.
- **Test.** `a_held_closure_has_a_track_state` in `crates/cli/tests/dispatch.rs`.
- **Cost.** One more round trip for a held closure.
