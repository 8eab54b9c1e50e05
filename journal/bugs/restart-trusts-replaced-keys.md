# A restarted device trusted replaced keys again

**Found by** a model's code review, and reproduced: a train that had followed 3 replacements restarted, and accepted an answer from the 3 old keys.

**Cause.** Clients kept verified links only in memory. Consoles saved them only together with every layout's difference.

**Fix.** Both clients write one file per link, on a thread, and read them at the start.

Rejected: appending to `changes.bin`, whose other readers need the differences, and where a slower process could replace a longer chain
by a shorter one. Continuing in a read-only directory, which loses the protection unnoticed. Failing at the first link instead of at the
start, which would stop all trains at one change. Consoles do continue, since no disk fault may prevent a stop order.

**Tests.** The case `restarted_device_trusts_replaced_keys`, `crates/client/tests/chain.rs` and `python/tests/test_link_store.py`.

**Cost.** A device needs a writable directory. A power loss between a link's arrival and its sync still forgets that link.
