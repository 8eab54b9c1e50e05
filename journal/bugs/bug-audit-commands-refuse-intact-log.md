# The audit commands refused or omitted what the log had

- **Found by** a model tester.
- **Symptom:** `--follow` failed after the observer had replaced an incomplete record, and ignored a closed pipe while idle. One damaged old header failed every query, and stopped retention by age. `journey` omitted proposers, and an export the end of a yield order. JSON had raw control characters.
- **Cause:** The reader kept buffered bytes and a length across polls. Opening a log needed every header. The selection of events knew only effects.
- **Fix:** The feed reopens its segment at the last intact record, and polls standard output. A damaged header gets its height from the file name. Proposals and each input that ends an order are selected, and JSON escapes invisible characters.
- **Test:** `the_feed_continues_after_an_incomplete_record_or_its_file_is_replaced`, `follower_of_a_stopped_observer_exits_when_its_reader_closes_the_pipe`, `a_damaged_header_fails_only_the_queries_that_need_its_segment`, `a_damaged_header_does_not_stop_the_deletion_by_age`, `exports_each_input_that_ends_a_yield_order_for_its_leader`, `json_escapes_invisible_characters`.
- **Cost:** None.
