# Queries used the old layout while a change was unpublished

- **Found by** a model tester. `show-block` gave a retired block's `clear` for the live block of that name, and `show-restriction` panicked.
- **Cause.** The console could not read an unpublished layout.
- **Fix.** It updates its layout before it resolves a name, and again after a reply that can name other blocks.
- **Test.** `queries_name_only_live_blocks_while_a_change_is_unpublished` in crates/cli/tests/dispatch_changes.rs.
- **Cost.** One or two more round trips per command that names blocks.
