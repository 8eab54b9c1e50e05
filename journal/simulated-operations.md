# Upgrades, recoveries and areas in the simulator

The three features had tests on processes and on mocks, but no random schedules. Each got its own range of seeds, so that the seeds which tests name keep their runs.
The trace hash of seeds 0 to 39 did not change.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Where do an upgrade's faults go? | In bursts near the last tick, the first conversion and the first new batch | Uniformly: over 2,048 ticks of normal operation precede those. |
| Does the deadline allow for the restart? | Not for a replica that was voting | Counting it as a restart, which would exempt every upgrade |
| Several areas | One `Simulation` without clients per epoch, in steps of 1 ms | One `World` with all hosts, whose tables and checks assume 7 replicas |
| A recovered epoch's keys | Ed25519 for what devices verify, since they read the manifest | Ed25519 for ticks too, which costs a hundred times as much as the keyed hash |

A network's history is not checked, no seed has an upgrade and a recovery or a network, and all releases have one state format.

## The checks of one cluster, in a network

That gap was closed later. Each area's streams are checked as one history across its epochs, and every call has the deadline. The last tenth of the seeds upgrades an area before, during or after its recovery.
Tests in `areas/record.rs` show that both checks can fail.

| Finding | Result |
|---|---|
| 7 of 109 seeds missed the deadline. The 3 misses that were traced fit a device that had met replicas of an earlier epoch. | [Fixed](bugs/bug-earlier-epoch-delays-reconnection.md) |
| 2 of 36 had a `Due` that the checker could not justify. | Both checkers lacked the new case of rule 29. |
| An adoption and the new session together took 1,052 ms. | Each now has 1 s, which is the 2 s that the harness allows after a recovery. |

Then 1 of 268 seeds failed, of which 48 had an upgrade: in 4,910,000,016 a new session takes 1.1 s beside 2 twins, while the ordering stalls for 400 ms.
A train's open and its first request count as separate waits here, and the checks of repetitions do not run.

## Findings

| Finding | Found by | Result |
|---|---|---|
| A stopped train was permitted after a restart, because the block that carried the stop lay beyond a gap and was given back. Both clients had it. | Seed 4,000,000,018 | Fixed |
| One liar with 5 replaced keys could send a replica into a release that no peer runs. | Reading | [Fixed](upgrade.md#what-failed-while-building-it) |
| An upgrade writes the state 3 times in sequence. The 3 traced misses had the national network, liars and 100 ms per write, and took up to 1,102 ms. | Seeds | Open |

After both fixes, 160 seeds with upgrades had 2 deadline misses, and 250 with networks, which have no deadline check, no violation. Two more failed by the simulator's own mistakes. In 4,000,000,121 the `stop` check forbade the
rear's block in a recovered area, which the specification permits. In 3,000,001,076 the absent replica was one of the only 3 that a dispatcher reached.

## Seeded defects

They were measured in one build that selects a defect at run time.

| Defect | Check | Seeds in which it fails |
|---|---|---|
| `upgrade-on-3-votes` | `upgrade` | 7 of 20 |
| `tick-after-the-last` | `upgrade` | 20 of 20 |
| `unverified-upgrade` | `upgrade` | 8 of 20 |
| `upgrade-forgets-loss` | `vote_durability` | 1 of 16; 0 of 20 until the export itself was checked |
| `upgrade-admits-all` | `vote_conflict` | 1 of 20 |
| `recovery-ignores-upgrade` | `recovery` | 12 of 20 |
| `no-fence` | `shared_permission` | 3 of 24; 0 of 20 until two trains of different epochs were made to contend |
| `one-recovery-key` | `adoption` | 3 of 20 |
| `forgotten-stop` | `stop` | 5 of 24; 0 of 20 until stops were aimed beyond a border |
| `lapsed-area-permits` | `stop` | 3 of 20 |
| `wait-for-dead-area` | `availability` | 15 of 20, about 3 of them through a mistake in the schedule |

Unsteered traffic on one track rarely reaches the interesting states. The stop bug also appeared only after that steering.

## Speed

Searches had fallen from 36 to about 12 seeds a second, which looked like a regression. Seeds 0 to 39 take 23.0 CPU seconds at `b7aab04`, 22.9 at `a9d97a82` and 21.9 with the upgrade model, in one
run each on a busy machine. So the cost of such a seed has not risen. An upgrade's seed takes about 6 s, and a network's 3.5 s.

The profile is flat: no function has more than 7%. The recovery check indexed every logged tick, which was 5.4% of the samples of those seeds, and 14% of an upgrade's. It now
takes only the ticks after the certified batches, and has 1.1% of the former. That gain is within the noise of the total.
