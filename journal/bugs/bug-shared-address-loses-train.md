# A shared address showed empty track instead of its train

- **Found by** a model tester. The train had left the viewport by the time the address was opened.
- **Cause.** The map follows only a train that was visible.
- **Fix.** A train from an address counts as followed.
- **Test.** `test_a_shared_address_shows_a_train_that_has_left_its_viewport` in tests/test_dashboard.py.
- **Cost.** None.
