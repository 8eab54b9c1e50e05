# A deregistration that reaches an area late

## Problem

A deregistration succeeds without an unreachable area in which the train holds nothing. When it arrives there, it deletes the train's passages, also one that dispatchers have given for the next journey since.
The area sees the same two inputs in the same order as for a passage of the ended journey, which it must delete: that one would admit the next journey to an occupied block.

It deletes no stop, since restrictions are no part of a journey. A permit or yield order needs a path or a ticket in the area, which until then can only be the ended journey's.
So the usual loss is a passage, which the dispatchers must give again. Meanwhile the train gets that block only if it is clear, but then without the passage's speed ceiling.

## Attempt

`experiments/rule-variants.patch` makes the reference model keep a passage that is later than the date of the application's call. It computes that date in two ways, with logical time 3% slow and stopped in an outage:

- **By the wait:** the area's time, minus the time that the train has waited since the call.
- **By the last contact:** the area's time of the train's last input, plus the train's time from then to the call, plus the lead of 2 s.

| Passage | Must be | By the wait | By the last contact |
|---|---|---|---|
| 10 s before the call, link lost for 10 min | Deleted | **Kept** | Deleted |
| The same, in an outage of the area | Deleted | **Kept** | Deleted |
| 60 s after the call, link lost | Kept | Kept | Kept |
| 1 s after the call | Kept | Kept | **Deleted** |
| After an outage of the area | Kept | Kept | **Deleted** |
| 10 min after the call, 10 h after the last contact | Kept | Kept | **Deleted** |

The first is unsafe, because logical time is no upper bound. The second is safe, but fixes one case of four, and needs a time per train in every request's path, in the snapshot and in the stored deregistration. Neither was kept.

## Options on paper

| Option | Why not |
|---|---|
| Date the passage by the [replicas' clocks](elapsed-time.md) | They reach back 60 s. The likeliest case is a train that is switched off between journeys, and then no monotonic clock knows the call's age. |
| Compare two areas' batch times | A wrong wall clock would keep an old passage. |
| The deregistration needs every area | One dead area would keep every train from ending its journey. |
| Each deregistration names its journey. A console reads the last ended one in any area, and names it in the passage. | It is exact and needs no clock, so it is the one to build. It needs a new command, query and record, and cannot help a console that addresses one area. |

`late_deregistration_spares_a_passage_of_the_next_journey` stays an expected failure.
