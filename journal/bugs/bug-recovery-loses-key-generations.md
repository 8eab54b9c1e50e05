# The recovery procedure did not restore lost key generations

**Found by** a model tester.

**Symptom.** After a recovery that lost two rotations, the device's keys were refused. After one that lost a rotation and a revocation, repeating the
revocation once, as the procedure said, left the stolen generation valid.

**Cause.** A revocation or rotation raises the generation by 1, and only the lost batches record how many there were. `recover` cannot know that number.
Accepting any higher generation would end the lockout, but not the stolen keys' validity.

**Fix.** The procedure raises each device to the generation in its key file, and above every stolen one, before anything else is repeated. It also covers
the case in which no dispatcher's keys work. No code changed.

**Test.** `recovery_loses_key_generations.py` follows the procedure. With one revocation in place of its loop, it shows both symptoms.

**Cost.** Two commands per lost generation. The operator must know which keys were stolen, and they work from the start of the new epoch until that step.
