# A trial's failure was permanent, and an upgrade left things behind

**Found by** model testers and a model's review.

| Symptom | Cause and fix | Test |
|---|---|---|
| One transient failure barred a program until it was staged again. | The result was cached. A failed trial is repeated after 5 s, and then up to 10 min later. | `a_failed_trial_is_repeated` |
| A trial ran on after the upgrade, without its timeout. | `exec` ended the thread that watched it. The replica kills it first. | `no_trial_and_no_listener_outlives_its_owner` |
| After an upgrade and `recover collect`, the device port accepted connections and stayed silent. | The inherited listener stayed open as standard input. That is now replaced. | The same |
| The kernel could kill the replica for a trial's memory. | The trial now has the highest `oom_score_adj`, and the unit has `OOMPolicy=continue`. | The same, except for the unit |
| "starting another release" could be missing from the log. | `exec` discarded the logger's queue. It now waits up to 50 ms for it. | `flushed_lines_survive_an_exec` |
| For one checkpoint interval after a restart from 0.3.0, `stage` failed with `state_version=128`. | The trial now waits for a snapshot that it can export, and reads each one only once. | None |
| With a fifth program from a pin or a recovery, the newest could go untried. | The 4 lowest digests were tried. Now the 4 that were staged last are. | `the_programs_that_were_staged_last_are_listed` |

**Cost.** A blocked standard error delays an upgrade by 50 ms.
