# Long requests starved commands and changed reports

- **Found by:** A model tester.
- **Symptom:** Under a flood of long requests, commands and changed reports waited up to 3 s, while unchanged reports were served.
- **Cause:** All inputs with priority shared one queue, which a set read from a random slot on. Most slots are sensors', so the first trains nearly always filled the set.
- **Fix:** Dispatchers, changed reports and trains have a queue each, and a share of every set. Requests start at a random train.
- **Test:** `flood_of_requests_starves_no_command_no_changed_report_and_no_train` in `consensus/src/pool/tests.rs`.
- **Cost:** Two more bit sets, of 2 bits per device each.
