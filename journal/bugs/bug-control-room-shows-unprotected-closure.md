# The control room showed an unprotected closure like one in force

- **Found by** a model tester. After a train was removed from a closed block, the page had no warning while `show-restriction` said NOT
  PROTECTED. Under the pointer a new warning was cut off.
- **Cause.** The page counted only holders, and a held row had a fixed height.
- **Fix.** The page uses `TrackState::evaluate`, like the console, and always states the result. A held row can grow.
- **Test.** `test_shows_a_closure_as_in_force_only_if_its_track_is_clear` in tests/test_dashboard.py.
- **Cost.** A second line per closure.
