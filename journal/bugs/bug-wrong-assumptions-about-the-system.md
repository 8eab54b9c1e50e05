# Wrong assumptions about the operating system

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A power loss can undo the saving of `replica.toml`. | That copy of the atomic replacement, and the launcher's, did not sync the directory. | Seven copies became the crate `durable`. Backups and staged programs name a file by its content, and the harness's reports may be pipes, so those keep their own rename. | `saving_fails_if_the_directory_cannot_be_synced` |
| A replica can be killed for its trial's memory. | The parent wrote the trial's `oom_score_adj`, which only root can once the trial has disabled core dumps. | The trial writes it first. Writing it between `fork` and `exec` would fail too, since the replica has disabled core dumps. | `trial_offers_itself_to_the_out_of_memory_killer` |
| A log segment is only partly prefetched. | One `POSIX_FADV_WILLNEED` reads at most the read-ahead: 8 of 32 MiB here. | One call per 128 KiB | `prefetch_reads_as_much_from_the_disk_as_a_whole_read` |
| `recover` misses a service user in LDAP. | It parsed `/etc/passwd`. | `getpwnam_r` and `getpwuid_r` | None with such a user: it needs a name service |
| `nohup vumara dev` ends with its terminal. | Its handler replaced the ignored SIGHUP. | It keeps that disposition. | `dev_handles_a_hangup_unless_it_runs_under_nohup` |
| A waiting command ignores SIGTERM in a container. | PID 1 gets no signal without a handler. | There, each command without its own gets one that exits. | `waiting_command_ends_on_sigterm_as_pid_1` |
| With 256 open files, a replica serves one connection. | It subtracted its reserve of 384, and took at least 1. | It refuses a limit that leaves under 128. Between that and one per train it only warns, since trains may share a gateway. | `replica_refuses_a_limit_on_open_files_that_leaves_few_connections` |
