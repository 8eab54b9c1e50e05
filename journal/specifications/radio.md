# Specification: radio links, incarnations and journeys

**Status: no client or replica uses this yet.** [`crates/radio`](../../crates/radio/src/lib.rs) has the handshake, Data, addresses, the messages Request, Start and Answer, and the choice of incarnations. It leaves the padding of an Initial and all limits to its caller. This page states the differences from the [device protocol](../../docs/protocol.md), whose notation it uses, and moves there as it is built.
[rules.md](rules.md) has the voted rules that go with it, and [radio-design](../radio-design.md) the reasons and rejected options. A [review](../review-of-specifications.md) has the counterexamples behind some details.

| Device | Link |
|---|---|
| Train | [Encrypted datagrams](#datagrams) to the UDP port of each replica's device address |
| Gateway, controller, console, observer | Today's frames [inside TLS](#streams) |

Both links carry the same inputs and the same signed contents, so certificates, histories and the audit log do not depend on the link.

## Incarnations

An **incarnation** is a train's or dispatcher's session number, which its process chooses, and uses in every area. Sensors and controllers keep their opens.

### The input `Start`

`kind` 4 takes a session and executes a request in one ordering. It shares the open's slot in the pool, and is decided anew in each period if it fails.

| Field | Value |
|---|---|
| `session` | The incarnation, from 1 to 2^32 - 2 |
| `sequence` | Ascends from 1, together with the process's other inputs to this area |
| `reference_height` | The **process tag**: 64 random bits, not 0, drawn once per process. The rules get no height. |
| `value` | As for a request or command. Add 8 if this area has certified an executed `Start` of this incarnation to the process. |
| Payload | `layout_digest: [8]`, `journey: u64` (0 for a dispatcher), and optionally a request's or command's payload |

Execution stores the tag with the session, and whether the session is **confirmed**: since the takeover, it has had an ordinary input or a `Start` with that 8, which no replay can send. An open stores the tag 0, and is confirmed. The first row that applies decides a `Start`:

| Condition | `outcome` | Effect |
|---|---|---|
| `generation` is below the current one, or 65,535 | 3 `KeysRevoked` | None |
| It is the last executed input | The stored answer | None |
| The digest is that of no layout that the cluster has had | 4 `LayoutMismatch` | None |
| The tag and `session` are the current ones, and `(generation, sequence)` is not above the last input's, or the batch has a later input of that session | No answer | None |
| The tag is the current one, and `session` is at least the current one | 0 `Executed` | The process **continues**. |
| `session` is above the current one | 0 `Executed` | The process **takes over**: [rule 23](../../docs/authority-rules.md#23-withheld-blocks) withholds the train's blocks. |
| Otherwise | 5 `Fenced` | None |

An executed `Start` makes its generation, session and tag current, so a later generation rotates the keys. Only `RevokeKeys` resets the session to 0.
Opens keep their rules, also the nonce that continues a session, which trains of 0.5.0 send.

| `outcome` | `decision` |
|---|---|
| `Executed`, for a train | `journey: u64`, the stored [`areas`](#other-areas), and the `TrainReply`, which is `Described` without a request |
| `Executed`, for a dispatcher | The `CommandReply`, or nothing without a command |
| `Fenced` | The current `tag: u64`, `is_confirmed: bool`, and `idle_s: u16`: the seconds of logical time since the device's last executed input here, rounded down and saturating. The answer's `session` is the current one. |

Admission runs in step 1 of a batch, and the request or command in its usual step. A command that may need a second dispatcher is never sent in a `Start`, since it needs a height.

**A process sends an ordinary input to an area only after that area has certified an executed `Start` of its current incarnation, generation and journey, in this epoch.** Of two processes with one number, only one gets that certificate, so they never share a session.
It sends a `Start` instead whenever it has no valid reference height. That replaces its opens, probes and session hints, and reveals a takeover, a lost session or a recovery.

A `Start` proves no report fresh, so it extends and renews nothing on clear track. The client repeats its request as soon as the answer has given it a height, or without a request sends a confirming `Start`.

### Choosing the number

A process begins with the seconds since 2020 by its wall clock, kept within 1 to 2^31. It stores nothing. The clock only saves an ordering, and decides nothing for good.

To **raise** is to take the highest certified session of any `Fenced` plus 1, keep the tag, and send a `Start` to each area in use. An area is **in use** from the first input until it has answered that the train holds nothing there and has no ticket.

The first row that applies decides what a process does on a certified `Fenced` for its current number. If that area had executed one of its inputs since it came into use, the process is **displaced**, and has no permission there.

| Condition | Action |
|---|---|
| No area has executed an input of it, or its number and tag are above the area's | Raise at once. |
| It is displaced, and the session is confirmed | It is fenced for good: the permission ends in all areas, and nothing more is sent. |
| `1,000 × idle_s` is at least `permission_lifetime_ms` | Raise once another area in which the train holds a block has executed a later input, or at once if there is none. |
| Otherwise | Treat the area as silent, and ask again with the next request. |

So a successor fences its predecessor wherever both go, and a number that a wrong clock has left in a distant area costs two orderings. One process always survives.
A replayed `Start` is old or fenced. Liars cannot certify a `Fenced`. A thief who takes the last number is removed by `revoke-keys`, as for any theft.
A fenced console takes its session back, by a raise, only for a stop.

Safety never depends on which process wins: in each area, a takeover withholds the blocks that the loser may rely on.

## Journeys

A **journey** is 64 random bits, not 0, drawn when the application registers the train. Sessions already order a train's inputs, so journeys need no order. [Rule 41](rules.md#41-journeys) has their effects.

- Only a `Start` names one. Later requests belong to the area's stored journey.
- A registration and a deregistration are always sent as a `Start`. A repeated registration keeps its journey, as does one that follows another without a deregistration in the same process.
- A process that starts with a `Move` sends 0, which takes no block. It adopts the journey that the area of its first segment answers, or draws one if that is 0, and sends another `Start` to each area that has a different one.
- A deregistration goes only to the areas in use. Passages of that journey elsewhere admit no later one. An area that answers with held blocks of another journey gets a deregistration of that one.

### Other areas

A train contacts only the areas on its path, and those in which it may still hold something. So that a successor finds the latter, a request can carry a **context**, which execution stores and the rules never see:

```
payload = Request, or 80 + areas: list of (area_id: u32 + is_stopped: bool) + acknowledged_height: u64 + Request
```

| Field | Meaning | Stored |
|---|---|---|
| `areas` | At most 16 other areas in use, by ascending `area_id`, which is the first 4 bytes of the `cluster_id`. `is_stopped` says that a stop of that area applies. | It replaces the list. A request without a context empties it. A `Start` without the 8 in its `value` leaves it, since its process has not read it. |
| `acknowledged_height` | If a stop applies in this area: the height of the newest adopted reply of this epoch, once each other area in which the train holds a block has certified `is_stopped`. Otherwise 0. | As sent, and 0 without a context |

1. Before a request that can take the train's first block in an area, another area in which the train holds a block must have certified a list with it. A registration needs none.
2. Before it releases its last block in an area, the same must hold for every other area in use, unless it deregisters.
3. A new process takes each listed area into use, transitively, and releases there what its path omits. It has no permission until those with `is_stopped` have answered. It waits for no other.

A 17th area displaces the one that has been silent longest, and a stopped one last. Dispatchers then remove the train there. `layout check` refuses a network with two equal `area_id`.

The command `ShowContact { train }`, which execution answers, returns the session, the logical time since its last input, and the context.
**A stop or removal covers a train** if every area has it, or if one that has it shows an `acknowledged_height` at or above a height at which it had it, and an input within the last `permission_lifetime_ms`.
The process that sent that has stopped, and a successor in any area in which it holds a block will find the stop.

This deletes `late_opens.rs`, the stored `.session`, `.deregistration` and `.stop` files, the client's waits of 1 s and 5 s, and the minutely epoch checks. Stored links and manifests stay.
A recovery that loses a release leaves a train's blocks held. The recovery's procedure already has dispatchers check each train, and they remove such a one.

## Datagrams

A UDP payload has at most 1,200 bytes. A *varint* is as for [gateways](../../docs/protocol.md#gateways). The top 2 bits of a train's first byte are the datagram's type.

### Handshake

Each train and replica run `Noise_NNpsk0_25519_ChaChaPoly_BLAKE2s`. The prologue omits the epoch, so a device can learn of a recovery inside the connection.

```
psk      = HASH("vumara radio key", keys[replica])
prologue = "vumara radio 1" + cluster_id + replica: u8 + the Initial's first 8 bytes

Initial  = 40 + device: u32 + generation: u16 + slot: u8 + e: [32] + sealed(options + messages)
Response = 80 + slot: u8 + e: [32] + sealed(connection: u32 + epoch + configuration_number + base_height + base_time_ms + base_overlap_m)     the last five as varints
options  = session: u32 + base_sequence: varint + max_path_length: u8 + needs_key_proof: u8
```

`slot`, from 0 to 127, is the train's name for the connection, and `connection`, below 2^30, the replica's random one. The options and bases never change, so no compression state can diverge.
An Initial may carry only a `Start` and padding. It has at least 87 bytes, the longest Response. It lacks forward secrecy, and a replay of it changes nothing.
A resent Initial has the same nonce, so after the Response the train resends its `Start` in Data if that nonce is too old.

A replica checks the length and the tag before any curve operation, so a forged Initial costs only hashing. It answers an Initial that it has seen **from that address** with the stored Response. From another address it is a new connection, so a Response goes to only one.
A connection is **confirmed** by its first Data. A device has at most 4 confirmed and 4 unconfirmed ones per generation and replica. A fifth replaces the one of its kind that has been idle longest.
Connections do not time out, so a return from an outage needs no handshake. The train replaces each after 24 hours, one at a time.

A train whose key does not fit a [new master secret](../../docs/protocol.md#new-master-secrets) gets a KeyOffer. It has no authentication and may be a replay, so the train tries that key with `needs_key_proof`, and keeps it only with a valid KeyProof.
It also starts a handshake with `needs_key_proof` when a link replaces the replica's public key, and when an answer comes without the proof that it asked for.

```
KeyOffer = c0 + slot: u8 + secret_id: [32] + wrapped_key: [16] + check_value: [16]       only from a replica with a new secret, for an Initial with a wrong tag
Restart  = c1 + connection: u32 + the first 8 bytes of the Data's tag                    for Data with an unknown connection
```

The train sends a new Initial on a Restart that echoes one of its last 4 tags, after two resends without any datagram from that replica while others answer, and after 10 minutes of unanswered inputs.
It keeps the old keys until the Response, and obeys one Restart per replica in 8 s, so forged ones cannot exhaust its budget.

### Data

```
up    = connection: u32, big-endian + counter: u16 + sealed(messages)
down  = slot: u8 + counter: u16 + nonce_index: u8 + sealed(messages)
```

`sealed` is ChaCha20-Poly1305 under Noise's transport keys, with the 64-bit counter as the nonce. A receiver takes the counter that is closest to its highest plus 1, and drops one that it has seen or that is 64 or more behind.
A train that is 2^14 ahead of the last counter that it knows to have arrived starts a new handshake.

The associated data is the header. Downwards it is followed by the `nonce` that `nonce_index` names: for an Answer or Receipt that of its input's newest transmission, and otherwise the connection's newest. A nonce's index is the low byte of its datagram's counter. For an Initial, the first 8 bytes of `e` serve as the nonce, with index 255, which Data skips.

**That replaces seals.** The train draws a new nonce for each transmission, remembers the last 4 of each connection, and counts a vote only while its nonce is younger than the **vote lifetime**.
The lifetime is 3 s, or on a slower link twice the time of a decision without faults, up to 8 s. No device can test a process in less than a round trip, so a repaired replica counts as faulty for that long. Notifications need no recent nonce, since they grant nothing.

### Addresses

A replica sends to the source of the authentic datagram with the highest counter. Until that address is **validated**, it sends there at most the bytes that it has received from there, with headers.
Confirmation validates the address of the Initial, if the Data comes from it. Otherwise the replica sends a Challenge at once, while the input is being ordered, and the Echo validates.
A train pads an Initial further, to the size of its Response and expected answer, if that takes less time than a round trip. A KeyOffer or Restart is never longer than its cause.

### Messages

A message starts with a byte whose low 4 bits are its type, and whose high 4 bits are flags. A malformed one is dropped with the rest of its datagram, and closes nothing.
A replica takes only the first input and the first Echo of a datagram, since a nonce is named by its datagram, and a challenge is short.

| Type | From | Message | Flags | Body |
|---|---|---|---|---|
| 0 | Train | Padding | | The rest |
| 1 | Train | Request | 1: send the answer. 2: send a notification. | `nonce: [8]`, `sequence - base_sequence`, signed `reference_height - base_height`, *request* |
| 2 | Train | Start | The same; 4: confirms; 8: has no request | `nonce: [8]` unless in an Initial, `sequence`, `session: u32`, `tag: u64`, `layout_digest: [8]`, `journey: u64`, *request* |
| 3 | Train | Echo | | `challenge: [4]` |
| 4 | Train | Fetch | 1: a statement, not a link | `number` or `key_set` and `epoch`; `offset`; `length`, at most 1,024 |
| 5 | Train | ReceiptRequest | | None. It follows an input. |
| 1 | Replica | Answer | 1: has a path. 2: is for a `Start`. 4: has a number. 8: has no reply. | See below. |
| 2 | Replica | Notification | 1: urgent. 2: an occupation. | Signed `height - base_height`; for an occupation the segment's index in the request |
| 3 | Replica | Challenge | | `challenge: [4]` |
| 4 | Replica | Part | As Fetch | `total_length`, `offset`, `length` and the bytes |
| 5 | Replica | KeyProof | | `signature: [64]`, before the first answer if `needs_key_proof` |
| 6 | Replica | Ended | | None. The replica has stopped for a recovery: fetch the statement. |
| 7 | Replica | Receipt | | None. The input of its nonce has arrived. |

Numbers without a type are varints. A Request has the session of the connection's newest Start, or else of its options, and `value` 3. The replica rebuilds the input's header and payload, and the connection authenticates it.

```
request  = tag: u8 + count: u8 + first segment + the signed difference of each further one + marks XOR all ones of count bits
           a Release has a second list instead of marks
context  = 80 + count: u8, plus 128 with a height + the entries + [signed acknowledged_height - base_height, or - 0 in a Start]      it precedes the request
Answer   = [configuration_number] + signed height - (reference_height, or base_height for a Start) + signed batch_time_ms - base_time_ms
           + [outcome: u8 + session: u32 + length + the decision's bytes before its TrainReply] + [reply] + signature: [64] + [path_length + path]
reply    = end: u8 + [block + [holder or id, plus 3 modulo 2^32]] + [extras] + runs
```

An Answer is for the input of its nonce. It has a number if that differs from the Response's. The train rebuilds the [signed contents](../../docs/protocol.md#answers) and verifies 3 signatures itself.

| Part of `reply` | Encoding |
|---|---|
| `end` | Bits 0 to 2: the `AuthorityEnd`'s tag, 6 for `Described`, or 7 if the whole `TrainReply` follows as a length and its bytes. Bits 3 to 5: the obstacle's tag. Bit 6: has extras. Form 7 serves refusals, and any `authority` that is not a prefix of the request's path. |
| `extras` | A byte with bits for `is_removed`, `stop_order`, an `unconfirmed_mask` other than 0, an `overlap_m` other than the base, and `cause`; then the last four's values |
| `runs` | Per run of equal blocks, a byte: length minus 1 (3 bits), detection (2), `is_stopped`, `is_on_sight`, and whether a speed follows. Detection 3 ends the list, and is omitted if the runs cover the path. A speed is the varint of `speed_kmh / 5 × 2`, or of `speed_kmh × 2 + 1`, or 0 for none, and holds for later runs. |

A replica signs a tree of at most 2^`max_path_length` answers. With 0, an answer has its own signature, which costs about 20 µs.
A resent input gets the stored answer, once per datagram. A replica sends at most one notification per request, and one more per second for commands.

With IPv4, a request for 8 of 600,000 blocks on a connection that is 20 hours old takes 79 bytes, and an answer with 3 runs 125. So a decision with 5 replicas takes 395 up and 625 down.

### The byte budget

A client is told `link_rate_bit_s` (`VUMARA_LINK_RATE_BIT_S`, by default 1,000,000) and `link_share` (`VUMARA_LINK_SHARE`, by default 1). It counts all headers, and has one budget per direction for all areas.

- **Pacing.** Datagrams leave at the link's rate, so the radio never queues more than one. The solicited bytes that are outstanding never exceed 2.5 s of the link.
- **Share.** A bucket gains the link's rate times the share, and holds 8 s of that, but at least two handshakes with 5 replicas. A sent datagram is charged at once. A solicited one is reserved, once per input and replica, and charged if it arrives.

| Priority | Traffic | Needs |
|---|---|---|
| 1 | The application's request to 5 replicas, with any handshakes; the repetition after a `Start`; Echoes. The area that has waited longest goes first. | Its own cost |
| 2 | Resends; fetches of a link or statement without which no answer counts | Its own cost, and that of the next request |
| 3 | The request to the other 2 replicas; their answers; notifications; other repetitions and fetches | A bucket that stays half full |

**Any 5 replicas include 3 correct ones,** so faults cost no failover. The 5 are those whose votes last matched a certificate, nearest first. A replica that missed two decisions gives way to a spare one.
A late or lost datagram must not look like a slow ordering, or resends overload a cell exactly when replicas are attacked.

| Link | Get the request | Answer | Send a Receipt | `max_path_length` |
|---|---|---|---|---|
| Below 32 kbit/s | 5 | 5 | None | 0 |
| A share of under 2,400 bytes per request | 7 | 5 | The first and the last to get it | 0 |
| Under 4,000 | 7 | 7 | The same | 0 |
| More | 7 | 7 | The same | 4 |

The **link time** is its round trip plus the transmission of one request to all. An unanswered request is resent, with a new nonce, to all that have not voted:

| When | Who is asked to answer | Then |
|---|---|---|
| A Receipt is missing 40 ms after the link time. A replica whose Receipt is missing twice is not asked for the next. | The same 5 | At that interval |
| Half a round trip and the answers' transmission have passed since the first vote. | All | After each link time plus 40 ms |
| The link time, the answers' transmission and 550 ms have passed. | All | From that interval, doubling up to 2.5 s |

The link's round trip is the third lowest of the replicas' handshakes and Challenges, which 2 liars cannot raise above a correct one's.

On GSM-R a decision takes longer than the request period, so the next request is often sent first. The client keeps counting the votes on its last 4 requests, and [rule 11](rules.md#11-permission-to-move) lets it use an earlier one's certificate.
A replica answers each input that has executed, even if a later one has arrived.

A new request supersedes an unanswered one, unless it would lack a reference height while that one has a height and half of its lifetime left. The older one is then resent, and renews the permission at the link's return.

A train with an unknown configuration number or epoch fetches the link or statement from one replica at a time, in parts, and takes the next replica after a timeout or an invalid result. It keeps the parts of each source apart.

### What replicas must change

- A replica lists an input that lacks 2 other listings for 1.5 s instead of 500 ms, since 7 Initials take that long on 4.8 kbit/s.
- An input that only 3 correct replicas have gets the [bound on the wait](../../docs/design.md).
- A replica that has stopped for a recovery still accepts handshakes, and serves Ended and Fetch.

| Limit per replica | Value | Above it |
|---|---|---|
| Handshakes per device and generation; in all | 4 per second; 10,000 per second | Dropped |
| Datagrams per connection | 64 per 100 ms | Dropped |
| KeyOffers and Restarts | 20,000 per second | Dropped |
| Connections of revoked generations, and of devices that are not in the roster | 1,024 | The oldest is replaced. |
| Parts per connection | 16 per second | Dropped |

### What the radio network must police

A faulty replica knows a train's address, and 4 KiB fill GSM-R for 6.8 s. No end point can prevent that. The radio's gateway must queue fairly by source address, or limit each replica to a fifth of a train's link with a burst of 1,200 bytes, and drop forged sources.

## Streams

The TCP device and follower ports use TLS 1.3, without client certificates or resumption. The replica presents a self-signed X.509 certificate for its Ed25519 key, and a client accepts exactly the key that its chain has for that replica.
Frames, and the Hello's `version`, are unchanged inside. They still carry their tags and seals, so a tunnel needs no trust for safety.

A client that finds another key may have missed a change or a recovery. It completes the handshake, sends nothing but LinkRequests and RecoveryRequests, and uses the connection once a link or manifest has given that key.
Those requests therefore need no key. Receipts, upgrade reports of the new release and revocations are served only after an authentic frame.

The frozen frame 40 stays outside TLS, because a replica of 0.5.0 that missed the upgrade sends it first on a new connection. A replica answers exactly those 3 bytes with the upgrade certificate, and closes.

**A trackside link** sends all its unchanged reports in one group per `report_interval_ms`, and any changed report at once. It repeats a group's `Clear` reports with a newer height only if a notification asks for them.

**Upgrading with unmodified devices.** `vumara keys export-certificate` writes a replica's certificate beforehand. Each device of 0.5.0 dials a local HAProxy, with one listener per replica: the TLS server first, and the plain one as its backup.
So it follows each area's upgrade by itself. Remove the plain servers afterwards, since whoever blocks TLS would get plaintext. A replaced key needs its new certificate there. Such a device still sends opens, which trains of a gateway may also use. Upgrade the areas, then the consoles, and then the devices.

## One client

`vumara-core` is `no_std`, has no I/O, and depends on neither `config` nor `migration`. It allocates only when it is created, and in a handshake. It holds the codecs, the voter, the chain, the incarnation, the budget, the permission and the crossing planner.

| Capacity | Value |
|---|---|
| Segments in a path | 64 |
| Areas with connections; further areas in use | 4; 16 |
| A link; a statement | 4 KiB; a buffer of the caller's |

| The caller provides | Through |
|---|---|
| Time | `now_us` in each call, from a clock that counts suspension; the wall clock once |
| Randomness | A 32-byte seed |
| An area's cluster file and keys; a segment's block, length, successors and marks | Callbacks, so that an onboard unit can keep them in flash |

| Call | Job |
|---|---|
| `set_path`, `register`, `deregister`, `replace_keys` | The application's intent |
| `receive_datagram`, `handle_timeout`, `get_deadline_us` | Input |
| `poll_transmit`, `poll_storage`, `poll_event` | Output. An epoch or link counts only after `confirm_storage`. |
| `get_permission`, `get_permitted_distance_m` | The only basis for moving |

| State of an area | Left by |
|---|---|
| `Unused` | A path or a stored list that names it |
| `Starting` | An executed `Start`, to `Active`; a `Fenced`, to `Contested` or a raise |
| `Contested` | An executed `Start`, or a raise |
| `Active` | A path that omits it, to `Releasing`; a recovery, a raise or a new journey, to `Starting` |
| `Releasing` | The answer, to `Unused` |
| `Refused`: revoked keys or another layout | `replace_keys` |

The Rust client adds sockets and files. The C library is a `staticlib` with a header from `cbindgen`, and Python binds the Rust client through PyO3, with its documented names. `permission_model.py` and the checkers stay independent, as tests.

## Open

| Subject | Gap |
|---|---|
| GSM-R | The [model](../radio-design.md) has 99% of the waits within 3.9 s instead of 3.5 s, and with an ordering of 500 ms one of 9.8 s. |
| Borders | A context adds 7 bytes, so a decision then takes 430 bytes up instead of 400. On FRMCS, two areas need about 1,450 bytes down per period with receipts, against a share of 1,280. |
| Receipts | Two liars that are asked for them can confirm their own copies while a gap destroys the others. The resend then waits 550 ms, which the model does not cover. |
| Manifests | One lists each link's digest, so it can take minutes on GSM-R. The last digest alone would not do: a link has no hash of its predecessor, and devices of 0.5.0 read the list. |
| Replayed Initials | Whoever has recorded some can use up a device's 4 handshakes per second, and replace its unconfirmed connections. Confirmed ones are unaffected. The radio network must drop foreign traffic. |
| Two live processes | If they hold blocks only in different areas, neither fences the other, and the acknowledgement of one shows a stop as covering. |
| A dead process with a higher number | Its delayed `Start` can release the live one's blocks. They are withheld, so that is safe, but the train may have to register again. |
| The model check | It lacks journeys, contexts, keys and recoveries. |
