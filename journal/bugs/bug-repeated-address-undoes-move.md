# The advice to repeat `recover --address` undid a later move

- **Found by:** A model, by reading.
- **Symptom:** Epoch 1 began with `--address`, and a change then moved that replica. Repeating the option when discarding epoch 1, as the manual said,
  gave the replica its earlier address. `recover` also warned that the new epoch lacked the repeated move.
- **Cause:** The option must override every change, because the newest machine may be lost. The advice ignored that.
- **Fix:** The manual excludes such a replica, and no warning names a move that the option overrides.
- **Test:** `an_address_option_overrides_the_moves_of_a_discarded_epoch`.
- **Cost:** None.
