# `recover` lost certified grants although 3 intact disks survived

**Found by** a model tester: 3 of 23 clusters under random faults, with exit status 0 and no liar.

**Cause.** A log shows a tick's decisions only from its next sync on, so `recover` presumed the last ones. The presumption had two holes. A
tick without notarized sets ended the replay, although a restart makes such ticks in the middle of a history. And a rejected ballot 1
counted as an exclusion, although ballot 3 could include the set.

**Fix.** The highest ballot with evidence decides (`Instance::is_inclusion_presumed`). A deciding ballot has a yes voter on any 3 disks, which
logged its evidence, and no later ballot of the other proposal gains evidence. So the rule is exact for every decided tick, whatever liars add.
The replay runs to the last tick that 3 replicas signed. Three further checks came with it:

- With fewer than 3 intact logs, a tick that is 32 below a signed one was decided, so its missing outcome is reported as a loss.
- A replay that passes a certified batch without deriving it is a loss. Before, the higher tick hid it.
- Checkpoint votes count per record, so those of liars of different times do not add up.

**Tests.** `crates/consensus/src/replay/tests.rs`, and the simulator's `recovery` check.

**Cost.** `recover` reads each intact log twice. Replicas are unchanged.
