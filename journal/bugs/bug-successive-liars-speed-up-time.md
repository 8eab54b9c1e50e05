# Successive liars made logical time run at 1 s per batch

- **Found by:** A model tester.
- **Symptom:** A removal completed after seconds instead of 120 s, and two trains were permitted one block. No release had it.
- **Cause:** A starting replica inherited the third highest of its peers' aged heights, however far apart they had answered, and passed it on to later starters.
- **Fix:** The restart nonce is the answers' challenge, so they count only within 1 s of the start, like every [live vote](bug-successive-checkpoint-votes.md).
- **Test:** `statements_of_successive_liars_age_no_height` in `consensus/src/clocks.rs`.
- **Cost:** A replica that hears under 3 peers in its first second measures the ages by itself, which takes 1 s.
