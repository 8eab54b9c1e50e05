# One faulty replica halted a new cluster for good

- **Found by:** A model tester.
- **Symptom:** It ran with 4 correct replicas for 2,048 ticks and kept their sets out. No tick followed, even with 7 correct replicas.
- **Cause:** The first batch needed 5 sets, to learn its predecessor of version 1. Without a batch, a replica took the keys to be known for only 2,048 ticks.
- **Fix:** Ticks without a batch change no key, so the known ticks advance with them. After 2,048 such ticks the first batch extends the genesis, whatever its
  sets. A replica that holds batches of version 1 signs none of those ticks. No release decided one, so stored ticks replay as before.
- **Test:** `faulty_fifth_voter_does_not_halt_a_new_cluster_for_good` in `schedules/attacks.rs`, and `consensus/src/node/first_batch_tests.rs`.
- **Cost:** Such a first batch has the time of the genesis.

## Data of version 1

There, ignoring the predecessor would lose grants, so the first batch must come within the 2,048 ticks.

- **Fix:** Such a replica signs them in attempts of 32. Each set of voters has its own exponential backoff, so a year with a faulty fifth voter leaves
  attempts for 5 correct ones. The last 8 attempts need all 7 voters.
- **Test:** `faulty_fifth_voter_does_not_halt_the_first_start_on_data_of_version_1`, which was an expected failure. Its faulty replicas now lack the record of version 1,
  or they would limit their own ticks.
- **Cost:** If the same voters fail for a long time, their next attempt can be 3 times that long away. A restart makes it at once.
- **Later:** A restart also spent more attempts. After about 14 starts with the faulty fifth voter, 5 correct replicas waited for the other 2.
  [Another fix](bug-first-batch-needs-all-replicas.md) removed the limit: `faulty_fifth_voter_does_not_halt_the_16th_start_on_data_of_version_1`.

| Other option | Obstacle |
|---|---|
| Add up the owners of several ticks | The faulty replica excludes all 4 correct sets in every tick. |
| Sign beyond 2,048 ticks | Without a batch there is no certificate, so ticks are never pruned. |
| Certify periods that have no batch | It would work, and needs a new certificate in logs, observers and `recover`. |
