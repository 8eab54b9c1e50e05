# A closure over a retired block was never in force

- **Found by** a model tester. After a split, `show-restriction` said that the retired block had no valid report.
- **Cause.** The check included retired blocks, which have no sensor.
- **Fix.** `CheckClosure` judges only live blocks. A closure without any is not in force.
- **Test.** `a_closure_is_judged_by_its_live_blocks_in_one_state` in crates/execution.
- **Cost.** None.
