# One replica's key of mixed order locked out every Python device

**Found by** a model tester.

**How it showed.** A faulty replica got a key with a component of small order, and its signature became one of the 3 in the next link. Python
rejected that link, so `load_cluster` failed and every connection was closed.

**Cause.** Replicas verify by the ZIP-215 rules. Python's version of them multiplied the key with libsodium, which refuses such a point.

**Fix.** Python clears the cofactor first, and checks the scalar's range. Refusing the key instead would change the result of stored batches.

**Tests.** Both languages check `crates/protocol/src/signature/vectors.txt`: `test_signature_has_the_validity_that_replicas_give_it` and
`shared_vectors_have_their_stated_validity`.

**Cost.** Six more point additions per signature of a link.
