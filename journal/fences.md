# Fences after a recovery

## Problem

Replicas that count as lost may only be cut off. With 2 liars among the survivors, 5 of the old epoch can go on granting to devices that have not heard of the new one.
The manual told the operator to stop all 7 for good and to wait, which nobody can verify for a lost site.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Wait only unless 5 old replicas have signed their stop | After 3 lost machines there are at most 4 signatures, so the special case would almost never apply. |
| A sensor reports no `Clear` for a while after it adopts | The timer would be in both clients, would need storage across restarts, and would miss a sensor that gets the new cluster file by hand. |
| Obstruct only extensions | The old epoch may have passed a block on that the recovered state still gives to its earlier holder. |
| **A `Clear` is stored as `Disturbed` until a duration after the sensor's first report in the epoch** | Chosen. It needs no new reply, and covers held blocks. |

The duration is in the recovery event and not derived from the parameters, because lost changes may have raised them. It is 130 s by default, which every recovery now costs, also one whose old epoch is dead.

## What a second reading found

A permit or passage of the old epoch needs no `Clear`, and an `Occupied` does not say which train it is. Fences cover neither. The hold does, so dispatchers check every train's position before they lift it.

## What a test from outside found

At first, a change fenced only the successors of fenced blocks. Five cut-off replicas applied a change that added a block, and granted it. The dispatchers repeated that change in the new epoch,
as `recover` tells them to, and two trains were permitted the block at once (`tests/cases/lost_block_reaches_two_trains.py`). Both checkers had exempted added blocks too.

Now every block that a change adds after a recovery is fenced, so new track waits 130 s once. Fencing it only while other fences exist was rejected on paper: its sensor can stay in the old epoch longer than all others.

## A change that no survivor has

The duration came from the links in the evidence. Five replicas can raise the time limits while the other two are down, or after the recovery, so the evidence need not have that link.
Only the last option was built.

| Option | Why not |
|---|---|
| Use the parameters' upper bounds whenever answers may be lost | Every recovery from 3 or 4 disks would wait 24 h instead of 130 s, or 1 h if only the lifetime counted. |
| Trains cap the lifetime at that of their cluster file | A confirmed raise would silently have no effect. |
| A sensor that knows a lost link withholds `Clear` for longer | Its standby may not know the link, and the old epoch can apply the change after the sensor's last report. |
| A raise needs all 7 replicas | It covers no recovery from an audit log, or from faulty survivors only. |
| Print the assumed lifetime, and offer an option | The operator cannot know what cut-off consoles have confirmed. |
| **`change prepare` records a raise in `provisioning.key`, which the recovery reads** | Chosen. The record precedes the change, and no replica can hide or forge it. Lowering a limit, or raising it to an earlier value, needs no record. |

## On-sight moves of a cut-off epoch

No fix is possible. A passage admits its train whatever the sensor says, and the train, its dispatchers and five replicas may exchange no message with the new epoch. Their run is then the same as
without a recovery, in which the passage must work. An expiry would not help, since those dispatchers can give another. The new epoch could only keep all track closed for ever.
So the dispatchers confirm each train's position before the lift. Expected failure: `a_passage_of_the_old_epoch_admits_no_train_to_a_block_that_the_new_one_permits`.
