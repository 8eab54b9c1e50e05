# Layouts and set-up of areas

## Problem

One cluster had one layout. Two clusters with the border block in both layouts granted it to opposing trains, and nothing could divide a layout,
check two against each other, or give a train keys for both.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A segment's identity in a network | One dense number; or (area, segment) | The pair. Dense numbers shift whenever an earlier area gains a block, so they serve only the merged layout of simulations. |
| Naming a neighbour before its cluster exists | Random identifiers in the partition; identifiers derived from the content; or provisional ones | Provisional ones, which `init` replaces. The first is not reproducible, and with either of the others two networks from one partition would share their `cluster_id`s. |
| A border that only one side states | Refuse it on loading; or treat it as a track end | A track end, which only the check refuses. Two clusters cannot change at once, so trains must run in that state. |
| Track in two areas | Equal names; geometry; or both | Both, and equal positions of a border. Names miss a renamed copy, and a block that lies entirely on other track misses a partial overlap at a border. The cost is that all areas must share one map and one set of block names. |
| Routes that cross a border | Drop them; or store them beside the network | `routes.json`, in network segments. A small generated layout has one hub, and would lose all its routes. |
| Guests that a change adds | A field of the signed link; or of the change | The change. Every device parses links, and released links must keep verifying. Only the rules need the guests. |
| The assignment file | CSV; or TOML with prefixes | TOML. A hub is one entry, and the existing reader handles the encodings. |

## The partitioner

It is recursive multilevel bisection in about 400 lines. METIS was not tried: it needs a C build, and the contraction here has a rule of its own. A vertex joins
only along its costliest edge, so that the one cheap boundary in a long line of track survives to the coarsest graph. Fragments move to the other side at every level.
The costs (4 per border, plus 5 on single track, 3 per near junction and 6 per direction of a declared route) and the tolerance were set once and not tuned.

Cologne gives 15 borders in 3 areas, and 71 in 12. Its 166 unconnected blocks join the nearest area.

## The generator

Hubs were joined only by one block between two termini. For 600,000 blocks in 12 areas of 2% to 20%:

| Share of connections with double track | Borders | On single track |
|---|---|---|
| 0, as before (seed 1) | 144 | 144 |
| 0.65 (seeds 1 to 3) | 259 to 264 | 31 to 38 |
| 0.48, chosen (seeds 1 to 3) | 231 to 242 | 44 to 59 |

The double track passes the termini, so the local routes stay, and a simulation can still be split between hubs. It is an option, because the default layout's digest
is in benchmarks and existing clusters.

## Borders and times

| Layout | Areas | Borders | On single track | Time |
|---|---|---|---|---|
| Cologne from OpenStreetMap, 7,738 blocks | 3 | 15 | 2 | 0.6 to 0.7 s |
| `layout generate --sensor-count 600000 --through-lines`, seeds 1 to 3 | `--weights 20,15,12,10,9,8,7,6,5,3,3,2` | 231 to 242 | 44 to 59 | 4.8 to 6.0 s |

The times are CPU times of the whole command, with its check and output, in an optimized development build on a loaded 32-core machine.
