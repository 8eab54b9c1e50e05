# `keys list` omitted the devices of an unpublished change

**Found by** a model tester, from the code, and repeated by the test. It also listed retired sensors, and exited with 0.

**Cause.** It followed only published links, and skipped each device outside their roster.

**Fix.** It asks for the current configuration, and publishes a pending change of the roster or the layout.

**Test.** `keys_list_has_the_devices_of_an_unpublished_change`.

**Cost.** One more round trip. If that change also replaces a key, the command waits for its activation.
