# The Python checker reported a correct grant after a key rotation

- **Found by:** A model, from the code.
- **Symptom:** A train rotated its keys, released a block, and another train took it. The checker reported a grant of a withheld block.
- **Cause:** It limits reference heights to 2^62, and read the nonce of an open from that field. So it recognized no continuation of a session.
- **Fix:** An open keeps its whole nonce.
- **Test:** `grant_block_after_rotation` in `checker/tests/test_sessions.py`.
- **Cost:** None.
