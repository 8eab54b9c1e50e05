# A repeated stop stayed partial after a change

- **Found by** a model tester.
- **Symptom:** after a lost reply on a console with an older layout, repeating `stop --prefix B --id 50` never stopped an added block,
  and did not say `INCOMPLETE`.
- **Cause:** the console required the stored stop to equal the part that it sent, but the replicas substitute successors.
- **Fix:** a stored stop counts as the order's if its live blocks are exactly the successors of the part that was sent, or of that part in
  another layout of the cluster. The rest then follows. A first fix accepted any difference in changed blocks, so `stop B0 B5b` took
  `stop B0 B5a` for its own, as a model's code review found. Any other stop under that identifier gives `INCOMPLETE` once the layout has changed.
- **Test:** `a_repeated_stop_completes_its_area_after_a_change` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost:** such a repetition downloads the layout and rebuilds the earlier ones before its next part.
