# A change that rerouted a line dropped the restrictions of track that it kept

- **Found by** a model tester.
- **Symptom.** One change gave a line a short cut, and connected its old course to a branch. A train was granted that closed track at line speed.
- **Cause.** Track passed between groups of changed blocks only if a group lost or gained an end. A rerouted line keeps both.
- **Fix.** Each line between two boundaries that a group loses is also paired with the near lines that other groups gain.
- **Test.** `track_that_passes_between_a_rerouted_line_and_a_branch_keeps_its_restrictions` in `crates/change/src/restrictions/tests.rs`.
- **Cost.** If two tracks side by side change their course in one change, each can get the other's restrictions. `change show` lists the pairs.
