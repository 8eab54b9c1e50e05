# Stopping a cluster that was restored from old copies

**Problem.** [No replica can tell](rollback-and-forged-addresses.md) its copy from its current disk, so a restored cluster certified a second history for as long as it ran. Devices and observers hold the missing state.
A stop needs `vumara recover`, so a false one is costly: neither 2 liars nor a stolen device may cause it.

**Decision.** A device or observer shows its highest certificate, and [the replica judges it](../crates/execution/src/fork_detector/mod.rs) by the batch's height and time. The options were compared on paper, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What shows that an answer is lacking | The height alone: a copy that is 1 s old reaches it again within 1 s. The device's stored session: its next input overwrites that. Two certificates in the wrong order: they too exist only until the height is reached again. | The height, or another time at that height. The process keeps the times of its first 131,072 batches. An unknown height, such as a pruned one, proves nothing. |
| When the replica has caught up | Its own phase, or its peers' heights: a stolen device could show a genuine new certificate to a replica that has just begun to lag. Batch times: wall clocks can step. A probe whose nonce is the certificate's hash: 64 bits, which liars can search by varying their signatures. | A batch with a reading of its own elapsed-time clock from after the arrival. Such a batch was decided after every earlier certificate. Batches already had those readings. |
| When to verify | On arrival: a lagging replica would count replaced keys, and every restart would verify each train's certificate. | After catching up, and only what the history lacks. With 16 pending certificates, dated twice a second, that is at most 32 verifications a second. |
| When a device sends it | On each connection: about 1 KB after every tunnel. After an answer with a lower height: that misses a device which returns late. | If the replica states that it is behind it, or has restarted since from an earlier snapshot. A replica's restart costs each train at most one certificate. |
| Older programs | A new protocol version | A reserved bit of Subscribe asks for the replica's frame, and only that frame permits the device's. |

**Measured** in the simulator, from the devices' return until 3 replicas have stopped: 51 to 60 ms in 4 schedules, whose dispatchers send commands. Only a batch with a command and the last of a period have the clocks, so an idle cluster takes up to 2 s more.
Every simulated seed runs the detector, and counts a stop as a violation.

**Wrong guesses.** The replica first sent its frame as soon as an input arrived. A client takes any bytes for a sign of life, and three simulated overloads failed. The frame now travels with the next response.
The observer first showed the last finalization of its newest segment, which has none just after a checkpoint. The test on processes failed in about one run of six.

**What stays.**

- The cluster answers from the second history until then. Withholding answers while a certificate is pending would let a stolen device delay a lagging replica.
  A client could refuse an answer below its certificate's height to an input that it sent later. That was not built: both clients still follow a cluster that uses heights again.
- Three replicas that lie one after another can sign one false answer, and a stolen device can show it. A replica cannot tell that from a restore during a power loss. Those keys count as faulty until they are replaced, and then no longer count here.
- Many stolen devices can fill the pending certificates, and so hide a fork. One cannot.
- A device sends nothing to a replica that has restarted again from a snapshot above the device's height.
