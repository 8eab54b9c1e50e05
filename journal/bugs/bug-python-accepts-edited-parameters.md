# The Python client accepted edited parameters

- **Found by:** A model tester.
- **Symptom:** With `permission_lifetime_ms` raised in its copy of `cluster.toml`, a train stayed permitted after its removal, beside its successor.
- **Cause:** `load_cluster` read three parameters, and checked neither `rules_digest`, nor ranges, nor unknown fields.
- **Fix:** It checks all three, as `vumara` does, and gives a missing parameter its default. Key files refuse unknown fields too.
- **Test:** `python/tests/test_config.py`: `test_edited_cluster_file_is_refused`.
- **Cost:** A file that `vumara` refuses no longer loads in Python.
