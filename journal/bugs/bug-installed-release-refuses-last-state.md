# An excused replica exited at every start after the upgrade from 0.4.0

- **Found by** a model tester.
- **Symptom.** It had kept running without the program, and so had the last state of version 4. Once 0.5.0 was installed, each start failed with `state_version=4, expected 5..=5`.
- **Cause.** 0.5.0 then completes the upgrade that 0.4.0 has confirmed, whose release names version 4. The export refused that version, although the state already had it.
- **Fix.** A state of the requested version is passed on unchanged.
- **Test.** `version_4_ignores_later_inputs_and_converts_like_an_export`. The tester's script, with the real 0.4.0, holds.
- **Cost.** None.
