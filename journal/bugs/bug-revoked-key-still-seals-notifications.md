# A revoked key still sealed notifications

**Found by** a model tester.

**Symptom.** After the rotation of a gateway's first sensor, a host with only its old key file notified a height far ahead. Another sensor's block then stayed `Unknown`.

**Cause.** A connection keeps the key of its first device for its seals, and a notification has no other authentication.

**Fix.** Both clients replace a connection once that device has another generation, or has got `KeysRevoked`. A device that has not yet learned of its revocation still seals, until its next input. Changing the key within a connection was rejected, because it changes the protocol for a rare event.

**Test.** `a_retired_key_seals_nothing_for_the_other_devices_of_its_connections`, and `python/tests/test_seals.py`.

**Cost.** That device's rotation takes a reconnection.
