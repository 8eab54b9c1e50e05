# Ordering fixes that were taken from a refused submission

CI refused a submission for a fault of the control room. Its changes were recovered as one difference, without their commits, so the
hashes that some journal entries give (`53d0fc2`, `4fd4e3f`, `ee2f009` and others) are not in this history.

| Taken, with their tests | Entry |
|---|---|
| A proven liar resumes after its repair, and a rejoin takes 32 ticks instead of 128. | [restart-time.md](restart-time.md) |
| A replica that missed a key change blames no correct peer, and fetches the link from all peers at once. | [reconfiguration.md](reconfiguration.md) |
| 11 causes of missed deadlines in the simulator | [deadline-tail.md](deadline-tail.md) |
| Reports are served again once an overload has ended. | [overload.md](overload.md) |
| CI scans a release build for a defect of the compiler. | [compiler-defect.md](compiler-defect.md) |

| Left out | Why |
|---|---|
| The session hint (change 9 of deadline-tail.md) | It added an unordered frame to device protocol 2, which a released client could count as an answer. |
| Fewer disk operations at a start, a prune and an archive write | They changed the manifest's format without a new version, and overwrote it in place. |
| The AVX-512 signature backend, pre-split sets, background thread priorities, and slower polling of gateways | Speed only |

Figures in those entries were measured with the parts that were left out.

**Cost.** Peer messages changed, so the peer protocol is version 4, and all 7 replicas upgrade together.
