# A key rotation withheld blocks and froze switches

- **Found by:** A model tester.
- **Symptom:** After `replace_keys`, a train's released blocks stayed unusable for about 125 s, and a commanded switch did not move for as long.
- **Cause:** Every open was treated as that of another process, whose predecessor may still rely on the path.
- **Fix:** A train's open can name the session that it continues, and then withholds nothing. No open withholds a block whose command has positions, since no reply has permitted it.
- **Test:** `only_an_open_that_continues_the_current_session_withholds_nothing`, the vector `block_that_awaits_its_command_is_not_withheld`, and `rotation_continues_only_the_session_of_this_process` for both clients.
- **Cost:** None. The name is the open's nonce, so replicas of 0.4.0 accept it, and withhold as before. A first version set a flag, for which they closed the connection.
