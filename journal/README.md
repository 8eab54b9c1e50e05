# Journal

Each entry records one design decision: the problem, the options tried, their numbers, and what failed. An entry describes the code of its day;
[the manual](../README.md) describes the present. Entries marked † were written, wholly or mostly, for the leader-based ordering protocol of 0.1.0.

[`bugs/`](bugs/) has one entry for each bug. The changelog calls commit 8392d80 version 0.2.0, and commit b7aab04 version 0.3.0.

## Specified, and not built yet

- [specifications/radio](specifications/radio.md): encrypted datagrams, TLS streams, incarnations, journeys and the one client.
- [specifications/rules](specifications/rules.md): routes and locks, overlaps, single lines, possessions, coupling and journeys.
- [radio-design](radio-design.md) and [interlocking-design](interlocking-design.md): the options, and what the measurements and the model check corrected.
- [review-of-specifications](review-of-specifications.md): a second reader's counterexamples.

## Ordering

- [parallel-sets](parallel-sets.md): why every replica proposes a set, and there is no leader.
- [bounded-ordering](bounded-ordering.md): why the deadlines follow from one setting, and what that costs.
- [review-of-bounded-ordering](review-of-bounded-ordering.md): a second reader's counterexamples, and their fate.
- [ordering-rivals](ordering-rivals.md): the fast phase against constant timeouts, on processes.
- [listing-window](listing-window.md): why only a queue limits the inputs in flight, and the pause of an upgrade.
- [deadline-phases](deadline-phases.md): where the time goes beside a distant replica, and each change's gain.
- [progress](progress.md): keeping ordering live beside liars and unequal replicas, and everything that a peer can move.
- [deadline-after-outages](deadline-after-outages.md): why inputs waited after an outage, and which restored tests failed.
- [ordering-candidate-a](ordering-candidate-a.md): the leader-based design that lost to parallel sets.
- [agreement](agreement.md) †: how the first protocol ordered inputs with a leader.
- [input-voting](input-voting.md) †: how replicas know that an input came from its device.
- [full-size-phases](full-size-phases.md): where the time goes on 84 machines, before and after each change.
- [tick-pace](tick-pace.md): why the tick interval follows the load, and what a tick costs.
- [tick-cost](tick-cost.md): packets, signatures and wake-ups per tick.
- [starved-replicas](starved-replicas.md): the pace beside a needed replica that lacks processor time.
- [serial-threads](serial-threads.md): ordering and execution at 44x, the ledger's thread, and why the monitor has none.
- [return-under-load](return-under-load.md): a restart at 10x, and a catch-up at 20x.
- [disk-writes](disk-writes.md): how the log and the archive shrank.
- [resource-bounds](resource-bounds.md): what peers can make a replica store, hold and transfer, and the bound of each.
- [checkpoint-choice](checkpoint-choice.md): how all replicas choose the same checkpoints, whatever their settings and the padding.
- [fork-detection](fork-detection.md): how a cluster that was restored from old copies learns of it and stops, and why liars cannot cause that.
- [rollback-and-forged-addresses](rollback-and-forged-addresses.md): why restoring all data directories forks the history, and what a host without a key can delay.
- [signatures](signatures.md) †: the cost of signing and verifying, and the choice of scheme.
- [peer-transport](peer-transport.md): why peer links use QUIC.
- [unlanded-ordering-fixes](unlanded-ordering-fixes.md): which fixes were taken from a refused submission.

## Rules and layout

