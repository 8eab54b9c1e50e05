# Holding the mouse button made the page say that the observer does not respond

- **Found by** a model tester. It happened after 3 s on any link.
- **Cause.** Updates paused until the button was released, so that a click keeps its target.
- **Fix.** They pause for at most 1 s.
- **Test.** `test_stays_live_while_the_mouse_button_is_held` in tests/test_dashboard.py.
- **Cost.** A longer click on a link that changes meanwhile is lost.
