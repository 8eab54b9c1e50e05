# Control characters reached terminals and logs

- **Found by:** A model tester, and a search for the same mistake.
- **Symptom:** An error quoted the line of a TOML file, a path or an argument raw, so a file could clear the screen or reverse a message. A path in a log could forge a line. JSON outside `audit`, such as a
  faulty replica's text in `status --json`, kept U+009B and U+202E. Python's errors and warnings quoted paths raw.
- **Cause:** Each of about 40 places escaped its own text, or did not.
- **Fix:** `EscapingWriter` wraps both streams of the command and the JSON log, and Clippy refuses the bare streams there. Its escapes are those of JSON, so one writer serves both. It must pass line feeds,
  so a single value is still escaped where it is formatted, which the text log now does for every field. Python escapes in `VumaraError.__str__` and in one filter of its logger.
  The page only sets `textContent`, and nothing writes CSV.
- **Test:** `crates/cli/tests/terminal_text.rs`, `python/tests/test_terminal_text.py`.
- **Cost:** A backtrace in the text log is one line.
