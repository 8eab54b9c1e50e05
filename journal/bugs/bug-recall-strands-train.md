# A recall stranded a train inside the recalled block

- **Found by:** A model tester.
- **Symptom:** A train that could not stop ran into the block. It got no extension, so its rear never reached the block, and the order never ended.
- **Cause:** The order ended only when the block was the first of the path.
- **Fix:** It also ends when the detection shows the train's front in or beyond the block (rule 26).
- **Test:** The vector `recall_ends_when_the_front_enters_the_block`.
- **Cost:** If that block is the last of the path and its sensor has failed, a dispatcher must still withdraw the order.
