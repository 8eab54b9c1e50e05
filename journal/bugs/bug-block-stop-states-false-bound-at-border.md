# The console promised a bound for a train whose front had passed a border

- **Found by:** A model tester.
- **Symptom:** `stop` printed "may go on for 4 s". A train with its rear in that block, and without contact to its area, was still permitted after twice that time.
- **Cause:** A lapsed area behind the front ends no permission, so that a dead area strands no train. The console printed one cluster's bound.
- **Fix:** After `stop`, `stop-all` or `limit-speed`, the console reads the holders of the restricted blocks, or of the border blocks if those are fewer. It prints `NOT COVERED` with `stop-train` for each restricted
  train at a border, unless the order also restricts its block beyond that border. (The first version accepted any block there, also one far ahead, which a second model tester showed.) The bound states its exception. The train still [runs on](../network-console.md#proofs) until that command.
- **Test:** `train_at_a_border_is_stopped_beyond_it_or_reported` in `crates/cli/tests/crossing/coverage.rs`.
- **Cost:** One query per such block, and two per holder, after the order is in effect.
