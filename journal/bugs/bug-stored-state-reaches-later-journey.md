# A network train applied its stored state to the wrong journey

- **Found by** a model tester.
- **Symptom.** A removed and reinstated train registered across a border while it could not reach the rear's area. It was permitted a block that its rescuer held.
  In another run, the answer to a grant was lost, the deregistration succeeded without that area, and the old passage admitted the next journey to an occupied block.
- **Cause.** Neither file named its journey. Stored blocks always counted, and a stored deregistration was dropped whenever the area showed a block.
- **Fix.** A journey begins with a registration, which needs a session. So this process's registration makes every last known state a stop, and the [stored session](../stored-sessions.md) shows whether another process can have made one.
- **Test.** `crates/cli/tests/crossing/journeys.rs`, `python/tests/test_journeys.py`, and the permission model.
- **Cost.** One more file per area, written at each open. A train waits for a dead area under its rear if it registers again, or if it restarts after a session that its directory lacks: another directory's, or the first with new keys or in a new epoch.
