# Track that returned after a diversion of equal length had lost its restrictions

- **Found by** a model's code review of the [fix for longer diversions](bug-diversion-drops-restriction.md).
- **Symptom.** One change replaced a restricted block by other track with the same ends and length. The next added the block again beside the
  diversion, without the restriction.
- **Cause.** Equal ends and lengths counted as the same track.
- **Fix.** The lines between the boundaries must be equal too. Otherwise the restriction keeps the retired block, and the second change is refused.
  A diversion without a boundary of its own has the same line, and no layout can tell it from the original. The original's return then draws a
  link along a block that stays. That is refused with `DuplicateTrack` while the block has a restriction or a holder.
- **Test.** `track_that_a_diversion_of_equal_length_replaces_stays_restricted` in `crates/change/src/restrictions/tests.rs`.
- **Cost.** A split on a curve looks like a diversion, so its restrictions must be imposed again before a later change adds a block. A loop that
  is drawn on its main line can be added only while that line has no restriction and no holder. Batches of the released rules replay as before.
