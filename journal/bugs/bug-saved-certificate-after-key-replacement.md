# Python rejected a saved grant after a signer's key was replaced

**Found by** a model tester.

**How it showed.** `verify_proofs(load_cluster(...))` returned `False` for a real grant, which `vumara audit` accepted.

**Cause.** Python's `Cluster` kept only the newest keys.

**Fix.** It keeps each replaced key with the height of its link's answer. `verify_proofs` applies the Rust rule: 3 keys of one configuration
that was not superseded below the answer's height. Live votes still count only the newest keys.

**Test.** `test_replaced_keys_certify_answers_up_to_their_replacement`.

**Cost.** Up to one more round of signature checks per replaced key.
