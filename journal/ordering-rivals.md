# A fast phase, or constant timeouts only

The [shipped ordering](../docs/design.md#the-longest-wait) runs a measured fast phase inside a constant schedule. Its rival times every round by `max_hop_ms`. That needs no intents, no
stable owners and no relay of rejections, and ends after 3Δ instead of 4.25Δ. Is the fast phase worth its rules?

[`constant-timeouts.patch`](../experiments/constant-timeouts.patch) makes the shipped code behave as the rival: it sets the measured bound of a tick to Δ, and echoes a missing set
as absent at T+Δ. The unused rules stay in the code, so the patch shows the rival's waits, and not its size.

## Results

Both ran alternately, 3 times each with new seeds, on an otherwise idle machine of 32 cores, with Δ = 155 ms and the same flow control. No history had a violation.
Figures are the longest wait of a request or report in ms, unless named otherwise.

| Case | Fast phase | Constant timeouts |
|---|---|---|
| Four sites at 1x direct, no fault: median | 51, 49, 50 | 50, 50, 50 |
| The same, with a crashed site: median | 50, 50, 50 | 50, 50, 51 |
| ...and longest | 108, 108, 115 | 231, 227, 229 |
| The same, attacked | **127, 127, 142** | 567, 569, 575 |
| ...longest handover | **395, 355, 434** | 2,162, 2,022, 2,098 |
| ...longest stop | **221, 227, 229** | 1,057, 1,065, 1,176 |
| ...cores of the costliest replica | 1.04, 1.01, 1.05 | 0.91, 0.89, 0.90 |
| `distant_attack` with the variant `split` | 1,128, 1,108, 1,251 | **761, 758, 782** |
| `distant_attack` | 821, 836, 821 | 863, 810, 1,076 |
| `distant_stall_crash` | 582, 575, 625 | 594, 802, 589 |
| `distant_stall_attack` | 1,157, 1,029, 1,146 | 1,018, 1,133, 1,091 |
| `far_attack` | 1,234, 1,295, 1,216 | 1,388, 1,405, 1,266 |

The named cases are in [`scenarios/limits`](../scenarios/limits). The last 4 rows ran on code just before the design's commit, and the others on a version of 25 minutes earlier.
The host withheld much processor time from the rival's first run of those 4 rows.

In both designs the harness reported a missed deadline in every run of `distant_attack`. A smaller run showed why: a dispatcher's command can need two orderings, and waited 1,571 ms.
Handovers there took up to 3.2 s, and 9 trains braked.

## Choice

The fast phase stays. Beside a distant replica the default attack defeats it, and both designs then wait alike. Between equal sites it makes an attack cost a quarter as much, and keeps stops under 1 s.

The rival wins the worst case. Liars can use the fast phase to split a ballot, which adds 1.25Δ, and one retransmission then exceeds the deadline. A cluster with a distant replica
would do better without the fast phase, but its replicas cannot tell that one from a liar. [The review](review-of-bounded-ordering.md#what-would-give-the-margin) has three ways to narrow the gap.
