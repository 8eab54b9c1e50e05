# A Python train's reply lagged its permission

If only equal requests followed a repetition, the train adopted that repetition's reply for its permission, but `train.reply` kept the earlier one. So a program could see a stop, or miss a recall, that the permission had already left behind. No permission was wrong.

`test_train_is_permitted_only_over_a_proven_switch_while_2_replicas_lie` showed it once, at a load of 240. `reply` is now set there too, which `test_reply_to_a_repetition_is_adopted_if_only_equal_requests_follow` asserts.
