# Two loosened tests hid faults of the flow control

- **Found by:** A model reviewer of the tests' history.
- **Symptom:** With random credits, 4 Python sensors sent 29 reports under a share that allows 28. A Rust gateway replaced all its connections in a stall of 320 ms, and sent every outstanding report again.
- **Cause:** A lone Python sensor repeats a report whose acknowledgement is late, and that repetition earned credit: 25 offers in 40 s instead of 20, just when the cluster is overloaded.
  A busy Rust connection is asked for a receipt at once, which started its timeout 150 ms earlier than a quiet one's.
- **Fix:** Under a reduced share, a Python repetition earns no credit. The timeout starts when the response is overdue, whenever the request was written.
- **Test:** `test_sensors_send_the_third_lowest_share_to_all_replicas`, with random credits and both extremes. `reports_that_a_short_stall_dropped_are_sent_to_all_replicas_when_it_ends`, again with 320 ms, 7 replicas and no later copy.
- **Cost:** A busy gateway notices a dead connection up to 150 ms later.
