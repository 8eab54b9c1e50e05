# Consecutive short pauses misdated a grant in audit queries

**Found by** a model tester, in 2 of 5 attempts. Two groups of 3 replicas paused for 1.8 s each. `audit holder --at` then named a train up to 3.5 s early, and
`audit export --from` omitted its grant, both with exit status 0.

**Cause.** The queries compared each label only with the highest earlier one. Ticks that were labelled between the pauses divided the outage into two jumps
below the tolerance. A second cause was found by reading: a tick with under 5 sets repeats an earlier tick's label, which was taken as proof that the batches
32 ticks before it were decided.

**Fix.** Each new highest label is compared with every batch that can still have been open. A label proves decisions only up to 32 ticks before its batch's parent.

**Tests.** `refuses_a_time_within_consecutive_short_pauses`, `a_label_from_an_earlier_tick_does_not_date_the_decision_of_open_batches`, and
`tests/cases/consecutive_pauses_misdate_grant.py`. The random test's bound is now 2 s plus the clock's error; it had 1 s more.

**Cost.** A query by time needs one more batch after its end. An idle cluster with ticks of over 26 ms can refuse up to 0.5 s after an input, without a pause.
