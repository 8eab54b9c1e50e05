# One faulty replica halted a new cluster for good

- **Found by:** A model tester.
- **Symptom:** It ran with 4 correct replicas for 2,048 ticks and kept their sets out. No tick followed, even with 7 correct replicas.
- **Cause:** The first batch needed 5 sets, to learn its predecessor of version 1. Without a batch, a replica took the keys to be known for only 2,048 ticks.
- **Fix:** Ticks without a batch change no key, so the known ticks advance with them. After 2,048 such ticks the first batch extends the genesis, whatever its
  sets. A replica that holds batches of version 1 signs none of those ticks. No release decided one, so stored ticks replay as before.
- **Test:** `faulty_fifth_voter_does_not_halt_a_new_cluster_for_good` in `schedules/attacks.rs`, and `consensus/src/node/first_batch_tests.rs`.
- **Cost:** Such a first batch has the time of the genesis. The halt remains for the first start after an upgrade from data of version 1, where ignoring
  the predecessor would lose grants. `vumara recover` ends it.
  `faulty_fifth_voter_does_not_halt_the_first_start_on_data_of_version_1` shows it, as an expected failure.

## Options for data of version 1

None was built, and a fix is not shown to be impossible.

| Option | Obstacle |
|---|---|
| Add up the owners of several ticks | The faulty replica excludes all 4 correct sets in every tick. |
| Sign beyond 2,048 ticks | Without a batch there is no certificate, so ticks are never pruned. |
| Pause until other voters connect | Each restart spends more of the 2,048 ticks, so it only postpones the halt. |
| Certify periods that have no batch | It would work, and needs a new certificate in logs, observers and `recover`. |
