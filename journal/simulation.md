# Deterministic simulation

*Up to "Parallel sets", this entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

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

## Parallel sets

Everything above concerns the protocol with leaders. The simulator was ported on the day that parallel sets replaced it, before they
had run under any fault. It gained a log thread, link rates and loss, processor time, a load of up to 390,000 sensors, and a
searching adversary.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Conflicts | Count quorums as if the faulty replicas had signed everything | Wait for two real certificates: they need an adversary that hits the gap. |
| Load | Reports enter the pools directly | Real clients and sessions: estimated at 5 s of CPU per virtual second at 10x. |
| Link queues | One end time per priority | A packet scheduler: an event per packet. A vote does not delay sets that are already queued. |
| Search | Hill climbing that accepts a loss of 3% | Nothing else was tried. Most parameters have no effect until another changes. |

### Processor time per seed

A seed took 0.9 core-seconds, and the aim was to make it several times faster with equal traces. That failed: the gain is 1.4 times. A slow seed
delivers over a million messages, at about 1.3 µs each, and no function had over 10% of the profile. Seeds 0 to 199, single runs on a busy machine:

| Build | Core-seconds |
|---|---|
| Before | 185 |
| Small lists without allocation; no search of statements while all echoes are equal; no copy of the tallies before a quorum is possible | 165 |
| Also: tallies are copied only for owners that lack a quorum, and ticks are found by hash | 131 |

Link-time optimization was measured on 26 seeds, in 3 alternating rounds. The default profile took 9.3, 6.9 and 5.8 s, thin LTO 8.8, 6.9 and
5.6 s, and fat LTO with one codegen unit 9.1, 6.6 and 5.7 s. That is within 3% in total, so the profile stays. Profile-guided optimization with
`target-cpu=native` took 10.0 and 10.3 s against 11.5 and 11.9 s for 20 seeds, with both builds sharing a core. Its two builds took 7 minutes, so it is not used.

### Bugs found

No seed broke safety. A bug without a named test is covered only by seeds.

| # | Found by | Bug | Fix |
|---|---|---|---|
| 26 | 1 of 600 seeds, and by reading | A yes vote without the set made ballot 1 unrejectable. After a power loss nobody had the set. **Permanent halt.** | A yes needs the set. Later ballots fetch it from the yes voters. |
| 27 | 2 of 200 | A backlog of heartbeats raised Δ to 256 ms, and the next repair then waited 1 s. | One sample per burst. The repair timer follows the current Δ. |
| 28 | 1 of 600 | A peer with an earlier process's echo but not its set was never sent the abstention. | It is resent. |
| 29 | 2 of 3,000 | Four correct replicas and a faulty one passed through 15 ballots that none could decide. The fifth returned to timeouts of seconds. | A ballot is timed only with evidence for it or its predecessor. |
| 30 | 15 of about 2,100, at round trips of 50 ms | After a partition, ballot 2 timed out during the repair, and each stopped coordinator cost 8Δ. | Bug 29's rule from ballot 2 on, timeouts of 2Δ, and no wait for a silent or refusing coordinator. |
| 31 | The search: 691 ms against a bound of 651 | Clocks that jump to their peers' delayed readings oscillate for ever. At 150 ms they stood still for 60 ms, then started 4 ticks at once. | They move halfway. |
| 32 | Rolling restarts: 1,149 ms | Two repair intervals and a stall timeout exceed the 300 ms between restarts. | Repair after Δ while starting, and resume at once when all have answered: 552 to 1,139 ms over 10 seeds. With abstained ticks skipped at once, and the transport's dial interval of 25 instead of 75 ms in the model: 349 to 579 ms. |
| 33 | Limited disks: up to 1,537 ms in 10 seeds | Coordinated ballots timed out until they had outgrown a sync. | The coordinator proposes before its sync. The same seeds then gave 463 ms, but reached no such ballot, so the gain by itself is not measured. |
| 34 | 1 of 2,400 | A replica that had logged a certificate but no horizon ignored that certificate after a restart. **Permanent halt.** | It raises its base from the log. |
| 35 | A named test: 153 ms against 120 | A manifest was requested only from the peers that were up first. | Each new peer is asked. |
| 36 | 1 of about 300 | A faulty fifth voter kept every tick empty, so a restarted replica saw neither its nonce nor a stall. **Permanent halt.** | Ticks with under 5 sets count as a stall. |
| 37 | 1 of about 300 | Restarted replicas pulled the clocks back into ticks whose sets were already sent. | A clock never passes a started tick backwards. |
| 38 | 1 of about 300 | Every later vote carried all statements of its tick, which filled 150 Mbit/s after a partition. | Each is forwarded once. |
| 39 | 2 of about 1,000 | Deadlines that were set at Δ = 256 ms during a partition outlasted it. | Open ticks follow a falling Δ. |
| 40 | The search: 227 ms against a bound of 198 | Faulty replicas gave correct ones different median intervals, and the clocks drifted 12 ms apart. | The interval is agreed like the clocks. Over 48 runs of that attack, the bound with its measured skew fell from up to 199 to 192 ms. |
| 41 | Seed 148: over 1 s, then 736 ms | The repair after a peer's return was up to 4Δ away. | It follows within Δ. |
| 42 | A review of the replaced tests | A replica resumed after 150 ms + 4Δ with 4 answers, where evidence of an old disk used to have 500 ms. | 500 ms again, unless all have answered. |

