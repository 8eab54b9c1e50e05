# Curves, coordinates and flags in the control room

## Problem

On an import of Cologne, straight chords made curved platforms cross, so a running train appeared on a closure. The address counted metres from the
first boundary, because the geometry was sent as `f32`. A train's arrow reserved its area only if that was free, so of two close trains one reserved
nothing, and a flag could cover it. A click took the nearest train and ignored flags.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Coordinates | The layout's own `i32` decimetres, as `f64` in the page | An origin beside `f32` offsets keeps two coordinate systems, which was the fault. |
| Cost of curves | Each frame omits points within 1 pixel of the previous one. | Precomputed levels of detail |
| Flags | One of 16 positions that covers no arrow, and whose nearest train is its own. The points nearest to a train form a convex region, so the joining line is unambiguous too. | Only avoiding overlap: a flag just beyond the neighbouring train reads as that train's. |
| Clicks | The last frame's labels, then its arrows from the top, then the nearest train or track | A second canvas of identifiers doubles the drawing. |

The cost is that a train between two others has no flag until the map is zoomed in.

## Measurements

Median milliseconds of 15 frames at 1920x1080 without a GPU, on a generated layout of 60,000 straight blocks with 4,000 synthetic train positions.
The versions ran alternately on an overloaded machine, so only large differences mean anything.

| Visible trains | Before | After |
|---|---|---|
| 3,954 | 16.4, 14.6, 11.6 | 10.9, 26.6, 13.7 |
| 142 | 39.5, 28.7, 21.7 | 23.9, 27.0, 22.6 |
| 27 | 24.1, 32.3, 28.4 | 26.4, 29.8, 36.3 |

A curved layout of that size is not measured.
