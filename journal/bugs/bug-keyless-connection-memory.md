# Connections without a key took 518 KiB each

**Found by** a model tester: 2,000 connections that requested links and read nothing grew a replica by 1 GiB in 8 s.

**Cause.** A LinkRequest needs no key, and its responses filled the 256 KiB that a connection may buffer for answers. The buffer kept its size, and nothing
limited the sum over connections.

**Fix.** Until its first valid input, a connection gets no links while 8 KiB are unsent, the kernel holds at most 8 KiB more unsent, and an emptied buffer is
freed. If such connections buffer over 32 MiB on one thread, incomplete frames included, those with over 1 KiB are closed within 250 ms.
Limiting their number was rejected, because after a restart all 64,000 devices are such connections.

The other three ports were read for the same fault: the observer and HTTP ports allow 32 connections, and the peer port
[24 unproven handshakes](bug-replayed-dial.md).

**Tests.** `a_host_without_a_key_that_never_reads_gets_few_links` in `crates/execution/tests/replica/reconfiguration.rs` found 262,398 unsent bytes before.
`the_buffers_of_all_connections_without_a_key_are_bounded_together` in `connections.rs` states the new limit.

**Cost.** Two more system calls per connection. During such a flood, a device whose first frame is long and incomplete can lose its connection.
