# Where corrected rules begin

**Problem.** Correcting a rule changes answers, but stored batches must replay to the answers that were signed for them. Replicas upgrade with
different last batches, and form the missing ones from stored input sets, so all must switch at one height and reproduce the old digests below it.

| Option | Outcome |
|---|---|
| The new program marks every batch that it forms | Rejected: one replica would form, with a mark, a batch that another has stored without it. |
| The mark is the top bit of a set's aged height | Rejected: in a tick with old and new sets, a liar's high unmarked value could become the third highest, and add a step. |
| An operator's command | Rejected: the wrong answers would be the default. |
| **A flag in each set; a batch has it if any included set has** | Chosen. |

The flag shares the byte of a `bool`, so old sets keep their digests and the old program rejects new ones. It can therefore have decided only ticks without
the flag, and one set is enough. A tick can include no set or only liars' sets, so the state remembers the switch, as its format version.

**Test.** `cli/tests/released_rules.rs` replays an audit log of the previous release that has an input for each changed rule, and upgrades its 7 data
directories, of which 2 end earlier.

**Cost.** Both versions of each changed rule stay in all four implementations. The old program cannot read the new batches, so there is no way back.
