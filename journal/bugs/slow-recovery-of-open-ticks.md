# Inputs waited for steps that an outage had made unnecessary

- **Found by:** A model, in the simulator's missed deadlines and in restored tests. [The comparison of seeds](../deadline-after-outages.md) has the gains.

| Symptom | Fix | Test |
|---|---|---|
| A replica waited 4 hop bounds before it asked for a tick that its peers had applied. | It asks after a repair interval. | `tick_that_peers_have_applied_is_repaired_before_its_timeout` |
| A request in a set of the outage was listed again only after that set's exclusion. | Inputs with priority are listed again once a tick has waited 500 ms. | `requests_in_the_sets_of_an_outage_are_listed_again_before_those_are_excluded` |
| Liars slowed the 32 ticks of a rejoin to over 1 s, while a device needed that replica. | It resumes from its log if a rejoin would take over 750 ms. | `restarted_replica_resumes_if_the_ticks_are_too_long_for_a_rejoin` |
| The overload alarm paused whenever shedding emptied the queue. | It lasts 2 s longer. | `seeds_8_to_23_keep_the_deadline_3_s_after_an_overload_of_the_links`, seed 14 |

The first and the last test failed without their fixes, and the second in an earlier form. The third was not run without its fix, whose evidence is 30 misses against 1 in 150 variants of seed 40019913.

- **Cost:** A replica trusts its log in one more case. As before, it first needs the answers of 4 peers, and of all 6 for 500 ms, and liars could already force that.
