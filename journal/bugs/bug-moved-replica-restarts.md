# A supervisor restarted a moved replica, and two processes voted with one key

**Found by** a model's code review. It needs `[listen]` addresses, as behind NAT: otherwise the old machine cannot bind the new address.

**Cause.** The replica exits when it learns of its move, but its next start took the new configuration as its own.

**Fix.** With `listen.peer`, the data directory records that address and the number of the replica's last move. A start with the same address after a later
move is refused. An exit status for `RestartPreventExitStatus` was rejected, because it does not survive a reboot, and other supervisors ignore it.

**Test.** `a_moved_replica_does_not_start_again_on_its_old_listen_address` in `crates/cli/tests/restart.rs`.

**Cost.** An operator who moves the data too, and keeps `listen.peer`, must delete one file, which the error names. An old machine whose data was emptied is not caught.
