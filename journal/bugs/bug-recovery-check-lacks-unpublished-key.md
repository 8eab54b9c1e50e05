# The simulator's recovery check reported a loss where there was none

- **Found by** simulated seed 1040000020, traced by a model: "tick=1000000002313 was decided, but no survivor has logged its outcome". Seed 1040019952 failed in the same situation.
- **Cause.** The check was wrong. A new key was in force but unpublished, and every quorum from that tick on had a signature of it. The check took its keys
  from the running processes and the stored links of all 7 hosts. All processes had stopped, and the disk of the key's owner was rolled back, so it refused those
  signatures. `vumara recover` instead executes what it has recovered, and repeats with the keys that this reveals.
- **Fix.** The check does the same. It also no longer reads keys from hosts outside the recovery, so it is stricter than before. The product is unchanged.
- **Test.** `recovery_check_learns_an_unpublished_key_from_the_surviving_disks` in `crates/simulator/tests/schedules/changes.rs` fails without the fix, and both seeds
  pass with it. `a_key_that_only_the_batches_show_verifies_later_certificates` already covered the product's repetition.
- **Cost.** While the disks lack a link, each check executes the batches after the snapshot.
