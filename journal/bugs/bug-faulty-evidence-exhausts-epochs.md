# A faulty replica's metadata made the keys sign the last epoch

**Found by** a model tester.

**Symptom.** With `--accept-data-loss`, a directory that stated epoch 4,294,967,294 led to a signed epoch 4,294,967,295.

**Cause.** The next epoch followed the highest unsigned metadata.

**Fix.** An input's epoch counts only up to the highest that a manifest, a recovery key or the key records show. Passing over another needs `--epoch`, which may skip at most 1,024. Ignoring the claim was rejected: the number of an epoch that has run could be used twice.

**Test.** `an_unsigned_epoch_is_not_believed`.

**Cost.** The operator must leave such an input out.
