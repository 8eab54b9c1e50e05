# Switches in the simulator, and the cost of a seed

## Switches

Switch control had rules, checkers and tests on processes, but had not met liars, restarts, changes, upgrades and recoveries at once.

- **Layout.** Real branches would have replaced the line, on which all schedules and oracles rest. Instead a block has 3 parallel legs and 2 switches. Leg 0 needs only one, so a
  train can be permitted while the other still moves, which the oracle rejects. Earlier seeds draw no further random number: 12 plain seeds and 1 network seed kept their trace hashes.
- **Machines.** `crates/railway` has switch machines too. The simulator has its own, whose state is a function of time, because it has no fixed step and needs clamps and an interlocking.
- **Oracle.** A moving or wrongly set switch under a permission fails at once. Only a lost detection, a vehicle without permission, and the interlocking's last movement before control get the documented ages.
- **Ticks.** Switches take seconds, so 6 of 7 single-cluster seeds use 16 ms ticks.

Each seeded defect was run with `run.sh`:

| Patch | Seeds that found it |
|---|---|
| `unproven-switch-permitted` | 23 of 24 |
| `controller-obeys-one-replica` | 24 of 24, by the check of the controller's command, which ends the run before a train is endangered |
| `stale-switch-command` | 2 of 24 |
| `executed-while-moving` | 0 of 24 while a switch lost its detection within 50 ms of its command. 8 of 150 since that delay can be as long as the movement. |

The seeds found no defect in the service or the client. They found these in the checks:

- The history checker took a ticket for available although its leg needed another position of a clamped switch (about 5% of seeds).
- It inferred an open with a lost answer only before a request, not before an open that skips a session (1 of 1,500 seeds).
- The simulator did not tell the checker of pauses and partitions, which can end a confirmation window early (1 of 2,500 seeds).
- A train that had just restarted counted as holding one block, and so never gave a blocked switch a new command (1 of 2,500).
- The final availability check lifted restrictions once, but rule 24 can refuse a lift without a serial. It now repeats them.
- That of networks gave a restarted train's neighbour 8 s, but rule 23 withholds the blocks for 7 steps, each a little over 1 s (6 seeds of one search).

Not simulated: the revocation of a controller's keys, a recovery without lost answers, and a recovery across the start of control.

## The cost of a seed

The goal was 0.6 processor seconds per seed in every range. **It is missed** except for plain seeds. The guess was that hashes and verifications dominate, since 7 replicas repeat them. They do not:
BLAKE3 has 8% of the profile, the allocator 8%, copies 4%, the sampled recoveries 5%, and no other function over 7%. So no cache was built.

Processor seconds for seeds 0 to 15, in 3 runs of each build side by side on a busy 32-core machine. Each row includes those above it, and all have the same trace hash.

| Build | Runs | Median against the row above |
|---|---|---|
| `--release` | 6.55, 7.05, 7.86 | |
| A plain loop over the deadlines, and a summary of each log record for the sampled recoveries (kept) | 6.72, 6.85, 7.18 | -3%, within the noise. Two network seeds were not faster. |
| Fat LTO, 1 codegen unit | 6.50, 6.69, 6.84 | -2%, within the noise |
| `target-cpu=native` | 5.66, 6.90, 7.46 | +3%, within the noise |
| Profile-guided optimization | 5.40, 5.63, 5.99 | -18% |

The last needs two serial builds of over 5 minutes each on that machine, and an `llvm-profdata` of the compiler's version, so it is not used.

In the test profile, `opt-level = 3` for `consensus` and `protocol` took one overload test from 11.5 to 7.9 s, and left another at 4.2 s, in one run each. It is not used either, because every test build would pay for it.

A search therefore weights the ranges by their cost, and `simulate` advances them together, so that it can be ended at any time:

| Processor seconds per seed | Plain | Changes | Upgrades | Networks |
|---|---|---|---|---|
| Without switches | 0.43 | 1.6 | 3.4 | 2.9 |
| With switches | 0.67 | 1.8 | 3.6 | 3.0 |
