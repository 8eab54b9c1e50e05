# A fenced network console fenced its successor in another area

- **Found by:** A model tester, as a lead.
- **Symptom:** A console had used only `west`. Its successor took over there and in `middle`. The earlier console's first query in `middle` succeeded, and ended the successor's session there.
- **Cause:** A console opens each session at its first use, and its fence applied only in the area that had shown it.
- **Fix:** Before it opens a first session for anything but a stop, it probes the sessions that it has. If one is taken over, the new area's result is `NotSent`.
- **Test:** `fenced_dispatcher_opens_a_first_session_only_for_a_stop` and `dead_area_prevents_no_first_session_in_another`, in both clients.
- **Cost:** One round trip at the first use of an area, or 3 s if another area is dead. The call then proceeds, since a dead area must not block the others. So a console that cannot reach any area in which it is fenced still opens the session.
