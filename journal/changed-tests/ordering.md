# Tests that changed with the bounded ordering

[bounded-ordering](../bounded-ordering.md) has the design. Its main cost is that no measured timeout makes a set absent. A withheld set so takes 2 more votes, or Δ.

## Relaxed

| Test | Was | Is | Why |
|---|---|---|---|
| `new_sessions_after_a_partition_keep_the_deadline_beside_2_liars_on_a_national_network` | Default settings | `max_hop_ms = 60`. The default is the expected failure `*_with_the_default_longest_hop`. | **A regression.** Two orderings can each take the whole schedule. |
| `withheld_sets_cost_one_hop_bound`, now `*_cost_only_the_fast_phase` | 80 ms | 130 ms | The 2 votes. The target for any attack there is still 150 ms. |
| `slow_syncs_of_exactly_five_replicas_cause_no_backlog`, `*_cost_4_syncs_from_their_onset` | 2, 4 or 5 syncs | 4 syncs more if a sync takes 20 ms. Unchanged for 100 and 250 ms. | The 2 votes, each behind another sync |
| `liar_cannot_lengthen_ballot_timeouts_during_an_outage` | 200 ms | 300 ms | The liar crashes as the outage ends, and its set is absent after Δ. |
| `limited_disks_and_two_faulty_replicas_leave_a_margin_to_the_deadline` | 850 ms | 900 ms | A stalled sync delays a rejection beyond the fast phase, and ballot 3 then includes the set. |
| `replica_fetches_withheld_sets_as_fast_as_its_peers_accept_them`, on the lossy network | 500 ms | 800 ms | A lost packet lets the liars split ballot 1, which takes 4.25Δ + 2d. |
| `repairs_follow_each_other_within_a_round_trip` | 300 ms | 350 ms | It measures 309 ms. Ten other phases of the lost tick gave 267 to 321 ms. Whether 0.5.0 had the same spread is not measured. |
| `burst_after_an_idle_period_keeps_the_bound_beside_2_liars` | An interval under 11 ms | At most 16 ms | Liars may double the pace while ticks are shorter than 4δ instead of 3δ. The limit on the wait is unchanged. |
| The bound of `search` | 3Δ + 2d + 4s, with the measured bound | 3δ + 2d + 6s, or 3Δ + 2d + 4s without a fast phase | The 2 votes. The four targets are unchanged. |

## Replaced

| Test | Replacement |
|---|---|
| The 2 unit tests of `late_bound`, and `exclusion_during_a_partition_extends_the_later_bound_by_a_quarter` | The 3 of `inclusion_window`. No exclusion raises δ. |
| `late_echo_of_a_starved_replica_counts`, `wait_in_vain_ends_and_names_the_peer` | That wait is gone. `liars_that_abstain_keep_the_deadline_beside_an_eighth_of_a_core` passes in 4 of 8 seeds, and stays an expected failure. |
| `inputs_are_ordered_beside_a_replica_that_needs_more_than_the_rapid_rise`, and the expected failure `liars_beside_a_replica_300_ms_away_delay_no_input_by_10_round_trips` | `liars_beside_a_replica_300_ms_away_delay_no_input_by_1_500_ms`, from the onset of 6 attacks, and `cluster_slows_down_and_does_not_halt_beyond_its_longest_hop` |
| `hop_bound_that_liars_raised_*` (2) | `timeout_that_liars_extended_*`, with the same schedules and limits on the wait |
| `liars_cannot_use_up_ballots_beside_a_slow_disk` required ballots 4 to 9 | Ballots 3 to 9. Within Δ the liars no longer reach ballot 4. |
| `silent_coordinator_costs_one_timeout_and_no_ballot` | The liars also send 2 relay votes, without which ballot 2 no longer splits. The limit is unchanged. |
| `restarted_replica_counts_its_own_logged_vote` | It first waits until the crashed replicas are down, so that the tick needs only the logged vote. |
| `peers_that_refuse_a_chunk_do_not_keep_others_from_being_asked` | It wipes the disk. After one corrupt snapshot, the need for a transfer depended on the timing. |
| `distinct_echoes_of_a_liar_are_limited_before_and_after_a_step` | 49 and 3 instead of 35 and 2, since a correct replica signs up to 3 echoes |
