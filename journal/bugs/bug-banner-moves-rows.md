# A banner moved the row under the pointer

- **Found by** a model, in repeated runs on busy cores. The keyboard test of the control room failed in 2 of 12, with a row that had moved by 45 pixels.
- **Cause.** The banners had a grid row above all panels, so everything moved whenever the data became stale or live.
- **Fix.** The banners are in the map's column, and the stale banner lies over the map.
- **Test.** `test_banners_move_no_panel` in tests/test_dashboard.py.
- **Cost.** The stale banner hides a strip of the stale map.
