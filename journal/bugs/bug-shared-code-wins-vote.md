# A defect in shared code wins the vote

- **Found by:** A model's review of the documents.
- **Symptom:** About 94% of the code that can make a replica answer wrongly is the same on all 7. Several bugs in this journal were certified
  by 7 replicas, for example [a retired block's confirmation](bug-retired-block-confirmed.md).
- **Cause:** Only the movement-authority logic has four implementations. Ordering, sessions, storage and changes have one.
- **No complete fix exists.** A vote compares outputs, so it cannot detect an error that 3 replicas make identically. Such a defect makes 7 replicas
  faulty, where the promises allow 2. Replicas that must answer byte for byte share at least the specification, the protocol and the layout, whatever
  their code: [one wrong rule](bug-on-sight-ends-inside-block.md) was in all four implementations.
- **What would reduce it** is three more implementations of the shared crates, by independent authors. That was not attempted. Four by one model would
  share its misreadings, and each would add its own defects to the 2 tolerated faults.
- **Test:** `history_checker_reports_wrong_replies_of_three_replicas` in the simulator shows 3 identical wrong replies being certified.
- **Cost:** None. The README's limits and [Diversity](../../docs/diversity.md#what-is-shared) state it.
