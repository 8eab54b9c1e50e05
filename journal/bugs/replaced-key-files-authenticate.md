# Replaced replica key files still authenticated devices

**Found by** a model tester, who lifted a closure with keys from 3 replaced files.

**Cause.** `keys renew-replica` kept the master secret by default.

**Fix.** [Every replacement has a new secret](../master-secret-replacement.md), whose keys devices fetch. Created files now also get their directory synced.

**Tests.** The case `replaced_key_files_authenticate_devices`, and `crates/cli/tests/provisioning.rs`.
