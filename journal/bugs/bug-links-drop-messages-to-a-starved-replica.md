# Links dropped their messages to a starved replica

- **Found by:** A model tester, with a throttled replica.
- **Symptom:** That replica polled up to 570 ms apart. Its links went down, and it had to ask for messages that its sockets could have held.
- **Cause:** After 200 ms without feedback, a link sent nothing. A peer also read the replies to its dial before the old connection, so it could replace one that worked again, and lose its messages.
- **Fix:** A link that is down sends new messages once, within its window, until the silence has lasted 1 s. The old connection is read before the dial.
- **Tests:** `a_peer_that_runs_every_700_ms_loses_no_message` and `a_connection_that_responds_again_is_not_replaced` in `transport/src/tests/connections.rs`.
- **Cost:** A crashed or paused peer is sent up to 0.8 s more of messages.
