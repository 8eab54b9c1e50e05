# A delayed answer dated the next confirmation

- **Found by:** A model tester.
- **Symptom:** A console got an answer that an outage had delayed beyond `confirmation_window_ms`, and at once confirmed a new proposal.
  The reply was `AwaitingConfirmation`, and had already expired.
- **Cause:** Both clients counted a height's age from the answer's arrival, so they sent no probe.
- **Fix:** A command also probes unless an answered input was first sent at most 1 s before the command's call.
- **Test:** `delayed_answer_does_not_date_the_next_command` in both clients. `DispatcherModel` now allows that probe.
- **Cost:** One more round trip for such a command after a slow answer.
