# The voted rules of switches

Rules 31 to 34 are in all four implementations, the model and the monitor.

## Decisions

All were made on paper.

| Question | Options | Choice |
|---|---|---|
| What a controller drives | One switch; all of a block | A block. The block is the lock, so one serial and one report prove a route, and a controller retires with its block. |
| How a train learns of an unproven switch | A new field; `Unknown`; `is_stopped` | `is_stopped`. Released clients obey it, also on sight and inside the block. |
| When a command ends | When the position is detected; when the controller says that it has ended | The latter, once. Otherwise a switch that loses its detection, or a restarted controller, would get the command again under a permitted train. |
| A registration on a block with a pending command | Delete it; replace it by one without positions; remove its positions | Remove them, as a clamp and a release do. A deleted command could still be moving the switch, and a new serial would make the order of releases matter. |
| A clamp in the other position | A new obstacle; `Held` by a reserved train number | The latter, like a recall, so released clients decode it. |
| A clamp | A restriction; its own record | Its own. One dispatcher imposes a restriction, and a clamp permits. |
| Turning control off | By a change; never | Never. A command in transit could move a switch that no longer needs a proof. |

## What the implementers' readings found

Each implementer read the rules for a counterexample. The first five cases changed them.

| Case | Rule |
|---|---|
| A delayed confirmation of a clamp arrives after that clamp was removed, while the switch moves. In a block with one switch, the clamp proves the route. | A `ClampSwitch` that takes effect deletes all proposals of `ClampSwitch` for its switch. |
| An observation that contradicts a clamp stops trains only until it expires. | Such an observation deletes the clamp. |
| A deferred command of an extension outlasts the release, and later moves the switch inside a closure. | A release removes the pending command's positions. |
| A passage or handover into an occupied block without an observation gets a command that stays deferred, although the switch lies right. | If the report shows all its positions, the reply carries the command without them. |
| A recovery with lost answers deletes clamps that are still in place. | `recover` lists them, so that dispatchers repeat them under the hold. |
| A clamped switch that reports `Trailed` counts as proven. | None. A trailed switch is the usual reason for a clamp. |
| A train that restarts before its switch has moved waits for the withholding. | A block whose command has positions is not withheld. |
| A jam, or the deletion of a clamp, gets no new command while the block is held. | None. An automatic retry could move a switch on which staff work, and only the train's release proves that it relies on no earlier proof. A recall obtains that release, and [now follows by itself](stuck-trains.md#a-switch-in-a-held-block). |

A reading of the device layer found one more. Controllers have dispatchers' identifiers, and rule 14 counted them, so a single dispatcher could never have lifted a recovery's stop.

## What a tester found on processes

| Case | Options | Choice |
|---|---|---|
| A cut-off epoch gave a train a passage over a switch, and the new epoch then carried a recovered command that moved it. | Remove the positions of recovered commands; defer all movements under the recovery's stop | The latter. It also covers a new `MoveSwitch`, and no holder has to release its block. |
| After a radio outage, a proof that is only older than the request stops a train that stands on the switch. | An unconfirmed state for entered blocks | [Adopted in 0.5.0](rules-of-0.5.md). |

Seed 6,100,000,153 then permitted a train over a moving switch. A change had retired its block during the movement, and with it the pending command. The switch had not yet unlocked, so the
successor's controller reported a position. A controller now reports none during a movement that it has not begun. Refusing the change while a command is pending was the alternative, but a dead controller would then prevent it for ever.
