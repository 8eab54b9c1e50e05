# One control room for a network

Each area had its own dashboard. A crossing train appeared on two, in the second one in a block that it had not reached. A train that
waited for a block beyond a border was "running" in one area and "not registered" in the other, so no page showed a cycle through a border.

## Options

Only the third was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| One process executes all areas | It needs every area's key and release, and one fatal input or upgrade ends the view of all. |
| The browser polls each observer | A browser has 6 connections per host, so areas that hang behind one proxy delay the rest. The logic of chains and cycles would exist in two languages. |
| A server joins the observers' reports | One thread per area isolates failures. The page still sees one railway, and `TrainGraph` serves both cases. |

## Decisions

- **The join reapplies rule 12.** Combining the areas' verdicts fails: an area in which a train holds one clear block takes that block for its front, and says "waiting".
  So reports carry the held segments, which are joined at the borders. A train in one area keeps that area's verdict.
- **A dead area's state is dropped on the server,** not greyed in the page. No list can then show it by mistake. Only the names of its trains, and that they were there, remain.
- **DEAD and CUT OFF differ.** Without its observer, an area's trains may well be running.
- **Identifiers are translated on output,** by field name. Reasons, alarms and restrictions stay untyped, so a later release can add kinds.
- **Regions are computed per frame, from the visible track.** Areas have no outlines, and those of Cologne interleave.

## Figures

`tests/dashboard/time_control_room.py`: 12 generated areas with 600,000 blocks, 19,592 trains in 11 mock observers with constant reports, 1280x720, no GPU. The build was an optimized
development build, on 32 cores with a load average above 100. Three runs:

| Figure | Values |
|---|---|
| Server, with one page | 0.19 to 0.20 cores, 238 to 240 MiB |
| Page load | 1.8 to 3.0 s |
| Greatest displayed age in 15 s, of which the mocks claim none | 1.0 to 1.1 s |
| Median frame: whole network; one train | 74 to 99 ms; 25 to 36 ms |
| Search for `H`, which matches every block | 43 to 62 ms; 527 ms in one run before it skipped ranking what cannot be listed |

A real observer of 4,000 trains and 60,000 blocks serves a report of 1.5 MB, or 250 kB after gzip, in 39 to 59 ms. It is polled every 400 ms.

## What failed

- The first name of a dead area covered its neighbours' live track. Names now avoid live track, and shrink for a small region.
- The first browser test of lying replicas expected the margin to stay at 0 after its last request. A liar counts as failed only while its lost votes rise, so the test now keeps sending.
- A train that held only clear blocks in a live area, and stood in a dead one, would have been drawn in the live one. It is now unknown.
