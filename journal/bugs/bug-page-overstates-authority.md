# The control room gave all held blocks as a train's authority

- **Found by** a model tester. It said 1,600 m where an obstacle allowed 400 m, and the same for a stopped or silent train.
- **Cause.** The panel used the train's path, without rules 11 and 12.
- **Fix.** The authority ends before the first block that the last reply forbids. A stopped or silent train has none.
- **Test.** `test_shows_how_far_a_train_may_go_and_where_it_may_be` in tests/test_dashboard.py.
- **Cost.** None.
