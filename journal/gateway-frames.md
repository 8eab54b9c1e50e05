# Packed inputs and gateway frames

## Problem

At 10x a replica received about 43 bytes per input and sent 75, which was 7 times its peer traffic. With parallel sets every replica also
broadcasts each input and decodes it 7 times, so 9 bytes and 9 ns per input count sevenfold.

## The codec

`cargo run --release -p vumara-load --example input_packing_cost`, one run on a busy 32-core AMD EPYC, least time of 20 passes. Paths come
from the simulated railway. "Aged" has unrelated sessions and sequences, and 0.5% opens with random nonces.

| Set | Bytes per input | Encode, ns | Decode, ns | Varint codec: bytes, encode, decode |
|---|---|---|---|---|
| 64 of 1x | 4.1 | 22 | 10.9 | 8.5, 6.4, 8.4 |
| The same, aged | 7.3 | 27 | 11.6 | 11.9, 8.6, 12.4 |
| 3,200 of 20x | 3.7 | 21 | 6.5 | 8.4, 6.6, 8.9 |
| The same, aged | 7.0 | 23 | 7.1 | 11.8, 11.8, 15.6 |

Columns are bit-packed in blocks of 128, with exceptions. Rice coding would save under a bit on the device column, and was not built. An aged
sequence has 22 bits of entropy, which no stateless codec removes.

- The block's minimum is a bad base: one open, whose sequence is 0, widens 127 other rows. The base is the least value above a fence from 5 samples.
- The first version decoded in 1.13 times the varint codec's time, and encoded in 4.2 times. One histogram instead of two, AVX2 variants and appending
  headers in runs made that 0.73 and 3.2. They were not measured separately.

## The frames

| Question | Chosen | Rejected |
|---|---|---|
| Aggregate | The sum of the existing tags. A gateway without keys can add up its devices' tags. | Exclusive or: two copies of a forged input cancel. |
| What an acknowledgement names | The whole header, 3 bytes | Only the device: a client has forgotten the reports that 3 faster replicas acknowledged, and could not check the sum for the others. |
| What an answer names | The input's digest, 32 bytes | Leaving it out saves 2 bytes per input, and has the same fault. |
| Who accepts groups | A connection that asks | Inferring it from an input group: a gateway without keys cannot split a sum. |
| Pacing | The gateway states an interval | A fixed 4 ms: one machine wants less, and tunnels that end at 50,000 packets/s want 20 ms. |

A few bytes can now state hundreds of inputs. So input groups are padded to 2 bytes per input, and a client decodes only 4 grouped answers per input that it sent.

Three alternating runs of `scripts/benchmark.py 20x` on a quiet machine, with one leader per view and about 95 batches a second. Bytes include start-up.

| | Single frames | Groups |
|---|---|---|
| Bytes per input to devices | 77.9, 77.6, 78.9 | 11.3, 11.2, 11.3 |
| Device threads of 7 replicas, cores | 2.99, 3.17, 3.17 | 3.74, 3.82, 3.68 |
| Load generator, cores | 3.63, 4.23, 4.13 | 4.32, 4.34, 4.25 |
| Request p50, ms | 21.8, 26.5, 28.2 | 25.7, 27.1, 25.3 |

**The guess that fewer bytes would save CPU time was wrong.** On loopback the kernel charges per call, and packing adds about 130 ns per input.
With parallel sets at 10x and 365 to 435 batches a second, two runs gave 6.3 bytes per input from devices, start-up included, and 9.7 and 10.1 to them.

## Cost per input

At 20x, from the profiles of the runs with groups. The rooflines are estimates.

| Stage | Measured, ns | Roofline, ns | Its basis | The rest |
|---|---|---|---|---|
| Device thread, user space | 400 | 110 | 4 SipHash calls in lanes, measured at 62; unpacking and packing | Flat. Each burst of 40 inputs starts with cold caches. |
| Device thread, kernel | 385 | 230 | 22,400 reads and writes a second at 7 µs | Wake-ups |
| Execution | 515 | 200 | 3 cache misses of 40 ns, and a sixteenth of a 1.3 µs request | Routing takes 17%, loading and checking requests 16% |
| Checkpoint | 55 | 15 | Reading and hashing 64 bytes per device | Off the execution thread |
| Load generator | 6,300 | 2,400 | 7 times the kernel's share above; 10 tags; 3 cache misses | 40% is the kernel. 20x takes 4.3 cores. |

On a fresh machine at 64x, mapping memory took 3 cores during start-up, 97% of it in clearing pages, and an eighth of the ordering threads. That
is the host's cost of a first access, and nothing here reduced it.

## Fewer wake-ups

A device thread now pauses for 1 ms instead of 0.2 after a round of gateway frames, and the generator reads 6 times per send interval. The two
changes were measured together, and affect different threads. Three alternating runs at 10x, with parallel sets:

| | Before | After |
|---|---|---|
| Device threads of 7 replicas, cores | 3.13, 3.13, 3.02 | 2.44, 2.52, 2.42 |
| Load generator, cores | 3.14, 3.19, 2.96 | 2.69, 2.79, 2.63 |
| Request p50, ms | 8.9, 9.2, 8.8 | 10.2, 10.2, 10.0 |

Neither helps the direct profile, where each input is a packet in and a packet out. There a replica took 1.34 to 1.39 cores, of which 0.55 were the device
thread and 0.6 ordering. At 14 µs per exchange that thread's floor is 0.45.
