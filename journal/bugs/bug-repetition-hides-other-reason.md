# A second gang's closure counted as a repetition of the first

- **Found by:** A model tester, after an accident report about confused closures.
- **Symptom:** `close B5 --id 40 --reason "Gang B"` said `Already imposed 40`, although that closure was gang A's. Nothing recorded gang B, whose protection ended with gang A's lift.
- **Cause:** A repetition compared only the owner and the blocks.
- **Fix:** It also compares the reason, for every kind of order, and the refusal quotes the stored one. The network libraries compare it too.
- **Test:** `closure_with_another_reason_is_no_repetition` in `crates/cli/tests/dispatch_orders.rs`.
- **Cost:** A repetition must have the same `--reason`.
