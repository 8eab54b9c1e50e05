# A large gateway's client stalls

- **Found by:** A model tester, at 64x while 2 replicas pause.
- **Symptom:** The load generator sent 1.0 million inputs over 250 ms late, and some by 0.8 s, although its threads were about 60% busy.
- **Cause:** One iteration read up to 256 KiB from each socket, which are 50,000 acknowledgements. The generator sent at most 4,096 reports between two iterations. When a replica returns, the client also
  visits every device of the connection, with a cache miss each, and resends all unanswered reports at once.
- **Fix:** A socket is read for 1 ms per iteration, the generator's portions are 4 times as large, and those visits prefetch. That left 0.2 million late inputs, and 0.46 s. The prefetches showed no gain at 64x.
- **Open:** The remaining stalls of up to 0.35 s are those resends, in a cluster whose backlog is several seconds. At 44x the longest iteration took 0.1 s.
- **Test:** `slow_socket_does_not_delay_the_application`.
