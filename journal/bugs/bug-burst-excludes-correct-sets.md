# After a burst, a correct replica's sets were rejected as padded from then on

- **Found by:** A model's code review.
- **Symptom:** Two replicas received a burst of long requests that the others did not. 72% of their later sets were excluded, and a train that needed them got no answer.
- **Cause:** The recipient limited inputs and bytes, and the owner only inputs. It listed an excluded set again, at the same size.
- **Fix:** `SetSizes` gives the owner both limits. The pool measures the packed set, and returns inputs to their queues until it fits.
- **Test:** `no_burst_makes_a_set_look_padded` in `consensus/src/pool/tests.rs`.
- **Cost:** On a quiet cluster, a burst of payloads starts at 24 KB per set instead of 64 KB.
