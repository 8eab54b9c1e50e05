# A slow replica relayed results only between its batches

- **Found by:** A model tester.
- **Symptom:** With 800 ms per batch on a replica that a train needed, the train waited 1.6 s.
- **Cause:** The execution thread asked peers for results, and signed them, between two batches. Each step waited for one.
- **Fix:** A batch is a job that borrows only the state. Meanwhile a second thread takes relay messages and arrivals, and signs the results
  of 3 peers. What needs the state, such as a stored answer, follows the job.
- **Test:** `relayed_answers_do_not_wait_for_the_running_batch` in `schedules/slow_replicas.rs`, with batches of 800 ms and 3 s.
- **Cost:** One thread that wakes every 10 ms, and one uncontended lock per batch. Throughput was not measured.
