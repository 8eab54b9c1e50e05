# Occupations

## Problem

A replica notified a train whenever a held block became `Occupied`, and the train repeated its request. Nearly all of those events are the train's own entries, which a replica cannot tell
from an intrusion: 1,240 of 5,100 requests a second at 1x. Requests cost about 6 times as much as reports, so the capacity had fallen below that of `b7aab04`.

## Options

| Option | Result |
|---|---|
| No notification for the block just ahead of the occupied ones | Rejected. An intrusion into that block is the most urgent one, and would wait for the 2 s period. |
| The notification names the block, and the client skips the repetition if the train stands on it | Not built. The client learns the position only when the application asks for its permission, which a control loop does about as late as the notification arrives. |
| **The frame names the segment, and 3 of them mark it `Occupied` in the permission** | Chosen. The permission already ignores the detection of a block that the train stands on, so it needs no position. An intrusion takes one round instead of two. |

The frame can only restrict, so it needs a seal and no signature. Any later reply replaces it. A replica sends an ordinary notification instead if the train has a permit, whose speed
limit depends on the detection, or is behind a claim or yield order, which an occupation can end.

## Gain

| Case | Repeated requests | Before | After |
|---|---|---|---|
| `32x:pause`, 9 s, quiet machine, 2 alternating runs | Count | 349,000; 344,000 | 145,000; 162,000 |
| | Longest wait, s | 11.2; 11.6 | 6.6; 6.4 |
| `one_core_12x`, 12 s, busy machine, one run | Count | 189,000 | 73,000 |

The execution thread was still full at 32x: see [the next changes](execution-pipeline.md).

## What the property test found

A restore rebuilds the watches from the stored answers, which still show the block as `Clear`. The replica then missed the block's next `Clear`, and the train would have stayed
restricted until its periodic request. The restore now reads the sensors' last reports too.

## Cost

The certified reply lags behind the permission until the next request, and a client holds up to 8 votes per replica and train.
