# The Python client refused UTF-16 files

- **Found by:** A model tester.
- **Symptom:** A cluster or key file in UTF-16, which the manual allows, raised `ConfigError`.
- **Cause:** Both readers decoded only UTF-8.
- **Fix:** One reader selects the encoding by the byte order mark.
- **Test:** `python/tests/test_config.py`: `test_byte_order_mark_selects_the_encoding`.
- **Cost:** None.
