# Which journey a train's files belong to

Since 0.6.0 [no blocks are stored](bugs/bug-stop-misses-rear-in-silent-area.md), so only the parts about deregistrations still apply.

**Problem.** A network train stores its blocks and its pending deregistration, and a later process [could not tell](bugs/bug-stored-state-reaches-later-journey.md) whether they were of the present journey.
No reply names a journey, and areas exchange no messages.

**Decision.** Tie both to the session. An area's numbers show whether any process has followed the one that wrote the files. If one has, and the train holds a block there, the files are outdated.

| Question | Options | Choice |
|---|---|---|
| Where the session is stored | In each file; in its own | Both. A process that never reaches an area must pass that area's session on, so it has its own file. A process that only one area has fenced can still store a deregistration for it, so that names its own session. |
| When a registration outdates the blocks | When an area accepts it; at the call | At the call. The acceptance can be lost, and the refusal of a repetition then looks like a journey that continues. |
| How | Delete them; mark them as stopped | Mark them. An open keeps a stop, and proves no switch, so deleting a real one would lift it. |
| A deregistration whose last `Enter` is unanswered | Fail the call; store it | Store it. An area that has never answered can hold blocks too, and the call must succeed beside a dead area. |
| Another session has followed, and the area shows no block | Drop the deregistration; send it | Send it. An open whose answer was lost looks the same, and an old passage admits a train to an occupied block. |
| The deletion of a delivered deregistration fails | Accept it; wait for the disk; open the next session | Open the next. The first version accepted it, and a model tester lost a running train's blocks that way. A failed write must only warn. It costs one open per area and deregistration. |

**What stays.**

- A late deregistration deletes the passages and yield orders that dispatchers have given since the journey's end. The area would need the time of that end, and a train has no height of an area that it cannot reach.
- A train that restarts with new keys waits for a dead area under its rear: `test_train_that_restarts_with_new_keys_leaves_a_dead_area`. The stored session is of the old generation, whose numbers no answer states any more.
  Naming it as a [continuation](bugs/bug-rotation-hides-takeover.md) would prove it, but would also exempt a new process from rule 23, while its predecessor may be running. It needs a second kind of name, which withholds blocks. Rotating the keys of the running process avoids the wait.
- A train that registers again waits too, and no fix is possible. Between its two registrations, dispatchers may have removed it in the area that it cannot reach, and given the block to another train. It gets the same messages as one whose area has died.
  `registration_relies_on_no_stored_block` requires that wait.
