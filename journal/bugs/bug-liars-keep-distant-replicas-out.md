# Liars keep the sets of distant replicas out (open)

**Found by** a model tester, on processes, with correct replicas 150 ms away. Both symptoms need liars that exclude those replicas' sets, which the design allows for 2 owners.

**They are not ready.** `vumara status` shows them as not ready, and the liars as ready. Readiness [needs an included set](bug-ready-without-included-sets.md).
The others cannot tell such a replica from a liar, so including it means that any liar can raise the hop bound. Not built. `liars_do_not_keep_a_distant_replica_from_being_ready` is expected to fail.

**The bound rises slowly.** With one such replica and 2 denied near ones, 2 of 15 requests waited 3.4 and 3.9 s. By the tester's reading, a set that is absent in all echoes is neither disputed nor echoed late,
so only 2 owners count as late.

**Attempt.** An excluded set that arrives after its tick is applied made its owner count as late. Four versions of a simulated attack did not reproduce the slow rise: the longest wait was 0.94 s without the change,
and 0.95 s with it. With no test that fails, the rule of the hop bound stays as it is.
