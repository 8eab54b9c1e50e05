# `recover` counted a directory that its replica had left behind

**Found by** a model tester, in 3 of 3 runs. A moved replica's old directory was the third intact survivor. `recover` exited with 0, lost a certified closure,
and revived a withdrawn passage.

**Cause.** Any undamaged log counted. But 3 survivors hold every answer only if each is its replica's last directory.

**Fix.** Every start records the replica's key and last move in `last-move.toml`. A directory is not intact if a known change has replaced either since, or if
any survivor holds a statement of that replica above the directory's horizon, which also covers a replaced disk.

**Tests.** `crates/server/src/disaster_recovery/tests/stale.rs`.

**Cost.** One more small file per start. A replica that has not restarted since its change does not count, although its log may be complete. An old copy is
still undetectable if no input is newer, so the manual tells the operator to leave such copies out.
[Finalizations](bug-recover-counts-copy-behind-audit-log.md) were added as evidence later.

**Also fixed.** A change to a replica's unchanged address counted as a move, so with `listen.peer` its next start was refused.
