# A damaged file of changes made an audit query describe another block

**Found by** a model tester, in 3 of 3 runs. One flipped bit in `0-changes.bin` turned the name B3c into B3b. `export --block B3b` then listed the events of B3c,
and `verify` passed.

**Cause.** A layout's difference in that file is unsigned. Queries took a block's identifier from it.

**Fix.** A query looks the name up in the replayed layout. Every replay also compares the stored differences with those in its certified state.

**Test.** The end of `a_train_crosses_a_split_and_a_change_of_parameters`.

**Cost.** Each replay decodes the changes once more.
