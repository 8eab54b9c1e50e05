# The continental network

## Questions for separate machines

84 replicas with a tenth of the railway fill the 32-core machine: an idle replica with trains takes 0.2 cores, and 56 of them beside one 1x cluster already made the load generator late.
So only more machines can answer these:

1. At full size, how long do trains wait that need no dead area, while one area really loses power, one is cut off and one is attacked?
2. With one core per replica, does an area among 12 carry 90% of the load of a cluster on its own?

The smallest cluster that answers them has one machine per replica, with a second core for its network tunnel, and 12 load machines of 4 cores. The second question needs 24.
