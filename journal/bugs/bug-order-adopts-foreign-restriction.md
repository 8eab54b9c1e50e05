# An order counted another dispatcher's restriction as its own

- **Found by** a model tester, as a lead.
- **Symptom.** Two dispatchers ran `stop --prefix B --id 50`. The second was told that all its restrictions were imposed, and how to lift them.
  The first could lift them alone, which left the second's area open.
- **Cause.** A repeated order compared only the blocks of the restriction that had its identifier.
- **Fix.** It also compares the owner. Otherwise it says `INCOMPLETE`, and names the owner.
- **Test.** `an_order_does_not_count_another_dispatcher_s_restriction_as_its_own` in `crates/cli/tests/dispatch.rs`.
- **Cost.** None.
