# An area stop was refused while a layout change was unpublished

- **Found by** a model tester. `stop --prefix B` was refused for 4 to 33 s, or until `change sync`, and its trains ran on.
- **Cause.** The console followed only published links, so it named a retired block and could not learn its successors.
- **Fix.** The new query `ReadAppliedChange` gives a change before its link is published. A stop first covers the blocks that the console
  knows, then compares the stored restriction with the area in the current layout, and imposes the rest.
- **Test.** `a_stop_covers_every_live_block_while_a_change_is_unpublished` in crates/cli/tests/dispatch_changes.rs.
- **Cost.** One more round trip after each stop. A stop from an outdated console can become two restrictions.
