# A deferred request took the earlier answer, and kept a lifted stop stored

- **Found by** a model tester, in both clients. A network train defers a request that equals its unanswered one.
- **Symptoms.** If the deferred request then went unanswered, the call succeeded with the earlier answer, which showed an occupied block as clear.
  And while answers took longer than the request period, a lifted stop stayed stored, and held the restarted train beside that dead area.
- **Causes.** Any answer during a call counted for it. The end of a stop was stored only without an unanswered request, and the deferred one left no such instant.
- **Fix.** Only an answer to the call's own request counts. A renewal of the request that has just been answered does not hide the end of a stop.
- **Tests.** `answer_to_an_earlier_equal_request_does_not_answer_the_call` in both clients, and `test_stored_stop_ends_while_each_answer_follows_the_next_call`, whose Rust half is the comparison of both planners.
- **Cost.** A call with a timeout shorter than the answers' delay times out.
