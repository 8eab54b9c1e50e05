# After heavy loss, a needed replica fetches its batches too slowly (open)

- **Found by** simulated seed 40007365, traced by a model. A sensor waited 1,131 ms after a loss of 80% had ended.
- **Cause.** Two replicas had lost their disks, so a restarted one was needed, and it resumes only once it has the batches. The loss had doubled the timeout of
  its request to 400 ms. It then asked the peers in turn, and waited that long after each empty response.
- **Not fixed.** Without the doubling, the test's waits fall from up to 1.4 s to 0.3 s, but repeated requests could then fill a slow link. Asking the next peer
  at once after an empty response would help this seed, and not against faulty peers that stay silent. No time was left to test a change of ordering.
- **Test.** `replica_that_fetches_batches_after_heavy_loss_keeps_the_deadline` in `crates/simulator/tests/schedules/missed_deadlines.rs`, an expected failure.
