# A closure of several parts was in force at no height

- **Found by** a model tester. `close` of 4,097 blocks printed `in force` for both parts and one height, at which a block of the first part was occupied.
- **Cause.** Each part had its own check, the second waited seconds for a sensor, and only the last check's height was printed.
- **Fix.** After those waits the console checks all parts again, and prints each part's height. `--json` has `track_height`. One query for all parts
  was rejected: 5 bytes per part would make every replica judge the whole layout.
- **Test.** `each_part_of_a_closure_states_the_height_of_its_check` in crates/cli/tests/dispatch.rs covers the heights, and the test after it the second round.
- **Cost.** One more query per part. The parts are still judged a round trip apart.
