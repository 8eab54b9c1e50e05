# A console could not verify the certificate that it had saved

- **Found by** a model tester.
- **Symptom.** A console had missed a layout change and a key replacement. `audit verify-certificate` rejected the certificate of its `stop-train`.
- **Cause.** Such a command fetched only links, and `changes.bin` is written only with every layout's difference.
- **Fix.** With `--certificate`, the console fetches the missing differences after it has printed its result, or warns.
- **Test.** `a_certificate_of_a_command_without_a_layout_saves_the_links_of_layout_changes` in `crates/cli/tests/dispatch_changes.rs`.
- **Cost.** That command loads the layout once.
