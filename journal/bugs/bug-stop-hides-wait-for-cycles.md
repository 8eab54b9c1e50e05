# A stop order hid every deadlock

- **Found by** a model tester. After `stop-all` the page said "Wait-for cycles 0".
- **Cause.** Only trains in the state "Waiting" had an edge in the graph.
- **Fix.** The awaited block is computed without regard to stops.
- **Test.** `test_a_stop_hides_no_wait_for_cycle` in tests/test_dashboard.py.
- **Cost.** None.
