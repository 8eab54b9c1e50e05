# A replaced key's file delayed every start by seconds

- **Found by:** A model tester. **Fixed.**
- **Symptom:** With 1,250,000 blocks, a replica whose key had been replaced restarted as the fifth. A request waited 4.2 s, and the start took 4.5 s of processor time.
- **Cause:** The key table is 307 MiB of hexadecimal digits. The TOML parser read it as one string, which was then decoded digit by digit, and copied.
- **Fix:** The digits are decoded while the file is read, and the parser gets the rest. Any other form of the file takes the old path. The wait is 0.7 s, with 0.9 s of processor time.
- **Cost:** The dependency `const-hex`. The format is unchanged.
- **Test:** `written_file_is_streamed_and_any_other_is_parsed`.
