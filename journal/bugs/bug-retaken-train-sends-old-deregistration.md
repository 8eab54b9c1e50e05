# A process that took its train back sent an earlier journey's deregistration

- **Found by:** A model tester.
- **Symptom:** An area had not answered a deregistration. A standby ran the train into it, and the first process then took the train back with new keys. The area released the block under the front.
- **Cause:** A takeover invalidated only the last known blocks. The new session got the unanswered request.
- **Fix:** Where an area shows a takeover, a pending deregistration counts as restored: it is sent only if the open shows no block. One that is the application's newest request stays.
- **Test:** `deregistration_spares_the_blocks_of_a_process_that_has_taken_over`, in both clients.
- **Cost:** None.
