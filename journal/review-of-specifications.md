# Review of the specifications

A second model read the first drafts of [rules.md](specifications/rules.md) and [radio.md](specifications/radio.md) against the rules of 0.5.0. The counterexamples come from reading: none was run, and no repair is model-checked.
Those of the first table should become tests. Each specification ends with what stays open.

## Unsafe results

| Counterexample | Repair |
|---|---|
| Dispatchers close track and permit a passage into it. The closure is in force, so a worker takes a token. The train enters. | Such a passage ends the force. |
| A train leaves wagons in `x` and releases it, so its route stays. It then takes a segment that requires `Vacant(x)`, which its own route waived, and hits them at line speed. | Row h exempts only a held or planned block. |
| A train takes a block, whose switch is commanded. It gets a `SetBack` passage, which waived every proof, and enters while the switch moves. | The waiver needs the command to have ended. |
| A pending command has a switch at `q`, where it already is, so it is not unsettled. Staff crank it to `p`. A train locks `p` and is permitted. The command executes. | A switch is not set while a command has another position for it. |
| No segment needs a switch that has a rest position, so its block had no route. It is commanded under a train's permission. | Each block with a switch is interlocked. |
| A barrier's opening is pending. The lost batches permit a train there. After the recovery's stop is lifted, it opens within the fence. | A recovery empties that command. |
| Dispatchers propose to revoke a token. The worker returns it and takes another. The confirmation revokes that. | The proposals end with the token. |
| A passage without a journey is given in an area that the train never reaches. Weeks later the train registers there, and inherits it. | Only passages on the registered blocks are inherited. |
| A restarted train's `Start` takes over, and its answer is lost. Its next `Start` continues, and empties the list of areas. It never finds a stop that a console shows as covering. | Only a process that has read the list replaces it. |
| A train acknowledges a stop, is switched off and hauled away, and registers elsewhere. The acknowledgement still shows "covered". So does one from a lost epoch, whose heights repeat. | It must be recent, and of this epoch. |
| Two processes have one number. A revocation resets the session, the second takes it, and the first gets new keys and sends ordinary inputs in it. | A new generation or epoch needs a `Start`. |
| A key holder sends an Initial with a victim's source, and a copy from its own address, which gets the stored Response. Data with the victim's source validates that, and Fetches flood it. | A Response goes to one address. |
| A datagram carries 200 Echoes, so a challenge of 4 bytes is guessed in hours. | One Echo counts. |
| A replayed KeyOffer of a stolen master secret replaces a working key. | An offered key is kept only with its proof. |

## Lock-outs, deadlocks and starvation

| Counterexample | Repair |
|---|---|
| Two trains reverse at a terminus of 2 tracks, and so leave its zone. A third enters the single line. None can move. | A terminus's zone has its tracks in both directions. A loop's must not: two trains that each head for the other zone's track would deadlock. |
| A train fails on a single line. An opposing train's ticket is due for ever, since row d ignores the claim's expiry, and claims the station's throat against the main line. | Such a ticket claims only its direction. |
| A running train in `x` meets rows b and h, but only a to d were passing. A stream of trains starves one that needs `Vacant(x)`. | Passing depends on the routes that cause the rows. |
| One request takes `x`, and a segment that needs an unused switch of `x` elsewhere. Row e held the train by itself for ever. | Planned routes are exempt, and commands follow all routes. |
| A train of 0.5.0 is refused for its missing overlap. Its ticket is due, and blocks the others. So is that of a path that conflicts with itself. | The first gets no ticket. Earlier entries count as routes. |
| Vehicles stand in the last 50 m of a platform. The overlap keeps a coupling train from them. | None applies on sight at 20 km/h. |
| Stabled wagons keep a route, and `ReleaseRoute` needed an empty block. | It needs a block in which nothing moves. |
| Workers count as dispatchers, so the only real one cannot lift a recovery's stop. | They count as guests. |
| A `Deregister` supersedes the `Start` that would have begun its journey, so the area keeps the blocks. | The client repeats it with the answered journey. |
| Revoked keys, or replayed Initials, evict a train's connections. Forged Restarts use up its budget. | Limits are per generation and kind, and Restarts have a rate. |
| An Initial without a `Start` is shorter than its Response, which could then not be sent. A lost KeyProof was never repeated. | A least length, and a new handshake |

## Contradictions and ambiguities

- Trains of 0.5.0 rotate keys with the nonce that continues a session, so it stays.
- A manifest cannot name the chain by its last digest, since links have no hash of their predecessors.
- A passage was said to waive row d and no lock, but row d is a lock.
- These had several readings: the order of rows and requirements, a report that ends both a withholding and a route, claims that expire together, the choice between two queued tickets, a `Register` of a new journey on held blocks, `WithJourney` in a proposal, the fields and order of new refusals, a trackless block's record, and the snapshot's new lists.

## Deleted special cases

| Was | Is |
|---|---|
| A full zone unmarks segments, with own rules for `b`, tickets and `Claim` | Row i |
| A released route keeps its release in the snapshot for ever | Only a fresh report deletes a route. |
| `P` has two conditions | The targets that are not set |
| `Couple` creates no ticket for one block | Its entry is obstructed like any other. |
| Connections are evicted by three criteria | By idle time |
| A replica tracks which of its counters have arrived, which it cannot know | The train starts a handshake. |
