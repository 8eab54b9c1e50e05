# Latency at 1x

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

All figures are from alternating runs of 4 or 5 s on an idle 32-core machine without AVX-512 IFMA, with one
connection set per train. Each range covers 3 runs.

## Where the time goes

A trace of each stage gave [the steps](figures-0.1.0.md#one-request). Three syncs take 1.2 to 1.4 ms, and the
rest of a view is message delays and signatures in steps of 0.2 to 0.6 ms. A request also waits half a view
for the next set. No single step is large enough to explain the distance to 3.5 ms.

## Pacing

| Setting | p50, ms | Cores per replica |
|---|---|---|
| 1.5 ms from a proposal to the next set (chosen) | 5.4 to 5.8 | 1.07 to 1.09 |
| No pacing | 6.4 to 6.7 | 1.13 to 1.15 |
| 2.5 ms, and device sockets polled every 0.4 ms | 5.8 to 6.5 | 0.93 to 1.05 |

The guess was that less pacing means less waiting. It is the opposite: syncs block the ordering thread, so
the next view's work delays the finalization of the previous one.

## Input sets on entering the view, against early sets

| Network | On entering | Early |
|---|---|---|
| One site, p50 | 5.4 to 5.8 ms | 5.5 to 6.1 ms; 6.3 to 6.6 ms without pacing |
| Four sites, p50 | 76.8 to 77.8 ms | 72.2 to 73.2 ms |
| Four sites, p99.9 of requests | 98 to 100 ms | 87 to 90 ms |

Each wins on one network, so both are in the code, and the measured round trip selects between them
(`early_set_round_trip_ms`).

## A leader per view, against terms of 8 views

`experiments/leader-terms.patch` gives each leader 8 consecutive views, with early sets, so that its views
overlap. It does not let replicas vote before the parent is notarized, which would change the agreement rules.

| Case | Leader per view (chosen) | Terms |
|---|---|---|
| One site, p50 | 5.2, 6.6 and 14.7 ms | 5.2 to 6.4 ms |
| Four sites, p50 | 74 to 80 ms | 74 to 77 ms |
| One site, longest wait when 2 leaders turn late | 49 to 82 ms | 67 to 88 ms |
| Four sites, the same | 252 to 270 ms | 326 to 342 ms |

The 14.7 and 82 ms are from one run during which the host withheld 84 s of CPU time. Terms gain nothing,
because input sets make every view wait for a round trip to the leader, whoever that is. The modelled
advantage of a stable leader came from dropping the sets.

## Input voting, against a signature on every input

`cargo run --release -p vumara-protocol --example input_authentication_cost`, with IFMA and commonware's signatures (the example now uses ed25519-zebra), 5 rounds:

| Authentication | Per input and replica | Cores at 1x | Cores at 30x |
|---|---|---|---|
| MAC | 66 to 69 ns | 0.002 | 0.07 |
| Signatures, in batches of 64 (a view at 1x) | 6.0 to 6.2 µs | 0.2 | |
| Signatures, in batches of 16,384 | 3.7 to 4.0 µs | | 3.7 |

`experiments/signed-inputs.patch` builds the whole alternative. Devices sign each input, there are no input sets, the leader
proposes from its own pool, and the leader and then each voter verify the proposal's signatures in batches, on up to 5 threads.
Three alternating runs of 4 s on a machine with IFMA, which favours signatures, while other work used a few cores:

| Case | Figure | Input voting (chosen) | Signatures |
|---|---|---|---|
| 1x direct | p50, ms | 7.8, 6.3, 6.1 | 14.2, 22.9, 14.4 |
| | Cores per replica | 1.27, 1.20, 1.25 | 1.32, 1.27, 1.30 |
| 1x four sites | p50, ms | 79, 77, 79 | 78, 82, 83 |
| | Cores per replica | 0.86, 0.85, 0.87 | 1.15, 1.10, 1.09 |
| 3x, multiplexed | p50, ms | 10.6, 8.4, 8.8 | 24.7, 25.0, 27.1 |
| | Cores per replica | 1.01, 1.02, 0.98 | 1.72, 1.59, 1.60 |

The guess was that signatures would win at 1x, by the 0.6 ms of the set step on one site and 5 ms on four. They lose: two verifications
in sequence lengthen the view, which then holds more inputs to verify. Verifying on arrival would take that off the view, at 20 µs per
input where each is its own packet. That was not built. Signatures also make each input 8 times as large in a proposal, and let a
leader omit inputs.

## The timeout floor

With 2 late leaders, a floor of 25 ms gave longest waits of 52 to 65 ms, and 40 ms gave 49 to 82 ms. Waits
reach 23 ms without any fault on an idle machine, so the floor stays at 40 ms.

## Wrong guess

On four sites the longest wait is about twice the p50 in every second, without any fault. It is not a
timeout: a sensor holds back a `clear` until its `occupied` is acknowledged, so that report waits twice.

## Against the baseline, at the end

The first final comparison showed two regressions. A pause of 2 replicas gave longest waits of 74 to 93 ms against
48 to 50 ms. The peak was at their return, when they led views before they had caught up. A replica that is far
behind now asks to be skipped, and the figures became 45, 88 and 49 ms against 34 to 37 ms: better in two runs of
three, and not explained in the third.

At 20x the p50 was 32 to 43 ms against 23 ms. The guess was early sets, which the round trip under load had switched
on. They now follow the lowest round trip, and the p50 stayed at 32 to 36 ms against 25 to 27 ms. So the guess was
wrong, although that commit's message states it as the cause. Still open: the threads that hash sets, proposing only
5 sets, and the load generator's added threads.

Both were gone at `7d2de0f`. Returning peers now stay skipped for as long as they were silent ([faults](byzantine-faults.md)), and a view
costs less per input ([load](load-on-one-machine.md)).
