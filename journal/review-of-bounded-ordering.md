# Review of the bounded ordering

A model that had not written the design read it three times: as a prototype, as a list of rules, and as code. It then checked the
schedule with a [timed model](../docs/verification.md#model-check), and wrote [liars](../docs/simulation.md#timed-attacks) against each rule.
A to E are correct, E is at a round trip of 150 ms, and X and Y lie. Waits are the longest in simulation, with devices at 100 ms.

It found no counterexample to safety, and none to the argument for one tick on paper. **The serious ones all lay between ticks and inputs,** or in rules
outside the agreement that read a liar's claims. The prototype had met its targets against all 7 existing attacks, so those said little about new rules.

## Counterexamples

| Counterexample | Evidence | Fate |
|---|---|---|
| **Censorship.** "Five sets are included" orders no input that A and B list in one tick, and C and D in the next. The liars choose the excluded owners per tick, and again when it is relisted. | 5,987 ms, the whole attack | Fixed: the same 5 owners must be included for Δ. 438 ms |
| **Period end.** With 2 correct owners excluded, an input has 2 listings on one side of the end, and 1 on the other. It was relisted after the slow tick. | 1,133 ms against 637, and 2,064 at a round trip of 300 ms | Fixed: it is relisted while that tick runs. 646 ms |
| **False lag.** A replica held back unchanged reports if 3 peers had applied more. E's own vote is the last, so E and the liars are ahead of the other 4. | 1,377 ms, found by the search | Fixed: all peers but one must be ahead. 786 ms |
| **False relay.** Any forwarded echo counted as relayed, and proofs of decisions forward them to one peer, at a time that liars choose. An unverified echo also marked its signer as timely. | 1,267 ms | Fixed: a relay is explicit, and only verified echoes count |
| **Forged relay signatures.** A yes vote of ballot 2 counted on its link's authority, so its recipient could not pass it on. Single forwarded votes were dropped. | 1,679 ms | Fixed: they are verified at once, and repeated |
| **The open ticks** covered 672 ms at an interval of 8 ms, and the schedule takes 810. Liars pause until the interval has fallen. | 1,206 ms on the national network | Fixed: the interval rises with the open ticks |
| **Hidden decision.** A replica that had decided stopped voting, and sent no proof to those that had voted the same way. They waited for the repair timer. | Reading; the model's defect `uninformed-supporter` | Fixed: a vote in a later ballot gets the proof |
| **False outage.** A tick that outlasted the timeout of ballot 3 counted as an outage, and the schedule can be longer. A liar's abstention then switched to measured timeouts. | 1,700 ms at a round trip of 300 ms | Fixed: the threshold is the schedule's end. 1,109 ms |
| **Relisting in every tick.** After 500 ms a tick counted as stalled, so every request was listed again in each tick. | 23 listings per owner | Fixed: only a set without its echoes counts as stalled |
| **Silence** of 150 ms made a correct set absent, although that is within the assumption. | Reading | Fixed: Δ + 40 ms |
| **A halt beyond Δ.** Liars reset the rising timeout with one good tick, in which the victim is not listed. | Reading | Fixed: it takes 64 good ticks. At a round trip of 600 ms, 6 attacks of 50 s caused at most 22.7 s |
| **Δ = 140 ms** was tried, to gain margin at a round trip of 150 ms. | 3,260 ms at one of 300 ms | Δ is 155 ms |
| **A device that reaches only A, D and E** needed two orderings, because others adopted its input when the tick was applied. | 2,241 ms | **Partly fixed.** Requests are adopted on arrival: 1,073 ms. Unchanged reports take 2,046 ms. |
| **Two distant replicas,** and slow exclusions after a pause. The cause was not isolated. | 1,111 ms | **Open** |
| **No margin.** A split ballot uses the whole schedule, so one retransmission on E's link exceeds the deadline. | 1,108 to 1,251 ms on processes, with 0.1% loss | **Open** |

## What is still assumed

- **The skew σ is assumed, and nothing enforces it.** Liars can move each clock between those of correct replicas, and open ticks for some of them only. A script with false
  clocks caused 1,129 ms once, as its attack began. Its cause was not isolated.
- The model restates the conditions of each vote, and takes only the deadlines, quorums and evidence from the production code. It covers one set of one tick, and assumes 3d + σ ≤ 2Δ for fetching it.
- The rules for outages and abstentions have no model, only the simulator's tests and seeds.
- Padded sets and the shared reports of large railways were only read. The bound does not count the bytes of either.

**The search still exceeds the formula.** On the final code, beside one distant replica and without loss, 6 of 13 climbs of 40 steps exceed 1 s: 1,023, 1,049, 1,137, 1,143, 1,182 and 1,245 ms.
None violates a safety check. Reduced to their needed moves on a slightly earlier version, three of those scripts all state false clocks, and two also claim restarts and abstain from later ticks.
Their waits depend on the seed, and the cause is not isolated. The suspects are the skew, and the rules that skip a returned replica's ticks.

## What would give the margin

The relay of a rejection has 3 rounds after the fast phase's end at 1.25Δ.

- Ending that phase at Δ saves 39 ms, and leaves it only to networks whose measured bound is under 33 ms.
- The no votes could themselves be the relay's first round. That needs a last time for a correct no, at about 0.6Δ, and would end ballot 2 at 3.6Δ: 100 ms earlier. It was not built.
- Pausing the fast phase after ballot 3 has decided would give a lasting attack the 760 ms of [the rival](ordering-rivals.md), but not its first second.

## Wrong guesses

- The first censor excluded E and one near owner. Once E sent its sets early enough to be notarized, that liar was harmless, and a seeded defect that removed the new rule went unnoticed.
  It now excludes two near owners, and causes 5,047 ms with that defect.
- The first timed model recorded when each vote was sent, and did not end within 100 s. Guaranteeing each vote only by the deadline that relies on it adds behaviours, and leaves 462,000 states.
- Both counterexamples of the model without a seeded defect were its own errors: a decided replica did not receive relays, and a late proof hid an earlier one.
