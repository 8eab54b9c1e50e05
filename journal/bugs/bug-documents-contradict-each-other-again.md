# The documents contradicted each other again

- **Found by:** A model that listed every promise of the documents of 0.4.0.
- **Symptom:** 17 contradictions, and 12 places where a promise is weaker than the requirements. [The first list](bug-documents-contradict-each-other.md) was of an earlier version.
- **Cause:** A summary repeated a promise without the condition on its reference page, and a fix changed only one of the two.
- **Fix:** Another model compared each item with the pages and the code, with the verdicts below.
- **Test:** None for prose. `tests/test_links.py` checks the links, and `tests/test_tutorial.py` the tutorial's commands.
- **Cost:** None.

## Contradictions

"Product" means that the product now keeps the stronger statement. "Text" means that the pages now state the weaker, true one.

| # | Subject | Verdict | The true statement |
|---|---|---|---|
| 1 | Capacity | Text; the bug is [open](bug-limited-disks-miss-deadline.md) | The assumption still includes disks of 50 operations a second, and says that they miss the deadline. Excluding them would have hidden the bug. |
| 2 | Stolen keys | Text; the bug is [open](bug-offline-device-trusts-replaced-keys.md) | A key counts until the device has learned of its replacement. The 7 initial files of a cluster from before 0.4.0 are a known issue. |
| 3 | At most once | Text | It holds per input. A new session sends an unanswered report or request as another input, since it cannot learn whether the first has executed. |
| 4 | Upgrades | Product in part | The deadline now [holds](bug-upgrade-waits-for-syncs-in-series.md) while writing the state takes up to 300 ms, which `upgrades.md` states. Going back needs a release that writes the older format. The seed with a paused replica is a known issue. |
| 5 | Recovery | Text, in the changelog | Rule 28 always deletes proposals, and can impose a further stop per train. |
| 6 | Lifting | Text | A cluster's only dispatcher lifts alone. Otherwise nobody could lift a recovery's stop. |
| 7 | Confirmation window | [Product](bug-confirmation-window-ends-late.md) | A window of 16 s or more never ends late. A shorter one can, or it would lock the dispatchers out. |
| 8 | The monitor | Text | It checks the replies that a replica computes. A slow replica signs what 3 peers have computed, of which one is correct and has checked it. |
| 9 | Editing `cluster.toml` | Text | `[recovery_keys]` is the third part that may be edited. |
| 10 | Dead areas | Text | A stop order lasts while its area is dead. Ending it would let a failure lift a stop. |
| 11 | Network paths | Text | Rust has 64 pairs in all, and Python and rule 29 have 64 per area. Rust's public `marks` is one `u64`, so a longer path would break its callers. |
| 12 | Queue position | Text | Rule 25's 8,000 ms of logical time span 7 whole steps, so a train keeps its position for at least 7 s. |
| 13 | Lifetimes | Text | `dispatching.md` names every end of a yield order and of a restriction. |
| 14 | Passages | Text | A passage passes `Occupied` and `Unknown`, and not the wait for a report after a release. |
| 15 | Retirement | Text | An import is first matched with the existing track, and then the one rule applies. |
| 16 | The bound on the wait | Text | Both tables use one formula. The design's has nominal values and no execution, and the search takes each run's own. |
| 17 | A switch report | Text | The rules decode 4,096 bytes, and an input has room for 504, which suffice for a controller's 128 switches. |

The same reading found four more:

| Page | It said | The true statement |
|---|---|---|
| `guarantees.md`, `design.md`, `protocol.md` | Two liars cause no load by notifications. | They cause none by themselves, but [can make a sensor answer a real one twice](../deadline-after-outages.md#restored-tests). |
| `clients.md` | A train's change of keys withholds its blocks. | [It does not.](bug-rotation-withholds-blocks.md) |
| `reconfiguration.md` | No duplicate is found from 1 m on. | A [parallel one](../duplicate-track.md) is found up to 2.5 m. |
| `guarantees.md` | The control room shows no state of a dead area. | It shows its alarms and restrictions as last known. |

## Weaker promises

None of the 12 is gone. No further change was small and safe.

| # | Subject | Verdict |
|---|---|---|
| 1 | Diversity | Remains. [No complete fix exists](bug-shared-code-wins-vote.md) for shared code. Without its peers' results, a lagging replica would miss the deadline. |
| 2 | More counts as a fault | Remains. A repaired replica's votes cannot be told from a liar's until they expire. The [old disk](bug-old-disk-votes-twice.md), and a key replacement or an upgrade [beside other faults](../upgrade-leads.md), have expected failures. |
| 3 | Stolen keys accumulate | Remains, as [known issues](bug-offline-device-trusts-replaced-keys.md) with expected failures. |
| 4 | Added assumptions | Remain. Replicas cannot vote on what they all receive from one source, and a recovery must trust some key. |
| 5 | Durability | Remains. A [third lost vote history](bug-third-lost-vote-history.md) and a [recovery from fewer than 5 logs](bug-recover-trusts-faulty-survivors.md) exceed the 2 faults. A lapse keeps the grant, and a removal waits for the lapse. |
| 6 | Exclusion | Remains. A passage needs two dispatchers, and one of a [cut-off epoch](../fences.md) is a known issue. Flanks and overlaps are outside the requirements. |
| 7 | One total order | Holds for one cluster of 7 within its 2 faults, which is the requirement. Areas share no block, and a failed open has no effect. Contradiction 3 has the second execution. |
| 8 | Freshness | Remains. A second answer to a resent request would contradict the first. `Unknown` grants nothing, and an unconfirmed block's last report was `Clear`. |
| 9 | The deadline's conditions | Remain. Fewer than 3 replicas cannot give 3 signatures. The harness also reports the wait without its allowances. |
| 10 | Known deadline misses | Fewer. The schedules with [new sessions beside liars](../deadline-after-outages.md), a start on 12 Mbit/s, [an overload of the links](bug-shed-reports-wait-on-idle-links.md) and an upgrade with writes of 300 ms pass. Some seeds still miss after an outage. Fast restarts in pairs, slow replay and slow disks still miss, and the single runs at 1x were not repeated. |
| 11 | An answer is no progress | Narrower. Trains no longer [starve at borders](../crossing.md), and [reverse out of a dead area](bug-no-reversal-out-of-dead-area.md). A restart still withholds blocks, because the earlier process may be moving. |
| 12 | The three failure cases | Remains. Ordering now [progresses](../progress.md) without the bound's assumption, but one search exceeds the bound, no check fills the network, a rejoin needs 5 replicas, and the long runs are of an earlier build. |
