# Where the time goes at full size

## Questions for separate machines, written before the runs

84 replicas at full load do not fit on 32 cores, so only more machines can answer these:

1. In which phase inside the replicas does a request wait, without faults, while every area loses a site, and beside 2 liars in every area?
2. What do the machines do meanwhile, and why are the last ones last?
3. After the changes that this suggests: do the waits keep the deadline, in 3 runs of 3?

The smallest cluster for that has 84 machines of 2 cores on four sites, and 12 load machines of 6 cores.
