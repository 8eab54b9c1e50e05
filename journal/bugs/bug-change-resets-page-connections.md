# A page that reloaded after a change could stay empty for good

- **Found by** repeating the browser tests on 2 busy cores. In 1 of 4 runs the page reloaded after a layout change, and still said
  "NO DATA" 120 s later. None of its scripts had run.
- **Cause.** The observer restarted its HTTP server with its other threads, which reset the open connections. One change can cause two
  restarts, the second when `changes.bin` is written, just while the page reloads. A browser runs no module if it loses one of them.
- **Fix.** The server outlives the restarts, and answers from the current dashboard. One with the same layout starts with the previous frame.
- **Test.** `test_a_change_resets_no_connection_of_a_loading_page` in tests/test_dashboard.py.
- **Cost.** None.
