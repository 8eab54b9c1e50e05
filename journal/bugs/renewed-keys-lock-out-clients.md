# Renewed keys locked out observers and added devices

**Found by** a model tester, the first two on running processes.

| Trigger | Cause | Fix |
|---|---|---|
| A key replacement after a recovery: that replica refused every observer | An observer is in no roster, so the table treated it as a device added in the new epoch | Its entries ignore epochs |
| `keys issue` for an added train from an older `provisioning.key`: no session after 5 replacements | Only the newest copy had the random secrets | A secret follows from `wrapping_secret` and its public key, which the chain has |
| `keys renew-replica` after a recovery, without `changes.bin` | Devices from earlier changes got the new epoch's keys | The command refuses |

The only symptom was a timeout with 7 connected replicas, and with fewer replacements a lower fault margin. Both clients now name the device and replica.

Rejected: deriving secrets from a counter or the configuration number, which would also survive a recovery. An older copy would then repeat a
replaced secret. So a recovery, which removes the public keys from the chain, still needs the records.

**Tests.** The cases `renewal_after_recovery_locks_out_observer` and `added_device_obtains_renewed_keys`, `crates/client/tests/chain.rs` and
`python/tests/test_seals.py`.

**What held.** Trains of both clients, a Rust gateway and an observer that missed 14 replacements. The released Python client and console against
an upgraded cluster, including key files that the new version issued for initial and added trains.