### Open

- [deadline-tail.md](deadline-tail.md) has the seeds that miss the deadline.
- With 2 ms per batch and a batch in every tick, execution has no slack. One earlier seed, in which all 7 had lagged, never caught up.
- At 1.5 MB/s between sites and twice the load that this carries, requests waited up to 2.9 s, and had not recovered 5 s after the
  load fell to a tenth. Late sets are excluded and listed again while the first copies still queue. That was before the link model
  shared its rate between connections, and was not run again. Overload of the processors has a named test, and that of links none.
- Seed 1000101162 reports that one correct replica blames another during key changes. All peers refuse a signature of replica 2 in the 14 ms
  before the operator stops it, so it probably still signed with its replaced key. That was read from the log, and neither confirmed nor fixed.
- The seeded defects ran as binaries that call the same functions as `run.sh`, on the code of a few commits before the campaign's.
  No seed of 1,000 found the rejoin without a window, until the oracle checked the floor that it logs.

### Wrong guesses

- The first campaign halted in 139 of 200 seeds. The simulator was at fault: its signatures were half zeros, and repairs name a
  statement by that half.
- The search's first waits were 50% over the bound. They were a `Clear` behind its `Occupied`, which has since been removed.
- The bound first lacked the clock skew, which reaches 8 ms while the tick interval changes. The search exceeded it by 6 ms.
- The first tests for bugs 36 and 37 passed without their fixes.

### Replaced tests

No limit was raised, except where the table says so. A test that is not listed kept its name and limit.

| Before | Now | Limit |
|---|---|---|
| `views_without_a_proposal_end_sooner…` | `withheld_sets_cost_one_hop_bound` | 80 ms for the whole wait, where it was per view |
| `exactly_five_replicas_keep_the_full_timeout`, `late_proposal_gets_no_nullify_vote…` | `one_late_set_among_exactly_five_costs_only_its_delay` | 250 ms for a delay of 220 |
| `a_leader_that_three_replicas_lost…`, `leaders_that_receive_nothing…`, `replica_that_is_catching_up_asks_to_be_skipped` | `faulty_replicas_with_cut_links_cost_no_more_than_silent_ones` | 50 ms |
| `a_peer_cannot_make_a_replica_flood…` | The same | 21 heartbeats, from 101 |
| `a_restarted_replica_is_not_blamed…` | `forged_future_statements_do_not_outlast_their_flood` | 1 s. It asserts the wait, not the absence of blame. |
| `neither_a_lagging_replica_nor_two_liars_slow_views…` | `replica_that_executes_slowly_delays_nobody…` | 50 ms |
| `timeouts_of_a_slow_cluster…` | Part of `timeouts_of_a_slow_period…` | 700 and 450 ms, as before |
| `backoff_lets_views_finalize…`, `finalize_votes_share_the_next_sync…`, `a_batch_is_finalized_before…` | `slow_syncs_of_exactly_five_replicas_cause_no_backlog` | 2 syncs + 50 ms, from any progress |
| `views_are_paced_only_while_disks_stall` | `waits_are_short_again_once_disks_are_unlimited` | 60 ms |
| `equivocating_leaders_do_not_exhaust…` | Part of `limited_disks_and_two_faulty_replicas…` | 850 ms, from 1 s, in 6 runs instead of 3 |
| `restores_do_not_queue_behind_slow_batches` | The same | Catches up in 500 ms. The limit of 3 transfers is gone: a restore now replaces the queued batches, so 6 complete. |
| `timeout_grows_while_views_are_notarized…` | `ticks_are_decided_while_a_needed_replica_is_later…` | Progress, as before |
| `timeout_does_not_grow…`, `notarization_slows_down…` | `loss_of_one_kind_of_message_leaves_no_backlog…` | 500 ms |
| `nullification_that_a_vote_depends_on…`, `missing_certificate_is_fetched…` | `decision_that_one_replica_saw_survives…`, `set_that_no_disk_holds_is_excluded` | All checks |
| `logged_vote_does_not_override…` | `own_echo_does_not_override_the_notarized_set` | All checks |
| `restarted_leader_does_not_propose…` | `unsynced_echoes_are_no_evidence…`, `crash_before_a_sync…` | All checks |
| `rejoining_replica_nullifies…` | `ordering_resumes_if_two_replicas_stop…` | 500 ms |
| `old_finalization_does_not_restart…` | `old_progress_does_not_restart…`, `old_finalizations_do_not_delay_a_restart` | 300 ms, 1 s |
| `old_disk_does_not_vote…`, `restored_old_disk…` | The same | The oracle sees no new statement of any kind. The log cannot tell, because a replica also forwards its old votes. |
| `transfer_leaves_a_snapshot…` | The same | 120 ms. It uses ticks of 750 µs, to get a checkpoint every 50 ms as before. |
| The adversary's `attacks_meet_the_targets…`, `no_attack_censors…` | `no_named_attack_exceeds_the_targets_or_censors…` | 50 and 150 ms, from 120 and 350, with one pair of replicas. The median is not checked. |
| The adversary's `requests_cannot_fill_a_slow_link` | The same | 120 ms. It took 320 ms until the model shared a site's link between its connections, as the transport does. |
| `certified_checkpoint_replaces…`, `snapshot_is_never_synced…` | `replica_far_behind_catches_up_after_all_others_restart…` | All checks |
| `leader_waits_for_late_sets…` | `late_sets_count_when_the_first_five…` | 200 ms |
| `session_probe_does_not_delay…` | `partition_of_ten_minutes_leaves_no_backlog` | 200 ms. The processes are paused for 589 s of it. |
| `old_clear_report_is_not_fresh…` | `tests/time.rs` | True report ages |
| `proposal_that_skips_a_checkpoint…` | None: a tick has no parent to skip | |

