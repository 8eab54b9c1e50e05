# A change that replaces over 4,992 connected blocks is refused

- **Found by** a model tester. The refusal said to impose the closure again in parts, which does not help.
- **Cause.** Each retired block needs a closure, and a restriction passes to all connected new blocks, of which it can store 4,992.
- **Open.** Nothing is lost, and the refusal and the manual now say to divide the change. Passing a restriction to fewer blocks needs to know which
  new block is which track. The changes that replace whole lines are those that move or rename them, where neither positions nor names tell.
  A larger restriction does not fit in a reply. No fix was attempted.
- **Test.** `a_change_can_replace_5_000_connected_blocks` in `crates/change/src/restrictions/tests.rs`, an expected failure.
