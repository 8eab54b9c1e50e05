# One dispatcher's closure checks made `bitsets` replicas lag

- **Found by** a model tester. With 2 replicas down and 1,000 restrictions on the same 4,096 blocks, 200 `CheckClosure` queries a second delayed reports by up to 8 s.
- **Cause.** The query runs a `ShowBlock` per block, and `bitsets` scanned the restrictions of the block's word for each.
- **Fix.** It keeps the lowest closure of each block, as it does the lowest speed limit.
- **Test.** `a_block_is_shown_without_scanning_its_restrictions` in crates/authority-bitsets/tests/restore.rs. The conformance suite checks the results.
- **Cost.** 512 bytes per 64 blocks that have a closure.