## Campaigns on earlier schedules

Seeds 20,000,000 to 20,099,999 cover 148 hours of virtual time and 58 million ticks under faults.
**None breaks safety, and 17 miss the deadline.** All catch up.

| A seed's longest counted wait | Under 200 ms | To 500 ms | To 1 s | To 2.7 s |
|---|---|---|---|---|
| Seeds | 80,216 | 18,787 | 980 | 17 |

Of 20,000 seeds that also change the layout or keys, none breaks safety and 5 miss the deadline. With a
[later fix](deadline-tail.md), 13 of the 22 pass, and 1 of 40,000 new seeds misses the deadline, at 1.3 s.

## Campaign on commit 883d7e0

Seeds 40,000,000 to 40,019,999 and 1,040,000,000 to 1,040,019,999. None showed a wrong answer, and 35 missed the deadline, by up to 3.7 s. A script assigned the misses to the known
causes from their logs, and a model traced those that fitted none or fitted badly. Two of the new causes had passed the script as orderings.

| Cause | Seeds |
|---|---|
| Rejoin | 40005765, 40006146, 40010193, 40011368, 40015614, 40019774, 1040001144, 1040003393, 1040003893, 1040005081, 1040005998, 1040006079, 1040011875, 1040012404, 1040012895, 1040014803, 1040015489, 1040016250 |
| Orderings | 40004134, 40011501, 40012252, 40012806, 40018442, 40019077, 1040005739, 1040015574 |
| Backlog | 1040002270, 1040008335 |
| [Resend budget](bugs/bug-unmatched-report-waits-for-next-report.md) | 40019913; 1040019124 has the same symptoms, but its listings were not traced |
| [Unpublished key](bugs/bug-unpublished-key-delays-device-with-three-replicas.md) | 1040019677 |
| [Replay](bugs/bug-slow-replay-misses-deadline.md) | 1040017941 |
| [Probe](bugs/bug-failed-open-lost-on-open-connection.md) | 1040011491 |
| [Fetch](bugs/bug-batch-fetch-waits-after-loss.md) | 40007365 |
| [Exclusion](bugs/bug-excluded-sets-delay-device-with-three-replicas.md) | 40015360 |
| [A defect of the `recovery` check](bugs/bug-recovery-check-lacks-unpublished-key.md), now fixed | 1040000020, 1040019952 |

## Campaign of 100,000 seeds

