# A report that 3 replicas listed in different periods waited for the next report

- **Found by** simulated seed 40019913, traced by a model. Its client reached only 3 replicas, one of which had just restarted.
- **First cause.** An outage had spent the client's budget for resends. Receipts have replaced that budget, and 2 of 60 variants still waited about 1,200 ms.
- **Second cause.** An owner ignored a resend that arrived just before the period of its last listing ended, and then gave the input up. The next resend came 640 ms later.
  A resend now gives a listed input one more period. Resetting the count of unmatched periods would be shorter, but would let revoked keys keep a slot for ever.
- **Third cause.** An owner that skipped the end of a period never learned which of its listings were unmatched. It now lists again what the period's batches have not settled.
- **Result.** The two variants wait under 790 ms, and the longest of 40 waited 979 ms before the third fix.
- **Tests.** `resend_of_a_listed_input_gives_it_one_more_period` in `consensus/src/pool/tests.rs`. Only variant 19 of the seed showed the third fix (1,176 to 730 ms), and any
  change of timing moves it, so that fix has no test. The expected failure, which ran 150 variants, was deleted.
