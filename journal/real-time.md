# Report age and the removal wait in real time

## Problem

Batch time was the calendar, the upper bound on a report's age and the lower bound on the removal wait. Three reproductions showed that
it was none of them:

- After a restart with 4 slow wall clocks, a block was granted on an 11 s old `Clear`.
- One old signed set and 2 false readings made batch time 30 s old, with every wall clock correct.
- A rejoin set a clock back by 130 s, after which 2 liars counted the 120 s removal wait in 6 s.

An upper bound must never run slow, and a lower bound never fast, so no single number can be both across an outage.

## Options for the age

Only the chosen one was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| A quorum-confirmed monotonic clock on the replicas | It needs challenges, leases and eras in ordering, and an unproven rule for copying the clock to a new process. |
| Heights, with each sensor using its own last acknowledgement | A report is dated one interval early, so a released block waits 2 s longer. A sensor's first report has no height at all. |
| **Chosen:** heights that a client's devices share, 1/8 of the limit for the sensor, and one repeat by a lone sensor | No replica clock. A new train waits for each sensor's next report. A lone sensor sends each `Clear` twice. |
| That, plus counted time to bridge a radio gap | A train would keep its old height, and execution would move it forward by the counted time since. It would remove the wait after a gap of up to about 20 s, but makes the age depend on replicas' monotonic clocks. |

Cost for a new client: `vumara dispatch show-block` on 9 clear blocks of a running `vumara dev` took 249 to 2,024 ms (median 1,333 ms),
against 45 to 56 ms for 3 occupied ones, on a busy machine.

Wrong guesses on the way:

- A train that asks less often than the limit never has a usable height, and would never be served. Idle trains therefore probe.
- Probing every third of the window would have doubled the inputs of ordinary trains under the old limit of 6 s. The interval is now the
  window minus the oldest that a working sensor's height can be.
- The reply to an open has no height, and still showed old reports as clear. It now shows none.

## Heights in the rules, or a logical time

Putting heights into the rules would have changed four implementations, the monitor, the model and the snapshot, and stored batches would no
longer have replayed. Execution instead maps heights to a logical time in milliseconds, so the rules changed in one place (`ShowBlock`), and
version 1 replays byte for byte. The price is a limit of 1,000 distinct batches per step, above which grants wait for the next step, and
2 s of margin on each wait.

Counted time ran at about 93% of real time: a removal wait fell by 14.1 s in 15.1 s, with a resolution of 1 s.

Confirmation windows use counted time too, so an outage prolongs them. An upper bound would need a height from before the proposal, which a
console that has just started does not have.

## A `Clear` behind its `Occupied`

The `Clear` used to wait for the acknowledgement, which doubled its wait. It now states both. Storing only the `Clear` would have kept the
`Occupied` in the audit log alone, so the block is occupied for that batch's requests. The gain was not measured by itself.

## Layouts

A digest in the connection's Hello would not be a rule of the replicated state, and 32 bits of the open's nonce would have made old answers
to probes replayable. An open therefore has 8 bytes of the digest as its payload.

## Evidence

Simulator seeds 1,000 to 1,999, of which 508 had wrong wall clocks and 168 completed a removal:

| Code | `report_age` | `removal_wait` | Other failures |
|---|---|---|---|
| Heights and counted time | 0 | 0 | `deadline` in seed 1685 |
| `experiments/seeded-defects/age-by-batch-time.patch` | 30 | 45 | The same; `history` in 987, mostly because timestamps are no heights |
