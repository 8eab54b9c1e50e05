# A fenced network console took its session back after a timeout

- **Found by** a model tester.
- **Symptom.** With a timeout of 3 s, a fenced console's second query succeeded, and the newer console's `stop_all` timed out.
- **Cause.** A timeout discarded the area's client unless a probe had shown the takeover, which takes 5 s and a link. The next call connected like a new process.
- **Fix.** The client stays, and opens exactly the successor of its own session. Any higher number is another process's, so the open then stays unanswered. Only a stop order connects anew.
- **Test.** `timeout_before_the_first_probe_takes_no_session_back`, in both clients.
- **Cost.** The connections to an area stay open after a timeout. A console that has too few descriptors to keep its sessions still opens one for each call.
