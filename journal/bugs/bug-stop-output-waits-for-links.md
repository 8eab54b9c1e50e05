# An outdated console printed a stop only after one query per missed change

- **Found by:** A model tester.
- **Symptom:** After 41 changes, one of them to the layout, each `stop-all` from a console with the original files printed nothing for 5 s, at a round trip of 50 ms.
  The stop itself took effect at once.
- **Cause:** To [state the longest lifetime](bug-stop-understates-lifetime.md), the console read each missed link by a command, although its client had already verified them.
  It cannot save links without a layout's difference, so it did that every time.
- **Fix:** The client keeps the lifetime of each link that it receives, and the console uses those. It downloads links after printing, and only if the layout is unchanged.
  A dispatcher that a missed change added still reads them first: its client starts from that change.
- **Test:** `a_stop_states_the_lifetime_without_a_query_for_each_missed_link` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost:** 8 bytes per received link in each client.
