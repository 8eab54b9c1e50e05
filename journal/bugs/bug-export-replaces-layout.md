# `change export-layout` replaced the cluster's first layout

**Found by** a model tester. After `--output layout.bin` in the cluster's directory, area stops, changes and audits failed on that machine.

**Cause.** The command replaces its output, and trains read a file of that very name. Every change is a difference to the first layout.

**Fix.** It refuses that one file. It still replaces an earlier export, as scripts expect.

**Test.** `export_layout_refuses_to_replace_the_clusters_layout` in `crates/cli/tests/configuration.rs`.

**Cost.** None.
