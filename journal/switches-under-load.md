# Switches under load

The history checker judges answers. Only a physical model can show that they keep a train on the rails, and what control costs in time and distance.
All figures are from one 32-core machine. Waits are in ms, as median/longest.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What derails a train | A switch of its segment; any moving switch of its block | Both. The rules promise that nothing moves in a permitted block. |
| How early a train asks | As before; 6 s earlier, the longest movement | Earlier, for all track. A model of the service then gave 99% of the distance, so nothing else was tried. |
| How staff end a failure | Clamp, then unclamp; also return for the next train | They return. A train that takes a clamped block gets no command, and none when the clamp is deleted. If it needs the other position, it waits until the switch is cranked and clamped again. |
| A controller that a user takes over in `vumara dev` | Retire it when its client confirms that; also cancel derailments after 1 s without an answer | Both. With the first alone, a user's controllers gave 3 false derailments in 35 s, since a probe takes seconds. With both there were none. Fault tests do not cancel. |
| The controller that obeys one replica | An option of the load; a test in virtual time | The test, because `vumara` links the load. |
| Line speeds in generated layouts | On all track; on switches | On switches: 160 and 140 km/h. Other replies keep their size. |

Generated layouts had no switches before. With them and without control, 1x on four sites covers 8,981, 8,999 and 8,921 km in 20 s, against 8,987, 9,007 and 8,919 km before.
Its counts of inputs differ by under 0.1%. Under control, the controllers add 2,550 reports a second.

## From a grant to the permission

`switch_grants` starts when the train has the certified grant, so the request's own wait is not in it. Three answers follow in sequence: the controller fetches the
command, it reports the position, and the train asks again. Each takes 50 ms on four sites, and 110 to 150 ms under attack. **So 400 ms holds only without an attack on the ordering.**
A notification that carried the command, or the proof, would save one answer. That was not built.

| Four sites, seeds 1 to 3 | Added to the movement | Stop after a lost detection | Distance, against no control | Cores per replica, against no control |
|---|---|---|---|---|
| 1x, before controllers and holders were notified (one run) | 1,745/3,943 | 778/1,932 | 98.8% | 1.13 against 1.03 |
| 1x | 146/202, 147/207, 157/226 | 98/108, 98/111, 105/120 | 99.8%, 99.6%, 99.4% | 1.08, 1.08, 1.23 against 1.01, 1.12, 1.11 |
| 1x, 2 adaptive attackers from 6 of 20 s | 184/448, 193/456, 177/440 | 210/229, 213/265, 215/243 | 99.6%, 99.5%, 99.4% | |
| Cologne as one area, 40 s | 144/196, 143/185, 144/185 | 96/100, 98/101, 97/100 | 98.6%, 98.4%, 98.1% | 0.47, 0.51, 0.50 against 0.44, 0.47, 0.45 |

## The fault matrix

These are subsets of its 218 cases, run once with `--control-switches` for 6 or 8 s each. Apart from `three_colluders`, none had a violation, a derailment or a collision.

| Railway | Cases | Passed | Longest wait | Longest added time; cases over 400 | Longest stop after a lost detection | Crossings |
|---|---|---|---|---|---|---|
| 1x, four sites | `plain`, `consecutive`, `mixed` | 18 of 18 | 212 | 530; 10 | 293 | |
| 1x in 2 areas, four sites, 20 trains per connection | `plain`, `consecutive` | 9 of 9 | 145 | 416; 2 | 240 | 9 |
| 1x, one site | `plain`, `consecutive`, 8 defects, `monitor`, an empty disk, `three_colluders` | 22 of 22 | 57 | 120; 0 | 68 | |
| Cologne in 3 areas, four sites | `plain`, `consecutive`, `mixed` | 18 of 18 | 136 | 405; 2 | 215 | 16 |
| The same, but two matrices at once: 42 replicas on 32 cores | Those, `separate`, `lag`, `devices`, `variant` | **64 of 65** | 1,082 | 1,609; 61 | 809 | 57 |

Running two at once to save time was a mistake: those waits probably measure the machine. The case that missed, `late_proposal+partial_proposal`, is also in the row above.
On four sites, the shortest distance was 97% of that without control and faults at 1x, and 96% in Cologne (89% with two at once).

Three colluding liars derailed 494 trains in 4 s. With `skipped_position_check` in all four implementations, no train derailed in a run of 400 trains.

```sh
scenarios/run_matrix.py --control-switches --duration-s 8 --filter 'four_sites/(plain|consecutive|mixed)'
scenarios/run_matrix.py --control-switches --duration-s 6 --filter 'four_sites/(plain|consecutive|mixed)' --layout cologne-railway.osm.pbf --area-count 3
```

## Not covered

The load drives no controller that a change adds, so control must be on from `init`. Sensors do not stick in controlled blocks, where no switch would move.
