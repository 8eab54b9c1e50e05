# A rotation that skipped generations stopped the train

- **Found by:** A model tester.
- **Symptom:** The manual's rotation from generation 0 to 8 ended a train's permission, and withheld its blocks for 125 s.
- **Cause:** Only session 0 of the next generation counted as no takeover, since another process may have had a session in a skipped one.
- **Fix:** A train's first open in any later generation names the session that it continues. Replicas honour that only if it is the current one, so nothing is withheld unless there was a takeover.
  Keeping the permission too was built and undone: the answer does not show a hidden takeover, after which the permission must end, as the train's model in `test_model.py` checks.
- **Test:** `rotation_continues_only_the_session_of_this_process`, in both clients.
- **Later:** Such a train keeps its permission, since replicas now [refuse a false continuation](bug-rotation-hides-takeover.md).
