# Python's network dispatcher dated a command after its wait

- **Found by:** A model tester.
- **Symptom:** Two `lift_restriction` calls whose links stalled for 6 s deleted a stop that was imposed 1 s after them. Two `begin_removal` calls confirmed each other outside the window.
- **Cause:** `Dispatcher.send_command` read the clock after the session had opened and a query was answered. The [earlier fix](bug-console-wait-extends-window.md) had missed this class.
- **Fix:** It takes `called_ms`, and `NetworkDispatcher` passes the time of the application's call.
- **Test:** `test_lift_ends_only_the_restriction_that_its_sender_saw` in `python/tests/test_network_dispatcher.py`.
- **Cost:** As in Rust, such a command expires if its session takes over 7 s.
