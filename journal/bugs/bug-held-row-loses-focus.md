# A row that became held was replaced, with its focused link

- **Found by** CI: `test_works_by_keyboard_and_keeps_focus_and_rows_in_place` failed now and then, with no bounding box for a focused link.
- **Cause.** When the pointer or the focus entered a list, the next poll gave each row a height. `updateChildren` replaced every element whose
  attributes differed, so the row and its link were replaced. The same happened when a row became obsolete.
- **Fix.** A row with the same key is kept, and only its class and height are updated. The height is now a minimum, because a fixed one
  cut off warnings that appeared while the row was held.
- **Test.** `test_keeps_a_row_s_elements_when_it_is_held_or_becomes_obsolete` in tests/test_dashboard.py does not depend on timing.
- **Cost.** A held row that gains a line moves the rows below it.
