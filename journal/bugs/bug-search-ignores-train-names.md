# The search did not find a train by its name

- **Found by** a model tester. The page showed the name, and had no match for it.
- **Cause.** It knew only the names of the trains that it listed.
- **Fix.** It fetches all names whenever their hash changes.
- **Test.** `test_shows_names_and_reasons_as_text_and_a_reserved_block` in tests/test_dashboard.py.
- **Cost.** One request per change of a name.
