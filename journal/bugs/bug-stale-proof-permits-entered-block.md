# An old proof permitted a train inside a junction

- **Found by** a model tester.
- **Symptom.** After an outage of 25 s, a train inside a junction got a new permission over a switch whose controller had been silent for that long.
- **Cause.** Both clients applied an unconfirmed block's earlier validity only to blocks ahead of the front.
- **Fix.** It applies to entered blocks too.
- **Test.** `python/tests/test_permission_model.py`, and `unconfirmed_block_is_permitted_only_if_it_was_before`.
- **Cost.** A train inside a block whose last report is an old `Clear` waits for the sensor's next report.
