# A train on a disturbed sensor was drawn in a clear block

- **Found by** a model tester. It was drawn 1,200 m behind its block.
- **Cause.** Without an occupied block the position was the first held one.
- **Fix.** It is the first held block that is not clear, and the panel says that it is unknown. It also says so if a failed sensor lies
  behind the first occupied block.
- **Test.** `test_shows_how_far_a_train_may_go_and_where_it_may_be` in tests/test_dashboard.py.
- **Cost.** None.
