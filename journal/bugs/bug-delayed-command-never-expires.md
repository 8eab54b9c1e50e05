# A delay did not count against the confirmation window

**Found by** a model tester. Two commands that were sent 96 s apart confirmed each other in a window of 60 s. From a console that had
been idle for 7 s, a command had no limit at all.

**Cause.** A command was dated like a request, `report_max_age_ms` after its reference height, but at most at its arrival. A height before the
64 kept steps counted as the oldest kept one, and a missing height as the arrival.

**Fix.** Every error now dates a command too early. It is dated at its reference height, or at 0 if that is missing or over 64 steps old.
So that this does not shorten the window, both clients refer to their newest height, and probe first if it is over 1 s old. A command that has waited
7 s for that takes the height of its call. Stop orders and queries never wait. Stored batches keep the earlier dates.

Keeping an hour of steps was rejected: it changes the state's format, and helps only a command that is delayed by over a minute under a
longer window.

**Tests.** `command_older_than_the_window_or_without_a_height_is_not_confirmed` in `execution`, under both versions of the rules,
`client/tests/command_dates.rs`, and the same three in `python/tests/test_rules.py`.

**Cost.** One more round trip for such a command from an idle console. The window can end about 1 s early, or 7 s with a client that follows the
earlier protocol. Such a client's first command after 7 s without polling is expired on arrival, and must be repeated. A wait of up to 7 s inside the
client, before the first transmission, does not count.
