# Replacing a file replaced its symbolic link

**Found by** a model tester. With `provisioning.key` as a link to offline storage, `--new-master-secret` left all 7 secrets in a regular file in the
cluster's directory, and the offline file stale. `layout import --output` also replaced a link.

**Cause.** Both write a temporary file and rename it, and a rename does not follow a link.

**Fix.** Both resolve the link first, and write the temporary file beside its target.

**Tests.** `a_new_master_secret_is_written_through_a_symbolic_link` in `crates/cli/tests/configuration.rs`, and
`saving_through_a_symbolic_link_replaces_its_target` in `crates/layout/tests/files.rs`.

**Cost.** A layout cannot be saved through a link whose target is missing.

A link to a `changes.bin` that did not exist yet was still replaced, which a model found while writing the tests in `crates/cli/tests/changes_file.rs`. It is now written through too.
