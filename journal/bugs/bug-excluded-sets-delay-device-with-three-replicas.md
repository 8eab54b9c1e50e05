# Two liars kept the sets of two distant replicas excluded

- **Found by** simulated seed 40015360, traced by a model. A sensor that reached only 3 replicas waited 1,094 ms while ticks were regular. In an exact schedule it waited
  for as long as the attack lasted, so this was censorship, not a slow recovery.
- **Cause.** Each replica takes the third highest of the stated hop bounds as the common one, and echoes by it. The liars stated a low bound to the three near replicas, which
  got 31 ms, and a high one to the two distant ones, which got 47 ms. The distant echoes therefore came after the near replicas' 2Δ. With the liars' absent echoes, each distant
  set needed the other distant echo, so both were excluded. Exclusions raise only the two distant bounds, which is no third highest.
- **Fix.** A heartbeat also states the bound by which its sender waits. A replica echoes, and sends its sets early, by the third lowest of those. Without
  unequal statements that is the same value as before. It is at least two thirds of the replica's bound for a quorum, so that liars and a starting replica cannot cut it below a hop.

| Change | Longest wait of the seed's variants, ms | Exact schedule |
|---|---|---|
| None | 1,158 (60 variants) | 3,973 ms, the whole attack |
| Distant replicas echo earlier by their lead | 1,112 (40) | Not run. They saw no lead, since they took their bound to be the common one. |
| The third lowest statement | 429 (40) | 273 ms. Over 1 s if earlier exclusions had extended their bounds. |
| Also the wait after the fifth set by the common bound, and a floor without the extension | Not run | 395 ms after such exclusions |

- **Rejected.** Raising the common bound on late notarizations: liars can send late echoes at will, and would double every wait.
- **Wrong guess.** That cut links were enough. With liars that only ignored the distant replicas, about 1% of the sets were excluded.
- **Test.** `liars_that_state_unequal_hop_bounds_do_not_exclude_the_distant_replicas` replaces the expected failure that ran 150 variants of the seed.
