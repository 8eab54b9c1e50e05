# The rules of 0.5.0

A running cluster is upgraded before its clients. So every input of 0.4.0 keeps its meaning, and gets only replies that 0.4.0 decodes. All options were compared on paper, by a model.

| Question | Options | Choice |
|---|---|---|
| How an area learns why a train holds nothing | Infer it from the holding; a flag in `Enter`; new requests | `Release` and `Deregister`. An area cannot see a journey, and an empty `Enter` must keep its meaning. |
| When a returned block gets its passage back | Consume it when the block is occupied; let the client name unused blocks | The latter. Passages exist for blocks whose sensors cannot show a train. The area records which blocks are restorable, so a client cannot undo a withdrawal or invent a passage. |
| An old proof of a block that the train has entered | Always `is_stopped`; a second mask; the existing unconfirmed bit, also for entered blocks | The bit. A stop would brake each train on a junction after any outage, and a second mask would leave new clients unsafe on replicas of 0.4.0. Clients of 0.4.0 keep their bug until they are upgraded. |
| The same, if the block is `Occupied` | `Unknown`; `is_stopped` with the bit | The latter. Old clients stop as before, and new ones keep the earlier permission. |
| How a key rotation avoids withholdings | Trust any open of the next generation; let the open name the session that it continues | The latter. A standby can have the next keys too. Only the process that opened a session knows that it did, so the name can replace the nonce. |
| Whether a recovered path confines its train | Always; ask the train; record it | `unconfirmed_trains`, until the train's next accepted request. The lost answers may have given it other track. |

## Left as it was

[Stuck trains](stuck-trains.md) has the later attempts.

- **The controller's limit of 1 s.** It bounds how late a movement begins after the `Clear` that allowed it. It binds only while the service misses its own deadline.
- **Fences on blocks that are added after a recovery.** A cut-off epoch may have added the same block, at any later time. No rule can see that it has stopped.
- **The queue's timeouts.** A longer life of a ticket lets a silent train delay others for longer, and a shorter claim lets a long route starve.
