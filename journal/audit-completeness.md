# A complete audit log

## The problem

Replicas kept 8 to 16 s of batches, so an observer restart could lose evidence for good. Eight keyless connections locked the observer
out, the default size limit deleted 35-hour-old evidence under a 90-day age limit, a fork was recorded as a gap, and a halved newest
segment verified. Batch times then became labels that can be wrong or step backwards, which broke the binary search by time.

The options below were compared by reasoning. Only the chosen ones were built.

## Filling a gap

| Option | Verdict |
|---|---|
| Prune the write-ahead log an hour later | Rejected: it holds votes too, lengthens every restart, and a full disk would stop ordering |
| Copy from another observer | Rejected: the default deployment of one observer stays incomplete, and observers would need a server side |
| Feed an archive from the execution thread | Rejected: execution has no proofs of finality, and a queue needs a rule for overflow |
| **An archive thread that polls the node as an observer does** | Chosen: no queue, and no change to ordering. A stalled disk only leaves a hole that another replica fills. |

A batch's parent is 56 of the 92 bytes of an empty batch, and follows from the previous batch. Archive and audit records omit it, which
at 500 batches a second saves 2.4 GB a day by arithmetic.

With `vumara dev` (4,000 trains, 60,000 sensors, about 70 batches a second, a development build on a busy machine, one run), the
archive and the audit log each grew by 0.27 MB/s over 50 s, which is 1 GB an hour against a default budget of 2.2 GiB. A new observer
that started after 70 s fetched the 21 MB since genesis within about 1 s. A gap of a whole hour was not run.

## Authentication

Observer keys derive from the master secrets as device keys do, so an existing cluster issues them without touching its replicas. TLS
with observer public keys would also encrypt, but needs an edit of every replica's file, and the same inputs cross the device network
in clear. A fixed limit of unauthenticated connections is itself a lockout, so a new connection closes the oldest handshake.

## Truncation

A separate file with the log's end is lost when a segment is copied alone. The extent in each segment's preamble is not. Neither stops
deliberate tampering, because an observer has no signing key that a verifier could trust more than the disk.

## Forks

Comparing the next batch's parent finds a fork only once the rolled-back cluster passes the log's height, which can take as long as the
copy was old. A stalled observer therefore also compares certified checkpoints with its log.

## Wrong clocks

The first idea was to refuse only the times that occur twice. It fails: after 3 hours with clocks 1 hour fast, most wrong labels occur
once. The second was to refuse every time between the lowest and highest label of the episode, but one clock that is a year fast would
then disable a year. Disputes are ranges of heights instead, and behave like gaps between two trusted labels.
