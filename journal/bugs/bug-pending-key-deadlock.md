# Two failures during a key replacement stopped the cluster for good

- **Found by:** A model tester.
- **Symptom:** With 2 other replicas down at the activation, neither key of the replica served, until a sixth replica returned.
- **Cause:** The old key signs nothing after its last tick. The new key started, and got peer links, only once its link was published,
  and publishing needs ordering.
- **Fix:** The old key's process exits once it and 4 peers have applied its last tick, so nobody needs another of its votes. It leaves the
  unpublished link in `pending-link.bin`, with which the new key starts. Peers that have executed the change accept dials with either key
  until the publication. Which key counts at which tick is unchanged.
- **Rejected:** Postponing the activation would let a thief of the old key postpone it. Switching the peer links at the last tick would
  cut off a replica that a power loss has set back before that tick.
- **Tests:** `five_replicas_finish_a_key_change_whenever_the_others_stop` and the two after it in `schedules/changes.rs`;
  `five_replicas_replace_the_key_of_one_of_them` on processes; `a_pending_key_gets_a_link_beside_the_current_one`. Seeds with changes draw the trigger.
- **Cost:** One more file. With exactly 5 replicas, service still stops until the operator has installed the key, and the replica's links
  reconnect once at the publication. Devices count its answers only from then on.
