# Fenced sensors counted as active

- **Found by** a model tester.
- **Symptom:** A fenced gateway kept sending. Every block was unknown, and no alert fired.
- **Cause:** The observer counted the inputs in final batches, which include those that execution ignores.
- **Fix:** It counts executed inputs, in the viewer.
- **Test:** `counts_no_fenced_sensor_as_active`.
- **Cost:** If the observer's own implementation fails, the counts fall to 0 and the alerts fire.
