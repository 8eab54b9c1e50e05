# An intermediate manifest hid the later one

- **Found by:** A model that read the code.
- **Symptom:** A device had missed two recoveries. A liar served it the first manifest, whose addresses were all gone, and it never found the second.
- **Cause:** A manifest replaced the addresses at once, although nothing showed that its epoch still ran.
- **Fix:** Until the adopted epoch has given a certified answer, both clients dial one moved, unreachable replica at a time at its former address, for 5 s each.
  An earlier design on paper alternated for ever, which would have delayed the return after every outage. The first answer ends the search, and closes that connection.
- **Test:** `an_intermediate_manifest_whose_addresses_are_gone_hides_no_later_one`, which was an expected failure, the same in Python on processes, and
  `former_addresses_hold_one_connection_at_a_time_and_none_after_an_answer`.
- **Regression:** A second model tester showed that the last such replica was chosen again at once, and so never dialled at its present address. It now gets an interval there
  (`only_moved_replica_is_dialled_at_its_present_address_between_searches`, in both clients).
- **Limit:** A device that restarts before it finds the later manifest has only the stored one's addresses. It must store that manifest, or its sensors could return to the old epoch.
- **Cost:** The search can take 40 s. A device that reaches only 3 replicas of a new epoch can get its first answer up to 5 s later.
