# How running devices adopt a recovered epoch

## Problem

After a recovery, each of 64,000 devices needed a new cluster file and a restart. With signed manifests a device can
fetch that file. The design said only: verify it, store it, end the permission, and open new sessions. Reading the clients
against that gave the counterexamples below.

## Counterexamples

| Simple design | What goes wrong | Chosen |
|---|---|---|
| Store the manifest in the background, like a link | A sensor reports in the new epoch, which starts its fence, loses power, and then feeds an old epoch that still grants. | Reports wait for the fsync. Opens, requests and commands do not. |
| Write it synchronously instead | A hung disk blocks a train's control loop, and its other areas. | The writer thread raises a shared counter. |
| Let a sensor without storage adopt | After a restart it cannot tell 5 cut-off old replicas from a cluster with 2 dead ones. | It stops reporting until it has the new cluster file. |
| Skip a damaged manifest | The same return to the old epoch | The file's name counts as adopted. |
| Open a session as at a start | A fenced process that still runs takes the session from its successor. | The open names the last own number, and a higher one means fenced. That is also one round trip fewer for a train. |
| Keep the old roster until the links arrive, or use the new one everywhere | The roster shrinks to the cluster file's for a round trip, or for good. A gateway's `set_state` would fail, and a key response would count as invalid. | Devices are found by a table of their own. |
| Use the file's key with an initial master secret | A device of a lost change has other keys, and its wrong tags close the connections that its gateway shares. | `check_value` is checked for that secret too. |
| Every device states its own layout | If that layout is lost, every sensor is refused, and the change cannot be repeated without their reports. | Sensors state the first layout. Trains wait for the repetition, and then reopen. |
| Only the client follows stored manifests | A console rewrites `changes.bin` in epoch 1, and a program beside it then loads the layout of the first cluster file. | `ClusterConfig::load` follows them. Replicas use `load_installed`. |
| Only connected trains adopt | A train that has left an area never learns that its release was lost, and the block is stranded. | It reads that area's epoch periodically, and repeats its request. |
| One buffer for a statement per connection | A liar fills 1 MiB on each of 4,000 connections. | One per replica and client, in Rust. A Python client has only 7 connections. |
| `audit export --follow --from-height` resumes in the newest epoch | Two epochs can have different batches of one height. | Without `--epoch`, a log with several epochs begins with a `reset`. |

Without the repeated request, `crossing/tests/crossing/recoveries.rs` strands a block when one batch is lost.

## Not done

- A command that a console sends on a connection whose end it cannot see, as after a power loss, fails as "may have executed". The client cannot tell that from a cut-off site that
  received it. The blocking Rust client replaces closed connections first. Keeping unsent commands across an adoption was rejected: one that was decided before the recovery could lift its hold.
- If a liar serves only an intermediate manifest, and none of that epoch's addresses has survived, a device that [restarts](bugs/bug-intermediate-manifest-hides-later-one.md) needs a cluster file.

## Measurement

4,000 trains (4 per connection set) and 60,000 sensors in 4 threads, 3 replicas with new master secrets, on a 32-core machine that had a load average of
about 100. The clock starts when the 7 replicas of the new epoch are spawned, and is read every 0.4 to 0.6 s.

| Run | Replicas ready | Backlog answered, and the usual rate from then on |
|---|---|---|
| 1 | 0.52 s | 1.5 s |
| 2 | 0.54 s | 1.7 s |
| 3 | 0.49 s | 1.5 s |

Each thread verifies 2 signatures, and the process leaves one file of 3,973 bytes.
