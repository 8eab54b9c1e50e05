# A forked process shares its parent's session

- **Symptom:** A Python train forks a worker, which shortens the path with the inherited client. The cluster grants the released block to another train, while the parent is still permitted it. A client that daemonizes stores nothing, since its writer thread is gone.
- **Cause:** The copy has the same session and sequence numbers, so the cluster cannot fence it. No client checked its process.
- **Fix:** Each client records the process identifier of its creator. In another process its calls fail, and it gives no permission or switch command. Python checks in the client's clock, which all of these read first.
  Closing it there only closes descriptors: the two processes share one epoll instance, so unregistering a socket would have silenced it in the parent.
- **Rejected:** Reconnecting in the child would fence the parent without a word.
- **Tests:** `crates/client/tests/forked_process.rs`, `python/tests/test_forked_process.py`.
