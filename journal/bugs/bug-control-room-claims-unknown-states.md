# A network's control room stated what it could not know

- **Found by** a model tester.
- **Symptom:** Running trains were shown as removed, unregistered or waiting, an area that granted blocks as DEAD, and half of a closure as in force.
- **Cause:** The join took an area's record for what the train had been told, an absence from the live areas for an absence from all, and a timeout for a lost quorum.
- **Fix:** A removal stops a train once that area has told it, or holds its blocks. While an area is not live, each train outside the live ones is unknown, and so is an authority beyond that border, unless the area is dead and can permit nothing. DEAD needs 3 replicas that report no quorum or refuse connections. A closure shows its other areas' parts.
- **Test:** tests/dashboard/test_network_join.py.
- **Cost:** Spare trains count as unknown while an area is not live. An area whose machines all hang or lose power is CUT OFF.
