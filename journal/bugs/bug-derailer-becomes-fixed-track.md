# A derailer was imported as fixed track

- **Found by:** A model tester.
- **Symptom:** A RailJSON switch type with an empty group, and a group that lists one connection in both directions, gave a block without a switch. Under switch control, trains were permitted over it without a proof.
- **Cause:** A group with a port twice made each connection a position, which dropped the empty groups.
- **Fix:** Empty groups stay positions.
- **Test:** The case `derailer` of `links_name_the_positions_of_their_switches`.
- **Cost:** An existing cluster gets the switch from a new import.
