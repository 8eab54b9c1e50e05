# A query after a slow start showed a working sensor as `Unknown`

**Found by** a model: `resumed_query_waits_for_a_working_sensor` failed once on a very busy machine, where the cluster was slow to start. That run was not reproduced.

**Cause,** by reading. A client repeats a query that shows `Unknown` until every sensor has had time to report since the query's reference height. Both clients counted that time from the
first transmission of the input that gave the height. After an outage the height is decided much later, so they stopped repeating too early. The reply was safe.

**Fix.** After a time without answers, the warm-up counts from the first answer.

**Test.** `warm_up_counts_from_a_late_first_answer`, in both clients.

**Cost.** A first query of a silent sensor takes one round trip longer.
