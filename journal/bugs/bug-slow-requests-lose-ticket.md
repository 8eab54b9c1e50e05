# A train that asked less often than every 8 s lost its position in the queue

- **Found by:** A model, while it wrote the queue's rules.
- **Symptom:** Each request of such a train got a new ticket, so every later train went first.
- **Cause:** A ticket ends 8 s after its last request, although the request's permission lasts 20 s.
- **Fix:** Both clients repeat a waiting train's request 4 s after the last one, until the application's request lapses. Like any repetition, that renews no permission.
  A longer ticket in the rules was rejected, since a dead train would delay others for as long. A dead train sends no repetition.
- **Test:** `waiting_train_renews_its_ticket_every_4_s_until_its_request_lapses`, in both clients. It replaces the expected failure `train_that_asks_every_10_s_keeps_its_ticket`, which asked for the longer ticket.
- **Cost:** Up to 4 repetitions per request, and none for a train that asks every 2 s. If an application stops asking but keeps polling, its ticket lasts 24 s instead of 8.
