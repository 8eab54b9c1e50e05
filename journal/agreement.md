# Agreement

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

Seven replicas must agree on one order of 32,000 inputs a second while any 2 lie, and the figure that
counts is the longest wait at the moment that they start. A leader change is therefore not a rare event
to be handled slowly: it is the benchmark.

## Options

The latencies in this table come from a discrete-event model that preceded the code (LAN: 0.1 ms one way
and 0.5 ms per sync; four sites: 20 ms round trip). [The figures of 0.1.0](figures-0.1.0.md) are the measured ones.

| Option | Modelled p50, LAN and four sites | Verdict |
|---|---|---|
| Signed-message generals as published | | Unsafe as soon as a message exceeds the delay bound. |
| Stable pipelined leader (PBFT) | 2.1 ms, 43 ms | Fastest without faults, but it needs a separate view change, and a leader just under the timeout stays for ever. |
| Uncertified DAG | | Selective sending puts fetches on the critical path, and there is no compact finalization for an audit log. |
| Simplex with a leader per view | 4.0 ms, 72 ms | Chosen: the view change is the normal path, and the rules fit one small file. |

## Decisions made while writing it

- **Votes sign the height and the time, not only the digest.** With the digest alone, the 2 replicas that a
  partial proposal leaves out must fetch the parent before they can vote on its child, and with exactly 5
  correct replicas that fetch is on the critical path. It costs 16 bytes per vote.
- **The proposal's signature is the leader's notarize vote.** One signature and one verification fewer per
  view, and two proposals for a view are an ordinary pair of conflicting votes.
- **The sync is inline on the ordering thread.** A sync took 0.12 ms on the development machine, about two
  thread wake-ups. Whatever arrives during a sync shares the next one.
- **Execution waits for the sync when the poll cast a finalize vote.** The first sketch handed final batches
  to execution before the sync. But the finalization may count this replica's own unsynced vote: after a
  power loss it could nullify the view that it had answered from.
- **No separate batch log.** The write-ahead log already holds every body and certificate since the stable
  checkpoint, so a second file would double the writes for nothing.
- **Backpressure slows a lagging replica instead of stopping it.** The first rule was "stop voting while
  execution lags". Two slow replicas are not needed for a quorum, so they fall up to a checkpoint behind:
  4,000 batches at 20 ms each. If 2 others then turn faulty, the quorum needs the slow ones and stalls for
  over a minute. Counting which peers claim to be current does not help, because liars claim anything. The
  rule is now 2 executions per vote, under which lag always shrinks and the cluster keeps moving.
- **Slowness is relative, with a 1 ms margin on the average.** With only the `2m + 20 ms` threshold, two
  leaders that are each 20 ms late would own most of the time on a LAN, where a view takes 2 ms.
- **Checkpoints follow batch time, not height.** A fixed number of batches is 8 s at 1x but minutes of log
  at 50x, where batches are fewer and larger. The rule needs no counter in the snapshot.
