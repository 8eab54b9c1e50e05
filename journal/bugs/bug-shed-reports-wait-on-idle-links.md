# Shed reports waited while the links were idle

- **Found by:** A model's review of a deleted fault test.
- **Symptom:** Reports that were answered over 3 s after an overload of the links had waited 3.5 s.
- **Cause:** The [earlier fix](bug-shed-reports-outlast-overload.md) released all shed reports at once, and so only after 350 ms without a backlog and
  at a low mean load. The backlog was gone 1.3 s after the overload, and the links then had spare capacity for about a second.
- **Fix:** After a set without a backlog, the oldest shed reports fill the room that other inputs leave in the next set, up to the window's mean rate.
  That cannot renew the overload, so both thresholds are gone.
- **Test:** `reports_keep_the_deadline_3_s_after_an_overload_of_the_links` in `schedules/load.rs`, no longer an expected failure. The last late report is answered within 2.5 s.
- **Cost:** Requests share the links with those reports: in the second after the backlog they waited up to 560 ms instead of 350.
