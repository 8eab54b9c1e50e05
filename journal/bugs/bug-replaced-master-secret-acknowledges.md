# A replaced master secret still acknowledged reports

**Found by** a model tester.

**How it showed.** After `--new-master-secret`, a sensor that had followed the link but lacked its new key file counted a tag under the
stolen secret. With 2 liars, an `Occupied` was acknowledged that never executed.

**Cause.** A link names the new public key, and says nothing about the secret.

**Fix.** Once a link has replaced a replica's key, a connection to it counts only after a KeyProof: the new key's signature on the digest of
the device key that seals the connection. The replica signs only keys of its current secret. Both clients also discard that replica's earlier
votes, which the Rust client had kept for sensors.

Rejected: never counting a rekeyed replica with an older key file, since 5 ordinary rotations would lock out every sensor. A flag in the
link, since it changes a stored format and depends on an operator to set it.

**Tests.** `a_rekeyed_replica_acknowledges_only_after_it_has_signed_for_the_sensors_key` in `crates/client/tests/chain.rs`,
`a_client_that_starts_after_a_key_replacement_requires_the_key_proof` beside it, and their counterpart in `python/tests/test_seals.py`.

**Cost.** One signature and one verification per connection to a replica whose key has been replaced.
