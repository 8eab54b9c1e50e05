# A request's notifications were lost if its fingerprint collided

- **Found by:** A model's code review. It was not reproduced.
- **Symptom:** At 10,000 changed requests a second, about once in 2.5 days the devices that a request outdates would wait for their period. No answer was wrong.
- **Cause:** The watcher skips a request and reply that equal the train's previous ones, and compared 31 bits of their hash.
- **Fix:** It compares 55 bits.
- **Test:** None, since no collision of the new width can be found in a test's time.
- **Cost:** None. A watch still takes one cache line.
