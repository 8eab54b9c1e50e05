# Consecutive short pauses misdate a grant in audit queries (open)

**Found by** a model tester, in 2 of 5 attempts. Two groups of 3 replicas paused for 1.8 s each. `audit holder --at` then named a train up to 3.5 s early, and
`audit export --from` omitted its grant, both with exit status 0.

**Likely cause.** Queries refuse a time within one long step of the batch times, and these are two shorter ones. No fix was attempted yet.

**Test.** `tests/cases/consecutive_pauses_misdate_grant.py`, an expected failure.
