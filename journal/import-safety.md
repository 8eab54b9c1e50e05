# Safe imports

**Problem.** A signalling review found that 2,708 of Cologne's 2,769 simple turnouts had a boundary under 3.5 m from the other leg, and that unknown speeds, derailers and level crossings
[had no limit](bugs/bug-import-omits-speeds-and-hazards.md). The rules exclude trains only by block, so the importer has two means: the extent of blocks, and line speeds.

## Options

A separate script counted the turnouts with a fouling boundary, from the map's geometry and the layout's boundaries. It counts 2,712 for the earlier import.
The distance is that of 272 and 725 simulated trains in one hour, each at the lowest line speed of its permission. Each figure is one run. Every layout gets other routes, which alone moves a figure by about 10%.

| Import | Fouling turnouts | Limited junctions | Blocks | Distance in km | The same with no added speed limit |
|---|---|---|---|---|---|
| Earlier: detectors at 25 m | 2,712 | 0 | 7,738 | | 11,637 and 19,633 |
| Detectors beyond the clearance | 1,485 | 2,333 | 7,358 | 5,083 and 10,918 | 10,398 and 18,192 |
| Also merging, up to 16 links | | 171 | 5,738 | 5,906 and 12,213 | 10,096 and 18,509 |
| Up to 64 links | 18 | 75 | 5,683 | 5,812 and 12,226 | 9,680 and 18,066 |
| **Up to 1,024 links** | 8 | 9 | 5,651 | 5,115 and 11,476 | 9,997 and 18,827 |

- I expected merging to be too costly, because every crossover joins two parallel tracks. Its cost is within the spread, and the whole change of the blocks costs 4% to 14%. So the default is the safest limit.
  The largest block has 500 links and 46 switches, and one failed sensor closes all of it. 1,920 simulated trains fit instead of 2,173.
- **The speed limits halve the distance.** 7,810 of 10,101 links have at most 20 km/h. With `--unknown-speed-kmh 60` the distances are 7,408 and 15,203 km.
- A boundary in the middle of a crossover cannot be safe. A train must hold the far block before it enters that zone, and keep the near one until it has left this one, and the zones overlap.
- Limiting the positions of a fouled switch missed links that end at a junction without passing it. The independent check found that, and the limit now applies to the track at its ports.
- My first comparison showed equal distances with and without limits, because the railway tests' model passes no speed limit to its trains.

Of the 8 turnouts, 3 are among the limited junctions. At the other 5 the legs reach the clearance, and the map then draws them 3.1 to 3.5 m apart again. The importer does not examine that, and only an unknown speed or another hazard limits them.

Cologne imports in 0.83 to 0.86 s of user time instead of 0.51 to 0.65 s, in 3 alternating runs on a busy machine. A cluster with the import of 0.5.0 took the new one as a single change, without a statement about successors.
In 3 areas with switch control, 272 trains ran for 2 minutes without a collision, derailment or deadlock.

## For an interlocking

`vumara layout import --json` lists these under `limited_elements`. Crossings count nodes, so one road over two tracks counts twice.

| Element of Cologne | Count |
|---|---|
| Junctions that still have a fouling boundary | 9 |
| Detectors that merging removes, and junctions that foul without it | 1,831 and 2,333 |
| Derailers | 22 |
| Road and foot crossings (639 and 454): barriers, lights only, none, unknown | 185, 14, 292, 602 |
| Gates; yard equipment; movable bridges | 118; 80; 0 |
| Switches and crossings with only 2 legs | 70 |
| Ways without a known speed; speed signals, which are ignored | 3,420; 594 |

In `crates/layout-import/src`:

- `clearance.rs` gives each junction's `FoulingZone`. `Merger::list_blocks` in `grouping.rs` gives the blocks in it, which a link over that junction needs vacant. Such a requirement can replace merging, and frees the parallel track.
- `osm/hazards.rs` classifies the tags, and `osm/track_limits.rs` and `railjson/hazards.rs` know each hazard's track and position. They store only a speed limit there, and the cause and name in `Network::limited_elements`.
- A limit applies to a whole link, so a crossing slows up to 500 m. No boundary is placed for it.
