# The limit of connection attempts delayed a train in its own area

- **Found by** a model tester. [An earlier fix](bug-unreachable-areas-exhaust-descriptors.md) had caused it.
- **Symptom.** In a network of 25 areas, a Rust train with a round trip of 0.4 s was unpermitted for 16 to 24 s after a tunnel, instead of 1.5 s.
- **Cause.** Every area had only a short attempt, which never saw its answer, and a long one in the kernel's backoff.
- **Fix.** An area in which a train has a path, a block or a stop keeps all attempts.
- **Test.** `attempts_to_40_unreachable_areas_leave_descriptors_to_the_application`.
- **Cost.** Up to 28 more descriptors per such area.
