# A large stop stayed partial without a warning

- **Found by** a model tester. The reply to the first of two restrictions was lost. Nothing said `INCOMPLETE`, and the repeated command
  stopped at its first refusal.
- **Cause.** The warning needed one confirmed part, and any refusal ended the order.
- **Fix.** The warning appears whenever an order of several parts is not fully confirmed, also in JSON. A part whose identifier already
  holds the same restriction counts as imposed, and the order continues.
- **Test.** `a_repeated_stop_completes_an_area_or_says_that_it_is_incomplete` in crates/cli/tests/dispatch.rs.
- **Cost.** One query after a refused `--id`.
