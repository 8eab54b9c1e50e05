# The documents contradicted each other, and promised less than the requirements

- **Found by:** A model that listed every promise of the documents.
- **Symptom:** 18 contradictions, and 19 places where a promise was weaker than the requirements.
- **Cause:** Pages were not rewritten with the code, and some failures had become assumptions.
- **Fix:** Each is resolved as below. Where the product could keep the stronger promise, the product changed.
- **Test:** None for prose. The entries that the tables link name theirs.
- **Cost:** None beyond theirs.
- **Later:** [A second list](bug-documents-contradict-each-other-again.md) has the present state.

## Contradictions

| Subject | Resolution |
|---|---|
| Known misses | The README's known issues and the results in `guarantees.md` list them. |
| Leaders, disconnection, a `Clear` that waits | `performance.md` described a removed protocol. Those figures are in [figures-0.1.0.md](../figures-0.1.0.md). |
| Hosts without a key | They can delay new connections, and more only with a forged peer address. `guarantees.md` says both. |
| How long a repaired replica counts | One definition, in the assumptions of `guarantees.md` |
| Timing | Safety needs no bound on delays, and does need monotonic clocks. |
| At most once | A failed open has no effect, so its several certificates break nothing. In a new session a client sends a new input, and both may execute: after `replace_keys`, `reopen_session` or a loss of certified state. `clients.md` lists the cases. |
| Revocations | Two dispatchers, except for a device's own rotation |
| Grants | A registration needs an `Occupied` block or a passage. A passage does not override `AwaitingClear`. |
| In force | No holder and every block `Clear` at one height, in the console and on the page |
| Durations | `dispatching.md` gives them in logical time. The rules say which parameters act only on stored batches. |
| Files, ports, deployment | Trains need `layout.bin`, a moved replica needs `changes.bin`, a missed change needs the device port, and a directory is moved. |
| Alerts | The critical alert needs 3 replicas. |
| Simulation | The table of checks states requirements, and the results list the misses. |
| Independence | `guarantees.md` claims only that the second checker shares no code. |

## Weaker promises

| Subject | Outcome |
|---|---|
| The harness exited with 0 after a missed deadline | [Fixed](bug-harness-passes-missed-deadline.md). The report also gives the wait without allowances. |
| A lagging replica delays answers | Fixed: [one](bug-relay-waits-for-batch.md), [two](bug-two-lagging-replicas-relay-nothing.md). It still signs what 3 peers computed. |
| `recover` with fewer than 3 intact disks | It refuses without `--accept-data-loss`. No tool can restore what no disk holds. |
| A repaired replica still counts | For a bounded time, in which its votes expire. Its lies cannot be told from a faulty replica's. |
| Shared code | [No complete fix exists](bug-shared-code-wins-vote.md). |
| Keys that accumulate for an offline device | [Known issue](bug-offline-device-trusts-replaced-keys.md) |
| An old disk that no peer exposes | [Known issue](bug-old-disk-votes-twice.md) |
| A third lost vote history | [Known issue](bug-third-lost-vote-history.md) |
| Missed deadlines | Most causes are [fixed](../deadline-tail.md). The README lists the rest. |
| Sensors, clocks, one dispatcher, secrets, flushes | Kept. Replicas cannot vote on what they all receive from one source. |
| Removals, lapses and passages | Kept. A removal waits until the permission has lapsed, and each of the two commands needs two dispatchers. |
| Flanks and overlaps | Outside the requirements |
| Several certificates of an open | Kept. At most one opens the session. |
| A resent request counts from its first transmission | Kept. A second answer to one request would contradict the first. |
| An acknowledged `Clear` shows as `Unknown` to a train that has just started | Kept. Without wall clocks its age is unknown, and `Unknown` only refuses. |
| Caught up, 3 reachable replicas, tested links and disks | Kept. Fewer than 3 replicas cannot give 3 signatures, and no deadline holds on every link. |
| Loads above the requirement | Stated as measured |
| The bound on the wait assumes limited skew and no loss | Kept. That bound is far below the deadline, which seeds check on unequal and lossy links. |
| A replaced replica needs 5 working ones | Kept. It is the quorum of the deadline. |

## A check by another model

A model that wrote none of the documents compared all 37 items with the pages at 66a05ff, and ran the manuals' commands on 7 processes.

- None of the 18 contradictions remains. The row "At most once" above omitted two cases, and is corrected.
- Of the 19 weaker promises, only the harness's exit status and the lagging replica are fixed in full. The pages still state the others, some with narrower limits.
- The table omits four that the pages state and the product keeps: a defect in the monitor can stop the service, restoring all disks from copies can fork
  the history, peer links yield to loss-based TCP, and no check fills the network. A superseded request may also still never execute.
- Every command ran. The corrections were to examples: an output file that `init` had created, an added train's index, the wait before `complete-removal`,
  the directory for `vumara-harness check`, and what `audit export --train` includes. The systemd units, Prometheus and an OpenStreetMap import were not run.
