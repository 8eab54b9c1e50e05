# A large layout change under many restrictions missed the deadline at 1x

- **Found by** a model tester. With 8,000 speed limits, a change of 29,000 lengths and 60,000 new blocks made a train wait for seconds.
- **Cause.** Each restriction was compared with each replacement, and the changed blocks were grouped three times.
- **Fix.** An index by retired block, and one grouping. The third fastest execution thread took 0.49 s of processor time instead of 3.02 s.
  Both are single runs of a test build at a load average of about 200 on 32 cores, where the train still waited 1.67 s instead of 7.56 s.
- **Test.** `a_restriction_is_compared_only_with_its_own_replacements` in `crates/change/src/restrictions/tests.rs`.
- **Cost.** None.
