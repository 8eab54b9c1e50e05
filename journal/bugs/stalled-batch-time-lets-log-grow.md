# Liars grew the log beyond its reserve between two checkpoints

- **Found by:** A model tester, on processes: 856 MiB against a reserve of 576 MiB.
- **Cause:** The log's limit stops ordering only while a checkpoint is pending. With one replica down, liars kept ticks at 4 sets, so batch time stood still and the next checkpoint was 4,096 ticks away.
  The unanswered inputs enlarged the correct sets, and so the padding that is accepted.
- **Fix:** While batch time stands still, a checkpoint follows every 256 ticks.
- **Test:** `checkpoints_continue_while_batch_time_stands_still`, whose expectation changed from 4,096 ticks. The tester's script now holds, with logs of 60 to 80 MiB.
- **Second route:** With `checkpoint_interval_ms = 60000`, large commands and a slow disk, the same tester reached 875 MiB without a crash. Batches did not show the bytes of the sets.
- **Its fix:** A period's last batch [states them](../checkpoint-choice.md), and a checkpoint follows at half of the log's limit.
- **Its tests:** `padding_within_a_long_checkpoint_interval_keeps_the_log_within_its_reserve`, `padded_sets_cause_a_checkpoint_whether_they_are_included_or_not`. In one run of the tester's script the log then reached 170 MiB.
- **Cost:** Liars that pad, and replicas that are down, make checkpoints more frequent: with 2 down and large commands, a model tester counted 7 in 30 s instead of 3 or 4.
