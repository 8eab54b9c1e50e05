# A chattering detection kept every command from its controller

- **Found by:** A model tester, by reading.
- **Symptom:** While one switch of a block lost and regained its detection faster than the round trip, no switch of that block moved.
- **Cause:** Each change superseded the report whose answer had the command.
- **Fix:** If a lost position has superseded a report, its return waits for the newest answer, or for 1 s. A lost one is still sent at once.
- **Test:** `chattering_detection_does_not_supersede_every_answer`, in both clients.
- **Cost:** Such a proof comes up to one round trip later.
