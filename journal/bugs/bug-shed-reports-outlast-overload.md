# Shed reports waited 2 s although the overload had ended

- **Found by:** `requests_keep_the_deadline_while_the_processors_are_overloaded`, traced by a model.
- **Symptom:** A report that was answered 3 s after an overload had waited 2.8 s.
- **Cause:** A shed report waited 2 s for a newer one, whatever the load. So 100,000 reports were set aside while the cluster had no other backlog.
- **Fix:** They arrive again once no set has left a backlog for 350 ms, and the load is at most half of the smallest window, about 47,000 reports a second.
  The half is a choice. With the whole window, a load of 60,000 on slow links was overloaded again by the released reports.
- **Test:** That test in `crates/simulator/tests/schedules/load.rs`, unchanged.
- **Cost:** After an overload, some reports are ordered that a newer one would have superseded.
