# After heavy loss, a needed replica fetched its batches too slowly

- **Found by** simulated seed 40007365, traced by a model. A sensor waited 1,131 ms after a loss of 80% had ended.
- **Cause.** Two replicas had lost their disks, so a restarted one was needed, and it resumes only once it has the batches. The loss had doubled the timeout of
  its request to 400 ms. It then asked the peers in turn, and waited that long for each that was silent or lacked them.
- **Fix.** The timeout belongs to the peer, not to the gap. The next peer is asked after a round trip and 50 ms. Each has at most 2 unanswered requests, whose
  expiry doubles up to 400 ms, so at most 12 responses queue on a slow link per expiry, as before.
- **Rejected.** No doubling at all would fill a slow link. Asking the next peer at once after an empty response does not help against silent liars.
- **Test.** `replica_that_fetches_batches_after_heavy_loss_keeps_the_deadline`, unchanged.
