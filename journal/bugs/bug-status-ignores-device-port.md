# The fault margin was 2 while devices reached only 3 replicas

**Found by** a model tester, with a firewall on 4 device ports.

**Cause.** The margin used only what replicas report about ordering over HTTP.

**Fix.** It also [counts the replicas that devices reach](../fault-margin.md).

**Tests.** `unusable_device_ports_reduce_the_margin` and `a_device_that_reaches_3_replicas_leaves_no_margin` in `crates/cli/tests/replica.rs`.
