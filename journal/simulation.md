# Deterministic simulation

## Problem

The ordering code was written in one pass and had run almost only without faults. A process test covers
one schedule in 30 s and cannot be replayed. The schedules that matter combine 3 or 4 faults within
milliseconds of each other.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Disk | Records and snapshots in memory, pruned as early as the interface allows | The storage crate on a virtual file system: it has its own power-loss tests, and prunes later, which would hide dependencies on pruned records. |
| Scheduler | A scan over each process's next deadline, with a mailbox per process | One global heap: every crash and every changed deadline leaves stale entries. |
| Signatures | Keyed BLAKE3 | Ed25519, at about 120 operations per view. |
| When an answer is owed | From the injected faults: some 5 correct replicas have been connected for the whole second | From observed progress: a replica that never catches up would excuse itself. Excluded intervals, as in the history checker: they leave recovery unbounded. |
| Fault mix | A random subset of the kinds per seed | All kinds in every seed: most of the run then has no quorum. Not measured. |
| Seeded defects | Patches on a copy | Feature flags would put the defects into the production source. |

A seed costs 80 to 100 ms of CPU for 6 s of virtual time, against an aim of tens of milliseconds. The profile is
flat: `Node::poll` has 7%, and BLAKE3 6%.

## Bugs found

No seed broke safety. All bugs but number 8 stopped or delayed the service.

| # | Found by | Bug | Fix |
|---|---|---|---|
| 1 | 3 of 300 seeds | A client gives one replica at a time a handshake timeout of 2 s. A device that reaches only 3 replicas waited that long after any brief outage. | Only after 10 s of failures. Bug 24 removed the rest. |
| 2 | 3 of 3,000 | Lost proposals or sets doubled the view timeout up to 2 s. The view that was open when the loss ended broke the deadline. | Backoff goes only as far as late proposals or the round trip justify. |
| 3 | 1 of 3,000 | With finalize votes lost, notarization ran 600 batches ahead. Executing them took over 1 s. | Views slow down from 4 unfinalized batches on. |
| 4 | At least 5 of 25,000 | State transfer offered the last chunk to the peers in index order. Two peers that lacked it refused in turn, and the others were never asked. **Permanent**, and with correct peers only. | Peers are ordered by their failures. |
| 5 | 1 of 25,000 | A snapshot can be synced before its finalization. Four replicas restarted from such snapshots, and could not show the fifth that the view was over. **Permanent halt.** | A certified checkpoint counts as a finalization. |
| 6 | 2 of 25,000 | A finalization arrives after the next view's timer has started, so a faulty leader got the backed-off timeout once more. | A finalization cancels the running view's backoff. |
| 7 | 3 of 300, on the commit that added session probes | A probe has the highest session number, so its route kept every later input of that connection from getting one. Each answer then took a resend. | Opens have their own route. |
| 8 | Writing the named test for a fast wall clock | Only rejoining by nonce bounded the clock. Two faulty replicas force the other path by withholding votes for 500 ms, and then moved batch time **an hour** ahead. That shortens the wait before a removal, so it concerns safety. | A resuming replica takes the fourth lowest of its peers' clocks. |
| 9 | Reading | Ordering stopped at 128 MiB of unpruned batches even if no checkpoint was among them, so none could follow. **Permanent halt** under large inputs. | It stops only once the history has a checkpoint. The workload is too small for this, so `consensus/tests/restart.rs` tests it. |
| 10 | 1 seed of the first long run | Round trips and view durations measured across an outage justified a timeout of about 1 s, which stayed fixed for the view. The proposal had been lost while a link was redialled. | Backoff is recomputed during the view, from the views since the last finalization. The leader resends its proposal on a new link. |
| 11 | 4 seeds of the same run | A restore drops the pool, and a failed open is answered only when resent. A device that reaches only 3 replicas then waited 500 ms for its resend. | The Rust client resends every 250 ms. Its sweep's budget already bounded the load. |
| 12 | 1 seed of the same run | When snapshots took longer than the interval, each replica skipped other checkpoints. None got 5 signatures for 3 s, so nothing was pruned and no failed replica was restored. | A second queued job, chosen by the lowest batch digest. It costs one more copy of the state while the disk is behind. |
| 13 | 3 seeds of the second long run | Loss delayed 4 leaders' views, and 2 leaders that never propose used the resulting 600 to 800 ms. | A leader gets no more backoff than its own late view justifies. |

