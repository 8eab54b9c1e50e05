# A faulty replica's unsigned link made the fence last 24 h

**Found by** a model tester.

**Symptom.** Six intact logs and one directory with an edited `changes.bin` gave a signed manifest with a fence of 86,410,000 ms.

**Cause.** Links from a directory without metadata counted unverified, even if no epoch was discarded.

**Fix.** They count only if an epoch is discarded, and lengthen the fence only if they verify under a signed manifest. If another link needs more, `recover` refuses before any key signs, and names the input.

**Test.** `an_unsigned_link_does_not_lengthen_the_fence`.

**Cost.** Discarding an epoch without its manifest may need `--fence-duration-ms`.
