# A change that replaces over 4,992 connected blocks is refused

- **Found by** a model tester. The refusal said to impose the closure again in parts, which does not help.
- **Cause.** Each retired block needs a closure, and a restriction passes to all connected new blocks, of which it can store 4,992.
- **Why it stayed open at first.** Passing a restriction to fewer blocks needs to know which
  new block is which track. The changes that replace whole lines are those that move or rename them, where neither positions nor names tell.
  A larger restriction does not fit in a reply.
- **Fix** (`7b73349d`). A change [states its successors](../layout-successions.md), so a restriction passes only to the blocks that have its track.
- **Test.** `a_change_can_replace_5_000_connected_blocks` in `crates/layout/tests/successions.rs`.
