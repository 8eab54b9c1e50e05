# Layout model and files

## Problem

Four independent implementations validate paths, so adjacency must be hard to get wrong. Seven replicas load up to 3,000,000 blocks at every
start, and users need a form that they can edit.

## Decisions

**Directed boundaries.** With plain boundary numbers, "each exit is the next entry" also accepts a segment followed by its own reverse, or by the other
branch of its switch, and only the rule against repeated blocks excludes them. A boundary identifier therefore includes the direction, and adjacency
is one comparison. This requires different blocks on the two sides of a boundary, so the importer ignores a detector inside one block.

**Two forms with one digest.** The binary form is decoded through the same builder as JSON, so there is one validation, and no file can produce an
index out of range. Mapping the arrays from the file directly would be faster, but needs a second validation; it was not built.

**Importers in their own crate,** because the PBF reader compiles a protobuf code generator that replicas do not need.

## Scaling

At 50x the files are 52 (binary) and 54 (JSON) times as large as at 1x, but checking JSON took about 70 times as long, and generating the
binary form 55 times or more. `perf` showed the same two causes in both, and neither was parsing:

| Share of the samples at 50x | Generate, binary | Check, JSON | Why it is small at 1x |
|---|---|---|---|
| The kernel clearing new pages | 47% | 37% | Probably because a few MiB come from pages that the virtual machine's host has already mapped |
| Hash tables of names | 19% | 9% or more | The table fits the cache |

JSON held the text and every parsed record at once, and was parsed three times with field tracking. Arrays grew by doubling under an allocator
that retains freed memory.

| Step, at 50x, one run each under `perf` | Generate, binary | Check, JSON |
|---|---|---|
| Before | 2.8 s user, 2.8 s system, 431 MiB | 9.9 s user, 6.5 s system, 1,802 MiB |
| Records streamed into the builder, arrays allocated once, binary form written in chunks, hash tables of 4-byte indexes | 2.6 s, 0.45 s, 267 MiB | 6.4 s, 0.72 s, 313 MiB |
| Names indexed by sorting their hashes (middle of 3 runs, without `perf`) | 1.3 s, 0.18 s, 267 MiB | 4.7 s, 0.98 s, 314 MiB |

**The smaller hash table failed.** We expected its 4 MiB of control bytes to stay in the cache, but building it still took 32% of the generator's time.

Three alternating runs of each version, on a 32-core AMD EPYC with a load average of about 170 from other work:

| Command | Version | 1x, s | 50x, s | Ratio of the medians | Peak MiB at 50x |
|---|---|---|---|---|---|
| `layout check`, JSON | Before | 0.139 to 0.186 | 9.6 to 14.2 | 92 | 1,802 |
| | After | 0.097 to 0.119 | 4.8 to 5.1 | 49 | 314 |
| `layout generate`, binary | Before | 0.039 to 0.123 | 3.7 to 4.4 | 91 | 430 |
| | After | 0.036 to 0.057 | 1.4 to 1.8 | 38 | 267 |
| `layout check`, binary | Before | 0.016 to 0.037 | 0.76 to 0.85 | 45 | 328 |
| | After | 0.019 to 0.060 | 0.75 to 0.98 | 37 | 368 |

**The cost** is in the last row: about 0.1 s of user time and 40 MiB at 50x. The binary form now gets the check for duplicate names, which it had
skipped as too slow, and name offsets have 8 bytes. The `scale` example later decoded 50x in 0.70 to 0.92 s, against 0.33 to 0.62 s in earlier runs.
Those two were not alternated, and its unchanged simulation step was also 1.5 to 2.5 times slower, so most of that is probably the machine's load.

The streaming parser does not track the current field. An invalid file is parsed again in memory with tracking, so the messages are unchanged: the old and
new programs printed the same for 700 randomly damaged files, 630 of them invalid. Generated files are byte-identical. A file in UTF-16 or with a byte order
mark, and a pipe, are also read into memory first.

## Import

RailJSON before 3.4.5 declares its switch types in `switch_types`, and lists each connection of a switch again in `track_section_links`. Neither
appears in 3.4.12 files; both were found by reading older revisions of OSRD's test networks.

In OpenStreetMap, the legs of a crossing are paired as opposites in angular order. Pairing by the smallest turn is unreliable, because on a
shallow crossing the mapping error can exceed the crossing angle.

## Cost at the first release

On one core of a shared 32-core AMD EPYC, as the range of 3 runs of `cargo run --release -p vumara-railway --example scale -- FACTOR`:

| | 1x: 60,000 blocks | 50x: 3,000,000 blocks |
|---|---|---|
| Generate | 16 to 24 ms | 0.9 to 1.3 s |
| Binary size | 2.5 MB | 130 MB |
| Decode and validate | 14 to 20 ms | 0.70 to 0.92 s |
| Assign trains to routes | 4 to 6 ms | 0.19 to 0.23 s |
| Simulate 20 s, with requests | 42 to 55 ms | 5.5 to 6.8 s |

At 50x the JSON form has 454 MB, and `layout check` takes about 5 s and 314 MiB for it. The binary form takes under 1 s.

Against a model of the service (`cargo test -p vumara-railway -- --show-output`) at `motion_speedup` 5:

| Layout | Blocks | `train_capacity` | Trains | Duration | Trains that entered a block that another had released |
|---|---|---|---|---|---|
| Generated, 3 seeds | 60,000 | about 49,000 | 4,000 | 120 s | 3,966 to 3,968 |
| OSRD `small_infra` | 86 | 66 | 9 | 300 s | 9 |
| Cologne, from OpenStreetMap | 7,738 | 2,142 | 268 | 300 s | 266 |

## Station names, and limits on sources

Imports lost station names, and small files took a minute or aborted.

| Question | Options | Choice |
|---|---|---|
| Where a station's name goes | In block names, which needs no new format but renames blocks that dispatchers' scripts use; or a field | A field. A layout is written in the lowest version that holds it, so version 1 keeps its digest. |
| Invisible characters | A Unicode database crate, which every train's client would link; or a table of 18 ranges | The table. A test compares it with `regex`'s database. Binary files are exempt, because a running cluster's layout must open. |
| Dense blocks | The time was not in parsing, but in the search for simulated routes, which started from every segment | At most 8 starts per block, and 1,024 links. A limit of 256 was the first idea, but a turntable with 64 legs needs about 700. |
| Expansion of a PBF file | An absolute limit large enough for a continent lets a few kilobytes claim gigabytes | A limit that grows with the file's size. It does not cover the PBF library's own decoding of one blob of up to 32 MiB. |
| A stray node | Cut the way with a warning, or refuse | Refuse above 100 km between nodes: the importer cannot tell which of the two is wrong. |
