# Concurrent checks

## Problem

`.ci/run` took 25 minutes on 32 cores. Its steps, about 100 test binaries and 520 Python tests ran one after another, and cluster tests mostly wait.

## Decision

There are two phases. The first installs, lints and builds, in four jobs. The second runs nextest beside pytest-xdist, with one Python worker per 4 cores.
Below 8 cores the jobs run in turn. Nextest has at least 4 threads, so 2 cores run two command-line tests or one harness test at a time, as before.

## Measurements

Each is one run on 32 shared cores, at load averages of 16 to 220. The changes were not timed separately.

| Run | Result |
|---|---|
| Nextest, 12 threads, no weights or priorities | 440 s. The two longest tests (207 and 168 s) started late, and ended the run alone. |
| Nextest, 32 threads, with weights and priorities, beside pytest | 257 s, the duration of its longest test, a simulation on one thread. All durations sum to 4,662 s. |
| Pytest with 6 workers, and with 8 under less load | 208 s and 100 s |
| All of `.ci/run`, with a partly built `target` | 439 s |
| The first phase in a fresh clone, on 30 cores | 224 s, and 66 minutes of CPU time. `check-compiler` ended 47 s after the rest. |
| Then the build of `check-compiler`, with and without LLVM's passes, side by side | 108 s and 59 s; 727 s and 444 s of CPU time. The 267 MIR files were equal except for build paths, so the passes are now skipped. |
| Installing nextest with `--debug` | 10.5 minutes of CPU time |
| A sample of the Rust tests, pinned to 2 cores, stopped after 330 s | All 74 that finished passed. A whole run on 2 cores was not measured. |

No test failed under this load.

## What was unsafe in concurrent processes

These were found by reading, and none was seen to fail.

- Python's `reserve_ports` listened on each port before it held their lock, so it could occupy the port of another test's starting replica. It probed no UDP port, and its range included the product's defaults.
- A dashboard test restarted its observer on an ephemeral port. A `dev` test bound a port whose reservation had ended. A restart test reserved one of a replica's four ports.
- The Python tests built two packages, with other features than the workspace's tests. Cargo then replaces `target/debug/vumara`, and not atomically. With the same features it leaves the file alone.
- The harness tests did the same if almost any file under `crates` was newer than the binary. They now read Cargo's dep-info file.
- The harness's limit on clusters is a mutex, which has no effect under nextest. `threads-required` replaces it there.

The launcher's reservations are sockets, so they already covered the machine. Each case has a random loopback address or an anonymous network namespace. No test pins cores.

## Not chosen

- Starting the tests while `check-compiler` builds would have saved at most 47 s, and a compiler would compete with clusters that run in real time.
- `--examples` in the Python tests' build printed warnings, because two pairs of examples share a name. It selects the one that it needs.
