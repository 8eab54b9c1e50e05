# A stop missed a block whose name had moved to another area

- **Found by:** A model tester, by reading. A model reproduced it.
- **Symptom:** West renamed `B0`, and east then named a block `B0`. From a console that had missed both changes, `stop B0` stopped only west's track, with status 0. A console that had missed only the second change was right.
- **Cause:** A stop goes only to the areas whose stored layouts have its names.
- **Fix:** If the order shows that a name is retired, the console reads the other areas' layouts after the stop. If one has the name, it says `INCOMPLETE` and exits with 3. A repetition then reaches that block.
- **Not chosen:** Asking every area for each stop makes a dead area delay all of them. Imposing the rest at once needs a second identifier in an area that has a part already.
- **Test:** `stop_is_incomplete_if_its_name_has_moved_to_another_area` in `crates/cli/tests/crossing/changes.rs`.
- **Cost:** A console's first stop of a retired name is incomplete while a neighbouring area is dead. The stop itself is not delayed. Areas without keys are not asked: a second model tester showed that any distant change then made a complete stop fail.
