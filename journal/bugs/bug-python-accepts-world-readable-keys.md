# The Python client accepted a key file that all users can read

- **Found by:** A model tester.
- **Symptom:** `load_device_keys` read a file with mode 0644, which `vumara` and the Rust client refuse.
- **Cause:** It did not look at the mode.
- **Fix:** It refuses a file that other users can read or write, on systems with POSIX modes.
- **Test:** `python/tests/test_config.py`: `test_key_file_that_all_users_can_access_is_refused`.
- **Cost:** Such a file needs `chmod 600`.
