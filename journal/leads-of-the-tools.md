# Verdicts on the leads about the tools

Model testers left these leads, and the journal had recorded the rest without a test. *No fix* means that the information does not exist where the tool runs.

## Fixed

| Lead | Where |
|---|---|
| `export` printed a refused name raw | [Control characters](bugs/bug-control-characters-reach-terminal.md) |
| The feed named a retired block `#retired-5` | `imposed` lists only live blocks. Confirmed by reading. |
| A train kept another area's old name | [Wrong cause](bugs/bug-control-room-names-wrong-cause.md) |
| A starting observer served 0 gaps | [Starting observer](bugs/bug-starting-observer-reports-no-gaps.md) |
| No alarm in a fenced or withheld block | `test_a_fence_hides_no_disturbed_or_silent_sensor`, [withheld block](bugs/bug-withheld-block-raises-no-alarm.md) |
| Revoked keys ended the displayed authority | `test_a_stop_ahead_is_a_stop_order_and_revoked_keys_end_no_authority` |
| A derailer became fixed track | [Derailer](bugs/bug-derailer-becomes-fixed-track.md) |
| A follower of a mirror reported damage | [Intact log](bugs/bug-audit-commands-refuse-intact-log.md) |
| The feed kept a silent sensor `clear` | [Silent sensor](bugs/bug-feed-keeps-silent-sensor-clear.md) |
| `dev` forgave a derailment whenever a controller was unanswered for 1 s, so an outage erased real ones | Only a confirmed takeover forgives one, or that silence at the run's end. It has no test, because a real derailment needs 3 liars, which `dev` cannot run. |

## Open

| Lead | Attempt | Expected failure |
|---|---|---|
| The fault margin misses a route that fails for under a third of the inputs. A device that floods 3 replicas lowers it. | Both follow from comparing totals. A history of 60 s would lower the threshold to about 5%, but keep the margin low for a minute after each repair, and still miss single devices. A fix needs each replica to report the devices that it lacks, since the margin depends on whether those sets overlap. | `a_fifth_of_the_devices_that_reach_only_3_replicas_leave_no_margin` |
| A command for two dispatchers confirms nothing if its session takes over 7 s | The session's height would lengthen the window by the wait, which [was a bug](bugs/bug-console-wait-extends-window.md). An earlier height cannot be computed, since only the highest rate of ticks is known, and at that rate an idle cluster's height is too old. A fix needs a command that states its own wait. The console says to repeat it. | `command_whose_session_takes_8_s_is_within_its_window` |

## No fault, or no fix

| Lead | Reason |
|---|---|
| A restart of 3 replicas ends a confirmation window early | No fix: [no clock knows](elapsed-time.md#after-a-restart) the proposal's age, and the alternative confirms an expired one. |
| A faulty replica claims inputs, or shows as ready | No fix: it can answer every probe correctly until it acts. It then is one of the 2 faults. |
| The margin is unknown until devices are heard | That is true: nothing shows which replicas they reach. |
| `verify` misses the removal of the oldest segments, or a rewritten end | No fix offline: the result equals an authentic log after retention, or at an earlier time. It prints both ends. |
| A clock error that the observer shares | No fix: no input has another clock. |
| Logs cannot be merged across a gap | A missing feature. The query exits with 1, and a second observer's log answers. |
| A complete log exits with 1 after two recoveries by 0.2.0 | No fix: that version [recorded no ancestors](bugs/bug-slow-clocks-hide-missing-end.md), so completeness cannot be shown. |
| A resumed feed repeats a state | The manual promises only that nothing is lost, and a repeated state changes nothing. |
| An occupancy of a reserved block has no alarm | A handover reserves the block in which the failed train stands. |
| OpenStreetMap: omitted turns, and buffer stops on through lines | No fix: the map does not say which are real. The [restrictive reading](bugs/import-builds-wrong-track.md) permits no false path, and a warning names each. |
| OpenStreetMap: a file that is cut between two blobs | No fix: PBF has no trailer or count, so it is a valid smaller extract. |
| RailJSON's `speed_limit_by_tag` is ignored | It applies to one category of trains, and requests state none. Applying it to all would be wrong too. |
| A pending movement starts on a clear report of 0.3 s | A loss of shunt is a false `Clear`, which breaks the assumption that sensors tell the truth. Grants rest on that report too, so the delay belongs in the sensor. |
| A train between two others has no flag | It is drawn, and can be selected. A flag there [would read as its neighbour's](control-room-curves-and-flags.md). |
| A dead area's alarms and restrictions vanish | Intended: the page shows no state that it cannot know, and hatches the area. |
| The load drives no added controller, and `dev` trains stop at a retired block | The simulated railway is the first layout. Its trains behave as any with an old layout must. |
| `load --resume` fails after a rescue | The service does not store that two trains are coupled, so the run cannot be rebuilt. |

Not examined: guests in the audit, and the left and right of real turnouts, for which no surveyed data was at hand.
