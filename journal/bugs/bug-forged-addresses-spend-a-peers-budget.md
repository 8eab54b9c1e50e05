# Packets with a peer's forged address spent its budget

- **Found by:** A model tester, by reading.
- **Symptom:** 28 MB/s with a peer's address and port made that peer's votes late.
- **Cause:** Only decrypting a packet showed its sender, and the peer's budget pays for that.
- **Fix:** Each end chooses a connection ID with 32 random bits. Once the handshake is complete, a socket filter makes Linux drop the packets without it.
- **Tests:** `packets_with_the_forged_address_of_a_peer_do_not_delay_that_peer` in `transport/src/tests/floods.rs`, whose network models the filter, and `kernel_drops_datagrams_without_the_tag` in `transport/src/udp.rs`.
- **Cost:** 5 bytes per packet.
- **Still open:** A host that reads the link knows the ID: `forged_packets_of_a_host_that_reads_the_link_do_not_delay_the_peer` is an expected failure. Receive offload can also join a real packet to a forged one, which is then a loss. That was not measured.
