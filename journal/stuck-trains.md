# Stuck trains: the remaining rules, and the testers' leads

## A switch in a held block

After the deletion of a clamp, the start of control or a repaired jam, a switch could lie wrong in a held block, and never got a command.

| Option | Result |
|---|---|
| Command it at once, as the expected failure asked | Unsafe, on paper: the train may have been permitted over the clamp, and be in a tunnel. The monitor vetoes such a command. |
| Command it after a withholding | 125 s, and a dispatcher's recall would then wait as long. |
| Record whether any reply has permitted the block | New state, and it covers only the jam. |
| **Recall the block** | Chosen. It needs no state, clients of 0.4.0 decode it, and the release proves that no permission remains. |

Only a detected wrong position causes it. A switch without detection may be jammed or under repair, so no retry runs until staff have put it into some position, or a dispatcher recalls the block.
A switch that never unlocks is tried again after each failed movement.

## Still open

Each has an expected failure. Options that are not marked as run were rejected on paper.

| Bug | Options |
|---|---|
| A recall in a block whose sensor has failed | A train before that block and one inside it send the same inputs. Run: ending the order unless the block or its predecessor is `Clear`. The expected failure passed, and `recall_ends_when_the_front_enters_the_block` failed: no dispatcher could recall a failed block from a train that waits before it. Extending a recalled train does not help in a network, whose planner asks for nothing after a recall. Ending the order after 20 s loses it for a train that was in a tunnel, and has not seen the recall. Run (`experiments/rule-variants.patch`): the recall stays, but the train is extended while no held block can show it. It then reaches a working sensor, which ends the order, and all vectors pass. A `Claim` stays stuck, so it covers no network, and it was not kept. |
| A claim behind a parked train lasts 60 s; no claim applies above 64 dependencies | A parked train and a slow one send the same inputs. Run: claims of 10 s. The expected failure passed, and so did `tests/queue.rs`, whose trains pass in seconds. It was not kept: the longest claim would be 160 s, and a train would starve behind slower ones. Run: 15 s with 6 doublings, which keeps the longest claim. In 100 random hours of `tests/queue.rs` with running times of up to 40 s, the longest wait rose from 328 to 451 s, and the median of each hour's longest from 113 to 137 s. With 4 s nothing changed. Tickets [are now renewed](bugs/bug-slow-requests-lose-ticket.md). The bound on dependencies is what ended the queue's stall of execution. |
| No switch moves while answers take over 1 s | No answer can be younger than its round trip, so any fix begins a movement later after the check for closures, vehicles and a recovery. That is a weaker promise. |
| Each block that is added after a recovery is fenced | [A fence that ended with the others](fences.md#what-a-test-from-outside-found) let two trains into one block. Untried: no fence at all if 5 replicas have signed their stop, which a recovery from 3 lost machines never has. Or none unless a key of an added sensor was issued for an earlier epoch, but then an outdated record of keys would let two trains into one block. |
| In a backlog, a train that starts waits for each sensor's next report | [Refreshing them](notifications.md#overload) took 30% of the execution thread, and prolonged the backlog. Without a backlog the wait is three rounds. |
| Every snapshot holds all changes | Consoles read old changes from the state, and a restore derives the layout from them. Keeping only their digests needs a second transfer path in state transfer, the audit log, backups and recovery. |
| Ordering keeps the limits of the initial roster | Limits from the newest roster would differ between replicas that started at different times, or from an empty disk, and those refuse each other's sets. They must change at an agreed tick, also because [checkpoints](checkpoint-choice.md) depend on them. |

## Leads

"Earlier" means that another fix had covered it, and its case holds.

| Lead | Verdict |
|---|---|
| A deferred `MoveSwitch` runs days later inside a closure | Earlier: `deferred_move_runs_inside_closure`. Outside a closure it moves a switch no differently from a grant. |
| A cut-off epoch's movement proves the old position | Earlier: `old_epoch_movement_proves_switch`. |
| Row 3 of rule 31 ends a command that moved nothing | A moving controller now reports no position, and a wrong position afterwards causes the recall above. |
| A chattering detection supersedes every command | Confirmed in both clients, and [fixed](bugs/bug-chatter-supersedes-commands.md). |
| The watcher and the rules disagree about expiries | [Fixed](notified-events.md): the watcher now also asks the rules. |
| A reconnected train, or one with new keys, is not notified | [Fixed](bugs/bug-reconnected-train-misses-stop.md). |
| Python sends a repetition again in a new session | It keeps the old lifetime, and both clients now do so on purpose. |
| In Rust, a reached height falls when votes are discarded | Confirmed and fixed: `notified_height_outlasts_the_votes_that_have_reached_it`. |
| In Rust, one replica can make a notification urgent | True and kept. It only gives priority to a report that a correct replica has caused. With 3 votes, 2 liars could take that priority away. The manual is corrected. |
| Rust counts answers from another group's connection | Earlier: the test `connection_of_another_group_casts_no_vote`. |
| Seals keep a revoked key | Earlier: `revoked_key_still_seals_notifications`. |
| An open that was lost between two recoveries fences its device | Earlier: `lost_open_fences_device_in_next_epoch`. |
| Python refuses a changed layout, or an offset beyond the block | Earlier: `python_distance_refuses_changed_layout`, and `test_distance.py`. |
| A client of 0.3.0 ends a switch's stop at an open | Not run. Released clients cannot be changed: upgrade trains before starting control. |