- [import-safety](import-safety.md): how an import keeps boundaries clear of junctions, what that and its speed limits cost, and what an interlocking needs from it.
- [grant-validity](grant-validity.md): when a grant's validity starts and ends.
- [real-time](real-time.md): why report age and the removal wait do not use batch time.
- [elapsed-time](elapsed-time.md): how a confirmation window ends in real time, also in an outage.
- [degraded-working](degraded-working.md): failed sensors, rescue, coupling and handover.
- [rules-of-stored-batches](rules-of-stored-batches.md): how corrected rules begin while stored batches replay unchanged.
- [frozen-rules](frozen-rules.md): why released rules are one frozen copy, and how their state is converted.
- [one-replay](one-replay.md): why versions 4 and later share one replay, and how it is compared with the real releases.
- [observer-revocations](observer-revocations.md): how the replicas' own lists of revoked observers become replicated state.
- [voted-rules](voted-rules.md): why withheld blocks, changes and recoveries are events of the four implementations.
- [late-deregistration](late-deregistration.md): why a late deregistration still deletes a later passage.
- [serials](serials.md): which restriction or removal a delayed command means.
- [switch-rules](switch-rules.md): the voted rules of switches, and the gaps that their readers found.
- [rules-of-0.5](rules-of-0.5.md): releases, old proofs and key rotations, and what the clients of 0.4.0 constrain.
- [controller-identifiers](controller-identifiers.md): the replica side of switch controllers: identifiers, roles and notifications.
- [python-switches](python-switches.md): the Python controller, and switches in the second checker.
- [switch-controller](switch-controller.md): the controller's client, and the history checks of switches.
- [wait-queue](wait-queue.md): the order in which waiting trains get track.
- [diversity](diversity.md): why there are four implementations of the rules.
- [leads-at-borders](leads-at-borders.md): the testers' leads about networks, and four tests that had failed.
- [crossing](crossing.md): how a client takes track in several areas, and which rules for claims starved trains.
- [stuck-trains](stuck-trains.md): the suspected cases of trains that stay stuck, and their verdicts.
- [known-blocks](known-blocks.md): what a train may assume about its position, its direction and the blocks under its rear.
- [stored-sessions](stored-sessions.md): which journey a network train's files belong to.
- [late-opens](late-opens.md): how a network train avoids fencing its successor.
- [continental-network](continental-network.md): the traffic of 12 areas, and their runs on separate machines.
- [order-tags](order-tags.md): how a console and the control room know that an order lacks a part.
- [network-console](network-console.md): what an order to several areas reaches, and what its output may claim.
- [area-layouts](area-layouts.md): dividing a layout into areas, and the files of a network.
- [layout-model](layout-model.md): how track is modelled and stored.
- [duplicate-track](duplicate-track.md): which drawings count as one track, and which copies no check can find.
- [layout-successions](layout-successions.md): how a change states which blocks replace which.
- [layout-version-4](layout-version-4.md): curves, line speeds, switches and borders.

## Devices

- [client](client.md): one library for a single train and for a large gateway.
- [handover](handover.md): the floor for passing a block to the next train, and what each notification gains.
- [output-voting](output-voting.md): how each replica answers every input cheaply.
- [direct-connections](direct-connections.md): the cost and the limit of trains on their own connections.
- [gateway-frames](gateway-frames.md): fewer bytes per input for gateways.
- [radio](radio.md): slow links, outages and overload at the device.
- [flow-control](flow-control.md): receipts instead of resend timers, and outages of thin links.
- [python-reactions](python-reactions.md): notifications and receipts in the Python client.
- [outside-client](outside-client.md): a client built from the protocol documents, and SUMO as a check.

## Storage, recovery and changes

- [storage](storage.md): how a torn write is told from corruption.
- [restart-time](restart-time.md): what delays a restarted replica's participation.
- [repaired-replicas](repaired-replicas.md) †: the waits that followed a repair or a site's return.
- [disaster-recovery](disaster-recovery.md) †: recovery after 3 or more logs are lost.
- [fences](fences.md): why no block is clear for a while after a recovery.
- [recovery-keys](recovery-keys.md): who signs a recovered epoch, how it reaches devices, and lost key generations.
- [backups](backups.md): what a backup holds, and what a restore checks.
- [recovery-manifest](recovery-manifest.md): why a recovered epoch has new keys and recorded ancestors.
- [open-device-cases](open-device-cases.md): the cases in which a device stays locked out or late, and the testers' leads about such cases.
- [adoption](adoption.md): how running devices change their epoch, and the counterexamples that shaped it.
- [reconfiguration](reconfiguration.md): changes of layout, roster, parameters and keys in a running cluster.
- [master-secret-replacement](master-secret-replacement.md): how devices get a replica's new key without a visit.
- [upgrade](upgrade.md): why one release ends at a checkpoint before the next begins, and the counterexamples to the first design.
- [program-selection](program-selection.md): how a replica or an observer finds the cluster's program after missed steps.
- [upgrade-leads](upgrade-leads.md): verdicts on suspected bugs in upgrades, backups and recoveries, and three that stay open.
- [link-publication](link-publication.md): why replicas order their own signatures of a change's link.

## Operation and audit

