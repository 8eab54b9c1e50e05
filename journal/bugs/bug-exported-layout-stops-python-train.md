# A Python network train did not start with an export that was newer than its links

- **Found by** a model tester.
- **Symptom.** With an older `changes.bin`, and a later export as `layout.bin`, `NetworkTrain` raised `ConfigError`.
- **Cause.** [An earlier fix](bug-python-train-uses-first-layout.md) applied the differences to every layout but the newest known one.
- **Fix.** It applies them only to a layout that a verified link has replaced. The replicas check any other's digest.
- **Test.** `test_each_change_leads_to_the_exported_layout`.
- **Cost.** None.
