# Progress beside liars and unequal replicas

## Problem

The design bounded the wait while its timing assumption held, and said that otherwise "it costs time". Model testers then put 2 liars beside one
correct replica that was 20 ms slower or 60 ms further away, and stopped ordering in 4 ways, once for good. The project's liars had only met equal
replicas. The model check let the liars fall silent before it asked for progress. [The design](../docs/design.md#progress) has the resulting argument.

## Ballots

The aim was that an outage, in which 4 correct replicas and 2 liars are a quorum, consumes neither ballots nor log.

| Option | Verdict |
|---|---|
| The coordinator waits for evidence, up to its timeout | On paper. In an outage liars still end every ballot with 4 equal votes and one of theirs, so either the timeouts or the ballots grow. |
| Unlimited ballots with constant timeouts | On paper. The evidence and the log grow linearly for as long as the outage lasts. |
| A common coin | Needs threshold keys, which no stored cluster has. |
| A whole second agreement in memory | On paper. It still needs a reason to leave a ballot that survives restarts, and that is most of the next row. |
| **Intents before votes** | Built. The safety rules, the signed claims and the log are unchanged, and ballots 1 to 3 cost what they did. |

The model check `progress` found a defect in the first version within a second. A replica that had left a rejected ballot voted yes in it. That
counted as an intent, and with the liars' it made the ballot look contested to a replica that lacked the rejection.

What remains: while correct replicas hear each other only partly or late, and liars are active, ballots from 18 on still double their timeouts.
A silent coordinator after such a time costs a wait of about its length.

## The hop bound

| Option | Verdict |
|---|---|
| Vote no only after 5 inclusions, without a clock | On paper. A correct absent echo or an abstention can make 5 impossible, so it needs a timeout after all. |
| Raise a replica's bound when its own set is excluded | That was the old rule. Liars choose the excluded owners, so no 3 need stay high together. |
| Raise it when a tick has under 5 sets | On paper. Liars add their own 2, and exclude just the sets that list one input. |
| Wait for the farthest peer at once | A liar claims any distance, so one late set would cost 768 ms. |
| **Raise it when a window lacks 5 common owners** | Built. |

Some attempt with a long timeout must be one that liars cannot cut short, and an outage can end during it. So a limit trades the wait after an outage
against the slowest replica that is served quickly. At 112 ms, both meet the deadline up to a round trip of about 200 ms.

The rule ignores 1 or 2 late owners, so liars could still censor a device that reaches only 3 replicas. Waiting for those owners would let liars raise
the bound at will. Instead the other replicas adopt an input with 3 listings from the excluded sets, which needs no new message.

Wrong guesses, each shown by an existing test or a new seed:

- **Every return resets the bound.** A reader pointed out that liars then cause 5 rises in a row. It now needs a failure at the limit.
- **Repairs follow the raised bound.** After 130 s with a faulty fifth voter it was 750 ms, and a returning replica fetched 128 ticks in that time.
- **Every short window doubles it.** The 128 abstained ticks after a disk stall then took over 1 s. Only differing or late echoes make the rise rapid.
- **The first rise is a quarter, whatever the bound.** From a measured 256 ms it stayed at 320 ms after the delay had ended.
- **A budget alone stops abstentions in advance.** At 32 ticks a second it was over half of a distant cluster's rate, and waits reached 1 s.
- **Doubling is harmless.** With lost packets and padded sets, the mean of 12 longest waits was 451 ms, against 431 ms for 1.5 and 433 ms in 0.4.0.
- **Any failed window may raise it rapidly.** Rolling restarts then reached 100 ms. It now needs 3 owners with differing or late echoes.
- **Vote no at once after 3 yes votes in the ballot before.** That raised the traffic under attack to 9 times the normal. Only a distant replica now joins 3 no votes.

## Cost

Longest waits of 12 seeds in the simulator's virtual time, in ms:

| Case | 0.4.0 | Now |
|---|---|---|
| Best known attack: one site; four sites; 20 ms syncs; 150 ms round trip | 28; 102; 177; 548 | 28; 102; 177; 548 |
| Padded sets that one replica must fetch, with lost packets: mean; highest | 433; 680 | 461; 889 |
| A new cluster on links of 12 Mbit/s: mean; highest | 788; 967 | 632; 1,171 |

A start on thin links was saturated by repairs, since all 6 peers sent the same statements in every round. For more than 5 ticks, each now relays in every third round.

## What a peer can move

[resource-bounds](resource-bounds.md) has stored bytes, repairs and transfers. *Ranked* means between the values of correct replicas. "In an outage" means while fewer than 5 correct replicas are linked.

| Value | Who can move it | Bound | After the liars stop |
|---|---|---|---|
| Ballot | Liars, through 1 to 3 and those of faulty or absent coordinators | 9 beside 5 timely replicas, 13 in an outage, else 63 | The next correct coordinator decides |
| Ballot timeout | Nobody, up to ballot 17 | 2Δ, then doubling | Ends with the tick |
| Intents held | Each sender | 2 bits per ballot and owner | Pruned with the tick |
| Measured Δ | Liars lower it by being near, and raise it in an outage | 5 to 256 ms | 15 heartbeats |
| Extension for an excluded own set | Liars, only after a late message | Twice the measured Δ | 2.5 s |
| Late bound | Liars, beside a slow replica or in an outage | 112 ms, then a 64th of its age, at most 750 ms | Halves per window, or is reset by a return |
| Resets of it | Each peer | One between complete windows, after a failure at the limit | |
| Echo deadline and lead of sets | Ranked | Two thirds of the quorum's bound, to Δ | One heartbeat |
| Tick start T, tick clock | Ranked | The open ticks | Halves per heartbeat |
| Interval I | One liar lowers it by a nonce, and raises it by distance or a [stated need](starved-replicas.md) | 2 to 32 ms; 9 ms by distance; 128 ms in the first second of an outage | 192 ticks; about 2 s |
| End of the second round | One liar that claims to be starved, if 5 echoes notarize under 4 sets | 250 ms later; once per 2 s if its echo does not help | At once |
| Ticks started early | One peer that has just returned, after a stall or a short tick | 128 at once, 8 a second | At once |
| Sets requeued for an abstention | One peer, after a stall or a short tick | Once per tick | At once |
| Open ticks | The third highest live heartbeat | 32 above a tick that a correct replica has applied | |
| Ticks held | Each sender | 64 above that | Pruned |
| Unverified statements | Each sender | Per tick 24 votes and 2 echoes; 256 and 35 during a step | 1 s |
| Verified statements | Only with correct signers in a quorum | Per signer 14 echoes, and 14 votes per ballot | Pruned |
| Failed verifications | Each sender | One batch of 32 and its statements singly, per 100 ms | 100 ms |
| Steps of ticks | Each sender | Its eighth of a core, at 12 µs or more per message. Messages of 35 distinct echoes [took half of their charge](tick-cost.md#what-failed). | At once |
| A correct peer's set budget | Nobody: a replica requests one digest per owner before a notarization | | |
| Set size, admission, shedding | Ranked | See `set_sizes.rs` and `lister.rs` | 128 ticks; one heartbeat |
| Ticks to a key's activation or an upgrade | Liars slow them as any tick. They could shorten them to 3 s by abstaining. | 2,048 ticks of at least 2 ms, less 128 | |
| Rejoin | Liars delay the nonce as any input, or make a starting replica resume instead | The wait, and 32 ticks | |
| Attempts before the first batch on data of version 1 | A faulty fifth voter | 14 a year per set of voters | Other voters have their own |
| Equivocation proofs | The liar itself | One per replica and key | Key replacement |

## The search on the final code

Of 10,024 seeds with unequal replicas, none halted or answered wrongly, but 40 exceeded 1 s + 12 (d + s). So that bound, which about 360 seeds had suggested, is not one.
The longest waits were 3.96 s (seed 10000002059) and 2.54 s. Only 10000000316 was read: a restarted replica at 150 ms, which was the fifth voter, took 1.5 s from its start until it voted,
and the raised hop bound came on top. The search was stopped before 20,000 seeds, since it had already failed.

Of 2,583 seeds of the other ranges, 2 missed the deadline, both with a dispatcher's command (5000100025 and 5000100206). The search of 0.4.0 had 4 such misses in 21,091, so the rate may have risen.

## The search after the work on speed

On the ordering of 3edd964e, 8,200 new seeds had no wrong answer and no loss.

- Of 5,000 ordinary seeds from 30,000,000 on, 8 missed the deadline. On f11c5320, 3 of the same seeds did, so the rate has probably risen. All 8 waits began in an outage or at the start. None was traced.
- Of 3,200 seeds with unequal replicas, 9 exceeded their bound.
- Seed 15003000071 timed out before "each train holds one block". Its cluster answers to the end, and the one train that was read holds one block. The condition also needs all 3 trains to have no
  unanswered request at one instant, and an answer there takes about as long as a request period. So the schedule's condition is the likely cause. It is unchanged.
