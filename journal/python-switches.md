# Switches in the Python client and the second checker

Both had to keep rules 31 to 34 without sharing a defect with the Rust code. The options below were compared on paper, except where a run is stated.

## The controller

| Question | Options | Choice |
|---|---|---|
| How a command ends | An `is_moving` flag in each report, as in Rust; a call | `finish_command(detections)`. One call binds the serial to detections that follow the movement. |
| A new command during a movement | Hand it out; withhold it | Withhold it. The report that ends the first gets it again, and a late `finish_command` cannot name the wrong serial. |
| Detections between `take_command` and the unlocking | As observed; `Undetected` | `Undetected` for the command's switches. |
| An observation from before the session | Send it with height 0 if it shows a failure; drop it | The first was built, and deleted with two state fields when the protocol forbade it. The next control cycle replaces the observation. |
| How a controller learns its block | From `changes.bin`; from the key file; from the session | Links carry no roles, so a device with an older cluster file could not use the first. The session's answer is certified. So `add_controllers` takes devices, and not blocks. |

## The checker

The checker bounds other state by certain and possible intervals. A block's switches depend on the order of many kinds of events, so it instead keeps the set of states that the block may have.
An unanswered input may apply anywhere in its window, any number of times, which can only hide a violation. A new command has no serial until an answer shows one.

A run of `scenarios/switches.toml` on an overloaded machine had 2,704,403 inputs, of which 333,002 were unanswered, and 257,406 switch events. The whole check took 58 s, and found only the missed deadlines.
Runs of 60 trains with power losses of all replicas, and with a recovery of one of two areas, had no violation. No real history has a change that starts the control. Only written ones do.

## A defect of the network dispatcher

Its first run through a recovery failed. An idle console learns of the new epoch only by its next command, which it then abandons, so the first stop order ended as `UNKNOWN` and had no effect.
It now repeats a restriction. A `Lift` stays abandoned, since it could count towards lifting a hold that its sender has not seen.
