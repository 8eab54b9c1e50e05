# A saturated device thread turns its backlog into new connections

- **Found by:** A model tester, who started 12,000 directly connected trains on a busy machine.
- **Symptom:** With one device thread per replica, no device was ready after 25 s. The clients had made 2.2 million connections, and needed 96,600.
- **Cause:** Each round opened every accepted connection, and then read 128. Established connections fell silent, so their clients dialled again. Each new Hello came first, and
  made its client close the old connection, so the work that was done for that one was lost.
- **Fix:** An accepted connection waits in the read queues, behind the authenticated ones that were readable before it. A thread holds at most 512 of them, and the others stay in the
  listen backlog. The same run then starts in about 2 s.
- **Cost:** A Hello takes as long as a receipt, and a replica whose input queue is full sends none.
- **Test:** `hello_does_not_overtake_earlier_bytes_of_established_connections`. To repeat the run, use `train_count = 12000` and `sensor_count = 180000`, with `thread_count = 1` in `[replicas.devices]`.
