# Start-up on data of version 1 could need all 7 replicas

The first batch must extend the last batch of version 1, which only a tick with 5 sets names. After 2,048 ticks a new cluster extends its genesis instead,
so replicas with such batches signed no later tick. A faulty fifth voter used up those ticks in about 14 starts, and the last 256 were reserved for all 7 voters.

Whether batches of version 1 can exist is a fact of the genesis, which a replica with an empty disk knows too. Such an epoch now waits for 5 sets for any number of ticks.
The backoff stays, because those ticks are not pruned.

That alone was too slow: the fifth correct replica fetched the empty ticks at 650 a second. It now skips those that 3 live peers have applied.
Dropping the fallback for new clusters too was rejected, because they would then wait for the backoff after a faulty replica's repair.

The statement that no tick has a batch was first a field of every heartbeat. That one byte made both schedules of overloaded links miss the deadline, so it is now
a vote identifier that only such an epoch sends. Those schedules have no margin: without the byte, 2 of 10 runs with seeds 1 to 5 still fail. That is open.
