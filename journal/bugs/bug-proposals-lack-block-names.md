# `--json list-proposals` had empty `block_names`

- **Found by** a model tester. A script could not show what it would confirm. `list-trains` had the same gap.
- **Cause.** The entries of these lists were not searched for blocks.
- **Fix.** They are.
- **Test.** `listed_proposals_and_trains_have_block_names` in crates/cli/tests/dispatch.rs.
- **Cost.** None.
