# The network check accepted partly shared track

- **Found by:** A model tester.
- **Symptom:** `layout check` and `init` accepted two areas that had 300 m of track in common.
- **Cause:** Only a block that lay wholly on one other area was reported.
- **Fix:** It also reports over 50 m within 1 m, and over 5 m in parallel, between imports or at a track end: see [duplicate-track](../duplicate-track.md).
- **Test:** `defects_are_refused_with_their_names` and `shallow_flyover_is_no_shared_track_but_an_imprecise_copy_is` in `crates/layout/tests/network.rs`.
- **Cost:** A network with such track accepts only a layout change that corrects it.
