"""A second history checker, written from the documents alone. See docs/history.md.

It shares no code with the system or its clients. It verifies every signature, rebuilds the total
order, and checks each answer against what preceded it. `pytest checker` seeds violations of every
kind, and builds the harness with Cargo.

Beyond the limits of any history:

- It refuses a history that does not start at genesis, or has unrecorded devices other than those
  that `--unregistered-trains` and `--operators` admit.
- It checks the grants of an unanswered request only for exclusion.
- Of the replies to dispatchers it checks which restrictions and passages exist, and the second
  dispatcher. It does not check other refusals, expiry, the confirmation window, layouts,
  `is_in_force`, a train's details beyond its serial, or that a permit is used up.
- It does not check that a block which is given back unused keeps its passage.
- It sees what a controller reports and is told, but not when a switch moves. A limit of 20 km/h
  counts as explained in any block that may have a clamp.
- It does not check whether a ticket that a reply names was due and older.
"""
