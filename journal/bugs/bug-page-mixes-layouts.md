# A page that loaded during a layout change drew every state on the wrong block

- **Found by** a model tester. With `/api/stations` delayed across a change, the page said "Live" over the old geometry.
- **Cause.** The page compared each state's layout with the previous state's, and never with that of the geometry.
- **Fix.** Every response names its cluster, epoch and layout in a header. The page reloads at the first response that differs, and does not
  use it.
- **Test.** `test_a_page_that_loads_during_a_layout_change_draws_the_new_layout` in tests/test_dashboard.py.
- **Cost.** One header per response.
