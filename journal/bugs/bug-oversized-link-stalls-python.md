# Oversized Link frames stalled Python trains

**Found by** a model tester.

**How it showed.** Two liars sent a link of 65,000 bytes on each connection, and 200 trains waited 3 s.

**Cause.** Python decoded a link of any size, byte by byte, before it checked a signature. Rust stops at 4,096 bytes.

**Fix.** `follow_link` applies that limit before it decodes.

**Test.** `test_link_above_the_replicas_limit_is_refused_before_it_is_decoded`, which also compares the limit with Rust's.

**Cost.** None.
