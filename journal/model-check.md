# Model check and fuzzing

*From "Problem" on, this entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Parallel sets

### The state space

| State of one instance, 4 ballots | States |
|---|---|
| Each replica's echo, restart and votes, sorted | Estimated above 10^9, not built |
| Each replica's echo and restart, and only the counts of votes per ballot | 4,752,072, measured |

Counts suffice because more claims never forbid a vote, and because every vote to include logs the set, so it does not matter who cast
it. Each further ballot multiplies the states by about 7: 572,472, 4,752,072 and 32,308,272 for 3, 4 and 5.

The restart rules are a second model, of one replica. It drives the real `Participation`, with ticks spaced 128 or 64 apart so that the
real window spans 1 or 2 of them. Restarts need no bound, since the states are finite anyway. It has 3,352,490 states at 4 ticks and
34,881,856 at 5.

| Arguments | States | Seconds on 4 busy threads |
|---|---|---|
| `instance --ballot-count 4 --owner correct` | 1,766,592 | 6 |
| `instance --ballot-count 4` | 4,752,072 | 29 |
| `instance --ballot-count 5 --owner correct` | 12,621,402 | 84 |
| `instance --ballot-count 5` | 32,308,272 | 406 |
| `restart --tick-count 6 --faults lost` | 9,574,304 | 131 |
| `restart --tick-count 4 --window-ticks 2` | 7,052,876 | 94 |
| `restart --tick-count 5` | 34,881,856 | 461 |

Being stuck is checked as a property of each state, not by a search for cycles: the Byzantine replicas fall silent, the others vote yes
where they may and else no, and 2 further ballots must decide.

### What was found

| Defect in the first version | Found by | Fix |
|---|---|---|
| A yes vote without the set blocks the rejection of ballot 1. If the echoers then lose power, neither proposal can ever pass. | Reading, and the simulator. Now `--defect yes-without-set`. | Every yes to include needs the set. |
| A rollback that loses only a horizon shows in no vote, so the replica echoes twice. | Reading. Now `--defect no-echo-in-answer`. | Peers also show the highest echo. |
| A replica that rejoins before its peers answer replaces the vote that shows its old disk. | Reading | Rejoining needs the 4 answers too. |
| An unlogged vote more than 2 windows ahead counted as a clean answer. Two liars can hide the cluster's progress, so a much older disk resumed and voted twice. | Reading, then the model, in 12 steps | Such an answer does not count until the replica has caught up. |

Two guesses were wrong. Four absent echoes are safe with a faulty owner, because only one other echoer is then faulty; the defect shows
only with a correct owner. And a test that stops at the first violation is not deterministic on 2 threads, because a quorum of 4 gets
stuck before it disagrees; each test now searches for its own property.

## Problem

The model check had to run the production `Agreement` and `Startup` at the real quorum sizes, and reach enough views for a fork: at
least 2, and 3 for a fork across a skipped view.

## The state space

Only the last row was built. The others are estimates that ruled a design out.

| Global state | States for 3 views |
|---|---|
| 5 `Agreement` values and a set of sent votes, sorted | About 8,000 local states, so 8,000^5 / 120 |
| The same, with certificates delivered only just before a vote | About 1,600 vote vectors per replica: 10^14 |
| Only the votes that some certificate uses, with each replica's executions explored separately | 232,890, measured |

The last form assumes nothing about the rules, such as that knowing less allows more. It relies only on replicas interacting through
certificates. Its price is an over-approximation: a vote may be justified by a certificate that was formed later. That could produce a
false counterexample, and did not.

The nonce rule is the one place where order matters, since a nonce must be newer than the disk failure. A disk failure is therefore a
global step that records the certificates of that moment, which multiplies the states by 9 at 2 views and 20 at 3.

## Does it test the production code?

Seven temporary edits of `agreement.rs` and `startup.rs`, each checked at 2 views:

| Edit | Result |
|---|---|
| Finalize after nullify; notarize twice; skip a view without its nullification | Conflicting final batches |
| Accept a parent that is not notarized | Found by the property for that |
| Ignore `is_history_lost`; never accept evidence of an old log | Conflicting final batches |
| Rejoin one view earlier (`batch.view` instead of `batch.view + 1`) | Not found |

The last one appears to be slack, not a gap. A replica learns that its nonce is final from a finalization of some view `f`, and votes
only above `f`. An earlier vote above `f` would have needed a certificate for `f` before the restart: a nullification, which excludes the
finalization, or the notarization, which is newer than the nonce. The slack costs one view per restart, and stays.

The check found no defect in the production rules.

## Fuzzing

| Finding | Fix |
|---|---|
| A log manifest with a valid checksum requested 560 TB. | The manifest's fields are range-checked, and a failure counts as corruption. |
| A history header with a huge roster requested 51 GB in the checker. | The roster limit of the cluster file now applies there too. |
| The input codec accepts a session field that repeats the previous one. | None: the target's assertion was wrong. Sets are hashed from decoded inputs and batches are encoded again, so only the round trip must hold. |

The first two needed inputs with valid checksums, and both came within 11,000 executions. libFuzzer's allocation limit relies on a
sanitizer's hooks, so the targets use an allocator that refuses large requests.

### Executions in 300 s, with the earlier protocol

| Target | Executions in 300 s |
| --- | --- |
| `device_frames` | 3,370,757 |
| `replica_frames` | 1,735,347 |
| `batches` | 1,363,368 |
| `input_sets` | 10,563,821 |
| `peer_messages` | 346,166 |
| `peer_frames` | 4,980,555 |
| `peer_link` | 937,144 |
| `log_records` | 25,939,291 |
| `storage` | 626,684 |
| `survivor` | 239,332 |
| `audit_log` | 372,157 |
| `snapshot` | 9,065,887 |
| `authority_types` | 20,799,157 |
| `layout` | 1,503,235 |
| `railjson` | 493,136 |
| `osm` | 393,953 |
| `history` | 350,517 |
| `configuration` | 1,095,284 |
| `scenario` | 285,150 |
| `python_client` | 420,214 |

With parallel sets, `peer_messages` ran 65,410 inputs in 300 s and `input_sets` 656,216 in 60 s, without a failure.
