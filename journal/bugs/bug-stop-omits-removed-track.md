# A client was not told that its stop order omitted removed track

**Found by** a model's code review. A client with an older layout stopped a live and a removed block, and got `Imposed`. The removed track may
have returned under another block, which was not stopped. Only `vumara dispatch` checked its names afterwards.

**Cause.** Execution replaced retired blocks by their successors, and the reply did not say if there were none.

**Fix.** The stop still takes effect at once. The reply is then `PartlyImposed`, with the named blocks that lack complete successors. The history
checker derives that list by itself.

| Considered | Why it was not taken |
|---|---|
| A refusal, as in 8392d80 | It delays the stop on the live blocks. |
| A refusal that imposes the stop anyway | A refused command must change nothing. |
| `Imposed` with `is_in_force` false | Programs have no reason to read that flag for a stop. |

**Test.** `a_stop_order_covers_the_live_successors_of_its_retired_blocks` in `crates/execution/tests/replica/reconfiguration.rs`.

**Cost.** A client of 8392d80 cannot decode the reply, so it fails although the stop is in force. It got a refusal before.
