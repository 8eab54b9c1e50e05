# The block that a train kept for a stop looked like its whole path

- **Found by** a model tester.
- **Symptom.** A console reported a train as covered in an area that it had never entered. A stopped train that named such a block again was refused for good.
- **Cause.** For a stop ahead, the client kept the area's last block, which has no border at either end.
- **Fix.** It keeps the block at the border.
- **Test.** `block_that_is_kept_for_a_stop_ahead_is_at_the_border`, in both clients.
- **Cost.** A restarted train whose path has shown no border keeps all its blocks in that area until the stop ends.
