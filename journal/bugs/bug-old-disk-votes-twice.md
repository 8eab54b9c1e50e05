# A replica with an old disk can vote both ways (open)

**Found by** a model tester. A replica that restarted from an older copy of its data, while the only peers that had its later votes were paused, voted yes and no
in one ballot. No fork followed.

**Cause.** When the cluster is stalled without it, a replica trusts its log unless a reachable peer shows a statement that the log lacks.

**Why no fix exists.** Take two runs in which replicas 4 and 5 are unreachable, and replica 6 starts with the same bytes on its disk. In the first those bytes are
current, 5 correct replicas are connected, and they must answer. In the second they are a copy, and only 4 and 5 received the later votes. Replicas 0 to 3 and 6 see
the same in both, so replica 6 votes in both. Only state that cannot be rolled back, such as a hardware counter, tells them apart. Such a disk therefore counts as
one of the 2 faults.

**Second review.** Another model found one gap: a different protocol could release a vote only after peers have stored a record of it, so that run 2 cannot occur.
That does not remove the fault either. A replica must vote while 2 peers are slow, so it can wait for 4 records, say those of 0, 1, 4 and 5. It must also start on the
answers of 0 to 3. If 0 and 1 lie and hide their records, it sees what it would see with a current disk. Records would therefore help only with at most 1 liar, where
one old disk is already within the 2 faults, and would add a round trip to every ballot. They were not built.

**Test.** `tests/cases/old_disk_votes_twice.py`, an expected failure.
