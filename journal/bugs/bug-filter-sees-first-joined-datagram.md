# The packet filter checks only the first of joined datagrams

- **Symptom:** Forged datagrams behind a peer's pass the [filter](bug-forged-addresses-spend-a-peers-budget.md), and a peer's datagrams behind a forged one are dropped.
- **Cause:** `quinn-udp` enables `UDP_GRO`, so the kernel runs the filter once for up to 64 datagrams.
- **Fix:** The sockets disable it, and read 32 datagrams per call instead of 8 groups. Checking the tags again after reading would not bring back the dropped ones.
- **Cost:** With sets of 32 KB every 8 ms, in datagrams of the smallest MTU on loopback, the transport benchmark took 0.158 to 0.170 cores per replica instead of 0.129 to 0.145, in 3 alternating runs on a busy machine.
- **Test:** `kernel_drops_datagrams_without_the_tag`, with joined datagrams on loopback. No network card was tested.
