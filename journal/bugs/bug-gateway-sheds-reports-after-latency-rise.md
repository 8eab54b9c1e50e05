# A Rust gateway shed reports after its round trip had risen

- **Found by:** A model tester.
- **Symptom:** After a rise from a LAN's round trip to 450 ms, half of the unchanged reports were dropped from then on.
- **Cause:** The backlog was judged against the shortest round trip in the connection's life.
- **Fix:** After two late pongs in a row, unchanged reports pause for two more pings: one drains the queue, and the next measures the path. A minimum
  over a recent window would not do, since a lasting queue would raise it.
- **Test:** `links/stream.rs`: `longer_round_trip_is_no_backlog`. `lasting_overload_is_not_taken_for_a_longer_round_trip` guards the other side.
- **Cost:** In lasting overload, the link carries no unchanged reports for about two round trips of each cycle.