[The manual](../docs/simulation.md#results) has the totals. A script recognized the rejoins.
A model assigned the other misses by their faults and by the replicas' ticks and heights, without tracing messages.

| Cause | Seeds |
|---|---|
| Rejoin | 60004606, 60010816, 60022879, 1060002993, 1060006232, 1060009445, 1060013699, 1060014082, 1060015967, 1060016777, 1060018695, 1060020534, 1060023887, 60044689, 60045365, 1060026025, 1060031539, 1060032354, 1060033217, 1060033494, 1060038925, 1060042092, 1060042484, 1060043901, 1060047848, 1060047901, 1060049676 |
| Orderings | 60000830, 60010558, 1060008207, 1060016461, 1060019004, 60037954, 1060035863, 1060043129, 1060044339; 60029634, in which the outage's open ticks took 1.1 s; 1060037881, in which only the client had restarted |
| Unpublished key | 1060005666, 1060030247, 1060045164 |
| Fetch | 60013515, in which the lagging replica had not restarted |
| Backlog | 60024630, 60035099 |

## Search with notifications and receipts

18,170 seeds from 71,000,000 and 1,071,000,000, in 500 s on 32 cores. A seed costs 0.8 s of processor time, and the profile is flat, so 100,000 did not fit.
A model traced every failure.

| Seeds | Result | Cause | Change |
|---|---|---|---|
| 71200810, 71250245 | 1,260 and 1,567 ms | A backlog during a partition counted as [saturation](bugs/bug-link-overload-misses-deadline.md), so a hop bound of 156 to 256 ms was held. Without that, a sensor still waited 1.7 s. In the first seed its client skipped reports. | An outage ends the saturation. The throttle now needs both saturation and shed reports. |
| 71150241 | 2,176 ms | After an outage, the client skipped a sensor's first 3 reports. | The same, and a first report is never skipped. |
| 71230698 | 1,480 ms | Late handshakes of replicas that had not responded for seconds made the client's round trip 2.5 s, which spaced its next attempts. | The shortest recent sample limits that spacing. |
| 71030139, 71130619, 71210875 | `notification_load` | Two liars let a lower height count before the true one, so a sensor observed twice. | The check allows 2 observations per notification. |

After these changes, 3,000 seeds from 72,000,000 and 250 from 1,072,000,000 had no failure. At the earlier rate they would have had under one, so that shows little.

Stalls of a [rejoining replica](bugs/bug-rejoining-replica-cannot-vote.md) no longer count, which makes this search incomparable with the last one: there they were 27 of 44 misses.

**Thin margins.** Some named schedules pass with their seed, but not with all. With 16 seeds, the national case of `replica_fetches_withheld_sets_as_fast_as_its_peers_accept_them`
exceeds its 500 ms three times (up to 680 ms), while the attack begins and exclusions raise the hop bound. The start of a cluster on links of 12 Mbit/s misses the deadline with 1 of 16 to 4 of 12
seeds, and `requests_keep_the_deadline_while_the_links_are_overloaded` includes such a start. In one start, relays and repairs took 8 times the bytes of the ticks themselves.

| Attempt for that start | Mean of 14 seeds' longest waits, ms |
|---|---|
| None (12 seeds) | 840 |
| Repairs omit the statements of third replicas; in 2 of 3 ticks | 520; 640 |
| No decisions are forwarded | 670 |
| At most 8 ticks per repair | 620 |
| Later repairs in the first 500 ms | 480 |

None was kept: each removes a way to recover or is a rule for one schedule, and all but the last still missed the deadline.

## Seeded defects and the last searches of 0.4.0

The longest recent search ran 18,170 new seeds, 2,670 of them with changes, on a 32-core machine at about 36 seeds a second. **None shows a wrong answer or lost data, and 4 miss
the deadline,** by up to 2,176 ms. The [journal](simulation.md#search-with-notifications-and-receipts) lists their causes, which were changed afterwards.
Of 4,000 further seeds on commit `c49e0402`, at about 14 a second, none shows a wrong answer or lost data, and [one misses the deadline](../docs/known-issues.md). The target is no miss in 100,000 seeds, and has not been shown.

| Defect | Named check | Failing seeds of 1,000 |
|---|---|---|
| 4 votes decide or reject | `certificate_conflict` | 75 |
| 3 echoes notarize | `certificate_conflict` | 516 |
| A yes without evidence | `certificate_conflict` | 454 |
| 4 absent echoes exclude | `agreement` | 2 |
| A duplicate signer counts | `agreement` | 24 |
| A vote before its sync | `vote_durability` | 1,000 |
| A rejoin without the window | `vote_durability` | 4 of 100 |
| No horizon | `vote_conflict` | 545 |
| An input on 2 listings | `input_authenticity` | 21 |
| An echo of a forwarded set | `input_authenticity` | 223 |
| A certificate of 2 replies | `history` | 1,000 |
| A device acts on 2 notifications | `notification_load` | 19 of 100 |
| A repetition renews the permission | `repetition` | 76 of 100 |
| Ages in logical time | `report_age` | 23 of 200 |
| No relay of notarizations | `search` | 4 of 8 climbs, up to 213 ms on four sites |
| Late echoes count | `search` | 3 of 8 climbs, up to 223 ms |

With 3 colluding replicas, the checks report a fork, wrong replies, a shared permission and the load of false notifications.
