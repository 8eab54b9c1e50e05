# A reversal kept the other direction's speed and distance

- **Found by** a model tester.
- **Symptom.** A train that reversed was permitted 120 km/h instead of 30 until the answer. After a refused reversal it got the forward distance of 660 m, instead of 100 m.
- **Cause.** Both clients flipped the held segments and kept their limits, and adopted a refusal's authority in its own direction.
- **Fix.** A segment is permitted only if the newest request names it, and a certificate has listed it in that direction.
- **Test.** `python/tests/test_permission_model.py`.
- **Cost.** A reversal waits for its answer, in every area under the train. A refusal no longer restores the blocks that the refused request omitted.
