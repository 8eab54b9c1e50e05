# A fenced network console fences its successor in another area (open)

- **Found by:** A model tester, as a lead.
- **Symptom:** A console had used only `west`. Its successor took over there and in `middle`. The earlier console's first query in `middle` succeeded, and ended the successor's session there.
- **Cause:** A console opens each session at its first use, and its fence applied only in the area that had shown it.
- **Attempt:** In c5761354, it probed its sessions for up to 3 s before it opened a first one for anything but a stop. A second model tester then showed that a dead area delayed a closure in a live one by 3 s,
  and that the wait made a valid `Lift` fail. A shorter limit would miss the takeover on a slow link, and a console that cannot reach the fencing area misses it at any limit.
- **Outcome:** Reverted. A dead area must delay no other, and the old bug permits nothing: the successor gets an error, and a stop takes the session back.
- **Test:** `fenced_dispatcher_opens_a_first_session_only_for_a_stop` is an expected failure in both clients.
