# A Python client of 300 trains never recovered from a stall

- **Found by:** A model tester.
- **Symptom:** It polled every 125 ms. After all replicas had paused for 3 s, its requests stayed late.
- **Cause:** Each poll read 16 KiB per replica. Unread answers caused resends, whose answers arrived faster than that.
- **Fix:** A poll reads the replicas in turn for as long as each has answers outstanding. Reading until the socket is empty would let a flooding
  replica hold the poll, so each input allows one more frame, up to 4,096.
- **Test:** `python/tests/test_connection.py`: `test_one_poll_reads_an_answer_for_each_input_and_little_more`.
- **Cost:** The first poll after a stall takes longer.
