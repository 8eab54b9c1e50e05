# Rotating a dispatcher's keys kept its proposals

**Found by** two model testers, on running clusters. An open with the next generation of keys revokes the current one, but unlike `RevokeKeys`
it left the proposals of the revoked keys, so one more dispatcher could confirm them.

**Cause.** The session layer handles the rotation, and told neither the rules nor the change log.

**Fix.** It deletes the dispatcher's proposals in both. Stored batches keep the earlier rule.

**Test.** `rotating_a_dispatchers_keys_deletes_its_proposals`, for all four implementations and both versions of the rules.

**Cost.** A dispatcher repeats its proposals after a rotation.
