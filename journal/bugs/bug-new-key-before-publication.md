# Moved audit segments did not verify if a new key had signed before its link was published

**Found by** a model tester, in 3 of 3 runs of the documented key replacement with 2 replicas down. The segments verified only beside the observer's `changes.bin`.

**Cause.** The observer had the link from a device port, and recorded finalizations with the new key. A reader knew only the links up to the record that it verified.

**Fix.** When a signature fails, the reader takes the links of the rest of that segment and of the newest one beside it, and tries again. Each link has its own certificate.

**Test.** `verifies_a_new_key_before_the_publication_of_its_link`.

**Cost.** A failing signature costs a read of up to two segments. Segments that end before the publication still need the file of changes, as the manual now says.
Until `change sync` publishes the link, the observer records nothing that needs the new key. It then fetches those batches from the archives.
