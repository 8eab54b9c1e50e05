# The control room froze while a layout change was unpublished

**Found by** a model tester. One change altered the layout and a replica's key, and the page was stale for 15 s, until the link was published.

**Cause.** The viewer builds frames only for the page's layout, which followed only published links.

**Fix.** The page takes the layout from the executed state as soon as a change is applied.

**Test.** `shows_the_layout_of_an_unpublished_change`.

**Cost.** The observer's threads restart twice for such a change. The page reloads once.