The named tests for 2, 3, 4, 5, 7 and 8 fail without their fixes. The fixes for 10, 11 and 12 were
measured only together.

## Long runs

| Run | Failing seeds | Outcome |
|---|---|---|
| 25,000 seeds | 16 | Bugs 4 to 6, and devices that reach 3 replicas |
| First of 100,000, stopped after seed 82,679 | 8 | Bugs 10 to 12 |
| Second, stopped after seed 82,712 | 13 | 7 were an error in the check (below), 3 were bug 13 |
| Third, complete | 4 | [Removing the tail](#removing-the-tail) |

The check was left as it is, although it demands more than the promise does: it counts a replica as
caught up the moment that its partition ends.

## Removing the tail

Any change reshuffles which seeds fail, so fixing 4 seeds proves nothing. The simulator now reports each
seed's longest counted wait. The 70 slowest of 100,000 seeds fell into a few classes, and every later
build ran on fresh seeds too.

| Build | Seeds | At least 500 ms | At least 800 ms | Failing |
|---|---|---|---|---|
| Before (a0ff9ec) | 0 to 99,999 | 892 | 29 | 3 |
| After (19dfcf3) | 0 to 99,999 | 154 | 3 | 0 |
| After | 200,000 fresh ones | 309 | 9 | 2 |

| # | Found by | Bug | Fix |
|---|---|---|---|
| 14 | Seeds 99355, 27622 | A replica at 20 ms per batch lags without limit and stops sending sets, so a device that reaches only 3 replicas is not even ordered. | The throttle, below. A slow replica also restores a checkpoint when that is faster, and queues only 80 ms of batches before it. |
| 15 | Seeds 82679, 68796 | View durations measured across an outage kept timeouts at 300 ms, and backoff at up to 1.5 s, for 2 faulty leaders to use. | The timeout is bounded by the current round trip. Backoff ends 150 ms after its visible cause. |
| 16 | About half of the 70 slowest seeds | A starting replica learns of an old finalization when its partition ends, and waited another 500 ms for progress. | 150 ms, if 4 peers' clocks show that it is old. |
| 17 | Seeds 83703, 43110 | A lost chunk request blocked its peer for 1 s. Fetch timeouts kept a duration measured in the outage. | 125 ms, doubling for a peer that answers late. Fetch timeouts are recomputed, and suspects asked last. |
| 18 | Seed 90832 | A restore dropped the pool, which cost a device with 3 replicas a resend. | Up to 256 inputs stay for 32 listings. |
| 19 | Seed 53584 | Lost checkpoint votes were never repeated, so a replica whose batches were pruned waited for the next checkpoint. | It asks for them. |
| 20 | Seeds 84845, 154808, and 3 more with the same symptom, in 500,000 | Two replicas restart from a snapshot whose finalization no log holds, and two from the one before. Neither has 3 signatures, so the fifth never catches up. **Permanent halt.** The fix for bug 5 had needed 3. | A checkpoint's batch is executed after a sync, once per 8 s. |
| 21 | Seed 453458 | A transfer gave up on a released snapshot after 200 ms, just before the next one was released, 4 times in a row. | It moves on once 4 peers lack the manifest. |
| 22 | Reading | After a rejoin, a vote of the lost log in the rejoin view looked like evidence of an old disk. | Such a vote proves nothing. A unit test had asserted the opposite. |
| 23 | Reading | A checkpoint's view can also be nullified. A replica that knew only the checkpoint banned the correct leader who skipped it. | It votes nullify without a ban. |
| 24 | Reading | The 2 s handshake timeout of bug 1 returned after 10 s. | One overdue attempt stays open beside its replacements. |
| 25 | Separate machines, 1% loss, exactly 5 replicas | The median duration was a dead leader's stale sample, so 2 replicas timed out in every rotation and prevented finalization. | The third highest, and `max_timeout_ms` while one nullify vote would be decisive. |

Each has a named test, except the fetch timeouts of 17. What each change gains by itself was measured on an intermediate build, by
turning it off, on the same 50,000 seeds. That build lacked the fixes for 19 to 21, and the visible cause of 15.

| Turned off | At least 500 ms | At least 700 ms |
|---|---|---|
| Nothing | 148 | 9 |
| 16, the old finalization | 385 | 73 |
| 18, keeping the pool | 222 | 17 |
| 15, the bound by the round trip | 195 | 11 |
| 17, fetch and chunk timeouts | 165 | 7 |
| 15, expiry of late views as evidence | 153 | 10 |
| 14, the throttle | 153 | 9 |
| 14, restoring when faster | 150 | 9 |
| 25 | **54** | 7 |
| The code before all of them | 427 | 47 |

The fix for 25 is thus a cost here: the simulator loses messages for good, and a lost proposal then takes
300 ms. It stays, because TCP delays them instead, and that was the real failure. The fixes for 14 hardly
show, because about 1 seed in 50,000 needs them. In the named test, the device misses the deadline without
them, and is answered within 600 ms with them. After 250 ms syncs on 4 replicas, the longest wait over 20 end times
fell from 1,233 to 639 ms.

### The throttle

| Option | Outcome |
|---|---|
| Slow views whenever a peer says that it lags | Not built: 2 faulty replicas, or 1 slow one, would slow every answer. |
| A checkpoint on demand | Not built: a faulty device and replica could force snapshots, which slow disks cannot afford. |
| Replicas with a starved input delay their own sets | 17 of 100,000 seeds failed, most of them for this. A replica whose set is late never sends one, so its delay never ended, and it starved more inputs. |
| All replicas delay their sets on 3 reports | Faulty replicas showed the third report to some replicas only, which starved inputs again. |
| All replicas delay their notarize votes on 3 reports | Chosen. A replica that throttles alone harms nobody. |

It does not help a device that comes to depend on a replica which already lags.

### Regressions on the way

- An overdue handshake counted as a sample, which raised the client's response timeout to 3 s.
- Letting evidence expire left too few samples for a median, and no view was finalized while one of exactly 5
  replicas had 250 ms syncs. No seed noticed, since no answer is owed then. A named test now does.
- Ending backoff with its visible cause broke the named test in which only votes are late. Lateness without
  a visible cause now counts, at 1.25 times instead of twice.
- At 10x on separate machines, views of a backlog took over 300 ms while the round trip stayed short, so the
  timeout stayed at 150 ms. The simulator has no bandwidth limit and could not show it. The bound no longer
  applies to sets of over 16,384 inputs.
- Restores queued behind slow batches, and each was then performed in turn.
- Seed 22414 missed the deadline by 42 ms on the frozen code. Lowering the estimated cost of a restore
  from 200 to 100 ms made it 939 ms, which is the smallest margin of the 100,000. Another 162,500 fresh
  seeds had passed just before.

## Wrong guesses

- The expectation was that restarts would break agreement or the start-up rule first. They held. The
  permanent failures were all in what happens after a restart: who can prove what to whom.
- For bug 8, the third lowest clock looked right, as with other medians. But 2 faulty peers and one slow
  wall clock could then hold batch time in the past after an outage, where old reports look fresh. The
  fourth lowest fails only if fewer than 4 correct peers answer within the 500 ms.
- The first test for bug 8 passed without a fix. It dropped the faulty replicas' votes, but their
  forwarded certificates carried the same votes.
- Six seeds reported different snapshots after an injected defect. The check was wrong: it took a
  replica to be repaired when its restore began, while a wrong snapshot was still being written.
- Seven seeds reported conflicting votes, after a change made resuming from the log raise the rejoin view.
  The check took that for a rejoin by nonce, and so counted an unexposed old disk as correct.
- The deadline check first took its 5 from the implementation's quorum constant, so the seeded quorum of
  4 changed the check too.
- With votes sent before their sync, no seed shows conflicting votes, because a run ends soon after its
  first violation. The direct check of durability finds that defect.
- The long timeouts after an outage were expected to dominate the tail. The start-up rule did.
