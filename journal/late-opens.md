# A first open that arrives late

**Problem.** A network train opens a session in every area, also in one that it first reaches minutes later. By then another process may have taken over, and the open
[fenced that successor](bugs/bug-late-open-fences-successor.md). An area's session number shows that some process has had a session, and not whether it started before this one or after it.

**Decision.** Ask an area in which this process has a session, after the late area has stated its number. A successor opens everywhere, so it shows there.

| Question | Options | Choice |
|---|---|---|
| Which opens wait | All but the first; those that follow another area's reply by 1 s | The late ones. The others would add a round trip to every start, and two processes that start within a second have no order. |
| A late area has the stored session, or none | Confirm it; open at once | At once. That open ends no successor's session, so an ordinary restart beside a dead area costs nothing. |
| The stored session is of another epoch | Confirm it; compare only the generation and the number | Compare. A recovery keeps the numbers. With the first, a train of seed 4900000001 waited 2.5 s for a recovered area, because its last area was dead. |
| Which area confirms | All; the connected ones; that of the last reply | The last. All would connect a train to the whole network, and an idle process has no connection. |
| That area does not answer | Wait; open after 5 s | Open. Otherwise a dead area stops a train that does not need it. |

**What stays.** An earlier process still takes the session if the confirming area does not answer it, or if the successor has not reached that area.
The first looks, message for message, like a standby whose first area has died. `test_process_that_is_cut_off_from_its_sessions_fences_no_successor` is an expected failure.
An order among processes needs a value that all areas compare, such as a start counter in a directory that all processes of a train share, which a standby on another machine lacks.

The simulator's trains stored no sessions, so each late open after a restart waited, and seed 9000000001 missed the deadline. They now store them, as both clients do. A train without storage has that wait.