- [fault-margin](fault-margin.md): how the margin learns which replicas devices reach.
- [control-room-curves-and-flags](control-room-curves-and-flags.md): drawing real track, and keeping trains' flags apart.
- [control-room-network](control-room-network.md): how one page joins the observers of all areas.
- [observer](observer.md): an audit log that public keys alone can verify.
- [audit-completeness](audit-completeness.md): how the audit log survives restarts and retention.

## Performance and overload

- [overload](overload.md): what a cluster sheds above its capacity.
- [slow-execution](slow-execution.md): a correct replica that executes slowly.
- [input-cost](input-cost.md): what an input costs the device and execution threads.
- [occupations](occupations.md): why a train needs no request to learn that a held block is occupied.
- [execution-pipeline](execution-pipeline.md): why a large batch uses three threads, and the other changes that restored the capacity.
- [notified-events](notified-events.md): every event that changes a permission, and how its train learns of it.
- [notifications](notifications.md): how a replica finds the devices whose answers are outdated.
- [slow-disks](slow-disks.md) †: disks with few operations per second.
- [deadline-tail](deadline-tail.md): the simulator's seeds that missed the deadline.
- [deadline-after-outages](deadline-after-outages.md): why inputs were late just after an outage, and what each change gained.
- [longest-wait](longest-wait.md) †: the faults that exceeded 1 s.
- [latency](latency.md) †: where the latency goes at 1x.
- [ordering-cost](ordering-cost.md): the CPU cost of ordering. Its first part is about 0.1.0.
- [throughput](throughput.md) †: the CPU cost of an input outside ordering.
- [server-threads](server-threads.md) †: TCP peer links and the threads that serve devices.
- [separate-machines](separate-machines.md) †: packet loss and returning sites on real networks.

## Testing

- [simulation](simulation.md) †: deterministic simulation of a cluster.
- [simulated-operations](simulated-operations.md): upgrades, recoveries and areas in the simulator.
- [simulated-switches](simulated-switches.md): switches in the simulator, and what a seed costs.
- [switches-under-load](switches-under-load.md): switch machines in the simulated railway, and the figures of switch control.
- [model-check](model-check.md) †: the model check and the fuzz targets.
- [harness](harness.md): fault injection into real processes.
- [byzantine-faults](byzantine-faults.md) †: the behaviours of a lying replica.
- [history-checker](history-checker.md): finding broken promises from what clients saw.
- [histories-across-epochs](histories-across-epochs.md): checking recoveries and upgrades, and the second release.
- [real-links](real-links.md): a radio for each train in the harness and the simulator, and what today's client does on it.
- [load-generator](load-generator.md): offering 50x load without hiding delay.
- [deadlock-free-routes](deadlock-free-routes.md): routes for simulated trains that conflict and never deadlock.
- [final-check](final-check.md): an independent check of parallel sets.
- [last-check](last-check.md): the record, the fault matrix and the seeds on the last code of 0.5.0.
- [concurrent-checks](concurrent-checks.md): how `.ci/run` runs its steps and tests concurrently.
- [flaky-tests](flaky-tests.md): tests that failed by chance, and their causes.
- [changed-tests](changed-tests/README.md): the tests that changed since 0.5.0, and an independent check of them.
- [check-of-0.6](check-of-0.6.md): an independent check of 0.6.0 on processes, under faults.
- [check-of-changed-tests](check-of-changed-tests.md): an independent check of the tests that changed since 8392d80.
- [compiler-defect](compiler-defect.md): a wrong count that only release builds showed.
- [leads-of-the-tools](leads-of-the-tools.md): which suspected faults of the audit, status, importers and load generator were real.

## Measurements

- [baseline](baseline.md) †: the first commit that did the whole job.
- [recovery-runs](recovery-runs.md) †: the first runs of the recovery and overload scenarios.
- [other-measurements](other-measurements.md) †: BFT-SMaRt's peak, and the commands outside the request path.
- [figures-0.1.0](figures-0.1.0.md) †: the figures of 0.1.0.
- [figures-parallel-sets](figures-parallel-sets.md): every run behind the first figures of parallel sets.
- [figures-before-notifications](figures-before-notifications.md): the figures of the release at b7aab04.
- [figures-0.4.0](figures-0.4.0.md): the commits behind the manual's figures.
- [figures-0.5.0](figures-0.5.0.md): what the fixes of halts and wrong answers cost.
- [figures-earlier-build](figures-earlier-build.md): the manual's figures of an earlier build.
- [load-on-one-machine](load-on-one-machine.md): the highest load on one machine, and what limits it.
