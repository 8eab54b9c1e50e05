# An epoch that had never answered could not be recovered

**Found by** a model tester.

**Symptom.** Another attempt after a partial installation was refused even with `--accept-data-loss`.

**Cause.** The check for a certificate preceded the one that offers that option.

**Fix.** The option passes it if some survivors are of the epoch, and none of those claims a certificate. The first fix omitted the second condition, and a test with invalid certificates then silently recovered the genesis.

**Test.** `an_epoch_without_any_batch_is_recovered_from_its_genesis_on_request`.

**Cost.** None.
