# A second `recover` discarded a whole epoch

**Found by** a model tester: with the previous cluster file, `recover` exited with 0, dropped all of epoch 1 and reused its number.

**Cause.** Records of another epoch only failed verification, like any damaged record.

**Fix.** `recover` reads the epoch of each data directory and audit segment. A later one needs `--accept-data-loss`, and the new epoch is above all of them.

**Test.** `a_later_epoch_is_discarded_only_on_request_and_its_number_is_not_reused`.

**Cost.** Abandoning an epoch whose files are among the inputs now needs the option.
