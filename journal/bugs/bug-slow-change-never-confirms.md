# A change whose upload took over 64 s was refused in any window

- **Found by:** A model tester, in [the fix for a console's wait](bug-console-wait-extends-window.md).
- **Symptom:** With a window of 150 s, a change of 279 kB on 260 kbit/s was refused after 84 s.
- **Cause:** Every part had the height of the console's start, and a height that is over 64 steps old is dated at 0.
- **Fix:** Only the first part is dated at the start. Each later one has its own date, and must follow the previous one within the window, as before.
- **Test:** `backdating_ends_with_the_first_part_of_a_change` in `crates/client/tests/blocking_states.rs`.
- **Cost:** The time of an upload that keeps advancing does not count against the window.
