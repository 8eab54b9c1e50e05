# A large state was served at the rate of a small one

**Found by** a model tester, on processes. With the restriction quota in use the state had 132 MB, a needed replica fetched it for 8 s, and nothing was answered meanwhile.

**Cause.** The rate at which a peer may fetch followed the initial roster, and assumed 48 bytes of state per device.

**Fix.** A requested snapshot counts as one device per 48 bytes, if that is more. `serving_bytes_per_s` still limits the rate.

**Test.** `the_rates_follow_a_large_snapshot_up_to_serving_bytes_per_s`. In one run of the tester's script the request then waited 0.8 s, instead of over 9 s.

**Cost.** A faulty peer can draw a third of such a snapshot each second, up to that setting.
