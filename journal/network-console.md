# One console for a network

## Problem

Areas exchange no messages, so a dispatcher had to address each one. A stop in one area does not reach a train that holds no block there, and a guest can
only stop. The console must reach every area concerned, and must not claim protection that the replies do not prove. The options were compared by argument.

## Options

| Question | Option | Result |
|---|---|---|
| Where `stop-train` goes | Find the train, then stop it there | Rejected: it costs a round trip, a dead area delays the search, and the train can cross meanwhile. |
| | Every area with keys, then read the holdings | Chosen. After the stop the holdings only shrink. |
| When that covers the train | It holds a block in a stopped area | Wrong: a train whose rear is in an area that it cannot reach keeps running, and a provisional part is given back without a stop. |
| | Its path ends at a border, and the next area shows nothing | Wrong: it may have passed through that area, with its release undelivered. |
| | A connected path with a border at neither end, or every area has the stop | Chosen. Near a border it can ask a further area's dispatchers without need. |
| A guest's part in a removal | Nothing | Rejected: a train without contact to the removing area keeps its authority next door. |
| | A stop in every neighbour | Rejected: each removal would leave stops that only their owner, or two foreign dispatchers, can lift. |
| | A stop where the train holds or awaits track | Chosen, and later extended: see below. It is imposed with the first proposal, since waiting for the home area would let that area delay it. |
| A repeated order | An identifier derived from its content | Rejected: two crews' equal closures would become one, which either lift would end. |
| | One random identifier for all areas, printed for `--id` | Chosen. Without `--id` a repetition only adds restrictions. |
| An unknown name | Send what matches | Rejected: one cluster sends nothing after a typing error. |
| | Wait for all areas' layouts | Rejected: a dead area would delay every order. |
| | Wait only while a selector matches no stored layout | Chosen |

Serials differ by area, so a pasted one names its area. That also keeps a `lift` away from areas that it does not concern.

A link has no room for the number of added guests, because devices of earlier releases parse it. `changes.bin` stores it beside the layout's difference.
The console uses it only to skip commands: an area's `NotAuthorized` has precedence.

## Proofs

Testers showed five ways in which "covered" was false, and a `lift` that ended two orders. These options were compared by argument too.

| Question | Option | Result |
|---|---|---|
| A block that a client keeps for a stop | Keep the one at the border | Not enough: clients of 0.4.0 keep running. |
| | Trust a single block if it is occupied | Rejected: a stuck sensor would complete the false proof. |
| | Trust it if no border is within 64 blocks | Sound, but not built. It would cover a parked train without the keys of far areas. |
| | An area's only block anchors no path | Chosen |
| A guest's stop where the train is absent | Impose it at once, and lift it if needless | Rejected: an interrupted console leaves it. |
| | Impose it after all areas have answered, unless the train is confined | Chosen |
| A restricted train at a border | Stop it next door automatically | Rejected: a speed limit or a stop far behind would halt connected trains, and add a second kind to one identifier. |
| | End a permission when the rear's area lapses | Rejected earlier: a dead area would strand trains that are leaving it. |
| | Name it, with `stop-train` | Chosen. The exit status stays 0, as for a closure that is not yet in force. |
| One identifier for two orders | Refuse the second | Rejected: every stop would wait for every area. |
| | Require serials for any `lift` in two areas | Rejected: it breaks `lift ID` after each `stop-train`. |
| | Read all areas, and compare kind and reason | Chosen. An area that does not answer may have the order that is meant, so it refuses too. |
