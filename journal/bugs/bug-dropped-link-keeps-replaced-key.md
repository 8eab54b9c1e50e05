# A network that dropped Link frames kept an answered train on a replaced key

**Found by** a model tester.

**How it showed.** A proxy dropped only Link frames. The train had 10 certified answers after a key's replacement, and then took a false
grant from that key and 2 liars.

**Cause.** Only the Link frame announced a change, and no answer depended on it.

**Fix.** Each [seal](bug-votes-outlive-their-process.md) covers the number of the replica's newest link. A device with a lower number
discards the frame and requests the links. So a device that a correct replica has answered has all of that replica's links. A network that keeps
dropping them leaves the device unanswered, as if it were [offline](bug-offline-device-trusts-replaced-keys.md).

**Tests.** `an_answer_counts_only_once_the_client_has_the_links_that_its_replica_has` in `crates/client/tests/chain.rs`, and
`test_client_that_lacks_a_link_of_the_replicas_counts_no_vote_and_requests_it`.

**Cost.** An answer that overtakes the links of a device that is several behind needs a resend.
