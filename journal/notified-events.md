# Notifying every event

## Problem

Model testers found five events that changed a permission without a notification, and the manual exempted four more. The property test had no time, switches or changes.

## The events

Each input of a reply (rules 7, 9, 25, 26 and 33) was listed with what can change it.

| Event | Missed before | Found now by |
|---|---|---|
| A report, release, grant or command | A failed sensor in an unconfirmed block | The block's trigger byte, which has all three states for such a block |
| A report or observation expires | Always | One scan of the held blocks per step of logical time |
| A switch report | A clamp that it deletes; a block whose switches are all clamped | The count of clamps; the rules' own description of the holder |
| A withholding or claim expires; a third ticket closes a cycle | Always | `Authority::is_ticket_grantable`, for the trains behind a claim, in turn |
| A change | Line speeds, first switches, parameters | It notifies all trains. |
| A new connection or session; a restart of replicas | Always | The client counts each as that replica's notification. |
| A state transfer; batches that were executed without answers | Always | That replica notifies all trains. |

`execution/tests/replica/notified_events.rs` draws the first five, and compares each unnotified train's reply with the reference model's reply to a repetition.
It found the fully clamped block: the watcher had asked the monitor, whose test of a proof is looser than the rules'. Then 1,200 histories of 200 batches had no miss. CI runs 60.

## Options

| Question | Rejected, on paper | Chosen |
|---|---|---|
| Expiry | A timer per report: 30,000 insertions a second | The scan reads one byte per block and second, and one record per held block. |
| Claims | Following dependencies in the watcher: a sixth copy of rule 25. Notifying all delayed trains at each changed ticket: up to 10 requests a second for each. | A query of the rules, at most 4 per batch and one per 8 requests |
| Reconnection | Resending the answered request, so that the replica notifies the new connection if it is outdated. A restarted replica does not know that for answers from before its snapshot. | One more request per train after 3 new connections. Two liars cannot cause it. |

## The fourth round of a handover

The restored test still failed after the known cause was fixed, by another one.

| Cause | Rejected | Fix |
|---|---|---|
| A periodic request superseded the repetition whose reply had the grant. | Delaying the application's request: up to twice its wait. Answering it with the repetition's reply: that can precede the call. | The reply counts, under the repetition's lifetime, if only equal requests have followed. |
| A liar notified a sensor of a height just below the release. It was the third highest for 60 µs, so the sensor repeated too early, and then waited for that acknowledgement. | Repeating at every rise: liars can raise the height one by one. | One more repetition when 3 replicas match exactly |

A network's train keeps the first cause. Adopting the reply only in the area's client is unsafe, by reading: the planner would not know the block as held, and could release it under the train.
The planner needs a third kind of reply, which updates its holdings and leaves the request unanswered. That is untried.

Run, in Python only: counting an unanswered repetition as the area's unanswered request, so that the equal request follows its answer. The expected failure passed, and so did the other scripted tests of the planner.
It was not kept. It is the delay that the table rejects, for every request that meets a repetition, and the deferral that it relies on has already let a call succeed with an earlier answer.
