# `audit export --block` omitted a stop order from an older console

**Found by** a model tester: a stop of the retired B5 stopped B5a, but the export for B5a had neither the stop nor its lift, and exited with 0.

**Cause.** The export selected a command by the blocks that it names. Execution redirects a stop order to their successors.

**Fix.** The export follows the same replacements.

**Test.** `the_audit_log_lists_a_stop_of_a_retired_block_under_its_successors`.

**Cost.** None.
