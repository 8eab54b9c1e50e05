# A repeated stop stayed partial after a change

- **Found by** a model tester.
- **Symptom:** after a lost reply on a console with an older layout, repeating `stop --prefix B --id 50` never stopped an added block,
  and did not say `INCOMPLETE`.
- **Cause:** the console required the stored stop to equal the part that it sent, but the replicas substitute successors.
- **Fix:** a stored stop that overlaps the area, and differs only in added or retired blocks, counts as the order's, and the rest follows.
  Any other stop under that identifier gives `INCOMPLETE` once the layout has changed.
- **Test:** `a_repeated_stop_completes_its_area_after_a_change` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost:** such a repetition downloads the layout before its next part. A different stop that meets both conditions under the same
  `--id` also counts as the order's.
