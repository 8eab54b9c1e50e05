# `revoke-keys` missed an area that the network file lacked

- **Found by:** A model tester.
- **Symptom:** It exited with 0, although the revoked keys still opened a session in that area.
- **Cause:** Only stops and selections by pattern checked the borders for unlisted areas.
- **Fix:** The revocation of a train or dispatcher does too, and says `INCOMPLETE`.
- **Test:** `revocation_is_incomplete_if_the_network_file_lacks_a_neighbour`.
- **Cost:** The console reads each area's layout after it has sent a train's revocation.
