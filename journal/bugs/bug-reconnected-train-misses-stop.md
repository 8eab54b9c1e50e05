# A train that had reconnected missed a stop

- **Found by:** A model tester.
- **Symptom:** After a reset of its connections, a restart of the replicas or a key rotation, a stop reached the train only with its next request.
- **Cause:** A replica notifies the connection that carried the newest input, and a new connection got only unanswered inputs.
- **Fix:** Both clients count a new connection as that replica's notification, and a new session as that of all. The repetition renews nothing.
- **Test:** `new_connection_counts_as_a_notification_of_its_replica` and `new_session_gets_a_repetition_that_renews_no_permission`, in both clients.
- **Cost:** One request per train and reconnection.
