# Replacing a master secret without visiting devices

## Problem

By default a replacement kept the replica's master secret, so three replaced `replica.key` files authenticated any device: a model tester
lifted a closure with them. `--new-master-secret` needed a new key file on every device, and 5 such replacements locked out the others.

A released key file is 7 SipHash outputs of the 7 initial secrets. That has three consequences for any design:

- Whoever has all 7 initial files knows all that such a device knows. No protocol separates the two.
- A replica that recognizes such a device needs either an old secret, or one value per device and generation.
- A client that speaks only the released frames is the same as a thief with 3 old files, so it must be upgraded.

## Options

Only the last was built. The others were rejected on paper, and their costs are estimates.

| Option | Why not |
|---|---|
| The other replicas deliver the new key, in shares under their own keys | An offline device has only initial keys, so replicas must keep the initial secrets for ever. With 2 faults, 5 shares must suffice, and so do 5 replaced files. |
| Encrypt the new key under the device's 7 *present* keys | All 7 first files and recorded traffic unroll the whole sequence. An offline device needs every table since its file, in order, and an abandoned or lost change forks that order. |
| X25519 between a device's key and the replica's key in the chain | Released files have no certified public key, so they need a table anyway. A gateway of 60,000 sensors would compute 420,000 agreements at each start, about 20 s. Replicas would store a key per device, and a recovery's new signing keys would change all MAC keys. |
| Issue the keys of future secrets in advance | The number of replacements is bounded, and released files have none. |
| **A table in `replica.key`, encrypted under a fixed wrapping key per device and generation** | Chosen. |

The offline machine computes the table. The wrapping key follows from a secret that no replica has, or in a released file from all 7 keys.
No link, change or replicated state mentions a secret, and verifying an input costs what it did.

## Counterexamples

| Attempt | Result |
|---|---|
| All replaced files, and all traffic | They give the pads of replaced secrets only. For generations 0 to 7 of a released cluster, all 7 initial files do suffice, as shown above. |
| A liar or thief serves an old key | The pad depends on the secret's identifier, which the newest public key must sign. |
| An altered entry | Its check value is a hash of the decrypted key, which a forger cannot predict. The next resend asks again. |
| A revoked device asks for the next generation | That has another wrapping key. |
| An abandoned change, a restored backup, a recovery that loses the change | The table travels with its secret, and the replica states which secret it has. After a recovery, clients ask all 7. |
| A device or generation that is issued after the table | Its key file has the entries of every recorded secret that the chain has not replaced. Taking only the chain's secrets failed for replacements that are prepared before the issue and confirmed after it. |
| A high generation that is issued before the table | `provisioning.key` records it. Released versions recorded nothing, so 8 generations are assumed. |
| A device misses all 7 replacements | Its first inputs have wrong tags, and closing the connection would have discarded its LinkRequest each time. A replica with a new secret drops such frames instead. |

## What failed

- The first lock for `provisioning.key` was on its directory, which a running `vumara dev` holds. It is now on the file.
- In a recovered epoch, signatures also cover the genesis unless their domain is listed as one for devices. Only the Python client noticed the missing entry.
- The harness's impostor could no longer read an input, and so told no lie. It now gets the new master secret with the old signing key.

## Costs

- A renewed `replica.key` has 2 MiB plus 256 bytes per device, and the replica keeps the table in memory.
- One more round trip per device, renewed replica and client start.
- `provisioning.key` changes. The 8 generations that every table has limit the harm of an old one.
- Released libraries refuse a key file with `wrapping_key`. An upgraded cluster writes none below generation 8, so this affects new clusters.
  No plain format avoids it: both released parsers refuse any further field or line, and the 7 initial replica key files determine every released
  field. Omitting the key would give new clusters the weakness of upgraded ones. A second file would be left behind by whoever copies only the
  first, which locks the device out at a much later replacement. Bits in whitespace or letter case would not survive an editor.

## A stale provisioning file

A backup lacked the unconfirmed renewals, those of earlier epochs, and the issued ranges, so keys from it could not obtain each other's entries.
None of those records is secret, since a master secret follows from its public key. They are now also in `key-records.toml` beside the cluster file,
authenticated under the wrapping secret. That check also refuses a backup from before the wrapping secret, which would otherwise draw another one.

| Rejected on paper | Why |
|---|---|
| Number each replica's secrets, so that any copy can list them | A stale copy would use a replaced secret again. |
| Wrap a key for every retired public key of the manifest | It names no replica, so one recovery adds at least 49 entries to each added device. It misses unconfirmed renewals. |
| Cover all 65,536 generations in a table | 1 MiB per device |

If both files are stale, the offline machine cannot know what it lacks. Only a public-key exchange between device and replica would need no record.
